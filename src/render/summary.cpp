#include "render/summary.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "geometry/bricks.h"
#include "geometry/extent.h"

namespace microtome::render {
namespace {

using geometry::kExtentSide;

// A key is a number that is in the order of its voxel's value.
using Key = std::uint32_t;
using KeyRow = std::array<Key, kExtentSide>;
constexpr Key kTop = 0x80000000;

constexpr Key float_key(std::uint32_t bits) { return bits ^ (bits >= kTop ? ~0U : kTop); }
constexpr bool is_nan(std::uint32_t bits) { return (bits & ~kTop) > 0x7F800000; }

// Keys that are beyond a type's own stand for its least or its greatest value, or for NaN.
std::uint32_t voxel_of(VoxelType type, Key key) {
  if (type == VoxelType::float32) return key ^ (key >= kTop ? kTop : ~0U);
  if (type == VoxelType::uint32) return key;
  if (type == VoxelType::uint8) return std::min(key, 255U);
  return std::min(key, 65535U) ^ (type == VoxelType::int16 ? 0x8000 : 0);
}

float value_of(VoxelType type, Key key) {
  const std::uint32_t voxel = voxel_of(type, key);
  if (type == VoxelType::float32) return std::bit_cast<float>(voxel);
  if (type == VoxelType::int16) return static_cast<std::int16_t>(voxel);
  return static_cast<float>(voxel);
}

// An extent's rows of keys.
class Keys {
 public:
  Keys(VoxelType type, const std::byte* extent) : type_(type), channels_(room(type)) {
    geometry::unpack_extent(type, extent, channels_);
  }

  // Raises each of `most` to the row's key, flipped. Returns whether the row has a NaN, which raises none.
  bool raise(KeyRow& most, std::size_t y, std::size_t z, Key flip) const {
    const std::size_t start = (y + (z * kExtentSide)) * kExtentSide;
    const std::uint16_t* const low = channels_[0] + start;
    if (voxel_bytes(type_) < 4) {
      flip ^= type_ == VoxelType::int16 ? 0x8000 : 0;
      for (std::size_t x = 0; x < kExtentSide; ++x) most[x] = std::max(most[x], low[x] ^ flip);
      return false;
    }
    const std::uint16_t* const high = channels_[1] + start;
    const bool floats = type_ == VoxelType::float32;
    bool has_nan = false;
    for (std::size_t x = 0; x < kExtentSide; ++x) {
      const std::uint32_t bits = low[x] | (std::uint32_t{high[x]} << 16);
      const bool nan = floats && is_nan(bits);
      most[x] = std::max(most[x], nan ? 0 : (floats ? float_key(bits) : bits) ^ flip);
      has_nan |= nan;
    }
    return has_nan;
  }

 private:
  static const geometry::Channels& room(VoxelType type) {
    thread_local geometry::Channels channels;
    channels.reserve(type, geometry::kExtentVoxels);
    return channels;
  }

