// Opens any bytes as a scan, and reads it to its end. The first byte picks the file that the rest become.
#include <boost/algorithm/hex.hpp>

#include "base/json.h"
#include "formats/pictures.h"

namespace microtome::formats {
namespace {

constexpr std::uint64_t kMaxVoxels = 1 << 16;
constexpr std::array kNames{"a.dcm", "a.nii",   "a.nrrd",    "a.tif",       "a.mha",
                            "a.zip", "p/0.png", "z/.zattrs", "z/0/.zarray", "z/0/0.0.0"};

// A fresh folder, in memory if it can be.
struct Scratch {
  Scratch() {
    std::string name =
        (is_directory(Path("/dev/shm")) ? Path("/dev/shm") : std::filesystem::temp_directory_path()) /
        "microtome-fuzz-XXXXXX";
    MT_CHECK(::mkdtemp(name.data()) != nullptr);
    folder = name;
    create_directories(folder / "z/0");
    create_directories(folder / "p");
    create_directories(folder / "seeds");
  }
  ~Scratch() {
    std::error_code ignored;
    remove_all(folder, ignored);
  }

  void put(const Path& name, std::string_view content) const {
    std::ofstream(folder / name, std::ios::binary) << content;
  }

  Path folder;
};

const Scratch& scratch() {
  static const Scratch kScratch;
  return kScratch;
}

std::array<std::string, 3> zarr_files() {
  return {
      R"({"multiscales": [{"version": "0.4", "axes": [
          {"name": "z", "unit": "mm", "orientation": {"value": "inferior-to-superior"}},
          {"name": "y", "unit": "mm", "orientation": {"value": "anterior-to-posterior"}},
          {"name": "x", "unit": "mm", "orientation": {"value": "left-to-right"}}],
          "datasets": [{"path": "0", "coordinateTransformations":
          [{"type": "scale", "scale": [1, 2, 3]}, {"type": "translation", "translation": [1, 2, 3]}]}]}]})",
      R"({"shape": [2, 2, 3], "chunks": [2, 2, 3], "dtype": "<i2", "order": "C", "compressor": {"id": "gzip"}})",
      gzipped(packed(counting<std::int16_t>(12)))};
}

