// A field or an option that bears on place, order or value is used, or the input is refused.
#include "base/json.h"
#include "formats/codecs/codecs.h"
#include "formats/nifti_forms.h"
#include "formats/pictures.h"
#include "formats/writer.h"

namespace microtome::formats {
namespace {

class HeededFields : public FolderTest {
 protected:
  Path n5(const Path& name, std::string_view more) {
    put(name / "attributes.json", fmt::format(R"({{"dimensions": [3, 2, 1], "blockSize": [3, 2, 1],
        "dataType": "uint8", "compressionType": "raw", {}}})",
                                              more));
    put(name / "0/0/0", big_endian(3) + big_endian(3) + big_endian(2) + big_endian(1) + "abcdef");
    return folder / name;
  }

  // Of the shape 4 x 3 x 2, in one file.
  Path zarr(const Path& name, std::string_view more,
            const std::string& data = packed(counting<std::uint8_t>(24))) {
    Json metadata =
        Json::parse(R"({"shape": [4, 3, 2], "data_type": "uint8", "fill_value": 0, "codecs": ["bytes"],
        "chunk_grid": {"name": "regular", "configuration": {"chunk_shape": [4, 3, 2]}},
        "chunk_key_encoding": "default"})");
    metadata.update(Json::parse(more));
    put(name / "zarr.json", dump(metadata));
    put(name / "c/0/0/0", data);
    return folder / name;
  }

  Path tiff(const Path& name, int pages, int first = 0, const std::string& description = "plain") {
    return put(name, tiff_file(counting_strips(pages, first), {tiff_text(270, description)}));
  }

  // An OME image whose slices are the files "a&0.tif" and so on.
  static std::string ome_image(int first, int slices) {
    std::string xml = fmt::format(R"(<Pixels DimensionOrder="XYZCT" SizeZ="{}">)", slices);
    for (int z = 0; z < slices; ++z) {
      xml += fmt::format(
          R"(<TiffData FirstZ="{0}" IFD="0"><UUID FileName="a&amp;{1}.tif">u{1}</UUID></TiffData>)", z,
          first + z);
    }
    return xml + "</Pixels>";
  }

  static std::string ome(int file, const std::string& images) {
    return fmt::format(R"(<OME xmlns="openmicroscopy.org/Schemas/OME" UUID="u{}">{}</OME>)", file, images);
  }
};

TEST_F(HeededFields, N5TransformsComeInEitherOrder) {
  const auto in_order = [&](std::string_view order) {
    return n5("a", fmt::format(R"("transform": {{"order": "{}", "axes": ["x", "y", "z"], "scale": [1, 2, 3],
        "units": ["mm", "mm", "mm"]}})",
                               order));
  };
  EXPECT_EQ(loaded(in_order("F")).volume.dims, (Dims{3, 2, 1}));
  EXPECT_EQ(loaded(in_order("F")).volume.spacing_mm, (Vec3{1, 2, 3}));
  EXPECT_EQ(loaded(in_order("C")).volume.dims, (Dims{1, 2, 3}));
  EXPECT_TRUE(refused(in_order("K"), {"C or F"}));
}

TEST_F(HeededFields, ACoarserN5LevelIsKnownByAnyName) {
  const std::string finest = R"("pixelResolution": {"unit": "mm", "dimensions": [1, 1, 2]})";
  EXPECT_TRUE(loaded(n5("a", finest + R"(, "downsamplingFactors": [1, 1, 1])")).volume.spacing_mm);
  EXPECT_FALSE(loaded(n5("a", finest + R"(, "downsamplingFactors": [2, 2, 1])")).volume.spacing_mm);
  create_symlink(n5("s2", finest), folder / "link");
  EXPECT_FALSE(loaded(folder / "link").volume.spacing_mm);
  EXPECT_TRUE(mentions(describe(loaded(n5("a", finest + R"(, "offset": [0, 5, 0])")).volume), {"offset"}));
}

