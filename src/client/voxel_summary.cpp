#include "client/voxel_summary.h"

#define XXH_INLINE_ALL
#include <fmt/format.h>
#include <xxhash.h>
#include <zlib.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>

#include "base/checksum.h"
#include "base/frame_info.h"
#include "base/types.h"
#include "base/vectorise.h"

namespace microtome::client {
namespace {

constexpr std::uint32_t kSamplesPerAxis = 64;
constexpr std::size_t kSamplesPerOutlier = 200;                                              // At each end.
constexpr std::uint32_t kMostSamples = kSamplesPerAxis * kSamplesPerAxis * kSamplesPerAxis;  // In all frames.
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
  if (type == VoxelType::uint64) return integer_range<std::uint64_t>(voxels);
  return type == VoxelType::float32 ? float_range(voxels) : integer_range<std::uint8_t>(voxels);
}

double value_at(VoxelType type, ByteView voxels, std::size_t index) {
  const auto load = [&](auto value) {
    std::memcpy(&value, &voxels[index * sizeof value], sizeof value);
    return static_cast<double>(value);
  };
  if (type == VoxelType::int16) return load(std::int16_t{});
  if (type == VoxelType::uint16) return load(std::uint16_t{});
  if (type == VoxelType::uint32) return load(std::uint32_t{});
  if (type == VoxelType::uint64) return load(std::uint64_t{});
  return type == VoxelType::float32 ? load(float{}) : load(std::uint8_t{});
}

std::size_t index_in(const Box& box, const Dims& point) {
  const std::size_t row = (std::size_t{point[2] - box.start[2]} * box.size[1]) + point[1] - box.start[1];
  return (row * box.size[0]) + point[0] - box.start[0];
}

// The greatest label that a window should span. Atlases have a few ids in the hundreds of millions, and a
// window up to those shows all the others as black. `samples` are distinct and positive.
double greatest_usual_label(std::vector<double> samples, double greatest) {
  std::ranges::sort(samples);
  if (samples.empty()) return greatest;
  const double quartile = samples[samples.size() / 4];
  if (greatest <= kGreys * quartile) return greatest;
  return *std::prev(std::ranges::upper_bound(samples, kUsualLabelSpread * quartile));
}

std::uint32_t samples_per_axis(const Volume& volume) {
  std::uint32_t count = kSamplesPerAxis;
  while (count * count * count > kMostSamples / volume.frames()) --count;
  return count;
}

void add_samples(catalog::WindowSamples& sum, const catalog::WindowSamples& more) {
  sum.least = std::min(sum.least, more.least);
  sum.greatest = std::max(sum.greatest, more.greatest);
  sum.count += more.count;
  sum.values.insert(sum.values.end(), more.values.begin(), more.values.end());
}

void thin_out(const Volume& volume, catalog::WindowSamples& samples) {
  const auto at_each_end =
      static_cast<std::ptrdiff_t>((kMostSamples / volume.channels / kSamplesPerOutlier) + 1);
  std::vector<double>& values = samples.values;
  if (volume.labels) {
    std::erase_if(values, [](double id) { return id <= 0; });
    std::ranges::sort(values);
    values.erase(std::ranges::unique(values).begin(), values.end());
  }
  if (std::ssize(values) <= 2 * at_each_end) return;
  if (volume.labels) {  // Those with the lowest hashes are a fair sample, and the same in any order.
    std::ranges::nth_element(values, values.begin() + (2 * at_each_end), {},
                             [](double id) { return mix64(std::bit_cast<std::uint64_t>(id)); });
  } else {
    const auto brightest = values.begin() + at_each_end;
    std::partial_sort(values.begin(), brightest, values.end());
    std::partial_sort(brightest, brightest + at_each_end, values.end(), std::greater());
  }
  values.resize(2 * at_each_end);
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
  if (a.volume.time_points != b.volume.time_points || a.volume.channels != b.volume.channels) return false;
  return a.voxels_crc32 == b.voxels_crc32 && a.volume.dims == b.volume.dims && a.volume.type == b.volume.type;
}

catalog::VoxelSummary summarise(const Volume& volume, ByteView voxels, const Box& box, const Box& part,
                                std::uint32_t frame) {
  VolumeCrc crc(volume);
  crc.add(voxels, box, part);
  catalog::VoxelSummary summary{box_bytes(volume.type, part), crc_in_frame(volume, frame, crc.value())};
  const auto [time, channel] = volume.frame_at(frame);
  if (channel_window(volume, channel) || volume.type == VoxelType::rgb8) return summary;

  catalog::WindowSamples& samples = summary.of_channel(channel);
  // The voxels that neighbouring boxes share cannot change the range, so the box is taken in one piece.
  const ValueRange range = finite_range(volume.type, voxels.first(box_bytes(volume.type, box)));
  samples.least = std::min(samples.least, range.least);
  samples.greatest = std::max(samples.greatest, range.greatest);
  Dims stride{};
  Dims back{};  // Each later time point's lattice is moved back, since many frames have few samples each.
  Box lattice;
  const std::uint32_t per_axis = samples_per_axis(volume);
  for (std::size_t axis = 0; axis < 3; ++axis) {
    stride[axis] = ((volume.dims[axis] - 1) / per_axis) + 1;
    back[axis] = time == 0 ? 0 : mix64((std::uint64_t{time} * 3) + axis) % stride[axis];
    const std::uint32_t round_up = back[axis] + stride[axis] - 1;
    lattice.start[axis] = (part.start[axis] + round_up) / stride[axis];
    lattice.size[axis] = ((end_of(part, axis) + round_up) / stride[axis]) - lattice.start[axis];
  }
  samples.values.reserve(lattice.voxels());
  for_each_point(lattice, [&](const Dims& at) {
    const auto place = [&](std::size_t axis) { return (at[axis] * stride[axis]) - back[axis]; };
    const std::size_t index = index_in(box, {place(0), place(1), place(2)});
    if (const double value = value_at(volume.type, voxels, index); std::isfinite(value))
      samples.values.push_back(value);
  });
  samples.count = samples.values.size();
  return summary;
}

// Each half is summed alone.
void add_extent(catalog::VoxelSummary& summary, std::uint64_t extent, ByteView voxels) {
  const XXH128_hash_t hash = XXH3_128bits_withSeed(voxels.data(), voxels.size(), extent);
  summary.hash[0] += hash.high64;
  summary.hash[1] += hash.low64;
}

std::uint32_t crc_in_frame(const Volume& volume, std::uint32_t frame, std::uint32_t crc) {
  const std::uint64_t later_bytes = (volume.frames() - 1 - frame) * box_bytes(volume.type, {{}, volume.dims});
  return ::crc32_combine(crc, 0, static_cast<z_off_t>(later_bytes));
}

void add_summary(catalog::VoxelSummary& sum, const catalog::VoxelSummary& more) {
  sum.bytes += more.bytes;
  sum.crc ^= more.crc;
  sum.hash = {sum.hash[0] + more.hash[0], sum.hash[1] + more.hash[1]};
  add_samples(sum.samples, more.samples);
  for (std::uint32_t i = 0; i < more.later_channels.size(); ++i)
    add_samples(sum.of_channel(i + 1), more.later_channels[i]);
}

void drop_needless_samples(const Volume& volume, catalog::VoxelSummary& summary) {
  for (std::uint32_t channel = 0; channel < volume.channels; ++channel)
    thin_out(volume, summary.of_channel(channel));
}

DisplayWindow window_of(const Volume& volume, catalog::WindowSamples samples) {
  if (volume.type == VoxelType::rgb8) return {127.5, 255};
  if (samples.least > samples.greatest) return {};
  thin_out(volume, samples);
  std::vector<double>& values = samples.values;
  ValueRange shown{samples.least, samples.greatest};
  if (volume.labels) {
    shown.greatest = greatest_usual_label(values, samples.greatest);
  } else if (const std::size_t skip = samples.count / kSamplesPerOutlier; skip > 0 && skip < values.size()) {
    std::ranges::sort(values);
    const ValueRange inner{values[skip], values[values.size() - 1 - skip]};
    if (inner.least < inner.greatest) shown = inner;
  }
  const double low = (shown.least * volume.slope) + volume.intercept;
  const double high = (shown.greatest * volume.slope) + volume.intercept;
  return {(low + high) / 2, low == high ? 1 : std::abs(high - low)};
}

ScanInfo with_summary(ScanInfo info, catalog::VoxelSummary whole) {
  info.voxels_crc32 = whole.crc;
  info.voxels_hash = fmt::format("{:016x}{:016x}", whole.hash[0], whole.hash[1]);
  Volume& volume = info.volume;
  volume.channel_info.resize(volume.channels);
  for (std::uint32_t channel = 0; channel < volume.channels; ++channel) {
    const std::optional<DisplayWindow> stated = channel_window(volume, channel);
    volume.channel_info[channel].window = stated ? *stated : window_of(volume, whole.of_channel(channel));
  }
  volume.window = volume.channel_info[0].window;
  if (volume.channels == 1) volume.channel_info.clear();
  return info;
}

}  // namespace microtome::client