std::vector<std::string> dicom_seeds() {
  const auto placed = [](int z) {
    return Dicom()
        .sequence(0x0020'9113, {Dicom().at(fmt::format("0.5\\0\\{}", z))})
        .sequence(0x0040'9096, {Dicom().reals(0x0040'9225, {1.0 + z})});
  };
  const Dicom image = Dicom::slice(0).number(0x0028'0120, 3).rescale("1", "0").text(0x0018'0088, "DS", "1");
  Dicom indexed = Dicom(image).text(0x0028'0004, "CS", "PALETTE COLOR");
  for (std::uint16_t c = 0; c < 3; ++c)
    indexed.words(0x0028'1101 + c, {2, 0, 16}).words(0x0028'1201 + c, {c, 999});
  return {
      image.file(),
      indexed.file(),
      Dicom(image)
          .frames(3)
          .sequence(0x5200'9230, {placed(0), placed(1), placed(3)})
          .text(0x0062'0001, "CS", "BINARY")
          .file(),
      Dicom(image).frames(4).words(0x0054'0070, {1, 1, 2, 2}).words(0x0054'0080, {1, 2, 1, 2}).file(),
      Dicom(image)
          .pixels(2, 1, {1, 2})
          .sequence(0x0065'1051, {Dicom().at("0\\0\\1"), Dicom().at("0\\0\\2")})
          .file(),
      Dicom(image).text(0x0008'0008, "CS", "MOSAIC").pixels(2, 2, {1, 2, 3, 4}).number(0x0019'100A, 3).file(),
      Dicom(image)
          .fragment(packed<std::uint32_t>({2, 64, 66}) + std::string(52, '\0') + "\xFB\1\xFB\2")
          .file("1.2", "1.2.840.10008.1.2.5")};
}

// 3 x 2 pixels of 16 bits that count from zero, as OpenJPEG and libjpeg-turbo code them without loss.
std::string jpeg_2000() {
  return boost::algorithm::unhex<std::string>(
      "ff4fff5100290000000000030000000200000000000000000000000300000002000000000000000000010f0101ff52000c00"
      "000001000004040001ff5c00044080ff90000a00000000001e0001ff93dff8906007a36c44b7d34ebdddd6056fffd9");
}
std::string jpeg() {
  return boost::algorithm::unhex<std::string>(
      "ffd8ffe000104a46494600010100000100010000ffc3000b100002000301011100ffc4001600010101000000000000000000"
      "00000000010210ffda0008010100010000cb6bffd9");
}

std::vector<std::string> picture_seeds() {
  return {grey_png(0),
          png_file("\1\1\1\1\1\1", 3, 8, "abcdef"),
          png_file(std::string(36, 'x'), 2, 16),
          bmp_file("12345678"),
          bmp_file({"\0\3abc.\0\0\3x\0\1", 12}, 2, 1),
          jpeg_2000(),
          jpeg()};
}

std::vector<std::string> tiff_seeds() {
  std::vector<std::string> seeds{
      flat_imagej("ImageJ=1\nimages=2\nslices=2\nunit=mm\n", 2),
      tiff_file({gzipped(counting_strips(1)[0])}, {tiff_number(259, 8), tiff_number(317, 2)})};
  for (const TiffTag& tag :
       {tiff_text(270, R"({"shape": [2, 2, 3], "axes": "ZYX"})"),
        tiff_text(270, R"({"shape": [2, 2, 3], "axes": "XYZ"})"),
        tiff_text(270,
                  R"(<OME xmlns="openmicroscopy.org/Schemas/OME"><Pixels DimensionOrder="XYZCT" SizeZ="2">
                          <TiffData IFD="0" PlaneCount="2"><UUID FileName="a.tif">x</UUID></TiffData>)"),
        tiff_text(305, "SI.channelSave = [1;2]\nSI.numSlices = 1\n"),
        TiffTag{33629, 5, 2, packed<std::uint32_t>({1, 1, 0, 0, 0, 0, 1, 1, 0, 0, 0, 0})},
        TiffTag{34412, 1, 96, packed<std::uint32_t>({0, 0, 3, 2, 2, 1, 1}) + std::string(68, '\0')}}) {
    seeds.push_back(tiff_file(counting_strips(2), {tag}));
  }
  seeds.push_back(tiff_file({jpeg_2000()}, {tiff_number(259, 34712)}));
  return seeds;
}

void write_seeds() {
  const std::string axes = "dimension: 3\nsizes: 3 2 2\n";
  nifti_1_header rgba = nifti();
  rgba.datatype = DT_RGBA32;
  const auto [attributes, array, chunk] = zarr_files();
  const std::array<std::vector<std::string>, kNames.size()> seeds{
      {dicom_seeds(),
       {nifti_file(nifti()), gzipped(nifti_file(nifti())), nifti_file(rgba, std::string(48, 'x'))},
       {nrrd_file(axes + "encoding: raw\nspace: RAS\nspace directions: (1,0,0) (0,1,0) (0,0,1)\n"),
        nrrd_file(axes + "encoding: gzip\nspacings: 1 2 3\nunits: um \"um\" mm\n", chunk)},
       tiff_seeds(),
       {metaimage_file("ElementSpacing = 1 2 3\nOffset = 4 5 6\nTransformMatrix = 0 1 0 -1 0 0 0 0 1\n"),
        metaimage_file("CompressedData = True\n", zlib_stream(packed(counting<std::int16_t>(12))))},
       {zip_file({{"a/0.png", grey_png(0)}, {"a/1.png", grey_png(6)}})},
       picture_seeds(),
       {attributes},
       {array, R"({"shape": [4, 2, 3])" + array.substr(array.find(']') + 1)},
       {chunk}}};
  for (std::size_t kind = 0; kind < seeds.size(); ++kind) {
    for (std::size_t i = 0; i < seeds[kind].size(); ++i)
      scratch().put(fmt::format("seeds/{}-{}", kind, i), static_cast<char>(kind) + seeds[kind][i]);
  }
}

void try_input(std::uint8_t choice, std::string_view content) {
  const Path name = kNames[choice % 16 % kNames.size()];
  // A NRRD or MetaImage header may name its data by any path, and the fuzzer must stay in its own folder.
  if (name == "a.nrrd" && content.substr(0, content.find("\n\n")).contains('/')) return;
  if (name == "a.mha" &&
      content.substr(std::min(content.find("ElementDataFile"), content.size())).contains('/'))
    return;
  if (name == "p/0.png") scratch().put("p/1.png", content);
  const bool zarr = *name.begin() == "z";
  for (std::size_t i = 0; zarr && i < 3; ++i) scratch().put(kNames[kNames.size() - 3 + i], zarr_files()[i]);
  scratch().put(name, content);
  OpenOptions options{.resample = (choice & 32) != 0, .round = true, .memory_bytes = 4 * kMiB};
  if ((choice & 16) == 0) options.time = options.channel = 0;
  if ((choice & 64) != 0) options.depth = (choice & 32) != 0 ? DepthAxis::time : DepthAxis::channel;
  if ((choice & 128) != 0) {
    options.spacing_mm = Vec3{1, 2, 3};
    options.order = Order::falling;
    options.absent_is_blank = true;
  }
  const Path input = scratch().folder / *name.begin();
  const Result<Volume> volume = survey(input, options).volume;
  if (volume && Box{{}, volume->dims}.voxels() > kMaxVoxels) return;
  const Result<Loaded> result = volume ? try_load(input, options) : std::unexpected(volume.error());
  MT_CHECK(result || (result.error().code == Code::invalid && !result.error().message.contains('\n')));
  // A volume whose numbers are not finite could not be read back from its record.
  MT_CHECK(!result || decode<Volume>(Json::parse(dump(result->volume))));
}

}  // namespace
}  // namespace microtome::formats

// Adds a folder of sound files to the corpus. Random bytes would seldom get past a header.
extern "C" int LLVMFuzzerInitialize(int* count, char*** arguments) {
  microtome::formats::write_seeds();
  static std::string seeds = microtome::formats::scratch().folder / "seeds";
  static std::vector<char*> all(*arguments, *arguments + *count);
  all.insert(all.end(), {seeds.data(), nullptr});
  *arguments = all.data();
  ++*count;
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size > 0) microtome::formats::try_input(data[0], {reinterpret_cast<const char*>(data) + 1, size - 1});
  return 0;
}