TEST_F(HeededFields, AnUnnamedZarrAxisLeavesTheOthersTheirNames) {
  EXPECT_EQ(loaded(zarr("a", R"({"dimension_names": [null, "y", "x"]})")).volume.dims, (Dims{2, 3, 4}));
  EXPECT_TRUE(refused(zarr("a", R"({"dimension_names": ["x", "y", null]})"), {"axis 3"}));
}

TEST_F(HeededFields, AZarrLevelHasTheAxesAndLabelsOfItsImage) {
  for (const std::string level : {"1", "scale1/image"}) {
    put("a/.zattrs", fmt::format(R"({{"image-label": {{}},
        "multiscales": [{{"axes": ["x", "y", "z"], "datasets": [{{"path": "{}"}}]}}]}})",
                                 level));
    const Path path = zarr("a/" + level, "{}");
    EXPECT_EQ(loaded(path).volume.dims, (Dims{4, 3, 2}));
    EXPECT_TRUE(loaded(path).volume.labels);
    put("a/.zattrs", R"({"image-la)");
    EXPECT_TRUE(refused(path, {".zattrs"}));
  }
}

TEST_F(HeededFields, AZarrMayBeTransposedBeforeItsShards) {
  // The transposed array is 2 x 4 x 3, in four chunks of 1 x 2 x 3.
  std::string shard;
  for (int x = 0; x < 2; ++x) {
    for (int row = 0; row < 12; ++row) shard += static_cast<char>((2 * row) + x);
  }
  shard += packed<std::uint64_t>({0, 6, 6, 6, 12, 6, 18, 6});
  const Path path = zarr("a", R"({"codecs": [{"name": "transpose", "configuration": {"order": [2, 0, 1]}},
      {"name": "sharding_indexed",
       "configuration": {"chunk_shape": [1, 2, 3], "codecs": ["bytes"], "index_codecs": ["bytes"]}}]})",
                         shard);
  EXPECT_EQ(loaded(path).stored(), counting(24));
}

TEST_F(HeededFields, OnlyAZarrMayRepeatAMemberOfItsZipFile) {
  const std::string array = must(read_file(zarr("a", "{}") / "zarr.json"));
  const std::string chunk = packed(counting<std::uint8_t>(24));
  const Path rewritten =
      put("a.zip", zip_file({{"./zarr.json", "{}"}, {"zarr.json", array}, {"c/0/0/0", chunk}}));
  EXPECT_EQ(loaded(rewritten).stored(), counting(24));
  EXPECT_TRUE(refused(put("b.zip", zip_file({{"./0.png", grey_png(0)}, {"0.png", grey_png(6)}})), {"twice"}));
}

TEST_F(HeededFields, PrecomputedChunksMayBeInNestedFolders) {
  put("info", R"({"data_type": "uint8", "num_channels": 1, "scales": [{"key": "s", "encoding": "raw",
      "size": [3, 2, 1], "chunk_sizes": [[3, 2, 1]], "resolution": [1, 1, 1]}]})");
  put("s/0-3/0-2/0-1.gz", gzipped("abcdef"));
  EXPECT_EQ(loaded(folder).voxels, "abcdef");
}

