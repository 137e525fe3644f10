// What the user states overrules the file, and each refusal of a guess names the option that settles it.
#include <gtest/gtest-spi.h>
#include <sys/wait.h>

#include "base/json.h"
#include "base/shared_state.h"
#include "formats/archive.h"
#include "formats/dicom/masking.h"
#include "formats/pictures.h"

namespace microtome::formats {
namespace {

using Settling = FolderTest;

TEST_F(Settling, SpacingOverrulesAnAffineAndKeepsItsDirections) {
  const Path path =
      put("a.nrrd", nrrd_file("dimension: 3\nsizes: 3 2 2\nencoding: raw\nspace: LPS\n"
                              "space directions: (0,2,0) (-2,0,0) (0,0,4)\nspace origin: (10,20,30)\n"));
  EXPECT_TRUE(near(loaded(path, {.spacing_mm = Vec3{2, 2, 5}}).lattice().point_mm({1, 1, 1}), {8, 22, 35}));
  // The same factor on every axis is a change of unit.
  EXPECT_TRUE(
      near(loaded(path, {.spacing_mm = Vec3{0.2, 0.2, 0.4}}).lattice().point_mm({1, 1, 1}), {0.8, 2.2, 3.4}));
  EXPECT_TRUE(loaded(path, {.spacing_mm = Vec3{2, 2, 4}}).volume.doubts.empty());
}

TEST_F(Settling, AnIdentitySformYieldsToTheQform) {
  nifti_1_header header = nifti();
  header.sform_code = header.qform_code = 1;
  header.srow_x[0] = header.srow_y[1] = header.srow_z[2] = 1;
  header.pixdim[0] = -1;
  EXPECT_TRUE(near(loaded(put("a.nii", nifti_file(header))).lattice().steps[2], {0, 0, -1}));
}

TEST_F(Settling, FormsThatSwapLeftAndRightNeedAChoice) {
  nifti_1_header header = nifti();
  header.qform_code = 1;
  header.sform_code = NIFTI_XFORM_MNI_152;
  header.srow_x[0] = -1;
  header.srow_z[2] = 1;
  for (const float forwards : {1.0F, -1.0F}) {
    header.srow_y[1] = forwards;
    header.qoffset_x = 0;
    EXPECT_TRUE(try_load(put("a.nii", nifti_file(header)))) << "a blank qform states nothing";
    header.qoffset_x = 10;
    const Path path = put("a.nii", nifti_file(header));
    EXPECT_TRUE(refused(path, {"left and right", "--series sform", "--series qform"}));
    EXPECT_TRUE(near(loaded(path, {.series = "sform"}).lattice().point_mm({1, 0, 0}), {1, 0, 0}));
    const Loaded scan = loaded(path, {.series = "qform"});
    EXPECT_TRUE(near(scan.lattice().point_mm({1, 0, 0}), {-11, 0, 0}));
    EXPECT_FALSE(scan.volume.space);
  }
  header.qform_code = 0;
  EXPECT_TRUE(refused(put("a.nii", nifti_file(header)), {"--series"}, {.series = "qform"}));
}

TEST_F(Settling, NoPatientIsTwoMetresWide) {
  const auto file = [&](std::string_view spacings) {
    return put("a.nrrd",
               nrrd_file(fmt::format("dimension: 3\nsizes: 3 2 2\nencoding: raw\nspacings: {}\n", spacings)));
  };
  EXPECT_TRUE(try_load(file("700 400 4")));
  EXPECT_TRUE(refused(file("700 1000 4"), {"microns", "--spacing"}));
}

TEST_F(Settling, AZippedHeaderAndItsDataAreOneScan) {
  const std::string header = "NDims = 3\nDimSize = 3 2 1\nElementType = MET_UCHAR\nElementDataFile = a.raw\n";
  EXPECT_EQ(loaded(put("a.zip", zip_file({{"a.mhd", header}, {"a.raw", "voxels"}}))).voxels, "voxels");
  EXPECT_TRUE(refused(put("b.zip", zip_file({{"a.mhd", header}, {"a.raw", "voxels"}, {"b.raw", "others"}})),
                      {"b.zip/a.mhd"}));
}

TEST_F(Settling, NamesThatRunTogetherAreMasked) {
  EXPECT_EQ(dicom::masked("T1_DoeJane JANEDOE jdoe DoeJ does", "Doe^Jane", "7"), "T1_# # # # does");
  EXPECT_EQ(dicom::masked("ALL LIS", "Li^Sam", "7"), "ALL LIS");
}

TEST_F(Settling, DepthAndTimeChangePlaces) {
  nifti_1_header header = nifti();
  header.dim[0] = 4;
  header.dim[4] = 2;
  const OpenOptions options{.time = 1, .depth = DepthAxis::time};
  for (int i = 0; i < 4; ++i) put(fmt::format("d/{}", i), Dicom::slice(i % 2, 6 * i).instance(i).file());
  for (const Path& path :
       {put("a.nii", nifti_file(header, packed(counting<std::int16_t>(24)))), folder / "d"})
    EXPECT_EQ(loaded(path, options).real(), (Values{6, 7, 8, 9, 10, 11, 18, 19, 20, 21, 22, 23}));
  EXPECT_EQ(loaded(put("a.nii", nifti_file(nifti())), {.depth = DepthAxis::time}).real(), counting(12));
  for (const int i : {1, 2, 4}) put(fmt::format("gap/{}", i), Dicom::slice(0, i).instance(i).file());
  EXPECT_TRUE(refused(folder / "gap", {"numbers skip"}, {.depth = DepthAxis::time}));
}

TEST_F(Settling, AFourthChannelIsDroppedOnlyIfItIsConstant) {
  nifti_1_header header = nifti();
  header.datatype = DT_RGBA32;
  for (const std::string last : {"abcz", "abcy"}) {
    std::string data;
    for (int i = 0; i < 12; ++i) data += i < 6 ? "abcz" : last;
    for (const Path& path : {put("a.nii", nifti_file(header, data)),
                             put("a.nrrd",
                                 "NRRD0004\ntype: uchar\ndimension: 4\nsizes: 4 3 2 2\nencoding: gzip\n"
                                 "kinds: RGBA-color space space space\n\n" +
                                     gzipped(data))}) {
      if (last == "abcz") {
        EXPECT_EQ(loaded(path).voxels.substr(27), "abcabcabc");
      } else {
        EXPECT_TRUE(refused(path, {"fourth channel varies", "--channel"}));
      }
      EXPECT_EQ(loaded(path, {.channel = 3}).voxels, "zzzzzz" + std::string(6, last[3]));
    }
  }
}

TEST_F(Settling, SeveralImagesOfAZarrAreSeries) {
  for (const std::string name : {"a", "b"}) {
    put(name + "/.zarray",
        R"({"shape": [1, 1], "chunks": [1, 1], "dtype": "|u1", "order": "C", "compressor": null})");
    put(name + "/0.0", name);
  }
  put(".zattrs", R"({"multiscales": [{"datasets": [{"path": "a"}]}, {"datasets": [{"path": "b"}]}]})");
  EXPECT_TRUE(refused(folder, {"--series 1"}));
  EXPECT_EQ(loaded(folder, {.series = "1"}).voxels, "b");
}

TEST_F(Settling, APyramidWhoseNextLevelIsEmptyIsUnfinished) {
  for (const int side : {16, 8}) {
    put(fmt::format("{}/.zarray", side), dump({{"shape", {side, 1, 1}},
                                               {"chunks", {8, 1, 1}},
                                               {"dtype", "|u1"},
                                               {"order", "C"},
                                               {"compressor", nullptr}}));
  }
  put(".zattrs", R"({"multiscales": [{"datasets": [{"path": "16"}, {"path": "8"}]}]})");
  put("16/0.0.0", "data" + std::string(4, '\0'));
  EXPECT_TRUE(refused(folder, {"next level has none", "--absent-is-blank"}));
}

TEST_F(Settling, TheNextLevelShowsALostObjectInSmallChunks) {
  for (const int side : {64, 32}) {
    put(fmt::format("{}/.zarray", side), dump({{"shape", {side, 1, 1}},
                                               {"chunks", {side / 8, 1, 1}},
                                               {"dtype", "|u1"},
                                               {"order", "C"},
                                               {"compressor", nullptr}}));
    for (const int chunk : {0, 5})
      put(fmt::format("{}/{}.0.0", side, chunk), std::string(side / 8, '\0').replace(side / 16, 1, "x"));
  }
  put(".zattrs", R"({"multiscales": [{"datasets": [{"path": "64"}, {"path": "32"}]}]})");
  put("32/1.0.0", "blur");
  EXPECT_TRUE(try_load(folder));
  remove(folder / "64/5.0.0");
  EXPECT_TRUE(refused(folder, {"next level has data", "--absent-is-blank"}));
}

TEST_F(Settling, ASmallMaskInALargeScanAndDasksChunksNeedNoOption) {
  const auto array = [&](int side, int chunk) {
    put(".zarray", dump({{"shape", {side, side, side}},
                         {"chunks", {chunk, chunk, chunk}},
                         {"dtype", "|u1"},
                         {"order", "C"},
                         {"compressor", nullptr}}));
    return open_source(folder, {.memory_bytes = 250'000'000}).has_value();
  };
  put("0.0.0", "\1" + std::string(4095, '\0'));
  EXPECT_TRUE(array(4096, 16));
  EXPECT_TRUE(array(512, 512));
}

// A known issue: a sound mask of one object has the very same files.
TEST_F(Settling, AMaskThatHasLostAWholeObjectIsRefused) {
  put(".zarray",
      R"({"shape": [6, 1, 1], "chunks": [3, 1, 1], "dtype": "|u1", "order": "C", "compressor": null})");
  for (const char* key : {"0.0.0", "1.0.0"}) put(key, packed<std::uint8_t>({0, 1, 0}));
  remove(folder / "1.0.0");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(refused(folder, {"--absent-is-blank"})), "1 of 2 chunks are absent");
}

// A known issue: a CT in millimetres has the very same header.
TEST_F(Settling, AFewMicronsWithNoUnitAreNotTakenForMillimetres) {
  const Path path =
      put("a.nrrd", nrrd_file("dimension: 3\nsizes: 3 2 2\nencoding: raw\nspacings: 0.3 0.3 1\n"));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(refused(path, {"--spacing"})), "millimetres were assumed");
}

