// A file gives the values that its format's own reader gives, or is refused by its real cause.
#include "base/json.h"
#include "formats/pictures.h"

namespace microtome::formats {
namespace {

class OtherReaders : public FolderTest {
 protected:
  // One page of the values 0 to 5.
  template <class T>
  Path imagej(const std::string& keys, std::vector<TiffTag> tags = {}) {
    tags.push_back(tiff_text(270, "ImageJ=1.53t\n" + keys));
    tags.push_back(tiff_number(258, 8 * sizeof(T)));
    tags.push_back(tiff_number(339, std::is_floating_point_v<T> ? 3 : std::is_signed_v<T> ? 2 : 1));
    return put("a.tif", tiff_file({packed(counting<T>(6))}, tags));
  }

  Path slices(const std::string& extension, const std::string& content) {
    for (const char* name : {"s0", "s1", "s2"}) put(name + extension, content);
    return folder;
  }

  static std::string segment(char marker, const std::string& body) {
    return std::string{'\xFF', marker, 0, static_cast<char>(body.size() + 2)} + body;
  }

  // Its one code, the bit 0, stands for `symbol`.
  static std::string huffman_table(char id, char symbol) {
    return segment('\xC4', std::string{id, 1} + std::string(15, 0) + symbol);
  }

  // One pixel of three components.
  static std::string jpeg(char process, char bits, const std::string& tables, char start, char end,
                          const std::string& data) {
    return "\xFF\xD8" + tables + segment(process, {bits, 0, 1, 0, 1, 3, 1, 17, 0, 2, 17, 0, 3, 17, 0}) +
           segment('\xDA', {3, 1, 0, 2, 0, 3, 0, start, end, 0}) + data + "\xFF\xD9";
  }

  static std::string grey_jpeg(char process, char bits) {
    return jpeg(process, bits,
                segment('\xDB', '\0' + std::string(64, 1)) + huffman_table(0, 0) + huffman_table(16, 0), 0,
                63, "\x03");
  }

