// Where a file states a fact twice, the two must agree. Nothing is guessed or mended in silence.
#include <gtest/gtest-spi.h>

#include <ranges>

#include "base/json.h"
#include "formats/files.h"

namespace microtome::formats {
namespace {

using DicomAgreement = FolderTest;
using NiftiAgreement = FolderTest;
using NrrdAgreement = FolderTest;
using TiffAgreement = FolderTest;

TEST_F(DicomAgreement, ADoseIsScaledOnce) {
  Dicom dose = Dicom::slice(0).text(0x0008'0060, "CS", "RTDOSE").text(0x3004'000E, "DS", "0.5");
  for (const char* slope : {"1", "0.5"})
    EXPECT_EQ(loaded(put("f", dose.rescale(slope, "0").file())).real()[4], 2);
  EXPECT_TRUE(refused(put("f", dose.rescale("2", "0").file()), {"different doses"}));
  EXPECT_TRUE(refused(put("f", dose.rescale("1", "7").file()), {"different doses"}));
}

TEST_F(DicomAgreement, ATableAndARescalingExcludeEachOther) {
  Dicom image = Dicom::slice(0).sequence(0x0028'3000,
                                         {Dicom().words(0x0028'3002, {2, 0, 16}).words(0x0028'3006, {7, 9})});
  EXPECT_EQ(loaded(put("f", image.rescale("1", "0").file())).real()[0], 7);
  EXPECT_TRUE(refused(put("f", image.rescale("1", "-1024").file()), {"both a Modality LUT"}));
}

TEST_F(DicomAgreement, WideBigEndianPixelsAreAmbiguous) {
  const auto big = [](std::initializer_list<std::uint16_t> words) {
    std::string bytes = packed<std::uint16_t>(words);
    swap_bytes(std::as_writable_bytes(std::span(bytes)), 2);
    return bytes;
  };
  constexpr std::uint16_t kUs = 0x5553;
  constexpr std::uint16_t kOw = 0x4F57;
  const std::string body = big({0x28, 0x10, kUs, 2,      1,    0x28, 0x11, kUs, 2, 1,  0x28, 0x100,
                                kUs,  2,    32,  0x7FE0, 0x10, kOw,  0,    0,   4, 60, 0});
  EXPECT_TRUE(
      refused(put("f", Dicom().file("1.2", "1.2.840.10008.1.2.2") + body), {"big-endian pixels of 32 bits"}));
}

TEST_F(DicomAgreement, NegativePixelsContradictAnUnsignedHeader) {
  const Path path =
      put("f", Dicom::slice(0).pixels(64, 64, std::vector<std::uint16_t>(4096, 64536)).bits(16, true).file());
  transcode(path, gdcm::TransferSyntax::JPEG2000Lossless);
  EXPECT_EQ(loaded(path).real()[0], -1000);
  std::string file = must(read_file(path));
  const std::string sign = Dicom().number(0x0028'0103, 1).body();
  file.replace(file.find(sign), sign.size(), Dicom().number(0x0028'0103, 0).body());
  EXPECT_TRUE(refused(put("f", file), {"negative", "unsigned"}));
}

TEST_F(DicomAgreement, JpegLsMayHaveAZeroBeforeItsEnd) {
  const Dicom image = Dicom::slice(0).pixels(8, 8, counting<std::uint16_t>(64, 900));
  transcode(put("f", image.file()), gdcm::TransferSyntax::JPEGLSLossless);
  const std::string file = must(read_file(folder / "f"));
  const std::size_t start = file.find("\xFF\xD8\xFF");
  const std::string frame = file.substr(start, file.rfind("\xFF\xD9") - start) + std::string("\0\xFF\xD9", 3);
  EXPECT_EQ(loaded(put("f", Dicom(image).fragment(frame).file("1.2", "1.2.840.10008.1.2.4.80"))).real(),
            counting(64, 900));
}

TEST_F(DicomAgreement, TwoStudiesAreNeverOneVolume) {
  for (int z = 0; z < 4; ++z) {
    Dicom image = Dicom::slice(z).text(0x0010'0020, "LO", "A").text(0x0020'000D, "UI", z < 2 ? "1.1" : "1.2");
    put(fmt::format("shared/{}", z), image.file());
    put(fmt::format("bare/{}", z), image.without(0x0020'000E).file());
  }
  EXPECT_TRUE(refused(folder / "shared", {"2 studies"}));
  EXPECT_TRUE(refused(folder / "bare", {"2 volumes"}));
}

TEST_F(DicomAgreement, ABlankSliceIsFoundAmongNamesThatAreUids) {
  for (int z = 0; z < 2; ++z) put(fmt::format("CT.1.2.{}", z), Dicom::slice(z).file());
  put("empty.txt", "");
  EXPECT_EQ(loaded(folder).volume.dims[2], 2U);
  for (const std::size_t length : {0, 500}) {
    put("CT.1.2.2", std::string(length, '\0'));
    EXPECT_TRUE(refused(folder, {"CT.1.2.2", "is empty"}));
  }
}

TEST_F(DicomAgreement, ASeriesThatIsShortOfItsOwnCountIsRefused) {
  const auto write = [&](const char* type, const char* count) {
    for (int z = 0; z < 2; ++z)
      put(std::to_string(z),
          Dicom::slice(z).text(0x0008'0008, "CS", type).text(0x0020'1002, "IS", count).file());
  };
  write("ORIGINAL", "3");
  EXPECT_TRUE(refused(folder, {"incomplete", "3 images, and 2", "--resample"}));
  EXPECT_TRUE(mentions(describe(loaded(folder / "0").volume), {"may be incomplete"}));
  write("DERIVED", "3");
  EXPECT_TRUE(refused(folder, {"is incomplete"}));
  write("ORIGINAL", "2");
  const Dicom image = Dicom().text(0x0004'1430, "CS", "IMAGE");
  const Dicom series = Dicom().text(0x0004'1430, "CS", "SERIES").text(0x0020'000E, "UI", "1.2.3");
  put("DICOMDIR", Dicom().sequence(0x0004'1220, {series, image, image, image}).file("1.2.840.10008.1.3.10"));
  EXPECT_TRUE(refused(folder, {"incomplete", "DICOMDIR lists 3"}));
}

TEST_F(DicomAgreement, APetSeriesThatIsShortOfItsNumberOfSlicesIsRefused) {
  // Two time points, so that there are more images than any count of slices here.
  const auto write = [&](const char* modality, const char* type, std::uint16_t count) {
    for (int i = 0; i < 4; ++i) {
      put(std::to_string(i), Dicom::slice(i % 2, 6 * i)
                                 .instance(i + 1)
                                 .text(0x0008'0008, "CS", type)
                                 .text(0x0008'0060, "CS", modality)
                                 .text(0x0054'0081, "US", packed(std::vector{count}))
                                 .file());
    }
    return folder;
  };
  EXPECT_TRUE(refused(write("PT", "ORIGINAL", 3), {"is incomplete", "3 slices, and 2"}, {.time = 0}));
  EXPECT_TRUE(
      mentions(describe(loaded(folder, {.time = 0, .resample = true}).volume), {"may be incomplete"}));
  EXPECT_TRUE(refused(write("PT", "DERIVED", 3), {"is incomplete"}, {.time = 0}));
  EXPECT_FALSE(describe(loaded(write("PT", "ORIGINAL", 2), {.time = 0}).volume).contains("incomplete"));
  EXPECT_FALSE(describe(loaded(write("MR", "ORIGINAL", 3), {.time = 0}).volume).contains("incomplete"));
}

TEST_F(DicomAgreement, MendingMovesNoVoxelFar) {
  struct Case {
    const char* orientation;
    Vec3 down;
    Vec3 step;
    double pixel;
  };
  for (const auto& [orientation, down, step, pixel] :
       {Case{R"(1.00\0.00\0.00\0.00\1.00\0.00)", {0, 1, 0}, {0, 0.07, 5}, 1},
        Case{R"(1\0\0\0.015\0.999887\0)", {0.015, 0.999887, 0}, {0, 0, 1}, 1},
        Case{R"(1\0\0\0\1\0)", {0, 1, 0}, {0, 0.002, 0.005}, 0.005}}) {
    for (int z = 0; z < 9; ++z) {
      put(std::to_string(z), Dicom::slice(0)
                                 .at(fmt::format("0\\{:.3f}\\{:.3f}", step[1] * z, step[2] * z))
                                 .text(0x0020'0037, "DS", orientation)
                                 .text(0x0028'0030, "DS", fmt::format("{0}\\{0}", pixel))
                                 .pixels(1, 512, counting<std::uint16_t>(512))
                                 .file());
    }
    EXPECT_TRUE(
        near(loaded(folder).lattice().point_mm({0, 511, 8}), down * (511 * pixel) + step * 8, pixel / 4))
        << orientation;
  }
}

TEST_F(NrrdAgreement, AShearOfMicronsIsNoRounding) {
  const Path path = put("a.nrrd", nrrd_file("dimension: 3\nsizes: 3 2 2\nencoding: raw\nspace: LPS\n"
                                            "space directions: (0.001,0,0) (0,0.001,0) (0.002,0,0.002)\n"));
  EXPECT_EQ(loaded(path).lattice().steps[2], (Vec3{0.002, 0, 0.002}));
}

TEST_F(NrrdAgreement, TextMayNotEndInsideANumber) {
  const std::string whole = nrrd_file("dimension: 3\nsizes: 2 1 1\nencoding: ascii\n", "1234 1234\n");
  EXPECT_EQ(loaded(put("a.nrrd", whole)).real(), (Values{1234, 1234}));
  EXPECT_TRUE(refused(put("a.nrrd", whole.substr(0, whole.size() - 3)), {"truncated"}));
}

TEST_F(NiftiAgreement, APairIsNotCrossedWithItsCompressedNamesake) {
  const auto header = [](float slope) {
    nifti_1_header made = nifti();
    made.vox_offset = 0;
    made.magic[1] = 'i';
    made.scl_slope = slope;
    return nifti_file(made, "");
  };
  put("a.hdr", header(1));
  put("a.img", packed(counting<std::int16_t>(12)));
  put("a.hdr.gz", gzipped(header(3)));
  put("a.img.gz", gzipped(packed(counting<std::int16_t>(12, 100))));
  for (const char* name : {"a.hdr", "a.img"}) EXPECT_EQ(loaded(folder / name).real()[1], 1);
  for (const char* name : {"a.hdr.gz", "a.img.gz"}) EXPECT_EQ(loaded(folder / name).real()[1], 303);
  remove(folder / "a.img");
  EXPECT_TRUE(refused(folder / "a.hdr", {"a.img", "No such file"}));
  remove(folder / "a.hdr.gz");
  for (const char* name : {"a.hdr", "a.img.gz"}) EXPECT_EQ(loaded(folder / name).real()[1], 101);
}

TEST_F(NiftiAgreement, BigEndianAnalyzeNamesItsUnit) {
  std::string header(348, '\0');
  const auto set = [&](std::size_t at, std::string bytes, std::size_t width) {
    swap_bytes(std::as_writable_bytes(std::span(bytes)), width);
    header.replace(at, bytes.size(), bytes);
  };
  set(0, packed<std::int32_t>({348}), 4);
  set(40, packed<std::int16_t>({3, 3, 2, 2}), 2);
  header.replace(56, 2, "um");
  set(70, packed<std::int16_t>({DT_UINT8}), 2);
  set(80, packed<float>({500, 500, 2000}), 4);
  put("a.img", std::string(12, 'x'));
  EXPECT_EQ(loaded(put("a.hdr", header)).volume.spacing_mm, (Vec3{0.5, 0.5, 2}));
}

TEST_F(NiftiAgreement, PixdimIsComparedWithTheSform) {
  nifti_1_header header = nifti();
  header.sform_code = 1;
  header.srow_x[0] = header.srow_y[1] = header.srow_z[2] = 3;
  EXPECT_TRUE(mentions(describe(loaded(put("a.nii", nifti_file(header))).volume),
                       {"3 x 3 x 3 mm", "pixdim and the sform"}));
}

TEST_F(NiftiAgreement, SurplusPlanesAreRefused) {
  const std::string whole = nifti_file(nifti());
  for (const auto& [name, pack] : std::map<std::string, std::function<std::string(std::string)>>{
           {"a.nii", std::identity()}, {"a.nii.gz", gzipped}}) {
    EXPECT_EQ(loaded(put(name, pack(whole + std::string(11, 'x')))).real(), counting(12));
    EXPECT_TRUE(refused(put(name, pack(whole + std::string(12, 'x'))), {"more voxels"}));
  }
}

TEST_F(NiftiAgreement, DimsMakeAnyFileRawThatIsNothingElse) {
  const std::string labels = packed(std::vector<std::uint32_t>(64, 2));
  const OpenOptions options{.dims = Dims{4, 4, 4}, .type = VoxelType::uint32};
  put("a.hdr", "ENVI\n" + std::string(400, ' '));
  for (const char* name : {"labels.bin", "a.img"})
    EXPECT_EQ(loaded(put(name, labels), options).voxels, labels);
  EXPECT_TRUE(refused(put("a.nii", nifti_file(nifti())), {"not a raw file"},
                      {.dims = Dims{376, 1, 1}, .type = VoxelType::uint8}));
}

std::string ome(std::string_view root, std::string_view images) {
  return fmt::format(
      R"(<?xml version="1.0"?><OME xmlns="http://www.openmicroscopy.org/Schemas/OME/2016-06" {}>{}</OME>)",
      root, images);
}
std::string ome_image(std::string_view sizes, std::string_view data = "") {
  return fmt::format(R"(<Image><Pixels DimensionOrder="XYZCT" {}>{}</Pixels></Image>)", sizes, data);
}
std::string ome_link(int z, std::string_view name, std::string_view uuid) {
  return fmt::format(R"(<TiffData FirstZ="{}" IFD="0"><UUID FileName="{}">{}</UUID></TiffData>)", z, name,
                     uuid);
}

TEST_F(TiffAgreement, ARenamedPositionIsNotTakenForTheFirst) {
  const std::string xml =
      ome("", ome_image("", ome_link(0, "p0.tif", "a")) + ome_image("", ome_link(0, "p1.tif", "b")));
  write_tiff(folder / "p0.tif", 1, 0, xml);
  EXPECT_EQ(loaded(write_tiff(folder / "p1.tif", 1, 6, xml)).real(), counting(6, 6));
  rename(folder / "p1.tif", folder / "treated.tif");
  EXPECT_TRUE(refused(folder / "treated.tif", {"not among the files"}));
}

TEST_F(TiffAgreement, TheFilesOfASetMustHaveItsUuids) {
  for (const bool has_root : {true, false}) {
    const auto write = [&](char set, int z, const std::string& name) {
      const std::string links =
          ome_link(0, "z0.tif", {std::string{set, '0'}}) + ome_link(1, "z1.tif", {std::string{set, '1'}});
      return write_tiff(
          folder / name, 1, 6 * z,
          ome(has_root ? fmt::format("UUID='{}{}'", set, z) : "", ome_image("SizeZ='2'", links)));
    };
    write('a', 1, "z1.tif");
    EXPECT_EQ(loaded(write('a', 0, "z0.tif")).real(), counting(12));
    write('b', 1, "z1.tif");
    for (const Path& path : {folder, folder / "z0.tif"})
      EXPECT_TRUE(refused(path, {"z1.tif", "another UUID"}));
    if (!has_root) continue;
    write('a', 0, "z1.tif");
    EXPECT_TRUE(refused(write('a', 1, "z0.tif"), {"another UUID"})) << "the two have swapped names";
  }
}

TEST_F(TiffAgreement, ADescriptionAtTheEndMayNotBeCutOrBlank) {
  for (const std::string& text : {ome("", ome_image("SizeZ='2' SizeC='2'")),
                                  std::string("ImageJ=1.54\nimages=4\nchannels=2\nslices=2\n"),
                                  std::string(R"({"shape": [2, 2, 2, 3], "axes": "ZCYX"})")}) {
    std::string file = tiff_file(counting_strips(4), {tiff_text(270, std::string(text.size(), 'x'))});
    const std::string entry =
        packed<std::uint32_t>({(2 << 16) | 270, static_cast<std::uint32_t>(text.size() + 1)});
    file.replace(file.find(entry) + 8, 4, tiff_number(0, file.size()).values);
    file += text + '\0';
    EXPECT_EQ(loaded(put("a.tif", file), {.channel = 1}).volume.dims[2], 2U);
    for (std::size_t lost = 1; lost <= text.size() + 1; ++lost) {
      const std::string start = file.substr(0, file.size() - lost);
      ASSERT_TRUE(refused(put("a.tif", start), {"truncated"})) << lost;
      const Result<Loaded> blanked = try_load(put("a.tif", start + std::string(lost, '\0')));
      ASSERT_TRUE(!blanked || (blanked->volume.channels == 2 && blanked->volume.dims[2] == 2)) << lost;
      ASSERT_TRUE(!blanked || blanked->real() == loaded(put("whole.tif", file)).real()) << lost;
    }
  }
}

TEST_F(TiffAgreement, ScifioHasItsOwnOrderAndScales) {
  const Path path = write_tiff(
      folder / "a.tif", 4, 0,
      "SCIFIO=0.45\naxes=X,Y,Z,Channel\nlengths=3,2,2,2\nscales=500,500,2000,1\nunits=um,um,um,null\n"
      "images=4\nchannels=2\nslices=2\nunit=um\n");
  const Loaded scan = loaded(path, {.channel = 1});
  EXPECT_EQ(scan.real(), counting(12, 12));
  EXPECT_EQ(scan.volume.spacing_mm, (Vec3{0.5, 0.5, 2}));
}

TEST_F(TiffAgreement, TwoUnitsLeaveTheSpacingUnknown) {
  const std::string resolution = packed<std::uint32_t>({20000, 1});
  const Path path =
      put("a.tif", tiff_file(counting_strips(2), {tiff_text(270, "ImageJ=1.54\nimages=2\nunit=um\n"),
                                                  {282, 5, 1, resolution},
                                                  {283, 5, 1, resolution},
                                                  tiff_number(296, RESUNIT_CENTIMETER)}));
  EXPECT_TRUE(mentions(describe(loaded(path).volume), {"spacing      unknown", "different units"}));
}

TEST_F(TiffAgreement, SoDoTheResolutionUnitsThatTifffileAdds) {
  const auto described = [&](int unit) {
    const std::string resolution = packed<std::uint32_t>({2000, 1});
    return describe(
        loaded(put("a.tif", tiff_file(counting_strips(2), {tiff_text(270, "ImageJ=1.54\nimages=2\nunit=um\n"),
                                                           {282, 5, 1, resolution},
                                                           {283, 5, 1, resolution},
                                                           tiff_number(296, unit)})))
            .volume);
  };
  EXPECT_TRUE(mentions(described(4), {"spacing      unknown", "different units"}));
  for (const int unit : {RESUNIT_INCH, 5}) EXPECT_TRUE(mentions(described(unit), {"spacing      5e-07"}));
}

// One page of 3 x 2 ones for each description and number of bits. With 24 it is in colour.
Path write_pages(const Path& path, const std::vector<std::pair<std::string, int>>& pages) {
  TIFF* tiff = TIFFOpen(path.c_str(), "w");
  for (const auto& [description, bits] : pages) {
    TIFFSetField(tiff, TIFFTAG_IMAGEWIDTH, 3);
    TIFFSetField(tiff, TIFFTAG_IMAGELENGTH, 2);
    TIFFSetField(tiff, TIFFTAG_BITSPERSAMPLE, bits == 24 ? 8 : bits);
    TIFFSetField(tiff, TIFFTAG_SAMPLESPERPIXEL, bits == 24 ? 3 : 1);
    TIFFSetField(tiff, TIFFTAG_PHOTOMETRIC, bits == 24 ? PHOTOMETRIC_RGB : PHOTOMETRIC_MINISBLACK);
    if (!description.empty()) TIFFSetField(tiff, TIFFTAG_IMAGEDESCRIPTION, description.c_str());
    std::string pixels = bits == 16 ? packed(std::vector<std::uint16_t>(6, 1)) : std::string(6 * bits / 8, 1);
    TIFFWriteEncodedStrip(tiff, 0, pixels.data(), std::ssize(pixels));
    TIFFWriteDirectory(tiff);
  }
  TIFFClose(tiff);
  return path;
}

TEST_F(TiffAgreement, AShapeInsideTheUsersOwnMetadataBeginsNoStack) {
  const std::string own = R"({"source": {"shape": [3, 2, 3]}})";
  EXPECT_EQ(loaded(write_pages(folder / "a.tif", {{own, 16}, {own, 16}, {own, 16}})).volume.dims[2], 3U);
}

TEST_F(TiffAgreement, APictureBeforeAStackIsNoSliceOfIt) {
  const std::string picture = R"({"shape": [2, 3]})";
  for (const std::string& first : {picture, std::string()}) {
    for (const char* stack :
         {R"({"shape": [2, 2, 3]})", R"({"axes": "ZYX", "shape": [2, 2, 3]})", "shape=(2,2,3)"}) {
      EXPECT_TRUE(refused(write_pages(folder / "a.tif", {{first, 16}, {stack, 16}, {"", 16}}),
                          {"page 2", "stack of its own"}));
    }
  }
  write_pages(folder / "a.tif", {{picture, 16}, {picture, 16}, {R"({"shape": [1, 2, 3]})", 16}});
  EXPECT_EQ(loaded(folder / "a.tif").volume.dims[2], 3U);
}

TEST_F(TiffAgreement, TheImagesOfAnOmeTiffMayDifferInType) {
  const std::string xml = ome("", ome_image("", "<TiffData IFD='0'/>") +
                                      ome_image("SizeZ='2'", "<TiffData IFD='1' PlaneCount='2'/>"));
  const Path path = write_pages(folder / "a.tif", {{xml, 16}, {"", 8}, {"", 8}});
  EXPECT_EQ(loaded(path, {.series = "0"}).volume.type, VoxelType::uint16);
  const Loaded second = loaded(path, {.series = "1"});
  EXPECT_EQ(second.volume.type, VoxelType::uint8);
  EXPECT_EQ(second.real(), Values(12, 1));
  EXPECT_TRUE(refused(write_pages(path, {{xml, 16}, {"", 8}, {"", 16}}), {"differs"}, {.series = "1"}));
  const std::string colour =
      ome("", ome_image("", "<TiffData IFD='0'/>") + ome_image("SizeC='3'", "<TiffData IFD='1'/>"));
  EXPECT_EQ(loaded(write_pages(path, {{colour, 16}, {"", 24}}), {.series = "1"}).volume.type,
            VoxelType::rgb8);
}

// Counting pages, of which each has the tags that `tags_of` gives it. A tag may repeat, and the first counts.
std::string pages_with(int count, const std::function<std::vector<TiffTag>(int)>& tags_of) {
  std::string file = "II" + packed<std::uint16_t>({42, 8, 0});
  for (int page = 0; page < count; ++page) {
    std::vector<TiffTag> tags = tags_of(page);
    tags.insert(tags.end(), {tiff_number(256, 3), tiff_number(257, 2), tiff_number(258, 16),
                             tiff_number(262, 1), tiff_number(279, 12)});
    const std::size_t start = file.size() + 6 + (12 * (tags.size() + 1));
    tags.push_back(tiff_number(273, start));
    std::multimap<std::uint16_t, TiffTag> sorted;
    for (const TiffTag& tag : tags) sorted.emplace(tag.tag, tag);
    std::string values = counting_strips(1, 6 * page)[0];
    file += packed(std::vector<std::uint16_t>(1, tags.size()));
    for (auto& [number, tag] : sorted) {
      if (tag.values.size() > 4)
        values += std::exchange(tag.values, tiff_number(0, start + values.size()).values);
      file += packed(std::vector{number, tag.type}) + packed(std::vector{tag.count}) + tag.values;
    }
    file += tiff_number(0, page + 1 == count ? 0 : start + values.size()).values + values;
  }
  return file;
}

TEST_F(TiffAgreement, TifffilesShapeMayBeInASecondDescription) {
  const auto described_at = [&](int first) {
    return put("a.tif", pages_with(first + 4, [=](int page) {
                 if (page != first) return std::vector<TiffTag>();
                 return std::vector{tiff_text(270, "my scan"),
                                    tiff_text(270, R"({"shape": [2, 2, 2, 3], "axes": "CZYX"})")};
               }));
  };
  EXPECT_EQ(loaded(described_at(0), {.channel = 1}).real(), counting(12, 12));
  EXPECT_TRUE(refused(described_at(1), {"page 2", "stack of its own"}));
}

TEST_F(TiffAgreement, OmeCountsThumbnailsAmongItsPages) {
  const auto image = [](int first, const char* sizes, int planes) {
    return ome_image(sizes, fmt::format("<TiffData IFD='{}' PlaneCount='{}'/>", first, planes));
  };
  const auto file = [&](int count, int thumbnail, const std::string& images) {
    return put("a.tif", pages_with(count, [&](int page) {
                 std::vector tags{tiff_number(254, page == thumbnail ? 1 : 0)};
                 if (page == 0) tags.push_back(tiff_text(270, ome("", images)));
                 return tags;
               }));
  };
  const Path path = file(
      7, 2, image(0, "SizeZ='2'", 2) + image(2, "", 1) + image(3, "SizeZ='2'", 2) + image(5, "SizeZ='2'", 2));
  EXPECT_EQ(loaded(path, {.series = "2"}).real(), counting(12, 18));
  EXPECT_EQ(loaded(path, {.series = "3"}).real(), counting(12, 30));
  EXPECT_TRUE(refused(path, {"thumbnail"}, {.series = "1"}));
  file(5, 0, image(0, "", 1) + image(1, "SizeZ='2' SizeC='2'", 4));
  EXPECT_TRUE(has_frames(path, 1, 2));
  EXPECT_EQ(loaded(path, {.channel = 1}).real(), counting(12, 18));
  // No writer means a thumbnail to be one slice of a stack, so this one did not count it.
  EXPECT_EQ(loaded(file(3, 1, image(0, "SizeZ='2'", 2))).real(),
            (Values{0, 1, 2, 3, 4, 5, 12, 13, 14, 15, 16, 17}));
}

TEST_F(TiffAgreement, ThePaletteOfTheChosenImageGetsTheDoubt) {
  const std::string xml =
      ome("", ome_image("", "<TiffData IFD='0'/>") + ome_image("", "<TiffData IFD='1'/>"));
  for (const int indexed : {0, 1}) {
    const Path path =
        put("a.tif", pages_with(2, [&](int page) {
              std::vector tags{tiff_text(270, xml)};
              if (page != indexed) return tags;
              tags.insert(tags.end(),
                          {tiff_number(258, 8), tiff_number(262, 3), {320, 3, 768, std::string(1536, 1)}});
              return tags;
            }));
    for (const int image : {0, 1}) {
      EXPECT_EQ(describe(loaded(path, {.series = std::to_string(image)}).volume).contains("palette"),
                image == indexed);
    }
  }
}

TEST_F(TiffAgreement, StatedAxesAreNotIgnored) {
  const auto file = [&](const char* text) {
    return put("a.tif",
               tiff_file(std::vector(4, std::string(8, 'x')), {tiff_number(256, 2), tiff_text(270, text)}));
  };
  put("b.tif", tiff_file({packed(counting<std::uint16_t>(4)), packed(counting<std::uint16_t>(4, 4))},
                         {tiff_number(256, 2), tiff_text(270, R"({"shape": [2, 2, 2], "axes": "ZXY"})")}));
  EXPECT_EQ(loaded(folder / "b.tif").real(), (Values{0, 2, 1, 3, 4, 6, 5, 7}));
  EXPECT_TRUE(refused(file(R"({"shape": [4, 2, 2], "axes": "ZCYX"})"), {"--depth files"}));
  EXPECT_TRUE(refused(file(R"({"shape": [2, 2, 2,)"), {"damaged"}));
  EXPECT_TRUE(has_frames(file("shape=(2,2,2,2)"), 2, 1));
  EXPECT_TRUE(refused(file("<Channels>4</Channels>"), {"--depth files"}));
  EXPECT_TRUE(mentions(describe(loaded(file("<Zoom>4</Zoom>")).volume), {"no known kind"}));
}

class TiffNames : public FolderTest {
 protected:
  Path slices(std::string_view names) {
    remove_all(folder);
    int first = 0;
    for (const auto name : std::views::split(names, ' '))
      put(fmt::format("{}.tif", std::string_view(name)),
          tiff_file(counting_strips(1, std::exchange(first, first + 6))));
    return folder;
  }
};

TEST_F(TiffNames, ChannelsAreNotDepthWhereverTheirNumberStands) {
  for (const char* names :
       {"s0_ch0 s1_ch1 s2_ch0 s3_ch1", "s0_ch0 s1_ch0 s2_ch1 s3_ch1", "ch0_s0 ch1_s1 ch0_s2 ch1_s3",
        "s0_488nm s1_561nm s2_488nm s3_561nm", "t0_s0 t0_s1 t1_s2 t1_s3"}) {
    const bool timed = names[0] == 't';
    EXPECT_TRUE(has_frames(slices(names), timed ? 2 : 1, timed ? 1 : 2)) << names;
  }
  EXPECT_TRUE(refused(slices("ch0 ch1 ch2"), {"3 channels", "--depth none"}));
}

TEST_F(TiffNames, DecimalsAndTimeStampsAreNoGaps) {
  for (const char* names :
       {"z0.0 z2.5 z5.0 z7.5", "z0.0 z0.8 z1.6 z2.4", "z5 z7.5 z10 z12.5", "z0.33 z0.67 z1.00 z1.33",
        "z-0.5 z0.0 z0.5 z1.0", "z0.25 z0.5 z0.75 z1", "s1.8 s1.9 s1.10 s1.11",
        "1.2.3.9 1.2.3.10 1.2.3.11 1.2.3.12", "s0_101500 s1_101508 s2_101514 s3_101522",
        "s0_10_15_30 s1_10_15_45 s2_10_16_00 s3_10_16_15", "s3_z0 s0_z1 s2_z2 s1_z3"}) {
    EXPECT_EQ(loaded(slices(names)).real(), counting(24)) << names;
  }
  for (const char* names :
       {"z0.5 z1.0 z2.0", "1_z1 2_z2 3_z4", "1_z10 2_z20 3_z40", "s0_101500 s1_101508 s3_101522"})
    EXPECT_TRUE(refused(slices(names), {"is missing"})) << names;
}

class ZarrAgreement : public FolderTest {
 protected:
  // A cube of bytes that all hold `value`, in chunks of 16 planes.
  void level(const std::string& name, int side, char value, char separator = '.') {
    put(name + "/.zarray", dump({{"shape", {side, side, side}},
                                 {"chunks", {16, side, side}},
                                 {"dtype", "|u1"},
                                 {"order", "C"},
                                 {"compressor", nullptr}}));
    for (int z = 0; z < side / 16; ++z)
      put(fmt::format("{0}/{1}{2}0{2}0", name, z, separator), std::string(16 * side * side, value));
  }

  Path image(const std::vector<std::pair<std::string, Json>>& scales) {
    Json axes;
    Json datasets;
    for (const char* name : {"z", "y", "x"}) axes.push_back({{"name", name}, {"unit", "millimeter"}});
    for (const auto& [name, scale] : scales)
      datasets.push_back(
          {{"path", name},
           {"coordinateTransformations", Json::array({{{"type", "scale"}, {"scale", scale}}})}});
    put(".zattrs", dump({{"multiscales", Json::array({{{"axes", axes}, {"datasets", datasets}}})}}));
    return folder;
  }
};

TEST_F(ZarrAgreement, TheLargestLevelIsReadWhereverItIsListed) {
  level("full", 32, 1);
  level("half", 16, 1);
  const Volume volume = loaded(image({{"half", {2, 2, 2}}, {"full", {1, 1, 1}}})).volume;
  EXPECT_EQ(volume.dims, (Dims{32, 32, 32}));
  EXPECT_EQ(volume.spacing_mm, (Vec3{1, 1, 1}));
  EXPECT_TRUE(refused(image({{"full", {2, 2, 2}}, {"half", {1, 1, 1}}}), {"finer scale"}));
}

TEST_F(ZarrAgreement, AxesAreCountedAndNamedAlikeEverywhere) {
  level("0", 16, 1);
  EXPECT_TRUE(refused(image({{"0", {1, 1, 2, 0.5, 0.5}}}), {"each of its 3 axes"}));
  put("0/.zattrs", R"({"_ARRAY_DIMENSIONS": ["x", "y", "z"]})");
  EXPECT_TRUE(refused(image({{"0", {1, 1, 1}}}), {"different orders"}));
}

TEST_F(ZarrAgreement, NestedChunksNeedNotBeDeclared) {
  level("0", 16, 7, '/');
  EXPECT_EQ(loaded(folder / "0").voxels, std::string(4096, 7));
}

TEST_F(ZarrAgreement, ADanglingLinkIsNoBlankChunk) {
  level("0", 32, 7);
  rename(folder / "0/1.0.0", folder / "content");
  create_symlink("../content", folder / "0/1.0.0");
  EXPECT_EQ(loaded(folder / "0").voxels.back(), 7);
  remove(folder / "content");
  EXPECT_TRUE(refused(folder / "0", {"1.0.0", "link"}));
}

TEST_F(ZarrAgreement, ALostChunkOfAnArrayWithOneLevelIsRefused) {
  level("0", 32, 7);
  remove(folder / "0/1.0.0");
  EXPECT_TRUE(refused(folder / "0", {"incomplete", "1 of 2 chunks are absent"}));
}

TEST_F(ZarrAgreement, TheOtherLevelsTellALostChunkFromABlankOne) {
  level("0", 32, 7);
  level("1", 16, 7);
  remove(image({{"0", {1, 1, 1}}, {"1", {2, 2, 2}}}) / "0/1.0.0");
  put("0/0.0.0", std::string(1024 * 15, 7) + std::string(1024, 0));  // Its own face shows nothing.
  EXPECT_TRUE(refused(folder, {"1 of 2 chunks are absent", "next level has data"}));
  EXPECT_TRUE(mentions(describe(loaded(folder / "0").volume), {"1 of 2 chunks are absent"}));
  put("1/0.0.0", std::string(256 * 10, 7) + std::string(256 * 6, 0));  // Blurred a little past the middle.
  EXPECT_TRUE(mentions(describe(loaded(folder).volume), {"1 of 2 chunks are absent"}));
  remove_all(folder / "1");
  EXPECT_TRUE(refused(folder, {"so is one of the image's levels"}));
}

}  // namespace
}  // namespace microtome::formats
