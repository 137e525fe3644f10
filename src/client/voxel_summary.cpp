#include "client/voxel_summary.h"

#define XXH_INLINE_ALL
#include <fmt/format.h>
#include <xxhash.h>
#include <zlib.h>

#include <bit>
#include <cstring>
#include <limits>

#include "base/checksum.h"
#include "base/vectorise.h"

namespace microtome::client {
namespace {

constexpr std::uint32_t kSamplesPerAxis = 64;
constexpr double kGreys = 255;
constexpr double kUsualLabelSpread = 16;  // A usual label is at most this many times the lower quartile.

struct ValueRange {
  double least = INFINITY;
  double greatest = -INFINITY;
};

template <class T>
[[gnu::always_inline]] inline ValueRange integer_range(ByteView voxels) {
  T least = std::numeric_limits<T>::max();
  T greatest = std::numeric_limits<T>::min();
  for (std::size_t at = 0; at < voxels.size() / sizeof(T); ++at) {
    T value;
    std::memcpy(&value, voxels.data() + (at * sizeof value), sizeof value);
    least = std::min(least, value);
    greatest = std::max(greatest, value);
  }
  if (least > greatest) return {};
  return {static_cast<double>(least), static_cast<double>(greatest)};
}

// Compares integers that rise with the floats, since the compiler will not vectorise a minimum of floats.
[[gnu::always_inline]] inline ValueRange float_range(ByteView voxels) {
  constexpr std::int32_t kExponent = 0x7F800000;
  const auto flip = [](std::int32_t bits) { return bits ^ ((bits >> 31) & INT32_MAX); };
  std::int32_t least = INT32_MAX;
  std::int32_t greatest = INT32_MIN;
  for (std::size_t at = 0; at < voxels.size() / sizeof(float); ++at) {
    std::int32_t bits = 0;
    std::memcpy(&bits, voxels.data() + (at * sizeof bits), sizeof bits);
    const std::int32_t finite = (bits & kExponent) == kExponent ? 0 : -1;
    least = std::min(least, (flip(bits) & finite) | (INT32_MAX & ~finite));
    greatest = std::max(greatest, (flip(bits) & finite) | (INT32_MIN & ~finite));
  }
  if (least > greatest) return {};
  return {std::bit_cast<float>(flip(least)), std::bit_cast<float>(flip(greatest))};
}

MT_VECTORISE ValueRange finite_range(VoxelType type, ByteView voxels) {
  if (type == VoxelType::int16) return integer_range<std::int16_t>(voxels);
  if (type == VoxelType::uint16) return integer_range<std::uint16_t>(voxels);
  if (type == VoxelType::uint32) return integer_range<std::uint32_t>(voxels);
  return type == VoxelType::float32 ? float_range(voxels) : integer_range<std::uint8_t>(voxels);
}

std::size_t index_in(const Box& box, const Dims& point) {
  const std::size_t row = (std::size_t{point[2] - box.start[2]} * box.size[1]) + point[1] - box.start[1];
  return (row * box.size[0]) + point[0] - box.start[0];
}

// The greatest label that a window should span. Atlases have a few ids in the hundreds of millions, and a
// window up to those shows all the others as black. `samples` are in order.
double greatest_usual_label(std::vector<double> samples, double greatest) {
  std::erase_if(samples, [](double id) { return id <= 0; });
  samples.erase(std::ranges::unique(samples).begin(), samples.end());
  if (samples.empty()) return greatest;
  const double quartile = samples[samples.size() / 4];
  if (greatest <= kGreys * quartile) return greatest;
  return *std::prev(std::ranges::upper_bound(samples, kUsualLabelSpread * quartile));
}

}  // namespace

// A CRC is linear: the whole is the xor of each stretch's own, moved past the bytes that follow it.
void VolumeCrc::add(ByteView voxels, const Box& box, const Box& part) {
  const Box whole{{}, dims_};
  const std::size_t row_bytes = part.size[0] * voxel_bytes(type_);
  const std::size_t box_row_bytes = box.size[0] * voxel_bytes(type_);
  const uLong next_row = ::crc32_combine_gen(static_cast<z_off_t>(dims_[0] * voxel_bytes(type_)));
  for (std::uint32_t z = part.start[2]; z < end_of(part, 2); ++z) {
    const ByteView plane =
        voxels.subspan(index_in(box, {part.start[0], part.start[1], z}) * voxel_bytes(type_));
    uLong crc = 0;
    if (part.size[0] == dims_[0]) {
      crc = microtome::crc32(plane.first(row_bytes * part.size[1]));
    } else {
      for (std::size_t y = 0; y < part.size[1]; ++y) {
        crc =
            ::crc32_combine_op(crc, microtome::crc32(plane.subspan(y * box_row_bytes, row_bytes)), next_row);
      }
    }
    const std::size_t last = index_in(whole, {end_of(part, 0) - 1, end_of(part, 1) - 1, z});
    crc_ ^= ::crc32_combine(crc, 0, static_cast<z_off_t>((whole.voxels() - 1 - last) * voxel_bytes(type_)));
  }
}

bool same_voxels(const ScanInfo& a, const ScanInfo& b) {
  if (!a.voxels_hash.empty() && !b.voxels_hash.empty() && a.voxels_hash != b.voxels_hash) return false;
  return a.voxels_crc32 == b.voxels_crc32 && a.volume.dims == b.volume.dims && a.volume.type == b.volume.type;
}

void VolumeHash::add(std::uint64_t extent, ByteView voxels) {
  const XXH128_hash_t hash = XXH3_128bits_withSeed(voxels.data(), voxels.size(), extent);
  high_ += hash.high64;
  low_ += hash.low64;
}

std::string VolumeHash::value() const { return fmt::format("{:016x}{:016x}", high_.load(), low_.load()); }

WindowFinder::WindowFinder(const Volume& volume) : volume_(volume) {
  for (std::size_t axis = 0; axis < 3; ++axis)
    stride_[axis] = ((volume.dims[axis] - 1) / kSamplesPerAxis) + 1;
}

void WindowFinder::add(ByteView voxels, const Box& box, const Box& part) {
  if (volume_.type == VoxelType::rgb8) return;
  const std::size_t bytes = voxel_bytes(volume_.type);
  // The voxels that neighbouring boxes share cannot change the range, so the box is taken in one piece.
  const ValueRange range = finite_range(volume_.type, voxels.first(box_bytes(volume_.type, box)));
  Box lattice;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    lattice.start[axis] = (part.start[axis] + stride_[axis] - 1) / stride_[axis];
    lattice.size[axis] = ((end_of(part, axis) + stride_[axis] - 1) / stride_[axis]) - lattice.start[axis];
  }
  const std::scoped_lock lock(mutex_);
  least_ = std::min(least_, range.least);
  greatest_ = std::max(greatest_, range.greatest);
  for_each_point(lattice, [&](const Dims& at) {
    const std::size_t index = index_in(box, {at[0] * stride_[0], at[1] * stride_[1], at[2] * stride_[2]});
    const double value = finite_range(volume_.type, voxels.subspan(index * bytes, bytes)).least;
    if (std::isfinite(value)) samples_.push_back(value);
  });
}

DisplayWindow WindowFinder::value() {
  if (volume_.type == VoxelType::rgb8) return {127.5, 255};
  if (least_ > greatest_) return {};
  const std::size_t skip = volume_.labels ? 0 : samples_.size() / 200;
  if (volume_.labels) std::ranges::sort(samples_);
  ValueRange shown{least_, volume_.labels ? greatest_usual_label(samples_, greatest_) : greatest_};
  if (skip > 0) {
    const auto ranked = [&](std::size_t rank) {
      std::ranges::nth_element(samples_, samples_.begin() + static_cast<std::ptrdiff_t>(rank));
      return samples_[rank];
    };
    const ValueRange inner{ranked(skip), ranked(samples_.size() - 1 - skip)};
    if (inner.least < inner.greatest) shown = inner;
  }
  const double low = (shown.least * volume_.slope) + volume_.intercept;
  const double high = (shown.greatest * volume_.slope) + volume_.intercept;
  return {(low + high) / 2, low == high ? 1 : std::abs(high - low)};
}

}  // namespace microtome::client