TEST_F(HeededFields, AJpeg2000OfInksOrWithAPaletteIsRefusedByName) {
  const Path path = put("a.dcm", Dicom::slice(0).pixels(64, 64, std::vector<std::uint16_t>(4096)).file());
  transcode(path, gdcm::TransferSyntax::JPEG2000Lossless);
  std::string stream = must(read_file(path));
  stream = stream.substr(0, stream.rfind("\xFF\xD9") + 2).substr(stream.find("\xFF\x4F\xFF\x51"));
  const auto box = [](const std::string& content) { return big_endian(content.size() + 4) + content; };
  const auto error_with = [&](std::uint32_t space, const std::string& more) {
    const std::string header =
        box("ihdr" + big_endian(64) + big_endian(64) + std::string{0, 1, 15, 7, 0, 0}) +
        box("colr" + std::string{1, 0, 0} + big_endian(space)) + more;
    const std::string file = box("jP  \r\n\x87\n") + box("ftypjp2 " + big_endian(0) + "jp2 ") +
                             box("jp2h" + header) + box("jp2c" + stream);
    Bytes out(8192);
    const auto decoded = decode_jpeg_2000(bytes_of(file), {64, 64, 1, 2}, out.span());
    return decoded ? std::string() : decoded.error().message;
  };
  EXPECT_EQ(error_with(17, ""), "");
  EXPECT_TRUE(mentions(error_with(12, ""), {"CMYK"}));
  EXPECT_TRUE(mentions(error_with(24, ""), {"e-sYCC"}));
  EXPECT_TRUE(mentions(error_with(16, box("pclr" + std::string{0, 1, 3, 7, 7, 7, 1, 2, 3}) +
                                          box("cmap" + std::string{0, 0, 1, 0, 0, 0, 1, 1, 0, 0, 1, 2})),
                       {"palette"}));
}

TEST_F(HeededFields, OtherWordsForTheUsualZarrAxesAddNothing) {
  for (const std::string names :
       {R"(["depth", null, null])", R"([null, "row", "col"])", R"(["Slice", null, "x"])"})
    EXPECT_EQ(loaded(zarr("a", R"({"dimension_names": )" + names + "}")).volume.dims, (Dims{2, 3, 4}));
  for (const std::string names : {R"([null, "col", "row"])", R"(["wavelength", null, null])",
                                  R"([null, null, "c"])", R"(["s", null, null])"})
    EXPECT_TRUE(refused(zarr("a", R"({"dimension_names": )" + names + "}"), {"axis"}));
}

TEST_F(HeededFields, AZarrExtensionIsRefusedUnlessItMayBeIgnored) {
  EXPECT_TRUE(refused(zarr("a", R"({"offset": {"by": [1, 0, 0]}})"), {"extension", "offset"}));
  EXPECT_TRUE(refused(zarr("a", R"({"chunk_key_encoding": "fanout"})"), {"key encoding"}));
  EXPECT_TRUE(try_load(zarr("a", R"({"notes": {"must_understand": false}, "attributes": {"a": {}}})")));
}

TEST_F(HeededFields, AZarrLevelNeedsNoCoordinateSystem) {
  put("a/.zattrs",
      R"({"multiscales": [{"version": "0.6", "coordinateSystems": [], "datasets": [{"path": "0"}]}]})");
  EXPECT_EQ(loaded(zarr("a/0", "{}")).volume.dims, (Dims{2, 3, 4}));
}

TEST_F(HeededFields, AZarrImageThatItsGroupListsHoldsLabels) {
  put("a/labels/.zattrs", R"({"labels": ["cells"]})");
  for (const std::string name : {"cells", "cells2"}) {
    const Path image = zarr("a/labels/" + name + "/0", "{}").parent_path();
    put(image / ".zattrs", R"({"multiscales": [{"datasets": [{"path": "0"}]}]})");
    EXPECT_EQ(loaded(image).volume.labels, name == "cells");
    EXPECT_EQ(loaded(image / "0").volume.labels, name == "cells");
  }
}

TEST_F(HeededFields, AnN5OrderingHasEitherCase) {
  const Path path = n5("a", R"("transform": {"ordering": "c", "axes": ["z", "y", "x"]})");
  EXPECT_EQ(loaded(path).volume.dims, (Dims{3, 2, 1}));
}

TEST_F(HeededFields, AnN5AxisThatOmeCallsTimeIsNoDepth) {
  const auto with_last = [&](std::string_view type) {
    return n5("a", fmt::format(
                       R"("multiscales": [{{"axes": [{{"name": "x"}}, {{"name": "y"}}, {{"type": "{}"}}]}}])",
                       type));
  };
  EXPECT_TRUE(refused(with_last("time"), {"attribute axes"}));
  EXPECT_TRUE(try_load(with_last("space")));
}

