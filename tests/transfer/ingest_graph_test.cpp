// The streaming graph against a trivial model: the whole volume in memory, halved whole.
#include "client/ingest_graph.h"
#include "geometry/pyramid.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "base/checksum.h"
#include "base/result.h"
#include "client/blocks.h"
#include "client/voxel_summary.h"
#include "geometry/extent.h"
#include "geometry/levels.h"
#include "reference/phantom.h"

namespace microtome::client {
namespace {

class NoiseSource final : public Source {
 public:
  NoiseSource(Volume volume, Access access) : volume_(std::move(volume)), access_(access) {}

  [[nodiscard]] const Volume& volume() const override { return volume_; }
  [[nodiscard]] Access access() const override { return access_; }
  Result<> read(const Box& box, std::span<std::byte> voxels) override {
    if (end_of(box, 2) > readable_planes) return fail(Code::invalid, "truncated");
    if (access_ == Access::planes_in_order) {
      EXPECT_EQ(box.start, (Dims{0, 0, next_plane_}));
      EXPECT_EQ(box.size, (Dims{volume_.dims[0], volume_.dims[1], box.size[2]}));
      next_plane_ = end_of(box, 2);
    }
    reference::fill_noise(volume_.type, 1, box, voxels);
    return {};
  }

  std::uint32_t readable_planes = UINT32_MAX;