TEST_F(Settling, AReformatKeepsTheCountOfItsSource) {
  for (int z = 0; z < 3; ++z) {
    put(std::to_string(z), Dicom::slice(z)
                               .instance(z + 1)
                               .text(0x0008'0008, "CS", "DERIVED\\SECONDARY\\REFORMATTED")
                               .text(0x0020'1002, "IS", "9")
                               .file());
  }
  EXPECT_TRUE(mentions(describe(loaded(folder).volume), {"may be incomplete"}));
  remove(folder / "0");
  EXPECT_TRUE(refused(folder, {"is incomplete", "--resample"}));
}

TEST_F(Settling, EveryOtherSliceIsMissingIfTheNumbersSaySoToo) {
  const auto write = [&](int step) {
    for (int z = 0; z < 3; ++z)
      put(std::to_string(z), Dicom::slice(2 * z).instance(step * z).text(0x0018'0088, "DS", "1").file());
    return folder;
  };
  EXPECT_TRUE(try_load(write(1)));
  EXPECT_TRUE(refused(write(2), {"slices are missing", "--resample"}));
  EXPECT_TRUE(try_load(folder, {.resample = true}));
}

TEST_F(Settling, TheThicknessShowsWhetherSkippedNumbersAreLostSlices) {
  const auto write = [&](int step_mm, int step, const std::string& thickness, const std::string& gap) {
    for (int z = 0; z < 3; ++z) {
      put(std::to_string(z), Dicom::slice(step_mm * z)
                                 .instance(1 + (step * z))
                                 .text(0x0018'0050, "DS", thickness)
                                 .text(0x0018'0088, "DS", gap)
                                 .file());
    }
    return folder;
  };
  EXPECT_TRUE(refused(write(2, 2, "1", ""), {"slices are missing", "--resample"}));
  EXPECT_TRUE(loaded(write(10, 1, "1", "")).volume.doubts.empty());
  EXPECT_TRUE(try_load(write(2, 10, "1", "")));
  EXPECT_TRUE(try_load(write(5, 2, "4", "1")));
}

TEST_F(Settling, AMapKeepsTheCountOfTheVolumesThatItWasMadeFrom) {
  const auto write = [&](const std::string& type, int images, int slices) {
    for (int z = 0; z < 3; ++z) {
      put(std::to_string(z), Dicom::slice(z)
                                 .instance(z + 1)
                                 .text(0x0008'0008, "CS", "DERIVED\\SECONDARY\\" + type)
                                 .text(0x0020'1002, "IS", std::to_string(images))
                                 .text(0x0021'0010, "LO", "GEMS_RELA_01")
                                 .number(0x0021'104F, slices)
                                 .file());
    }
    return folder;
  };
  for (const char* type : {"PROCESSED", "COMBINED", "DIXON\\WATER", "SUBTRACTION", "ADC"}) {
    SCOPED_TRACE(type);
    EXPECT_TRUE(try_load(write(type, 12, 0)));
    EXPECT_TRUE(refused(write(type, 10, 0), {"10 images", "--resample"}));
    EXPECT_TRUE(refused(write(type, 12, 6), {"6 slices", "--resample"}));
  }
  EXPECT_TRUE(try_load(write("OTHER", 12, 3)));
  EXPECT_TRUE(refused(write("OTHER", 12, 0), {"--resample"}));
  EXPECT_TRUE(try_load(write("MIN IP", 10, 10)));
}

TEST_F(Settling, EchoesDoNotMakeUpForMissingSlices) {
  for (int i = 0; i < 8; ++i) {
    if (i == 4) EXPECT_TRUE(refused(folder, {"4 slices, and 2", "--resample"}, {.series = "1"}));
    const int position = i / 2;
    put(std::to_string(i), Dicom::slice(position)
                               .instance(i + 1)
                               .text(0x0018'0086, "IS", std::to_string(1 + (i % 2)))
                               .text(0x2001'0010, "LO", "Philips Imaging DD 001")
                               .text(0x2001'1018, "SL", packed(std::vector{4}))
                               .file());
  }
  EXPECT_EQ(loaded(folder, {.series = "1"}).volume.dims[2], 4U);
}

TEST_F(Settling, TheJitterOfManyRepeatsDoesNotOrderThem) {
  for (int i = 0; i < 16; ++i) {
    put(std::to_string(i), Dicom::slice(i % 2, 6 * i)
                               .instance(i + 1)
                               .text(0x0018'1060, "DS", std::to_string(420 - (i / 2 * 5)))
                               .file());
  }
  EXPECT_TRUE(refused(folder, {"--order rising"}, {.time = 0}));
  EXPECT_EQ(loaded(folder, {.time = 0, .order = Order::rising}).real(), counting(12));
}

TEST_F(Settling, AnEndSliceWithAnotherSpacingIsNotLeftOut) {
  for (int z = 0; z < 3; ++z) put(std::to_string(z), Dicom::slice(z).file());
  for (const int z : {-1, 3}) {
    put("odd", Dicom::slice(z).text(0x0028'0030, "DS", "1.01\\1.01").file());
    EXPECT_TRUE(refused(folder, {"2 volumes", "--series"}));
    EXPECT_EQ(loaded(folder, {.series = "1"}).volume.dims[2], 3U);
  }
}

TEST_F(Settling, TheOnlyImagesOfSeveralStudiesAreNoVolume) {
  for (int z = 0; z < 3; ++z)
    put(std::to_string(z),
        Dicom::slice(z).series(2).instance(1).text(0x0020'000E, "UI", fmt::format("1.{}", z)).file());
  EXPECT_TRUE(refused(folder, {"3 volumes"}));
}

TEST_F(Settling, AHalfWrittenSliceBesideListedFilesIsFound) {
  OpenOptions options;
  for (int z = 0; z < 2; ++z) options.files.push_back(put(fmt::format("{}.dcm", z), Dicom::slice(z).file()));
  put("other.dcm", Dicom::slice(0).series(7).file());
  EXPECT_TRUE(try_load(folder, options));
  const std::string whole = Dicom::slice(2).file();
  for (std::size_t size = 0; size <= whole.size(); ++size) {
    put("2.dcm", whole.substr(0, size));
    const Result<Loaded> scan = try_load(folder, options);
    ASSERT_TRUE(!scan && scan.error().cause == Cause::incomplete_input) << size;
  }
}

TEST_F(Settling, MetaImagesRivalFieldsMustAgree) {
  const auto file = [&](const std::string& fields) {
    return put("a.mha", metaimage_file("ElementSpacing = 1 2 3\n" + fields));
  };
  EXPECT_TRUE(try_load(file("Offset = 1 2 3\nPosition = 1.0 2 3\nElementSize = 1 2 2.5\n")));
  EXPECT_TRUE(refused(file("Offset = 1 2 3\nPosition = 0 0 0\n"), {"Offset", "Position"}));
  EXPECT_TRUE(refused(file("TransformMatrix = 1 0 0 0 1 0 0 0 1\nOrientation = -1 0 0 0 1 0 0 0 1\n"),
                      {"Orientation"}));
  EXPECT_TRUE(
      refused(file("BinaryDataByteOrderMSB = False\nElementByteOrderMSB = True\n"), {"ElementByteOrderMSB"}));
  EXPECT_TRUE(refused(file("ElementSpacing = 3 2 1\n"), {"two different values"}));
  for (const char* fields : {"ElementSize = 0.1 0.2 0.3\n", "DistanceUnits = mil\n"}) {
    EXPECT_TRUE(refused(file(fields), {"--spacing"}));
    EXPECT_EQ(loaded(file(fields), {.spacing_mm = Vec3{4, 5, 6}}).volume.spacing_mm, (Vec3{4, 5, 6}));
  }
  EXPECT_EQ(loaded(put("a.mha",
                       "\xEF\xBB\xBF"
                       "ElementByteOrderMSB = True\n" +
                           metaimage_file("")))
                .real()[1],
            256);
  EXPECT_EQ(loaded(file("DistanceUnits = cm\n")).volume.spacing_mm, (Vec3{10, 20, 30}));
  EXPECT_FALSE(
      loaded(file("TransformMatrix = 1 0 0 0 1 0 0 0 1\nAnatomicalOrientation = LAI\n")).volume.affine);
}

TEST_F(Settling, AChildThatIsForkedDuringAnUnpackingUnpacksItsOwn) {
#if __has_feature(thread_sanitizer)
  GTEST_SKIP() << "ThreadSanitizer does not let a forked child start threads";
#endif
  const Path zip = put("a.zip", zip_file({{"a.nii", nifti_file(nifti())}}));
  const Path busy = put("b.zip", zip_file({{"b", std::string(kMiB, 'x')}}));
  auto held = must(unpack(zip));
  const std::jthread unpacking = start_thread([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) must(unpack(busy));
  });
  for (int i = 0; i < 10; ++i) {
    const pid_t child = ::fork();
    if (child == 0) {
      ::alarm(60);
      const bool own = must(unpack(zip)) != held;
      held.reset();
      ::_exit(own ? 0 : 1);
    }
    int status = 0;
    ::waitpid(child, &status, 0);
    ASSERT_EQ(status, 0);
    ASSERT_TRUE(exists(held->folder()));
  }
}

}  // namespace
}  // namespace microtome::formats
