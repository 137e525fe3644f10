// What TIFF, NRRD, NIfTI and Zarr files state beyond the plain case.
#include "base/json.h"
#include "formats/pictures.h"
#include "microtome/files.h"

namespace microtome::formats {
namespace {

using StatedTest = FolderTest;

TiffTag tiff_bytes(std::uint16_t tag, const std::string& bytes) {
  return {tag, 1, static_cast<std::uint32_t>(bytes.size()), bytes};
}

TEST_F(StatedTest, APredictorAppliesUnderAnyCodec) {
  const std::string row = "\x05" + packed<std::uint16_t>({100, 1, 1});
  const Path path =
      put("a.tif", tiff_file({row + row}, {tiff_number(259, COMPRESSION_PACKBITS), tiff_number(317, 2)}));
  EXPECT_EQ(loaded(path).real(), (Values{100, 101, 102, 100, 101, 102}));
  put("a.tif", tiff_file({row + row}, {tiff_number(259, COMPRESSION_PACKBITS), tiff_number(317, 34892)}));
  EXPECT_TRUE(refused(path, {"predictor"}));
}

TEST_F(StatedTest, AnImageJStackWithNoSpacingHasOneUnit) {
  const Path path = write_tiff(folder / "a.tif", 2, 0, "ImageJ=1.54\nimages=2\nslices=2\nunit=mm\n");
  EXPECT_EQ(loaded(path).volume.spacing_mm, (Vec3{0.5, 0.25, 1}));
  EXPECT_FALSE(loaded(write_tiff(path, 1, 0, "ImageJ=1.54\nunit=mm\n")).volume.spacing_mm);
}

TEST_F(StatedTest, LsmGivesItsTimeAndSpacing) {
  const std::string info =
      packed<std::int32_t>({0, 0, 3, 2, 2, 1, 2, 0, 0, 0}) + packed<double>({1e-3, 2e-3, 4e-3, 0, 0, 0, 0});
  const Path path = put("a.lsm", tiff_file(counting_strips(4), {tiff_bytes(34412, info)}));
  EXPECT_TRUE(has_frames(path, 2, 1));
  EXPECT_EQ(loaded(path, {.time = 1}).real(), counting(12, 12));
  EXPECT_EQ(loaded(path, {.time = 1}).volume.spacing_mm, (Vec3{1, 2, 4}));
  EXPECT_TRUE(refused(put("a.lsm", tiff_file(counting_strips(8), {tiff_bytes(34412, info)})),
                      {"positions or tiles"}));
}

TEST_F(StatedTest, StkHasManyPlanesInOneDirectory) {
  for (const std::uint32_t distance : {2, 0}) {
    const TiffTag planes{33629, 5, 2,
                         packed<std::uint32_t>({distance, 1, 0, 0, 0, 0, distance, 1, 0, 9, 0, 0})};
    const Path path = put("a.stk", tiff_file(counting_strips(1), {planes}) + counting_strips(2)[1]);
    if (distance > 0) EXPECT_EQ(loaded(path).real(), counting(12));
    if (distance == 0) EXPECT_TRUE(refused(path, {"2 time points"}));
  }
}

TEST_F(StatedTest, ScanImageAndFluoViewInterleaveChannels) {
  const TiffTag settings =
      tiff_text(305, "SI.hChannels.channelSave = [1;3]\nSI.hStackManager.numSlices = 2\n");
  std::string header(284, '\0');
  for (const char* name : {"Ch", "Z"})
    header += (name + std::string(16, '\0')).substr(0, 16) + '\2' + std::string(83, '\0');
  header.resize(1284);
  for (const TiffTag& tag : {settings, tiff_bytes(34361, header)}) {
    const Path path = put("a.tif", tiff_file(counting_strips(4), {tag}));
    EXPECT_TRUE(has_frames(path, 1, 2));
    EXPECT_EQ(loaded(path, {.channel = 1}).real(), (Values{6, 7, 8, 9, 10, 11, 18, 19, 20, 21, 22, 23}));
  }
}

TEST_F(StatedTest, OmeSaysWhichFileHoldsEachPlane) {
  const TiffTag xml = tiff_text(
      270,
      R"(<OME xmlns="http://www.openmicroscopy.org/Schemas/OME/2016-06"><Image><Pixels DimensionOrder="XYZCT" SizeZ="2">
              <TiffData FirstZ="1" IFD="0"><UUID FileName="a0.tif">x</UUID></TiffData>
              <TiffData FirstZ="0" IFD="0"><UUID FileName="a1.tif">y</UUID></TiffData></Pixels></Image></OME>)");
  put("a0.tif", tiff_file(counting_strips(1, 6), {xml}) + std::string(99, 'x'));
  put("a1.tif", tiff_file(counting_strips(1), {xml}));
  for (const Path& path : {folder, folder / "a0.tif"}) EXPECT_EQ(loaded(path).real(), counting(12));
  remove(folder / "a1.tif");
  EXPECT_TRUE(refused(folder / "a0.tif", {"a1.tif", "No such file"}));
}

TEST_F(StatedTest, OnlyAxesOfSpaceAreDepth) {
  const auto file = [&](const char* json) {
    return put("a.tif", tiff_file(counting_strips(4), {tiff_text(270, json)}));
  };
  EXPECT_TRUE(refused(file(R"({"shape": [4, 2, 3], "axes": "EYX"})"), {"4 channels"}));
  EXPECT_EQ(loaded(file(R"({"shape": [4, 2, 3], "axes": "XYZ"})")).volume.dims, (Dims{4, 2, 3}));
}

TEST_F(StatedTest, NoSliceIsDroppedForItsName) {
  int number = 0;
  for (const auto& names :
       {std::array{"z-2", "z-1", "z0", "z1"}, std::array{"z-1", "z0", "z+1", "z+2"},
        std::array{"s-1", "s-2", "s-3", "s-4"}, std::array{"scan", "scan_1", "scan_2", "scan_3"},
        std::array{"p7", "p7 (2)", "p7 (3)", "p7 (4)"}}) {
    ++number;
    for (int i = 0; i < 4; ++i)
      put(fmt::format("{}/{}.tif", number, names[i]), tiff_file(counting_strips(1, 6 * i)));
    EXPECT_EQ(loaded(folder / std::to_string(number)).real(), counting(24)) << names[0];
  }
  put("1/stack.tif", tiff_file(counting_strips(3)));
  EXPECT_TRUE(refused(folder / "1", {"2 volumes", "--series stack.tif"}));
}

TEST_F(StatedTest, AFolderOfStacksOrTimePointsDoesNotPassForSlices) {
  for (int i = 0; i < 2; ++i) {
    put(fmt::format("stacks/s{}.tif", i), flat_imagej("ImageJ=1.54\nimages=2\n", 2));
    put(fmt::format("times/z0_t{}.tif", i), tiff_file(counting_strips(1)));
    put(fmt::format("slices/t0_cut{}.tif", i), tiff_file(counting_strips(1)));
  }
  EXPECT_TRUE(refused(folder / "stacks", {"2 planes", "name one file"}));
  EXPECT_TRUE(refused(folder / "times", {"2 time points", "--depth files"}));
  EXPECT_TRUE(loaded(folder / "slices").volume.doubts.empty());
}

TEST_F(StatedTest, RoundedNrrdDirectionsAreNoShear) {
  const auto shear = [&](std::string_view z) {
    const std::string fields =
        "dimension: 3\nsizes: 3 2 2\nencoding: raw\nspace: LPS\nspace directions: (1,0,0) (0,0.483,0.129) ";
    return loaded(put("a.nrrd", nrrd_file(fmt::format("{}{}\n", fields, z)))).lattice().shear_degrees();
  };
  EXPECT_LT(shear("(0,-0.518,1.932)"), 1e-6);
  EXPECT_NEAR(shear("(0,0,2)"), 15, 0.1);
}

TEST_F(StatedTest, APreviewIsNotTheScan) {
  put("preview.tif", tiff_file(counting_strips(1)));
  for (int i = 0; i < 5; ++i) put(fmt::format("slice{}.png", i), grey_png(6 * i));
  EXPECT_EQ(loaded(folder).real(), counting(30));
  EXPECT_EQ(loaded(folder / "preview.tif").real(), counting(6));
}

TEST_F(StatedTest, NrrdUnitsBelongToTheirAxes) {
  const auto volume = [&](std::string_view fields) {
    return loaded(put("a.nrrd",
                      nrrd_file(fmt::format("dimension: 3\nsizes: 3 2 2\nencoding: raw\n{}\n", fields))))
        .volume;
  };
  for (const char* fields :
       {"spacings: 500 500 2\nunits: um um mm", "spacings: 500 500 2\nunits: \"um\" um \"mm\"",
        "space dimension: 3\nspace directions: (500,0,0) (0,500,0) (0,0,2)\nspace units: um um mm",
        "axis mins: 0 0 0\naxis maxs: 1.5 1 2\ncenters: cell cell node\nunits: mm"}) {
    EXPECT_EQ(volume(fields).spacing_mm, (Vec3{0.5, 0.5, 2})) << fields;
  }
  for (const char* units : {"um um", R"("um" "um" "")", "um um s"}) {
    EXPECT_TRUE(mentions(describe(volume(fmt::format("spacings: 1 1 2\nunits: {}", units))),
                         {"spacing      unknown", "not every axis"}));
  }
  EXPECT_TRUE(volume("content: no geometry").doubts.empty());
  EXPECT_TRUE(volume("Segment0_ID:=liver").labels);
  EXPECT_FALSE(volume("# Segment0_ID:=liver").labels);
  EXPECT_FALSE(volume("Segment0_ID:=liver\nSegmentation_MasterRepresentation:=Fractional labelmap").labels);
}

TEST_F(StatedTest, LabelsAreStoredExactlyOrNotAtAll) {
  const auto file = [&](std::int64_t last, short intent) {
    nifti_1_header header = nifti();
    header.datatype = DT_INT64;
    header.intent_code = intent;
    std::vector<std::int64_t> ids = counting<std::int64_t>(12);
    ids.back() = last;
    return put("a.nii", nifti_file(header, packed(ids)));
  };
  for (const std::int64_t id : {65536LL, 614'454'277LL, 0xFFFF'FFFFLL}) {
    const Loaded scan = loaded(file(id, NIFTI_INTENT_LABEL), {.round = true});
    EXPECT_EQ(scan.volume.type, VoxelType::uint32);
    EXPECT_EQ(scan.real().back(), static_cast<double>(id));
  }
  EXPECT_TRUE(refused(file(614'454'277, 0), {"--labels"}));
  constexpr std::int64_t kWide = (1LL << 60) + 1;
  EXPECT_TRUE(
      loaded(file(kWide, 0), {.round = true, .labels = true}).voxels.ends_with(packed(std::vector{kWide})));
  const Result<Loaded> wide = try_load(file(-kWide, 0), {.round = true, .labels = true});
  ASSERT_FALSE(wide);
  EXPECT_TRUE(mentions(wide.error().message, {"renumber"}));
  EXPECT_FALSE(wide.error().message.contains("round"));
}

TEST_F(StatedTest, AnOriginThatIsNotANumberIsNoGeometry) {
  nifti_1_header header = nifti();
  header.qform_code = 1;
  header.qoffset_z = NAN;
  EXPECT_FALSE(loaded(put("a.nii", nifti_file(header))).volume.affine);
}

TEST_F(StatedTest, NiftiKeepsTheSpaceOfTheTransformThatIsUsed) {
  nifti_1_header header = nifti();
  header.qform_code = NIFTI_XFORM_TALAIRACH;
  EXPECT_EQ(loaded(put("a.nii", nifti_file(header))).volume.space, "talairach");
  header.srow_x[0] = header.srow_y[1] = header.srow_z[2] = 1;
  header.sform_code = NIFTI_XFORM_MNI_152;
  EXPECT_EQ(loaded(put("a.nii", nifti_file(header))).volume.space, "mni");
  header.sform_code = NIFTI_XFORM_SCANNER_ANAT;
  EXPECT_EQ(loaded(put("a.nii", nifti_file(header))).volume.space, std::nullopt);
}

class StatedZarrTest : public FolderTest {
 protected:
  // Exports a volume, lets `edit` change the attributes, and reads it again.
  Result<Loaded> edited(Volume volume, const std::function<void(Json& attributes, Json& steps)>& edit) {
    remove_all(path);
    volume.dims = {3, 2, 2};
    const auto sink = must(create_sink(path, {.volume = volume}));
    must(sink->write(0, {{}, volume.dims}, bytes_of(packed(counting<std::uint16_t>(12)))));
    must(sink->finish());
    Json attributes = Json::parse(must(read_file(path / ".zattrs")));
    edit(attributes, attributes["multiscales"][0]["datasets"][0]["coordinateTransformations"]);
    put(path / ".zattrs", dump(attributes));
    return try_load(path);
  }

  const Path path = folder / "a.zarr";
};

TEST_F(StatedZarrTest, AnEditOverrulesOurOwnAttribute) {
  const Volume volume{.affine = Lattice{.origin = {1, 2, 3}}.affine(), .spacing_mm = Vec3{1, 1, 1}};
  const Loaded same = must(edited(volume, [](Json&, Json&) {}));
  EXPECT_EQ(same.volume.affine, volume.affine);
  EXPECT_TRUE(same.volume.doubts.empty());
  const Loaded scaled = must(edited(volume, [](Json&, Json& steps) { steps[0]["scale"] = {4, 3, 2}; }));
  EXPECT_TRUE(near(scaled.lattice().point_mm({1, 1, 1}), {3, 5, 7}));
  EXPECT_TRUE(mentions(describe(scaled.volume), {"edited"}));
  const Loaded moved = must(edited(volume, [](Json&, Json& steps) { steps[1]["translation"] = {9, 8, 7}; }));
  EXPECT_TRUE(near(moved.lattice().origin, {7, 8, 9}));
  const Loaded microns = must(edited(volume, [](Json& attributes, Json&) {
    for (Json& axis : attributes["multiscales"][0]["axes"]) axis["unit"] = "micrometer";
    attributes["image-label"] = Json::object();
  }));
  EXPECT_TRUE(near(microns.volume.spacing_mm.value(), {1e-3, 1e-3, 1e-3}));
  EXPECT_TRUE(microns.volume.labels);
}

TEST_F(StatedZarrTest, TranslationsAndScalesCompose) {
  const Loaded scan = must(edited({.spacing_mm = Vec3{1, 1, 1}}, [](Json& attributes, Json& steps) {
    attributes.erase("microtome");
    steps[1]["translation"] = {3, 2, 1};
    attributes["multiscales"][0]["coordinateTransformations"] =
        Json::parse(R"([{"type": "scale", "scale": [2, 2, 2]}])");
  }));
  EXPECT_EQ(scan.volume.origin_mm, (Vec3{2, 4, 6}));
  EXPECT_EQ(scan.volume.spacing_mm, (Vec3{2, 2, 2}));
  EXPECT_FALSE(scan.volume.affine);
}

TEST_F(StatedZarrTest, ReadsCoordinateSystemsAndRefusesLaterVersions) {
  const auto in_version = [&](const char* version) {
    return edited({.spacing_mm = Vec3{1, 2, 3}}, [&](Json& attributes, Json& steps) {
      attributes.erase("microtome");
      Json& image = attributes["multiscales"][0];
      steps = Json::array({{{"type", "sequence"}, {"output", "real"}, {"transformations", steps}}});
      image["coordinateSystems"] = Json::array({{{"name", "real"}, {"axes", image["axes"]}}});
      image.erase("axes");
      image["version"] = version;
    });
  };
  EXPECT_EQ(must(in_version("0.6.dev2")).volume.spacing_mm, (Vec3{1, 2, 3}));
  EXPECT_TRUE(mentions(in_version("1.0").error().message, {"OME-Zarr 1.0"}));
}

TEST_F(StatedZarrTest, ReadsTheScalingOfXarray) {
  must(edited({}, [](Json&, Json&) {}));
  put(path / "0/.zattrs", R"({"scale_factor": 1, "add_offset": -10, "units": "K", "_FillValue": 7})");
  for (const Path& input : {path, path / "0"}) {
    EXPECT_EQ(loaded(input).real(), counting(12, -10));
    EXPECT_EQ(loaded(input).volume.unit, "K");
    EXPECT_TRUE(mentions(describe(loaded(input).volume), {"7 mean \"missing\""}));
  }
}

}  // namespace
}  // namespace microtome::formats