 private:
  Volume volume_;
  Access access_;
  std::uint32_t next_plane_ = 0;
};

ScanInfo blank(const Volume& volume) { return geometry::with_levels(volume); }

std::string plain_hash(const Volume& volume) {
  const geometry::Grid grid = geometry::grid_of({volume.dims, volume.type}, 0);
  VolumeHash hash;
  for (ExtentId extent = 0; extent < grid.size(); ++extent) {
    const Box box = grid.box(grid.cell(extent));
    Bytes voxels(box_bytes(volume.type, box));
    reference::fill_noise(volume.type, 1, box, voxels.span());
    hash.add(extent, voxels.view());
  }
  return hash.value();
}

void expect_model(const Volume& volume, Access access, std::size_t memory_bytes) {
  SCOPED_TRACE(fmt::format("{} x {} x {} {}, access {}, {} bytes", volume.dims[0], volume.dims[1],
                           volume.dims[2], type_name(volume.type), static_cast<int>(access), memory_bytes));
  NoiseSource source(volume, access);
  std::mutex mutex;
  std::map<ExtentId, std::string> blobs;
  const auto keep = [&](ExtentId extent, ByteView blob, const std::stop_token&) {
    const std::scoped_lock lock(mutex);
    EXPECT_TRUE(blobs.emplace(extent, text_of(blob)).second);
    return Result<>();
  };
  const Result<ScanInfo> info = encode_scan(source, blank(volume), keep, {{.memory_bytes = memory_bytes}});
  ASSERT_TRUE(info) << info.error().message;
  EXPECT_EQ(info->voxels_hash, plain_hash(volume));
  const geometry::Shape shape = geometry::shape_of(*info);
  ASSERT_EQ(blobs.size(), geometry::extent_count(shape));

  Bytes voxels(box_bytes(volume.type, {{}, volume.dims}));
  reference::fill_noise(volume.type, 1, {{}, volume.dims}, voxels.span());
  EXPECT_EQ(info->voxels_crc32, crc32(voxels.view()));
  for (std::uint32_t level = 0; level < shape.levels; ++level) {
    const geometry::Grid grid = geometry::grid_of(shape, level);
    for_each_point({{}, grid.counts}, [&](const Dims& cell) {
      Bytes blob;
      geometry::encode_extent(volume.type, voxels.view(), {{}, grid.dims}, grid.box(cell), blob);
      ASSERT_TRUE(blobs[grid.id(cell)] == text_of(blob.view())) << "extent " << grid.id(cell);
    });
    const geometry::Halvings step = shape.step_to(level + 1);
    Bytes half(box_bytes(volume.type, {{}, geometry::halved(grid.dims, step)}));
    geometry::halve(volume.type, volume.labels, voxels.view(), {.size = grid.dims}, {.size = grid.dims},
                    half.span(), step);
    voxels = std::move(half);
  }
}

TEST(IngestGraph, MatchesTheModelForRandomShapes) {
  std::mt19937 random(1);  // NOLINT(cert-msc51-cpp)
  constexpr std::array<std::uint32_t, 12> kSides{1, 2, 31, 32, 33, 63, 64, 65, 94, 95, 126, 157};
  const auto side = [&] { return kSides.at(random() % kSides.size()); };
  for (int round = 0; round < 80; ++round) {
    const Volume volume{.dims = {side(), side(), side()},
                        .type = static_cast<VoxelType>(round % 6),
                        .labels = round % 7 == 0};
    expect_model(volume, static_cast<Access>(random() % 2), random() % 2 == 0 ? kMiB : 1024 * kMiB);
  }
}

// The small budget splits the rows, and puts the first rings in files.
TEST(IngestGraph, RingsWrapInMemoryAndInFiles) {
  for (const Access access : {Access::any_box, Access::planes_in_order}) {
    for (const std::size_t memory_bytes : {64 * kKiB, 2 * kMiB, 1024 * kMiB}) {
      expect_model({.dims = {97, 70, 701}}, access, memory_bytes);
    }
  }
}

TEST(IngestGraph, LevelsThatKeepAnAxis) {
  for (const Vec3& spacing : {Vec3{1, 1, 5}, Vec3{1, 5, 1}, Vec3{5, 1, 1}, Vec3{1, 3, 3}}) {
    for (const std::size_t memory_bytes : {64 * kKiB, 1024 * kMiB}) {
      const Volume volume{.dims = {131, 67, 283}, .spacing_mm = spacing, .labels = memory_bytes < kMiB};
      ASSERT_FALSE(blank(volume).volume.halved_axes.empty());
      expect_model(volume, volume.labels ? Access::any_box : Access::planes_in_order, memory_bytes);
    }
  }
}

TEST(IngestGraph, LongThinShapes) {
  for (const Dims& dims : {Dims{20001, 3, 2}, Dims{2, 20001, 3}, Dims{3, 2, 20001}}) {
    expect_model({.dims = dims}, Access::any_box, 16 * kMiB);
    expect_model({.dims = dims}, Access::planes_in_order, 16 * kMiB);
  }
}

TEST(IngestGraph, ErrorsAtEitherEndStopEveryLevel) {
  const Volume volume{.dims = {80, 80, 600}};
  for (const Access access : {Access::any_box, Access::planes_in_order}) {
    NoiseSource truncated(volume, access);
    truncated.readable_planes = 300;
    EXPECT_EQ(
        encode_scan(truncated, blank(volume), [](const auto&...) { return Result<>(); }, {}).error().message,
        "truncated");

    NoiseSource whole(volume, access);
    const ExtentId coarse = geometry::grid_of(geometry::shape_of(blank(volume)), 1).first;
    const auto refuse = [&](ExtentId extent, const auto&...) {
      return extent == coarse ? fail(Code::unavailable, "gone") : Result<>();
    };
    EXPECT_EQ(encode_scan(whole, blank(volume), refuse, {}).error().message, "gone");
  }
}

TEST(IngestGraph, FindsAWindowInRealValuesUnlessTheSourceHasOne) {
  Volume volume{.dims = {100, 90, 80}, .type = VoxelType::uint8, .slope = -2, .intercept = 1000};
  const auto window = [&] {
    NoiseSource source(volume, Access::any_box);
    return encode_scan(source, blank(volume), [](const auto&...) { return Result<>(); }, {})
        ->volume.window.value_or(DisplayWindow{});
  };
  EXPECT_NEAR(window().centre, 1000 - 255, 2);
  EXPECT_NEAR(window().width, 2 * 253, 4);
  volume.window = {40, 400};
  EXPECT_EQ(window().width, 400);
}

}  // namespace
}  // namespace microtome::client
