#include <png.h>

#include "formats/image.h"
#include "formats/input.h"
#include "formats/support.h"
#include "microtome/files.h"

namespace microtome::formats {
namespace {

using ExportTest = FolderTest;

// Two rows of pixels.
Result<Bytes> encode(const Volume& volume, std::string pixels, ImageFormat format,
                     std::optional<DisplayWindow> window = {}) {
  const auto width = static_cast<std::uint32_t>(pixels.size() / 2 / voxel_bytes(volume.type));
  return encode_image({std::make_shared<ScanInfo>(ScanInfo{.volume = volume}), width, 2, 0,
                       std::as_writable_bytes(std::span(pixels))},
                      format, std::move(window));
}

// As libpng reads it.
std::vector<std::uint8_t> shown(const Volume& volume, const std::string& pixels,
                                std::optional<DisplayWindow> window = {}) {
  const Bytes png = must(encode(volume, pixels, ImageFormat::png, std::move(window)));
  png_image image{.version = PNG_IMAGE_VERSION};
  EXPECT_TRUE(png_image_begin_read_from_memory(&image, png.data(), png.size()));
  std::vector<std::uint8_t> levels(PNG_IMAGE_SIZE(image));
  EXPECT_TRUE(png_image_finish_read(&image, nullptr, levels.data(), 0, nullptr)) << image.message;
  return levels;
}

using Levels = std::vector<std::uint8_t>;

TEST(Image, APngWindowsRealValuesAndInvertsOnce) {
  Volume volume{.type = VoxelType::int16, .slope = 2, .intercept = -100, .window = DisplayWindow{0, 200}};
  const std::string pixels = packed<std::int16_t>({-30000, 0, 25, 50, 100, 30000});
  EXPECT_EQ(shown(volume, pixels), (Levels{0, 0, 64, 128, 255, 255}));
  EXPECT_EQ(shown(volume, pixels, DisplayWindow{-100, 200}), (Levels{0, 128, 191, 255, 255, 255}));
  volume.inverted = true;
  EXPECT_EQ(shown(volume, pixels), (Levels{255, 255, 191, 128, 0, 0}));
  EXPECT_FALSE(encode(volume, pixels, ImageFormat::png, DisplayWindow{0, 0}));
}

TEST(Image, NanIsBlackAndDoesNotSpoilTheDefaultWindow) {
  EXPECT_EQ(shown({.type = VoxelType::float32}, packed<float>({NAN, 1, 2, 3, INFINITY, -INFINITY})),
            (Levels{0, 0, 128, 255, 255, 0}));
}

TEST(Image, ColourSurvivesAPng) {
  Levels noise(3 * 2 * 50000);
  for (std::size_t i = 0; i < noise.size(); ++i) noise[i] = mix64(i);
  EXPECT_TRUE(shown({.type = VoxelType::rgb8}, packed(noise)) == noise);
}

TEST(Image, AnNpyHasTheStoredValuesAfterAnAlignedHeader) {
  const std::string pixels = packed(counting<std::int16_t>(6));
  const Bytes npy = must(encode({.type = VoxelType::int16, .slope = 3}, pixels, ImageFormat::npy));
  EXPECT_TRUE(mentions(text_of(npy.view()), {"'<i2'", "(2, 3)"}));
  EXPECT_EQ(text_of(npy.view()).substr(127), "\n" + pixels);
}

void write_all(Sink& sink, const Volume& volume, const Dims& size, std::string_view voxels) {
  const std::size_t plane_bytes = std::size_t{size[0]} * size[1] * voxel_bytes(volume.type);
  for (std::uint32_t z = 0; z < size[2]; z += 64) {
    must(sink.write(0, {{0, 0, z}, {size[0], size[1], std::min(64U, size[2] - z)}},
                    bytes_of(voxels.substr(z * plane_bytes, 64 * plane_bytes))));
  }
}

TEST_F(ExportTest, ABoxComesBackWithItsVoxelsScalingAndPlace) {
  const Box box{{5, 6, 7}, {130, 70, 67}};
  const Lattice sheared{{{{0, -0.5, 0}, {0.8, 0, -0.6}, {0, 0, 2}}}, {10, 20, 30}};
  const Lattice upright{{{{0.5, 0, 0}, {0, 0.8, 0}, {0, 0, 2}}}, {10, 20, 30}};
  for (const VoxelType type : {VoxelType::uint8, VoxelType::int16, VoxelType::float32, VoxelType::rgb8}) {
    Volume volume{
        .dims = {200, 100, 100}, .type = type, .slope = type == VoxelType::rgb8 ? 1 : 0.5, .labels = true};
    std::string voxels(box.voxels() * voxel_bytes(type), 0);
    for (std::size_t i = 0; i < voxels.size(); ++i) voxels[i] = static_cast<char>(mix64(i));
    for (const char* name : {"a.nii", "a.nii.gz", "a.ome.zarr"}) {
      SCOPED_TRACE(name);
      const Lattice lattice = has_extension(name, ".zarr") ? upright : sheared;
      set_lattice(volume, lattice);
      const auto sink = must(create_sink(folder / name, {.volume = volume}, box));
      write_all(*sink, volume, box.size, voxels);
      must(sink->finish());
      const Loaded back = loaded(folder / name);
      EXPECT_TRUE(back.voxels == voxels);
      EXPECT_EQ(std::tuple(back.volume.type, back.volume.slope, back.volume.labels),
                std::tuple(type, volume.slope, true));
      EXPECT_TRUE(near(back.lattice().point_mm({1, 2, 3}), lattice.point_mm({6, 8, 10})));
    }
  }
  remove(folder / "a.ome.zarr/0/0/0/0/1");
  EXPECT_TRUE(refused(folder / "a.ome.zarr", {"1 of 12 chunks are absent"}));
}

TEST_F(ExportTest, UnknownGeometryStaysUnknownAndLongSidesUseNifti2) {
  const Volume volume{.dims = {40000, 1, 1}, .type = VoxelType::uint8};
  for (const char* name : {"a.nii", "a.zarr"}) {
    const auto sink = must(create_sink(folder / name, {.volume = volume}));
    write_all(*sink, volume, volume.dims, std::string(40000, 'x'));
    must(sink->finish());
    const Volume back = loaded(folder / name).volume;
    EXPECT_EQ(back.dims, volume.dims);
    EXPECT_FALSE(back.affine || back.spacing_mm);
  }
}

TEST_F(ExportTest, NothingAppearsUnlessItFinishes) {
  const Volume volume{.dims = {2, 2, 2}, .type = VoxelType::uint8};
  for (const char* name : {"a.raw", "a.nii", "a.nii.gz", "a.zarr"}) {
    write_all(*must(create_sink(folder / name, {.volume = volume})), volume, volume.dims, "12345678");
  }
  EXPECT_FALSE(create_sink(folder / "a.txt", {.volume = volume}));
  EXPECT_FALSE(create_sink(folder / "a.raw", {.volume = volume}, Box{{1, 1, 1}, {UINT32_MAX, 1, 1}}));
  EXPECT_TRUE(is_empty(folder));
}

TEST_F(ExportTest, AnInterruptedOutputWritesNoMore) {
  const Volume volume{.dims = {2, 2, 2}, .type = VoxelType::uint8};
  for (const char* name : {"a.raw", "a.nii", "a.nii.gz", "a.zarr"}) {
    const auto sink = must(create_sink(folder / name, {.volume = volume}));
    sink->interrupt();
    const Result<> written = sink->write(0, {{}, volume.dims}, bytes_of("12345678"));
    EXPECT_TRUE(!written && written.error().code == Code::superseded) << name;
  }
  EXPECT_TRUE(is_empty(folder));
}

TEST_F(ExportTest, NeverReplacesSomeoneElsesFolder) {
  put("mine.zarr/.zattrs", "{}");
  EXPECT_FALSE(create_sink(folder / "mine.zarr", {.volume = {.dims = {2, 2, 2}}}));
}

}  // namespace
}  // namespace microtome::formats