  VoxelType type_;
  const geometry::Channels& channels_;
};

}  // namespace

Bounds bounds_of(VoxelType type, const std::byte* extent, const Dims& size) {
  const Keys keys(type, extent);
  KeyRow most{};
  KeyRow least{};
  bool has_nan = false;
  for (std::size_t z = 0; z < size[2]; ++z) {
    for (std::size_t y = 0; y < size[1]; ++y) {
      has_nan |= keys.raise(most, y, z, 0);
      keys.raise(least, y, z, ~0U);
    }
  }
  const auto greatest = [&](const KeyRow& row) { return std::ranges::max(std::span(row).first(size[0])); };
  return {value_of(type, ~greatest(least)), value_of(type, greatest(most)), has_nan};
}

PeakFinder::PeakFinder(const Scene& scene, const Box& cube)
    : scene_(scene),
      cube_(cube),
      voxels_(halved_box(owned_voxels(scene.grid(), cube), scene.peak_halvings())),
      flip_(scene.request().scale < 0 ? ~0U : 0),
      keys_(voxels_.voxels()) {}

void PeakFinder::add(ExtentId extent, const std::byte* voxels) {
  const Dims cell = scene_.grid().cell(extent);
  Box place{.size = {1, 1, 1}};
  for (std::size_t axis = 0; axis < 3; ++axis) {
    place.start[axis] = cell[axis] - cube_.start[axis];
    MT_CHECK(place.start[axis] < cube_.size[axis]);
  }
  cells_ |= Cells(place);
  raise(owned_voxels(scene_.grid(), {cell, {1, 1, 1}}), scene_.peak_halvings(), voxels);
}

void PeakFinder::add(const Peaks& finer) {
  geometry::Halvings halvings = scene_.peak_halvings();
  for (std::size_t axis = 0; axis < 3; ++axis) {
    MT_CHECK(finer.halvings[axis] <= halvings[axis]);
    halvings[axis] -= finer.halvings[axis];
  }
  cells_ |= finer.cells;
  for (const Peaks::Part& part : finer.parts)
    raise(part.voxels, halvings, geometry::decode_extent(scene_.type(), part.blob.view())->data());
}

// `voxels` is an extent that starts with `owned`, in a level that is so many halvings finer.
void PeakFinder::raise(const Box& owned, const geometry::Halvings& halvings, const std::byte* voxels) {
  const Box blocks = halved_box(owned, halvings);
  // The extent's own coordinates that lie in a block.
  const auto in_block = [&](std::size_t axis, std::int64_t block) {
    return within({0, static_cast<std::int32_t>(owned.size[axis])},
                  (block << halvings[axis]) - owned.start[axis],
                  ((block + 1) << halvings[axis]) - owned.start[axis]);
  };
  const Keys keys(scene_.type(), voxels);
  for (std::size_t z = blocks.start[2]; z < blocks.start[2] + blocks.size[2]; ++z) {
    for (std::size_t y = blocks.start[1]; y < blocks.start[1] + blocks.size[1]; ++y) {
      const Range sheets = in_block(2, z);
      const Range rows = in_block(1, y);
      KeyRow most{};
      for (std::int32_t sheet = sheets.begin; sheet < sheets.end; ++sheet) {
        for (std::int32_t row = rows.begin; row < rows.end; ++row) keys.raise(most, row, sheet, flip_);
      }
      Key* const out =
          &keys_[voxels_.size[0] * (y - voxels_.start[1] + (voxels_.size[1] * (z - voxels_.start[2])))];
      for (std::uint32_t x = 0; x < owned.size[0]; ++x) {
        Key& key = out[((owned.start[0] + x) >> halvings[0]) - voxels_.start[0]];
        key = std::max(key, most[x]);
      }
    }
  }
}

Peaks PeakFinder::finish() const {
  const VoxelType type = scene_.type();
  const std::size_t bytes = voxel_bytes(type);
  Bytes dense((keys_.size() * bytes) + sizeof(Key));
  for (std::size_t index = 0; index < keys_.size(); ++index)
    dense.patch(index * bytes, voxel_of(type, keys_[index] ^ flip_));
  dense.resize(keys_.size() * bytes);
  Peaks peaks{.cells = cells_, .halvings = scene_.peak_halvings()};
  Dims at{};
  for (at[2] = 0; at[2] < voxels_.size[2]; at[2] += kExtentSide) {
    for (at[1] = 0; at[1] < voxels_.size[1]; at[1] += kExtentSide) {
      for (at[0] = 0; at[0] < voxels_.size[0]; at[0] += kExtentSide) {
        Peaks::Part& part = peaks.parts.emplace_back();
        for (std::size_t axis = 0; axis < 3; ++axis) {
          part.voxels.start[axis] = voxels_.start[axis] + at[axis];
          part.voxels.size[axis] = std::min(kExtentSide, voxels_.size[axis] - at[axis]);
        }
        Bytes blob;
        geometry::encode_extent(type, dense.view(), voxels_, part.voxels, blob);
        part.blob = Bytes(blob.view());
        part.bounds = bounds_of(type, geometry::decode_extent(type, blob.view())->data(), part.voxels.size);
      }
    }
  }
  return peaks;
}

}  // namespace microtome::render