TEST_F(HeededFields, MetaImageProseAndTheFieldsOfOneFrameLeaveAVolume) {
  for (const std::string more :
       {"Note = a\nPosition supine\n", "Note = a\nOrientation: axial\n", "Origin:site = x\n",
        "Seq_Frame0000_Timestamp = 0\nSeq_Frame0000_ImageStatus = OK\n"}) {
    const Path path = put("a.mha", metaimage_file(more + "ElementSpacing = 1 2 3\n"));
    EXPECT_EQ(loaded(path).volume.spacing_mm, (Vec3{1, 2, 3}));
  }
}

TEST_F(HeededFields, MetaImageHasOtherFieldsForThePlaceOfItsVoxels) {
  const auto lattice = [&](const std::string& more) {
    const std::string usual = "ElementSpacing = 1 1 1\nOffset = 0 0 0\nTransformMatrix = 1 0 0 0 1 0 0 0 1\n";
    return loaded(put("a.mha", metaimage_file(usual + more))).lattice();
  };
  const std::string own = "ElementOrigin = 5 6 7\nElementDirection = -1 0 0 0 1 0 0 0 1\n";
  EXPECT_EQ(lattice("FileFormatVersion = 1\n" + own).point_mm({1, 0, 0}), (Vec3{4, 6, 7}));
  EXPECT_EQ(lattice(own).point_mm({1, 0, 0}), (Vec3{1, 0, 0}));
  EXPECT_EQ(lattice("ImagePosition = 5 6 7\n").origin, (Vec3{5, 6, 7}));
}

TEST_F(HeededFields, WhatItkWritesForAMicroscopeGetsADoubtAboutItsUnit) {
  for (const int x : {0, -120}) {
    const std::string nrrd = fmt::format(
        "dimension: 3\nsizes: 3 2 2\nencoding: raw\nspace: LPS\n"
        "space directions: (0.3,0,0) (0,0.3,0) (0,0,1)\nspace origin: ({},0,0)\n",
        x);
    const std::string meta =
        fmt::format("ElementSpacing = 0.3 0.3 1\nTransformMatrix = 1 0 0 0 1 0 0 0 1\nOffset = {} 0 0\n", x);
    for (const Path& path : {put("a.nrrd", nrrd_file(nrrd)), put("a.mha", metaimage_file(meta))})
      EXPECT_EQ(describe(loaded(path).volume).contains("millimetres were assumed"), x == 0) << path;
  }
}

TEST_F(HeededFields, ANiftiUnitThatTheStandardLacksIsNoMillimetre) {
  nifti_1_header header = nifti();
  header.pixdim[1] = 2;
  header.xyzt_units = 5;
  EXPECT_TRUE(
      mentions(describe(loaded(put("a.nii", nifti_file(header))).volume), {"millimetres were assumed"}));
}

TEST_F(HeededFields, TheQformOfANearlyAxialExportIsRightOrAbsent) {
  const Volume volume{.dims = {2000, 2000, 500}, .affine = Lattice{}.affine()};
  for (int i = 1; i < 200; ++i) {
    const double c = std::cos(1e-5 * i * i);
    const double s = std::sin(1e-5 * i * i);
    for (const bool tilted : {false, true}) {
      const Lattice lattice{tilted ? std::array<Vec3, 3>{{{1, 0, 0}, {0, c, s}, {0, -s, c}}}
                                   : std::array<Vec3, 3>{{{c, s, 0}, {-s, c, 0}, {0, 0, 1}}}};
      const auto header = load<nifti_1_header>(nifti_header(volume, lattice).data(), 0);
      if (header.qform_code != 0)
        EXPECT_LE(farthest_apart(sform_of(header), qform_of(header), volume.dims), 0.25);
      if (tilted) EXPECT_NE(header.qform_code, 0);
    }
  }
}

