#include "store/computed_blobs.h"

#include <cstring>
#include <map>

#include "base/result.h"
#include "geometry/extent.h"
#include "geometry/levels.h"
#include "reference/phantom.h"
#include "store/format.h"

namespace microtome::store::computed {
namespace {

using geometry::kExtentStep;

constexpr std::size_t kFirstWord = 4;  // In a blob of one channel: after the header and the predictor.
constexpr std::size_t kAfterFirstWord = kFirstWord + 2;

static_assert(reference::kPhantomPeriod % kExtentStep == 0);

Box cube(std::uint32_t side) { return {{}, {side, side, side}}; }

// A cube of `side` voxels that repeats one of `period`.
Bytes repeated(ByteView voxels, std::size_t period, std::size_t side) {
  Bytes out;
  out.spare(2 * side * side * side);
  for (std::size_t row = 0; row < side * side; ++row) {
    const ByteView from =
        voxels.subspan(2 * period * ((row / side % period * period) + (row % side % period)));
    for (std::size_t x = 0; x < side; x += period) out.append(from.first(2 * std::min(period, side - x)));
  }
  return out;
}

std::uint16_t first_word(ByteView blob) { return ByteReader(blob.subspan(kFirstWord)).get<std::uint16_t>(); }

struct Table {
  struct Level {
    std::uint32_t first = 0;   // Pattern.
    std::uint32_t period = 0;  // In extents.
  };

  Table() {
    std::uint32_t period = reference::kPhantomPeriod;
    Bytes voxels(2 * cube(period).voxels());
    reference::fill_phantom(reference::kRepeating, cube(period), voxels.span());
    while (levels.size() < geometry::kMaxLevels) {
      add_level(repeated(voxels.view(), period, period + 1).view(), period);
      const std::uint32_t even = period % 2 == 0 ? period : 2 * period;
      const Bytes finer = repeated(voxels.view(), period, even);
      period = even / 2;
      voxels = Bytes(2 * cube(period).voxels());
      geometry::halve(VoxelType::uint16, false, finer.view(), cube(even), cube(even), voxels.span());
    }
  }

  void add_level(ByteView voxels, std::uint32_t period) {
    const std::uint32_t count = period / kExtentStep;
    const geometry::Grid grid{cube(period + 1).size, {count, count, count}};
    levels.push_back({static_cast<std::uint32_t>(blobs.size()), count});
    Bytes blob;
    for (ExtentId extent = 0; extent < grid.size(); ++extent) {
      blob.clear();
      geometry::encode_extent(VoxelType::uint16, voxels, cube(period + 1), grid.box(grid.cell(extent)), blob,
                              geometry::BlobFormats::padded);
      // A constant extent has its word elsewhere. Only levels that no scan of under 250 TB has are so flat.
      if (blob.size() < kAfterFirstWord) blob.clear();
      if (!blob.empty()) by_checksum.emplace(crc32c(blob.view().subspan(kAfterFirstWord)), blobs.size());
      blobs.emplace_back(blob.view());
    }
  }

  std::vector<Level> levels;
  std::vector<Bytes> blobs;
  std::map<std::uint32_t, std::uint16_t> by_checksum;  // Of what follows the first word.
};

const Table& table() {
  static const Table& made = *new Table;  // It outlasts `exit`.
  return made;
}

}  // namespace

Result<> check_shape(const geometry::Shape& shape) {
  MT_TRY(geometry::check_shape(shape));
  const std::uint32_t unit = 1U << (shape.levels - 1);
  const bool halves = std::ranges::all_of(shape.dims, [&](std::uint32_t side) { return side % unit == 0; });
  if (shape.type != VoxelType::uint16 || shape.frames() != 1 || shape.kept != decltype(shape.kept){} ||
      !halves || table().blobs[table().levels[shape.levels - 1].first].empty())
    return fail(Code::invalid,
                "a computed scan of {} levels is one uint16 volume, with sides that are multiples of {} "
                "and within a factor of 8 of each other",
                shape.levels, unit);
  return {};
}

std::vector<ComputedBlob> blobs_of(const geometry::Shape& shape, std::uint32_t seed,
                                   std::span<const ExtentId> extents) {
  std::vector<ComputedBlob> blobs;
  for (std::uint32_t level = 0; level < shape.levels; ++level) {
    const geometry::Grid grid = geometry::grid_of(shape, level);
    const auto [first, period] = table().levels[level];
    for (const ExtentId extent : extents) {
      if (!grid.holds(extent)) continue;
      const auto [x, y, z] = grid.cell(extent);
      const std::uint32_t pattern =
          first + (x % period) + (period * ((y % period) + (period * (z % period))));
      blobs.push_back({extent, static_cast<std::uint16_t>(pattern), reference::phantom_lift(seed)});
    }
  }
  return blobs;
}

std::uint32_t length_of(const ComputedBlob& blob) {
  return blob.pattern < table().blobs.size() ? table().blobs[blob.pattern].size() : 0;
}

void compute(const ComputedBlob& blob, std::span<std::byte> out) {
  const ByteView pattern = table().blobs.at(blob.pattern).view();
  MT_CHECK(out.size() == pattern.size());
  std::memcpy(out.data(), pattern.data(), pattern.size());
  const std::uint16_t word = first_word(pattern) + blob.lift;
  std::memcpy(&out[kFirstWord], &word, sizeof word);
}

std::optional<ComputedBlob> recognise(ExtentId extent, ByteView blob) {
  if (blob.size() < kAfterFirstWord) return std::nullopt;
  const auto found = table().by_checksum.find(crc32c(blob.subspan(kAfterFirstWord)));
  if (found == table().by_checksum.end()) return std::nullopt;
  const ByteView pattern = table().blobs[found->second].view();
  if (text_of(pattern.first(kFirstWord)) != text_of(blob.first(kFirstWord)) ||
      text_of(pattern.subspan(kAfterFirstWord)) != text_of(blob.subspan(kAfterFirstWord)))
    return std::nullopt;
  return ComputedBlob{extent, found->second,
                      static_cast<std::uint16_t>(first_word(blob) - first_word(pattern))};
}

}  // namespace microtome::store::computed
