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
      EXPECT_EQ(box.start, (Dims{0, 0, next_plane}));
      EXPECT_EQ(box.size, (Dims{volume_.dims[0], volume_.dims[1], box.size[2]}));
      next_plane = end_of(box, 2);
    }
    reference::fill_noise(volume_.type, 1, box, voxels);
    return {};
  }

  std::uint32_t readable_planes = UINT32_MAX;
  std::uint32_t next_plane = 0;

 private:
  Volume volume_;
  Access access_;
};

ScanInfo blank(const Volume& volume) { return geometry::with_levels(volume); }

std::string plain_hash(const Volume& volume) {
  const geometry::Grid grid = geometry::grid_of({volume.dims, volume.type}, 0);
  catalog::VoxelSummary summary;
  for (ExtentId extent = 0; extent < grid.size(); ++extent) {
    const Box box = grid.box(grid.cell(extent));
    Bytes voxels(box_bytes(volume.type, box));
    reference::fill_noise(volume.type, 1, box, voxels.span());
    add_extent(summary, extent, voxels.view());
  }
  return with_summary({}, summary).voxels_hash;
}

// One pass over the whole source.
Result<ScanInfo> encode_scan(Source& source, const ScanInfo& info, decltype(PassOutput::route) route,
                             const IngestOptions& options) {
  std::mutex mutex;
  catalog::VoxelSummary sum;
  const auto add = [&](std::uint32_t, const catalog::VoxelSummary& summary) {
    const std::scoped_lock lock(mutex);
    add_summary(sum, summary);
  };
  MT_TRY(encode_pass(source, info, {0, 0, info.volume.dims[2]}, {.route = std::move(route), .on_layer = add},
                     options));
  return with_summary(info, sum);
}

using Blobs = std::map<ExtentId, std::string>;

// Decodes a level from just the extents that a box needs.
class StoredSource final : public Source {
 public:
  StoredSource(Blobs blobs, VoxelType type, const geometry::Grid& grid)
      : blobs_(std::move(blobs)), grid_(grid), volume_{.dims = grid.dims, .type = type} {}

  [[nodiscard]] const Volume& volume() const override { return volume_; }
  [[nodiscard]] Access access() const override { return Access::any_box; }
  Result<> read(const Box& box, std::span<std::byte> voxels) override {
    for (const auto& [extent, text] : blobs_) {
      if (!grid_.holds(extent)) continue;
      const Box held = grid_.box(grid_.cell(extent));
      const auto meets = [&](std::size_t axis) {
        return held.start[axis] < end_of(box, axis) && box.start[axis] < end_of(held, axis);
      };
      if (!meets(0) || !meets(1) || !meets(2)) continue;
      Bytes blob(bytes_of(text));
      blob.spare(64);
      MT_TRY(geometry::copy_extent(volume_.type, blob.view(), held, voxels, box));
    }
    return {};
  }

 private:
  Blobs blobs_;
  geometry::Grid grid_;
  Volume volume_;
};