TEST_F(HeededFields, SlicesThatCountInHexadecimalAreRefused) {
  for (const int count : {11, 16, 26, 40, 300}) {
    remove_all(folder);
    for (int z = 0; z < count; ++z) put(fmt::format("s2_{:03x}.png", z), grey_png(z));
    EXPECT_TRUE(refused(folder, {"hexadecimal"})) << count;
  }
  remove_all(folder);
  for (int z = 1; z < 20; ++z) put(fmt::format("s{}.png", z), grey_png(z));
  put("s1a.png", grey_png(0));
  EXPECT_EQ(loaded(folder).volume.dims[2], 19);
}

TEST_F(HeededFields, LabelsInAPngOfFewBitsKeepTheirNumbers) {
  for (const char* name : {"0.png", "1.png"}) put(name, png_file("\x18\xC0", 0, 2));
  EXPECT_EQ(loaded(folder, {.labels = true}).stored(), (Values{0, 1, 2, 3, 0, 0, 0, 1, 2, 3, 0, 0}));
  EXPECT_EQ(loaded(folder).stored()[1], 85);
  put("1.png", grey_png(0));
  EXPECT_EQ(loaded(folder, {.labels = true}).stored()[1], 85);
}

TEST_F(HeededFields, APngWithACalibrationIsRefused) {
  put("0.png", grey_png(0));
  const auto with_chunk = [&](const std::string& body) {
    put("1.png", grey_png(0).insert(33, big_endian(body.size() - 4) + body + big_endian(crc_of(body))));
    return folder;
  };
  EXPECT_TRUE(refused(with_chunk("pCALdensity"), {"pCAL"}));
  EXPECT_TRUE(try_load(with_chunk("tEXtno pCAL or acTL")));
}

TEST_F(HeededFields, TiffPagesOutOfTheirStatedOrderAreRefused) {
  const auto numbered = [&](const std::vector<std::uint16_t>& numbers) {
    std::string file = tiff_file(counting_strips(3), {{297, 3, 2, "PAGE"}});
    for (const std::uint16_t number : numbers)
      file.replace(file.find("PAGE"), 4, packed<std::uint16_t>({number, 3}));
    return put("a.tif", file);
  };
  EXPECT_TRUE(refused(numbered({2, 0, 1}), {"page numbers", "--depth files"}));
  EXPECT_EQ(loaded(numbered({2, 0, 1}), {.depth = DepthAxis::files}).stored(), counting(18));
  EXPECT_TRUE(try_load(numbered({0, 1, 2})));
  EXPECT_TRUE(try_load(numbered({0, 1, 0})));
}

TEST_F(HeededFields, AResizedOmeTiffDoesNotGetItsFormerSpacing) {
  const auto spacing = [&](int width) {
    const std::string image = fmt::format(R"(<Pixels DimensionOrder="XYZCT" SizeX="{}" SizeY="2" SizeZ="2"
        PhysicalSizeX="1" PhysicalSizeY="1" PhysicalSizeZ="1"></Pixels>)",
                                          width);
    return loaded(tiff("a.tif", 2, 0, ome(0, image))).volume.spacing_mm;
  };
  EXPECT_TRUE(spacing(3));
  EXPECT_FALSE(spacing(6));
}

