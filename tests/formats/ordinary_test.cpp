// Inputs as people really save them: pictures, zip files, MetaImage, and odd names and layouts.
#include "formats/archive.h"
#include "formats/pictures.h"

namespace microtome::formats {
namespace {

using namespace std::string_literals;
using OrdinaryTest = FolderTest;

TEST_F(OrdinaryTest, ReadsPicturesInOrderOfNumber) {
  for (int i = 0; i < 12; ++i) put(fmt::format("s{}.png", i), grey_png(6 * i));
  put("logo.png", "x");
  EXPECT_EQ(loaded(folder).real(), counting(72));
  EXPECT_TRUE(refused(folder / "s0.png", {"single picture"}));
  put("s3.png", png_file(std::string(12, '\1'), 0, 16));
  EXPECT_TRUE(refused(folder, {"s3.png", "size or type"}));
  remove(folder / "s3.png");
  EXPECT_TRUE(refused(folder, {"slice 3 is missing"}));
}

TEST_F(OrdinaryTest, RefusesAPictureThatIsCutOrAlteredAnywhere) {
  put("s0.png", grey_png(0));
  const std::string whole = grey_png(6);
  for (std::size_t i = 0; i < whole.size(); ++i) {
    put("s1.png", whole.substr(0, i));
    EXPECT_TRUE(refused(folder, {"s1.png"})) << i;
    std::string altered = whole;
    altered[i] ^= 1;
    put("s1.png", altered);
    const Result<Loaded> result = try_load(folder);
    EXPECT_TRUE(!result || result->real() == counting(12)) << i;
  }
}

TEST_F(OrdinaryTest, PalettesGiveGreysIndicesOrColours) {
  const std::string indices = "\0\1\0\1\1\0"s;
  put("s0.png", png_file(indices, 3, 8, "\7\7\7\2\2\2"));
  put("s1.png", grey_png(0));
  EXPECT_EQ(loaded(folder).real(), (Values{7, 2, 7, 2, 2, 7, 0, 1, 2, 3, 4, 5}));
  put("s0.png", png_file(indices, 3, 8, "\1\2\3\4\5\6"));
  EXPECT_EQ(loaded(folder).voxels.substr(12, 12), "\4\5\6\1\2\3\0\0\0\1\1\1"s);
  EXPECT_EQ(loaded(folder, {.channel = 2}).real(), (Values{3, 6, 3, 6, 6, 3, 0, 1, 2, 3, 4, 5}));
  put("s1.png", png_file(indices, 3, 8, "\1\2\3\4\5\6"));
  EXPECT_EQ(loaded(folder).voxels, indices + indices);
}

TEST_F(OrdinaryTest, BitmapsRunUpwardsUnlessTheySayOtherwise) {
  put("s0.bmp", bmp_file("\xFC\xFB\xFA.\xFF\xFE\xFD."));
  put("s1.bmp", bmp_file("\xF9\xF8\xF7.\xF6\xF5\xF4.", -2));
  put("s2.bmp", bmp_file("\0\3\xF0\xEF\xEE.\0\0\1\xF3\1\xF2\1\xF1\0\1"s, 2, 1));
  EXPECT_EQ(loaded(folder).real(), counting(18));
  put("s2.bmp", bmp_file("\0\3\xF0\xEF\xEE.\0\0\1\xF3"s, 2, 1));
  EXPECT_TRUE(refused(folder, {"s2.bmp", "truncated"}));
}

TEST_F(OrdinaryTest, PicturesBesideOtherSlicesCanBeChosen) {
  for (int i = 0; i < 6; ++i) put(fmt::format("s{}.png", i), grey_png(6 * i));
  for (int i = 0; i < 2; ++i) put(fmt::format("view{}.tif", i), tiff_file(counting_strips(1)));
  EXPECT_TRUE(refused(folder, {"--series view0.tif", "--series s0.png"}));
  EXPECT_EQ(loaded(folder, {.series = "s0.png"}).real(), counting(36));
  for (int i = 0; i < 6; ++i) put(fmt::format("s{}.bmp", i), bmp_file("12345678"));
  EXPECT_EQ(loaded(folder, {.series = "s0.png"}).real(), counting(36));
}

TEST_F(OrdinaryTest, NamesMayHaveDecimalsTimeStampsAndChannels) {
  int number = 0;
  const auto slices = [&](const std::vector<std::string>& names) {
    ++number;
    for (std::size_t i = 0; i < names.size(); ++i)
      put(fmt::format("{}/{}.tif", number, names[i]), tiff_file(counting_strips(1, 6 * static_cast<int>(i))));
    return folder / std::to_string(number);
  };
  for (const std::vector<std::string>& names : std::vector<std::vector<std::string>>{
           {"z0.0", "z0.8", "z1.6", "z2.4", "z3.2"},
           {"z0", "z2.5", "z5", "z7.5", "z10"},
           {"z-0.5", "z0.0", "z0.5", "z1.0", "z1.5"},
           {"z0.33", "z0.67", "z1.00", "z1.33", "z1.67"},
           {"s1.8", "s1.9", "s1.10", "s1.11", "s1.12"},
           {"a8_235950", "a9_235958", "a10_000004", "a11_000013", "a12_000020"}}) {
    EXPECT_EQ(loaded(slices(names)).real(), counting(30)) << names[0];
  }
  EXPECT_TRUE(refused(slices({"z0.0", "z2.5", "z7.5"}), {"slice 5.0 is missing"}));
  EXPECT_TRUE(refused(slices({"a0_1500", "a1_1508", "a3_1522"}), {"slice 2 is missing"}));
  EXPECT_TRUE(refused(slices({"1_z1", "2_z2", "3_z4"}), {"slice 3 is missing"}));
  const Path mixed = slices({"t0_c1_z0", "t0_c1_z1", "t0_c2_z0", "t0_c2_z1", "t1_c1_z0", "t1_c1_z1"});
  EXPECT_TRUE(has_frames(mixed, 1, 2, {.time = 0}));
  EXPECT_EQ(loaded(mixed, {.time = 0, .channel = 1}).real(), counting(12, 12));
  EXPECT_TRUE(refused(mixed, {"no slice"}, {.time = 1, .channel = 1}));
}

TEST_F(OrdinaryTest, AnArrayIsGatheredFromItsPagesInLittleMemory) {
  const auto file = [&](const char* json) {
    return put("a.tif", tiff_file(counting_strips(2), {tiff_text(270, json)}));
  };
  EXPECT_EQ(loaded(file(R"({"shape": [2, 2, 3], "axes": "XYZ"})"), {.memory_bytes = 72}).real(),
            (Values{0, 6, 3, 9, 1, 7, 4, 10, 2, 8, 5, 11}));
  EXPECT_TRUE(refused(file(R"({"shape": [5, 2, 3], "axes": "XYZ"})"), {"2 pages"}));
}

TEST_F(OrdinaryTest, AnOmeCompanionOrdersTheFiles) {
  const std::string root = R"(<OME xmlns="http://www.openmicroscopy.org/Schemas/OME/2016-06">)";
  const TiffTag pointer = tiff_text(270, root + R"(<BinaryOnly MetadataFile="s.companion.ome"/>)");
  for (int i = 0; i < 2; ++i)
    put(fmt::format("s{}.ome.tif", i), tiff_file(counting_strips(1, 6 - 6 * i), {pointer}));
  EXPECT_TRUE(refused(folder, {"kept in s.companion.ome"}));
  const Path companion = put("s.companion.ome", root + R"(<Pixels DimensionOrder="XYZCT" SizeZ="2">
      <TiffData FirstZ="0" IFD="0"><UUID FileName="s1.ome.tif">b</UUID></TiffData>
      <TiffData FirstZ="1" IFD="0"><UUID FileName="s0.ome.tif">a</UUID></TiffData></Pixels></OME>)");
  for (const Path& path : {folder, companion, folder / "s1.ome.tif"})
    EXPECT_EQ(loaded(path).real(), counting(12)) << path;
}

TEST_F(OrdinaryTest, MetaImageStatesItsPlaceOrLeavesItUnknown) {
  const std::string place = "ElementSpacing = 1 2 3\nOffset = 4 5 6\n";
  const Loaded turned =
      loaded(put("a.mha", metaimage_file(place + "TransformMatrix = 0 1 0 -1 0 0 0 0 1\n")));
  EXPECT_EQ(turned.real(), counting(12));
  EXPECT_TRUE(near(turned.lattice().point_mm({1, 1, 1}), {2, 6, 9}));
  const Volume bare = loaded(put("a.mha", metaimage_file(place))).volume;
  EXPECT_FALSE(bare.affine);
  EXPECT_EQ(bare.origin_mm, (Vec3{4, 5, 6}));
  EXPECT_TRUE(refused(put("a.mha", metaimage_file("ElementSpacing = 1,5 2 3\n")), {"ElementSpacing"}));
  EXPECT_TRUE(refused(put("a.mha", metaimage_file("", "short")), {"truncated"}));
  std::string compressed = zlib_stream(packed(counting<std::int16_t>(12)));
  EXPECT_EQ(loaded(put("a.mha", metaimage_file("CompressedData = True\n", compressed))).real(), counting(12));
  compressed.back() ^= 1;
  EXPECT_TRUE(refused(put("a.mha", metaimage_file("CompressedData = True\n", compressed)), {"damaged"}));
}

TEST_F(OrdinaryTest, DicomSlicesWithTheirOwnUidsOrSentTwiceAreOneVolume) {
  const auto slice = [](int z, int uid) {
    return Dicom::slice(z, 6 * z)
        .series(3)
        .text(0x0020'000E, "UI", fmt::format("1.{}", 9 - z))
        .text(0x0008'0018, "UI", fmt::format("2.{}", uid));
  };
  for (int z = 0; z < 4; ++z) put(fmt::format("own/{}", z), slice(z, z).file());
  EXPECT_EQ(loaded(folder / "own").real(), counting(24));
  put("own/1", slice(1, 1).text(0x0010'0020, "LO", "another").file());
  EXPECT_TRUE(refused(folder / "own", {"2 volumes"}));
  for (int i = 0; i < 3; ++i) put(fmt::format("twice/{}", i), slice(i % 2, i).series(3).file());
  put("twice/LOCKFILE", "");
  EXPECT_EQ(loaded(folder / "twice").real(), counting(12));
}

TEST_F(OrdinaryTest, ATextHeaderDoesNotMakeBareVoxelsAnalyze) {
  put("a.hdr", "ENVI\nsamples = 3\n");
  const Path voxels = put("a.img", packed(counting<std::int16_t>(12)));
  EXPECT_TRUE(refused(voxels, {"--dims"}));
  EXPECT_EQ(loaded(voxels, {.dims = Dims{3, 2, 2}, .type = VoxelType::int16}).real(), counting(12));
}

TEST_F(OrdinaryTest, NamesFormatsThatItDoesNotRead) {
  const std::string hdf5 = "\x89HDF\r\n\x1A\n";
  EXPECT_TRUE(refused(put("a.mnc", hdf5), {"MINC", "mnc2nii"}));
  EXPECT_TRUE(refused(put("a.ims", hdf5), {"Imaris", "bfconvert"}));
  EXPECT_TRUE(refused(put("a.data", hdf5), {"HDF5", "h5dump"}));
  EXPECT_TRUE(refused(put("a.MGZ", gzipped("x")), {"MGZ", "nib-convert"}));
  EXPECT_TRUE(refused(put("a.rec", std::string(208, '\1') + "MAP "), {"MRC", "bfconvert"}));
  EXPECT_TRUE(refused(put("n/attributes.json", R"({"n5": "2.0.0"})").parent_path(), {"no N5 dataset"}));
  EXPECT_TRUE(refused(put("a.zip", zip_file({{"b.mgz", "x"}})), {"a.zip/b.mgz", "MGZ"}));
}

TEST_F(OrdinaryTest, ReadsWhatAZipHolds) {
  const Path zip =
      put("a.zip",
          zip_file({{"a\\s0.png", grey_png(0)}, {"a\\s1.png", grey_png(6)}, {"__MACOSX/a/._s0.png", "x"}}));
  EXPECT_EQ(loaded(zip).real(), counting(12));
  put("a.zip", zip_file({{"b/c.nii", nifti_file(nifti())}, {"README", "text"}}));
  EXPECT_TRUE(refused(zip, {"such as", "a.zip/b/c.nii"}));
  EXPECT_EQ(loaded(zip / "b/c.nii").real(), counting(12));
  EXPECT_TRUE(refused(zip / "d.nii", {"a.zip/d.nii", "No such file"}));
}

TEST_F(OrdinaryTest, ALargeMemberIsUnpackedWholeAndChecked) {
  const std::string content = packed(counting<std::uint32_t>(17'000'001));
  std::string zip = zip_file({{"a", content}});
  EXPECT_TRUE(must(read_file(must(unpack(put("a.zip", zip)))->folder() / "a")) == content);
  zip[content.size()] ^= 1;
  EXPECT_TRUE(refused(put("b.zip", zip), {"CRC"}));
}

TEST_F(OrdinaryTest, RefusesAZipThatItCannotTrust) {
  const auto zip = [&](const std::string& content) { return put("a.zip", content); };
  std::string sound = zip_file({{"a.nii", nifti_file(nifti())}});
  EXPECT_TRUE(refused(zip(sound.substr(0, sound.size() - 9)), {"truncated"}));
  EXPECT_TRUE(refused(zip(zip_file({{"b.zip", sound}})), {"inside another"}));
  EXPECT_TRUE(refused(zip(zip_file({{"a.nii", "x"}}, 1)), {"password"}));
  EXPECT_TRUE(refused(zip(zip_file({{"b/../../a.nii", "x"}})), {"leads outside"}));
  sound[390] ^= 1;
  EXPECT_TRUE(refused(zip(sound), {"a.zip/a.nii", "CRC"}));
}

TEST_F(OrdinaryTest, AZipIsUnpackedOncePrivatelyAndLeavesNothing) {
  const Path zip = put("a.zip", zip_file({{"a.nii", nifti_file(nifti())}}));
  auto unpacked = must(unpack(zip));
  const Path room = unpacked->folder().parent_path();
  EXPECT_EQ(status(room).permissions(), std::filesystem::perms::owner_all);
  EXPECT_EQ(must(unpack(zip)), unpacked);
  const Path abandoned = Path(room) += "-killed";
  create_directories(abandoned / "contents");
  must(unpack(put("b.zip", zip_file({{"a", "x"}}))));
  EXPECT_FALSE(exists(abandoned));
  EXPECT_TRUE(exists(unpacked->folder() / "a.nii"));
  unpacked.reset();
  EXPECT_FALSE(exists(room));
}

}  // namespace
}  // namespace microtome::formats