  Path zarr(std::string_view more, const std::string& chunk) {
    Json metadata = Json::parse(
        R"({"shape": [1, 2, 3], "chunks": [1, 2, 3], "dtype": "|u1", "compressor": null, "order": "C"})");
    metadata.update(Json::parse(more));
    put("a/.zarray", dump(metadata));
    put("a/0.0.0", chunk);
    return folder / "a";
  }
};

TEST_F(OtherReaders, ImageJsLookUpTableChangesNoValue) {
  std::vector<std::uint16_t> table(3 * 256);
  for (std::size_t i = 0; i < table.size(); ++i) table[i] = (255 - (i % 256)) << 8;
  const Loaded scan = loaded(imagej<std::uint8_t>("", {tiff_number(262, 3), {320, 3, 768, packed(table)}}));
  EXPECT_EQ(scan.stored(), counting(6));
  EXPECT_TRUE(scan.volume.inverted);
}

TEST_F(OtherReaders, ImageJsCalibrationIsOfUnsignedIntegers) {
  const std::string shift = "cf=0\nc0=-32768.0\nc1=1.0\nvunit=Gray Value\n";
  EXPECT_EQ(loaded(imagej<std::uint16_t>(shift)).real()[0], -32768);
  EXPECT_EQ(loaded(imagej<std::int16_t>(shift)).real(), counting(6));
  EXPECT_EQ(loaded(imagej<float>(shift)).real(), counting(6));
  EXPECT_EQ(loaded(imagej<float>("cf=1\nc0=1\nc1=2\nc2=3\n")).real(), counting(6));
  const Volume stated = loaded(imagej<std::int16_t>("cf=0\nc0=-1024\nc1=1\n")).volume;
  EXPECT_EQ(stated.intercept, -1024);
  EXPECT_TRUE(mentions(describe(stated), {"signed pixels"}));
}

TEST_F(OtherReaders, ImageJsClippedCalibrationIsNoStraightLine) {
  EXPECT_TRUE(refused(imagej<std::uint8_t>("cf=0\nc0=-20\nc1=2\nzeroclip=true\n"), {"straight line"}));
  EXPECT_TRUE(refused(imagej<std::uint8_t>("cf=0\nc0=20\nc1=-2\nzeroclip=true\n"), {"straight line"}));
  EXPECT_EQ(loaded(imagej<std::uint8_t>("cf=0\nc0=20\nc1=2\nzeroclip=true\n")).real()[1], 22);
}

TEST_F(OtherReaders, ImageJEscapesItsUnits) {
  const auto one = packed<std::uint32_t>({1, 1});
  for (const auto& [unit, mm] : {std::pair("\\u03BCm", 1e-3), {"\\u212B", 1e-7}}) {
    const Path file =
        imagej<std::uint8_t>(fmt::format("unit={}\nspacing=2\n", unit), {{282, 5, 1, one}, {283, 5, 1, one}});
    EXPECT_TRUE(near(loaded(file).volume.spacing_mm.value_or(Vec3{}) * (1 / mm), {1, 1, 2})) << unit;
  }
}

TEST_F(OtherReaders, OmePlanesAtUnevenPositionsHaveNoSpacing) {
  const auto has_spacing = [&](const Values& positions, double step = 4) {
    std::string xml = fmt::format(R"(<OME xmlns="openmicroscopy.org/Schemas/OME"><Pixels SizeZ="4"
        DimensionOrder="XYZCT" PhysicalSizeX="1" PhysicalSizeY="1" PhysicalSizeZ="{}">)",
                                  step);
    for (std::size_t z = positions.size(); z-- > 0;)
      xml += fmt::format(R"(<Plane TheC="0" TheT="0" TheZ="{}" PositionZ="{}"/>)", z, positions[z]);
    const Volume volume =
        loaded(put("a.tif", tiff_file(counting_strips(4), {tiff_text(270, xml + "</Pixels></OME>")}))).volume;
    EXPECT_EQ(volume.doubts.empty(), volume.spacing_mm.has_value());
    return volume.spacing_mm.has_value();
  };
  EXPECT_TRUE(has_spacing({0, 4.2, 7.9, 12}));
  EXPECT_TRUE(has_spacing({12, 8, 4, 0}));
  // A stage that stands still while another drive moves the focus, and one that reports late.
  EXPECT_TRUE(has_spacing({7, 7, 7, 7}));
  EXPECT_TRUE(has_spacing({7, 7.01, 6.98, 7}));
  EXPECT_TRUE(has_spacing({0, 0, 8, 12}));
  EXPECT_TRUE(has_spacing({0, 40}));
  EXPECT_FALSE(has_spacing({0, 4, 40, 44}));
  EXPECT_FALSE(has_spacing({0, 8, 4, 12}));
  // Readings that are coarser than the step.
  EXPECT_TRUE(has_spacing({5000, 5000, 5001, 5001}, 0.2));
  EXPECT_FALSE(has_spacing({0, 0, 40, 40}, 0.2));
  EXPECT_FALSE(has_spacing({0, 0.2, 1.2, 1.4}, 0.2));
}

TEST_F(OtherReaders, ALosslessJpegHasNoColourTransform) {
  const Loaded scan = loaded(slices(".jpg", jpeg('\xC3', 8, huffman_table(0, 7), 1, 0, "\x48\x1B\x40")));
  EXPECT_EQ(scan.voxels.substr(0, 3), "\xC8\x1C\xC0");
}

TEST_F(OtherReaders, DeepLuminanceAndChromaAreNotTakenForChannels) {
  EXPECT_EQ(loaded(slices(".jpg", grey_jpeg('\xC1', 8))).voxels, std::string(9, '\x80'));
  EXPECT_TRUE(refused(slices(".jpg", grey_jpeg('\xC1', 12)), {"luminance and chroma"}, {.channel = 0}));
}

TEST_F(OtherReaders, AnArithmeticJpegIsNotCalledDamaged) {
  EXPECT_TRUE(refused(slices(".jpg", grey_jpeg('\xC9', 8)), {"arithmetic"}));
}

TEST_F(OtherReaders, APngsChunksCountAfterLongText) {
  const auto chunk = [](const std::string& body) {
    return big_endian(body.size() - 4) + body + big_endian(crc_of(body));
  };
  const auto after_text = [&](const std::string& more) {
    return slices(".png", grey_png(0).insert(33, chunk("tEXt" + std::string(20'000, 'a')) + more));
  };
  EXPECT_EQ(loaded(after_text("")).stored()[5], 5);
  EXPECT_TRUE(refused(after_text(chunk("pCAL")), {"pCAL"}));
  EXPECT_TRUE(refused(after_text(chunk("acTL")), {"animation"}));
}

TEST_F(OtherReaders, AZarrMayBeFilledWithItsTypesLargestValue) {
  const std::string chunk = packed(counting<std::uint64_t>(6));
  for (const char* more : {R"({"dtype": "<u8", "fill_value": 18446744073709551615})",
                           R"({"dtype": "<i8", "fill_value": 9223372036854775807})"})
    EXPECT_EQ(loaded(zarr(more, chunk)).stored(), counting(6)) << more;
  EXPECT_TRUE(refused(zarr(R"({"dtype": "<i8", "fill_value": 9223372036854775808})", chunk), {"fill value"}));
  const Path half =
      zarr(R"({"dtype": "<u8", "fill_value": 18446744073709551615, "shape": [2, 2, 3]})", chunk);
  EXPECT_TRUE(refused(half, {"--round"}, {.absent_is_blank = true}));
}

TEST_F(OtherReaders, AZarrsSeparatorMayBeNull) {
  EXPECT_EQ(loaded(zarr(R"({"dimension_separator": null})", packed(counting<std::uint8_t>(6)))).stored(),
            counting(6));
}

TEST_F(OtherReaders, ASegmentThatAFrameRefersToIsNotItsOwn) {
  const auto frame = [](int z, int own) {
    return Dicom()
        .sequence(0x0008'1140, {Dicom().number(0x0062'000B, 7)})
        .sequence(0x0020'9113, {Dicom().text(0x0020'0032, "DS", fmt::format("0\\0\\{}", z))})
        .sequence(0x0062'000A, {Dicom().number(0x0062'000B, own)});
  };
  const Dicom image = Dicom::slice(0).frames(2).sequence(0x5200'9230, {frame(0, 1), frame(2, 2)});
  EXPECT_TRUE(refused(put("a.dcm", image.file()), {"segment 1", "segment 2"}));
}

}  // namespace
}  // namespace microtome::formats