TEST_F(HeededFields, ASeriesNumberDoesNotPickItsLocaliser) {
  for (int z = 0; z < 3; ++z) put(std::to_string(z), Dicom::slice(z).series(1).instance(z + 2).file());
  for (const char* way : {R"(0\1\0\0\0\-1)", R"(1\0\0\0\0\-1)", R"(1\0\0\0\1\0)"}) {
    put("scout", Dicom::slice(9)
                     .series(1)
                     .instance(1)
                     .text(0x0008'0008, "CS", "ORIGINAL\\PRIMARY\\LOCALIZER")
                     .text(0x0020'0037, "DS", way)
                     .pixels(2, 2, {1, 2, 3, 4})
                     .file());
    EXPECT_EQ(loaded(folder, {.series = "1"}).volume.dims[2], 3);
  }
}

TEST_F(HeededFields, SlicesInSeveralFramesOfReferenceGetADoubt) {
  for (int z = 0; z < 3; ++z)
    put(std::to_string(z), Dicom::slice(z).text(0x0020'0052, "UI", z < 2 ? "1.1" : "1.2").file());
  EXPECT_TRUE(mentions(describe(loaded(folder).volume), {"frames of reference"}));
}

TEST_F(HeededFields, DicomsOrdersMeanNothingToNumberedSlices) {
  for (int z = 0; z < 3; ++z) put(fmt::format("z_{}.5um.png", z - 4), grey_png(6 * z));
  for (const Order order : {Order::clock, Order::trigger}) {
    EXPECT_EQ(loaded(folder, {.order = order}).stored(), counting(18));
    EXPECT_EQ(loaded(folder, {.order = order}).volume.doubts, loaded(folder).volume.doubts);
  }
}

TEST_F(HeededFields, AFallingOrderIsRefusedWhereItCannotBeApplied) {
  EXPECT_TRUE(refused(tiff("a0.tif", 2), {"leave out --order"}, {.order = Order::falling}));
  EXPECT_TRUE(open_volume(tiff("a1.tif", 2), {.order = Order::falling}).source);
  EXPECT_TRUE(refused(folder, {"which way"}, {.depth = DepthAxis::files, .order = Order::falling}));
}

TEST_F(HeededFields, DashesThatMayBeMinusSignsGetADoubt) {
  for (int z = 0; z < 3; ++z) tiff(fmt::format("sec{}.tif", z - 3), 1, 6 * z);
  EXPECT_TRUE(mentions(describe(loaded(folder).volume), {"--order signed"}));
  EXPECT_EQ(loaded(folder, {.order = Order::minus}).stored(), counting(18));
}

TEST_F(HeededFields, AMetaImageFieldMayHaveAColon) {
  EXPECT_EQ(loaded(put("a.mha", metaimage_file("free: text\nElementByteOrderMSB: True\n"))).stored()[1], 256);
  EXPECT_TRUE(refused(put("a.mha", metaimage_file("ElementByteOrderMSB True\n")), {"no equals sign"}));
}

TEST_F(HeededFields, AMetaImageSequenceIsNoVolume) {
  for (const std::string sign :
       {"Kinds = domain domain list\n", "Seq_Frame0000_Timestamp = 0\nSeq_Frame0001_Timestamp = 1\n"}) {
    const Path path = put("a.mha", metaimage_file(sign + "ElementSpacing = 1 1 1\n"));
    EXPECT_TRUE(refused(path, {"--time", "--depth time"}));
    EXPECT_EQ(loaded(path, {.time = 1}).stored(), counting(6, 6));
    EXPECT_FALSE(loaded(path, {.depth = DepthAxis::time}).volume.spacing_mm);
  }
}

TEST_F(HeededFields, AStatedScalingIsAppliedOrRefused) {
  const std::string quantised =
      "dimension: 3\nsizes: 3 2 2\nencoding: raw\nold min: -65536\nold max: 65536\n";
  EXPECT_EQ(loaded(put("a.nrrd", nrrd_file(quantised))).real()[2], 5);
  const TiffTag gdal = tiff_text(42112, R"(<Item role="offset">-1000</Item><Item role="scale">4</Item>)");
  EXPECT_EQ(loaded(put("a.tif", tiff_file(counting_strips(2), {gdal}))).real()[2], -992);
  EXPECT_TRUE(refused(tiff("a.tif", 2, 0, "ImageJ=1.53\ncf=1\nc0=1\nc1=2\nc2=3\n"), {"calibration curve"}));
}

TEST_F(HeededFields, SeparateOmeImagesAreNoStack) {
  for (int i = 0; i < 2; ++i)
    tiff(fmt::format("a&{}.tif", i), 1, 6 * i, ome(i, ome_image(0, 1) + ome_image(1, 1)));
  EXPECT_TRUE(refused(folder, {"separate images"}));
  EXPECT_EQ(loaded(folder, {.depth = DepthAxis::files}).stored(), counting(12));
}

TEST_F(HeededFields, AnOmeSetIsNotStackedAgainstItsDescription) {
  for (int z = 0; z < 2; ++z) {
    tiff(fmt::format("kept/a&{}.tif", z), 1, 6 * z, ome(z, ome_image(0, 2)));
    tiff(fmt::format("renamed/{}.tif", 1 - z), 1, 6 * z, ome(z, ome_image(0, 2)));
  }
  EXPECT_TRUE(refused(folder / "renamed", {"another order"}));
  EXPECT_EQ(loaded(folder / "kept/a&0.tif").stored(), counting(12));
}

TEST_F(HeededFields, ADescriptionThatCountsChannelsNeedsADepth) {
  for (const char* description : {R"(<Scan Channels="2"/>)", R"({"time_points": 2})",
                                  R"({"channels": ["a", "b"]})", R"({"shape": [4, 2, 3], "axes": "TCYX"})"}) {
    const Path path = tiff("a.tif", 4, 0, description);
    EXPECT_TRUE(refused(path, {"--depth files"})) << description;
    EXPECT_EQ(loaded(path, {.depth = DepthAxis::files}).stored(), counting(24));
  }
  EXPECT_EQ(loaded(tiff("a.tif", 4, 0, R"({"channels": 1, "channel": 2})")).stored(), counting(24));
}

TEST_F(HeededFields, SettingsAndOneChannelsDetailsCountNoChannels) {
  for (const char* description :
       {R"({"channels": [{"name": "DAPI", "colour": "blue"}]})", R"({"channels": ["DAPI, 405"]})",
        "Channels: 488 nm", "Average Frames = 4", R"(<Scan SkipFrames="2"/>)"})
    EXPECT_EQ(loaded(tiff("a.tif", 4, 0, description)).stored(), counting(24)) << description;
  for (const char* description :
       {R"({"channels": [{"range": [0]}, {"range": [1]}]})", "mode=average\nframes=4"})
    EXPECT_TRUE(refused(tiff("a.tif", 4, 0, description), {"--depth files"})) << description;
}

TEST_F(HeededFields, ACalibrationCurveCountsInAnySlice) {
  tiff("z0.tif", 1, 0, "ImageJ=1.53\n");
  tiff("z1.tif", 1, 6, "ImageJ=1.53\ncf=1\nc0=1\nc1=2\nc2=3\n");
  EXPECT_TRUE(refused(folder, {"z1.tif", "calibrated differently"}));
}

TEST_F(HeededFields, AZarrArrayIsReadBelowOtherKindsOfMultiscales) {
  for (const char* listing : {R"({"layout": [{"asset": "0"}]})", R"([{"name": "a"}])",
                              R"([{"datasets": [{"path": "../raw"}, {"path": "0"}]}])"}) {
    put("a/.zattrs", fmt::format(R"({{"multiscales": {}}})", listing));
    for (const char* name : {"a/0", "a/other/array"})
      EXPECT_EQ(loaded(zarr(name, "{}")).stored(), counting(24)) << listing;
  }
}

TEST_F(HeededFields, UnlabelledChannelsMayBeUnequalAndOutOfTurn) {
  const std::string_view channels = "010001001010";
  for (std::size_t i = 0; i < channels.size(); ++i) tiff(fmt::format("scan_{:04}_{}.tif", i, channels[i]), 1);
  EXPECT_TRUE(refused(folder, {"2 volumes"}));
}

}  // namespace
}  // namespace microtome::formats
