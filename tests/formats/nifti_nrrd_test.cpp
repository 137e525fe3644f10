#include "formats/files.h"

namespace microtome::formats {
namespace {

using RawTest = FolderTest;
using NiftiTest = FolderTest;
using NrrdTest = FolderTest;

nifti_1_header with_sform() {
  nifti_1_header header = nifti();
  header.xyzt_units = NIFTI_UNITS_MM;
  header.sform_code = 1;
  header.srow_x[0] = header.srow_y[1] = header.srow_z[2] = 1;
  header.srow_x[3] = 10;
  return header;
}

template <class T>
std::string wide_file(short datatype, T last) {
  nifti_1_header header = nifti();
  header.datatype = datatype;
  std::vector<T> values = counting<T>(12);
  values.back() = last;
  return nifti_file(header, packed(values));
}

TEST_F(RawTest, NeedsTheRightSizeAndReadsAnyBox) {
  const Path path = put("a.raw", packed(counting<std::int16_t>(24)));
  EXPECT_TRUE(refused(path, {"--dims"}));
  EXPECT_TRUE(refused(path, {"48 bytes", "take 36"}, {.dims = Dims{3, 3, 2}, .type = VoxelType::int16}));
  EXPECT_TRUE(refused(folder / "none.raw", {"none.raw", "No such file"}));
  const auto source = must(open_source(path, {.dims = Dims{4, 3, 2}, .type = VoxelType::int16}));
  Bytes box(8);
  must(source->read({{1, 1, 1}, {2, 2, 1}}, box.span()));
  EXPECT_EQ(text_of(box.view()), packed<std::int16_t>({17, 18, 21, 22}));
}

TEST_F(NiftiTest, PrefersTheSformAndReportsAConflict) {
  nifti_1_header header = with_sform();
  header.qform_code = 1;
  header.qoffset_x = 10;
  EXPECT_TRUE(loaded(put("a.nii", nifti_file(header))).volume.doubts.empty());
  header.pixdim[0] = -1;
  const Loaded scan = loaded(put("a.nii", nifti_file(header)));
  EXPECT_TRUE(near(scan.lattice().steps[2], {0, 0, 1}));
  EXPECT_TRUE(mentions(describe(scan.volume), {"qform and the sform disagree"}));
  header.sform_code = 0;
  EXPECT_TRUE(near(loaded(put("a.nii", nifti_file(header))).lattice().steps[2], {0, 0, -1}));
}

TEST_F(NiftiTest, ASlopeOfZeroOrNanMeansUnscaled) {
  nifti_1_header header = nifti();
  header.scl_inter = 5;
  for (const float slope : {0.0F, NAN, 1.0F}) {
    header.scl_slope = slope;
    EXPECT_EQ(loaded(put("a.nii", nifti_file(header))).real(), counting(12, slope == 1 ? 5 : 0));
  }
}

TEST_F(NiftiTest, ConvertsRasAndUnitsToLpsMillimetres) {
  nifti_1_header header = with_sform();
  EXPECT_TRUE(near(loaded(put("a.nii", nifti_file(header))).lattice().point_mm({1, 1, 1}), {-11, -1, 1}));
  header.xyzt_units = NIFTI_UNITS_MICRON | NIFTI_UNITS_SEC;
  EXPECT_TRUE(near(loaded(put("a.nii", nifti_file(header))).lattice().origin, {-0.01, 0, 0}));
}

TEST_F(NiftiTest, SaysUnknownWhenThereIsNoGeometry) {
  const Path path = put("a.nii", nifti_file(nifti()));
  EXPECT_TRUE(mentions(describe(loaded(path).volume), {"spacing      unknown", "orientation  unknown"}));
  const Volume spaced = loaded(path, {.spacing_mm = Vec3{1, 2, 3}}).volume;
  EXPECT_TRUE(mentions(describe(spaced), {"1 x 2 x 3 mm", "orientation  unknown"}));
}

TEST_F(NiftiTest, DoesNotTakeTimeForDepth) {
  nifti_1_header header = nifti();
  header.dim[0] = 4;
  header.dim[4] = 2;
  const Path path = put("a.nii.gz", gzipped(nifti_file(header, packed(counting<std::int16_t>(24)))));
  EXPECT_TRUE(has_frames(path, 2, 1));
  EXPECT_EQ(loaded(path, {.time = 1}).real(), counting(12, 12));
}

TEST_F(NiftiTest, StoresWideTypesExactlyOrNamesTheOptionThatRounds) {
  const auto expect_exact = [&](short datatype, auto last, VoxelType type) {
    const Loaded scan = loaded(put("a.nii.gz", gzipped(wide_file(datatype, last))));
    EXPECT_EQ(scan.volume.type, type);
    EXPECT_EQ(scan.real().back(), static_cast<double>(last));
  };
  expect_exact(DT_INT32, 255, VoxelType::uint8);
  expect_exact(DT_INT8, std::int8_t{-1}, VoxelType::int16);
  expect_exact(DT_INT32, 65535, VoxelType::uint16);
  expect_exact(DT_INT32, -(1 << 24), VoxelType::float32);
  expect_exact(DT_FLOAT64, -7.0, VoxelType::int16);
  expect_exact(DT_FLOAT64, 0.5, VoxelType::float32);
  expect_exact(DT_FLOAT64, HUGE_VAL, VoxelType::float32);
  EXPECT_TRUE(std::isnan(loaded(put("a.nii", wide_file(DT_FLOAT64, double{NAN}))).real().back()));
  EXPECT_TRUE(refused(put("a.nii", wide_file(DT_INT32, (1 << 24) + 1)), {"int32", "--round"}));
  EXPECT_TRUE(refused(put("a.nii", wide_file(DT_INT64, (1LL << 60) + 1)), {"--round"}));
  EXPECT_TRUE(refused(put("a.nii", wide_file(DT_FLOAT64, 0.1)), {"--round"}));
  const Loaded rounded = loaded(folder / "a.nii", {.round = true});
  EXPECT_EQ(rounded.real().back(), double{0.1F});
  EXPECT_TRUE(mentions(describe(rounded.volume), {"rounded"}));
  EXPECT_TRUE(refused(put("a.nii", wide_file(DT_FLOAT64, 1e300)), {"range of float32"}, {.round = true}));
}

TEST_F(NiftiTest, ReadsGzipMembersAndChecksTheLastChecksum) {
  const std::string plain = nifti_file(nifti());
  std::string file = gzipped(plain.substr(0, 357)) + gzipped(plain.substr(357));
  EXPECT_EQ(loaded(put("a.nii.gz", file)).real(), counting(12));
  file[file.size() - 6] ^= 1;
  EXPECT_TRUE(refused(put("a.nii.gz", file), {"a.nii.gz", "damaged"}));
}

TEST_F(NiftiTest, RefusesAnAbsurdSizeOnOpening) {
  nifti_1_header header = nifti();
  header.dim[1] = header.dim[2] = header.dim[3] = 10000;
  EXPECT_FALSE(open_source(put("a.nii", nifti_file(header))));
  EXPECT_FALSE(open_source(put("a.nii.gz", gzipped(nifti_file(header)))));
}

TEST_F(NrrdTest, ConvertsEachPatientSpaceToLps) {
  for (const auto& [space, expected] :
       std::map<std::string, Vec3>{{"left-posterior-superior", {12, 23, 34}},
                                   {"RAS", {-12, -23, 34}},
                                   {"left-anterior-superior", {12, -23, 34}}}) {
    const Path path =
        put("a.nrrd", nrrd_file(fmt::format("dimension: 3\nsizes: 3 2 2\nencoding: raw\nspace: {}\n"
                                            "space directions: (0,3,0) (2, 0, 0) (0,0,4)\n"
                                            "space origin: (10,20,30)\n",
                                            space)));
    EXPECT_TRUE(near(loaded(path).lattice().point_mm({1, 1, 1}), expected));
    EXPECT_TRUE(near(loaded(path).lattice().steps[1], {expected[0] / 6, 0, 0}));
  }
}

TEST_F(NrrdTest, ASpaceThatIsNotThePatientsGivesOnlySpacing) {
  const Path path = put("a.nrrd", nrrd_file("dimension: 3\nsizes: 3 2 2\nencoding: raw\nspace dimension: 3\n"
                                            "space directions: (2,0,0) (0,3,0) (0,0,4)\n"
                                            "space units: \"microns\" \"um\" \"\u00B5m\"\n"));
  EXPECT_TRUE(mentions(describe(loaded(path).volume), {"0.002 x 0.003 x 0.004 mm", "orientation  unknown"}));
}

TEST_F(NrrdTest, RefusesDecimalCommas) {
  for (const char* fields : {"space: LPS\nspace directions: (1,5,0,0) (0,1,5,0) (0,0,2)",
                             "space: LPS\nspace directions: (1,0,0) (0,1,0) (0,0,2)\nspace origin: (1,5,2,3)",
                             "spacings: 0,5 0,5 2"}) {
    const Path path =
        put("a.nrrd", nrrd_file(fmt::format("dimension: 3\nsizes: 3 2 2\nencoding: raw\n{}\n", fields)));
    EXPECT_TRUE(refused(path, {"decimals need a point"})) << fields;
  }
}

TEST_F(NrrdTest, FindsDetachedData) {
  put("all.bin", "line\nxx" + packed(counting<std::int16_t>(12)));
  put("p09.bin", packed(counting<std::int16_t>(6, 6)));
  put("p10.bin", packed(counting<std::int16_t>(6)));
  for (const char* fields :
       {"line skip: 1\nbyte skip: 2\ndata file: all.bin", "byteskip: -1\ndatafile: ./all.bin",
        "data file: p%02d.bin 10 9 -1", "data file: LIST\np10.bin\np09.bin"}) {
    const std::string header =
        nrrd_file(fmt::format("dimension: 3\nsizes: 3 2 2\nencoding: raw\n{}", fields), "");
    EXPECT_EQ(loaded(put("a.nhdr", header)).real(), counting(12)) << fields;
  }
  remove(folder / "p09.bin");
  EXPECT_TRUE(refused(folder / "a.nhdr", {"p09.bin", "No such file"}));
}

TEST_F(NrrdTest, TellsComponentsAndTimeFromSpace) {
  const Path first = put(
      "a.nrrd", nrrd_file("dimension: 4\nsizes: 2 3 2 1\nencoding: raw\nkinds: list space space space\n"));
  EXPECT_TRUE(refused(first, {"--channel"}));
  EXPECT_EQ(loaded(first, {.channel = 1}).real(), (Values{1, 3, 5, 7, 9, 11}));
  const Path last =
      put("b.nrrd", nrrd_file("dimension: 3\nsizes: 3 2 2\nencoding: raw\nkinds: space space time\n"));
  EXPECT_EQ(loaded(last, {.time = 1}).real(), counting(6, 6));
}

TEST_F(NrrdTest, RefusesSizesThatDoNotMatchTheData) {
  const std::string data = packed(counting<std::int16_t>(12));
  for (const char* sizes : {"3 2 1", "3 2 3", "99999 99999 99999"}) {
    const std::string fields = fmt::format("dimension: 3\nsizes: {}\nencoding: ", sizes);
    EXPECT_TRUE(refused(put("a.nrrd", nrrd_file(fields + "raw\n", data)), {"a.nrrd"}));
    EXPECT_TRUE(refused(put("a.nrrd", nrrd_file(fields + "gzip\n", gzipped(data))), {"a.nrrd"}));
    EXPECT_TRUE(
        refused(put("a.nrrd", nrrd_file(fields + "text\n", "1 2 3 4 5 6 7 8 9 10 11 12\n")), {"a.nrrd"}));
  }
}

}  // namespace
}  // namespace microtome::formats