// The shares run from last to first. With `lost`, that run of extents is then lost and made again.
void expect_model(const Volume& volume, Access access, std::size_t memory_bytes, std::uint32_t shares = 1,
                  const Ranges& lost = {}) {
  SCOPED_TRACE(fmt::format("{} x {} x {} {}, access {}, {} bytes, {} shares", volume.dims[0], volume.dims[1],
                           volume.dims[2], type_name(volume.type), static_cast<int>(access), memory_bytes,
                           shares));
  const geometry::Shape shape = geometry::shape_of(blank(volume));
  const PassPlanner planner(shape, shares);
  NoiseSource source(volume, access);
  std::mutex mutex;
  Blobs blobs;
  Ranges made;
  std::map<std::uint32_t, catalog::VoxelSummary> layers;
  const auto keep = [&](ExtentId extent, ByteView blob, const std::stop_token&) {
    const std::scoped_lock lock(mutex);
    EXPECT_TRUE(blobs.emplace(extent, text_of(blob)).second);
    made.add(extent, extent + 1);
    return Result<>();
  };
  const auto note = [&](std::uint32_t layer, const catalog::VoxelSummary& summary) {
    const std::scoped_lock lock(mutex);
    EXPECT_EQ(summary.bytes, owned_bytes(shape, {layer, layer + 1}));
    layers[layer] = summary;
  };
  const auto complete = [&](const Ranges& wanted) {
    for (std::uint32_t steps = 0; !wanted.without(made).empty(); ++steps) {
      ASSERT_LT(steps, shape.levels);
      const PassPlanner::Step step = planner.next_step(wanted.without(made));
      for (const Planes& pass : step.passes) {
        source.next_plane = pass.first;
        StoredSource stored(blobs, volume.type, geometry::grid_of(shape, pass.level));
        Source& from = step.level == 0 ? static_cast<Source&>(source) : stored;
        ASSERT_TRUE(
            encode_pass(from, blank(volume), pass, {keep, made, note}, {{.memory_bytes = memory_bytes}}));
      }
    }
  };
  for (std::uint32_t share = shares; share-- > 0;) complete(planner.extents_of_share(share));
  EXPECT_EQ(layers.size(), geometry::grid_of(shape, 0).counts[2]);
  made = made.without(lost);
  std::erase_if(blobs, [&](const auto& blob) { return lost.contains(blob.first); });
  complete(Ranges(0, geometry::extent_count(shape)));
  ASSERT_EQ(blobs.size(), geometry::extent_count(shape));
  catalog::VoxelSummary sum;
  for (const auto& [layer, summary] : layers) add_summary(sum, summary);
  const ScanInfo info = with_summary(blank(volume), sum);
  EXPECT_EQ(info.voxels_hash, plain_hash(volume));

  Bytes voxels(box_bytes(volume.type, {{}, volume.dims}));
  reference::fill_noise(volume.type, 1, {{}, volume.dims}, voxels.span());
  EXPECT_EQ(info.voxels_crc32, crc32(voxels.view()));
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

TEST(IngestGraph, SharesAndRemadeExtentsMatchTheModel) {
  std::mt19937 random(2);  // NOLINT(cert-msc51-cpp)
  const auto below = [&](std::uint32_t limit) { return static_cast<std::uint32_t>(random() % limit); };
  constexpr std::array<Vec3, 3> kSpacings{{{1, 1, 1}, {1, 1, 5}, {4, 4, 1}}};
  for (int round = 0; round < 150; ++round) {
    // Depths near a multiple of the extents' step leave the thinnest last layers.
    const std::uint32_t depth = round % 2 == 0 ? 1 + below(1200) : (31 * below(36)) + 1 + below(5);
    const Volume volume{.dims = {1 + below(140), 1 + below(5), depth},
                        .type = static_cast<VoxelType>(below(6)),
                        .spacing_mm = kSpacings.at(below(3)),
                        .labels = round % 7 == 0};
    const std::uint32_t first_lost = below(geometry::extent_count(geometry::shape_of(blank(volume))));
    expect_model(volume, static_cast<Access>(below(2)), below(2) == 0 ? 64 * kKiB : 1024 * kMiB, 1 + below(9),
                 Ranges(first_lost, first_lost + below(12)));
  }
}

TEST(PassPlanner, EightSharesOfSixteenTerabytesLeaveTheLastLittleMoreThanItsOwn) {
  const geometry::Shape shape = geometry::shape_of(blank({.dims = {20000, 20000, 20000}}));
  const PassPlanner planner(shape, 8);
  const auto voxels_read = [&](const PassPlanner::Step& step) {
    std::uint64_t voxels = 0;
    for (const Planes& pass : step.passes) {
      const Dims dims = geometry::grid_of(shape, pass.level).dims;
      voxels += Box{.size = {dims[0], dims[1], pass.end - pass.first}}.voxels();
    }
    return voxels;
  };
  Ranges missing(0, geometry::extent_count(shape));
  std::uint64_t longest = 0;
  for (std::uint32_t share = 0; share < 8; ++share) {
    longest = std::max(longest, voxels_read(planner.next_step(planner.extents_of_share(share))));
    missing = missing.without(planner.extents_of_share(share));
  }
  while (!missing.empty()) {
    const PassPlanner::Step step = planner.next_step(missing);
    ASSERT_GT(step.level, 0);
    longest += voxels_read(step);
    missing = missing.without(planner.extents_in(step.level, planner.layers_with(step.level, missing)));
  }
  EXPECT_LT(longest, Box{.size = shape.dims}.voxels() / 7);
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
