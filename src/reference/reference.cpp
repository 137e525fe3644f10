#include "reference/reference.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "base/checksum.h"
#include "base/vectorise.h"
#include "reference/phantom.h"
#include "reference/plain.h"

namespace microtome::reference {
namespace {

Source dense_source(VoxelType type, const Dims& dims, ByteView voxels) {
  return {type, dims, [=](const Dims& at) {
            const std::size_t index =
                at[0] + (std::size_t{dims[0]} * (at[1] + (std::size_t{dims[1]} * at[2])));
            std::uint64_t voxel = 0;
            std::memcpy(&voxel, &voxels[index * voxel_bytes(type)], voxel_bytes(type));
            return voxel;
          }};
}

Source level_source(Source source, bool labels, const HalvedAxes& axes, std::uint32_t level) {
  for (std::uint32_t done = 0; done < level; ++done)
    source = halved_source(source, labels, done < axes.size() ? axes[done] : "xyz");
  return source;
}

// One axis of a run of pixels.
constexpr std::size_t kRun = 256;
struct AxisRun {
  std::array<std::uint32_t, kRun> lo;
  std::array<std::int32_t, kRun> weight;
  std::array<std::int32_t, kRun> inside;
};

MT_VECTORISE void locate(std::int64_t start, std::int64_t step, std::int64_t n, std::int64_t rounding,
                         AxisRun& run) {
  std::int64_t p = start;
  for (std::size_t i = 0; i < kRun; ++i, p += step) {
    const std::int64_t clamped = std::min(std::max<std::int64_t>(p, 0), (n - 1) * kOne);
    run.inside[i] = static_cast<std::int32_t>(p >= -kHalf && p < (n * kOne) - kHalf);
    run.lo[i] = static_cast<std::uint32_t>((clamped + rounding) >> 24);
    run.weight[i] = rounding != 0 ? 0 : static_cast<std::int32_t>((clamped >> 10) & 16383);
  }
}

// The far neighbour needs no clamp: on the last voxel its weight is 0.
template <auto kVoxel>
[[gnu::always_inline]] inline void blend_voxels(std::uint32_t seed, const std::array<AxisRun, 3>& runs,
                                                std::uint16_t fill, std::array<std::uint16_t, kRun>& pixels) {
  const auto blend = [](std::int32_t a, std::int32_t b, std::int32_t w) {
    return a + ((((b - a) * w) + 8192) >> 14);
  };
  for (std::size_t i = 0; i < kRun; ++i) {
    const std::uint32_t x = runs[0].lo[i];
    const std::uint32_t y = runs[1].lo[i];
    const std::uint32_t z = runs[2].lo[i];
    const auto along_x = [&] [[gnu::always_inline]] (std::uint32_t at_y, std::uint32_t at_z) {
      return blend(kVoxel(x, at_y, at_z, seed), kVoxel(x + 1, at_y, at_z, seed), runs[0].weight[i]);
    };
    const std::int32_t value =
        blend(blend(along_x(y, z), along_x(y + 1, z), runs[1].weight[i]),
              blend(along_x(y, z + 1), along_x(y + 1, z + 1), runs[1].weight[i]), runs[2].weight[i]);
    const bool inside = (runs[0].inside[i] & runs[1].inside[i] & runs[2].inside[i]) != 0;
    pixels[i] = inside ? static_cast<std::uint16_t>(value) : fill;
  }
}

MT_VECTORISE void blend_phantom(std::uint32_t seed, const std::array<AxisRun, 3>& runs, std::uint16_t fill,
                                std::array<std::uint16_t, kRun>& pixels) {
  repeats(seed) ? blend_voxels<repeating_voxel>(seed, runs, fill, pixels)
                : blend_voxels<phantom_voxel>(seed, runs, fill, pixels);
}

// Passes the phantom's pixels to `take`, in order and in pieces.
template <class Take>
void cut_phantom(std::uint32_t seed, const Dims& dims, const SliceRequest& request, const HalvedAxes& axes,
                 Take take) {
  if (request.level != 0 || request.slab != SlabMode::none) {
    const Source full{VoxelType::uint16, dims, [seed](const Dims& at) {
                        return (repeats(seed) ? repeating_voxel : phantom_voxel)(at[0], at[1], at[2], seed);
                      }};
    Bytes pixels;
    extract(level_source(full, false, axes, request.level), request, pixels);
    take(pixels.view());
    return;
  }
  const FixedPlane plane = fix_plane(request);
  std::array<AxisRun, 3> runs{};
  std::array<std::uint16_t, kRun> pixels{};
  for (std::int64_t j = 0; j < request.height; ++j) {
    for (std::int64_t i = 0; i < request.width; i += kRun) {
      for (std::size_t a = 0; a < 3; ++a) {
        locate(plane.origin[a] + (i * plane.u[a]) + (j * plane.v[a]), plane.u[a], dims[a],
               request.interp == Interp::nearest ? kHalf : 0, runs[a]);
      }
      blend_phantom(seed, runs, static_cast<std::uint16_t>(request.fill), pixels);
      take(std::as_bytes(std::span(pixels).first(std::min<std::size_t>(kRun, request.width - i))));
    }
  }
}

}  // namespace

Bytes level_voxels(const DenseScan& scan, std::uint32_t level) {
  const Source source =
      level_source(dense_source(scan.type, scan.dims, scan.voxels), scan.labels, scan.halved_axes, level);
  Bytes voxels;
  for (std::uint32_t z = 0; z < source.dims[2]; ++z) {
    for (std::uint32_t y = 0; y < source.dims[1]; ++y) {
      for (std::uint32_t x = 0; x < source.dims[0]; ++x) {
        const std::uint64_t voxel = source.voxel({x, y, z});
        voxels.append(std::as_bytes(std::span(&voxel, 1)).first(voxel_bytes(scan.type)));
      }
    }
  }
  return voxels;
}

Bytes slice(const DenseScan& scan, const SliceRequest& request) {
  Source source = dense_source(scan.type, scan.dims, scan.voxels);
  Bytes halved;
  if (request.level > 0) {
    halved = level_voxels(scan, request.level);
    source = level_source(source, scan.labels, scan.halved_axes, request.level);
    source.voxel = dense_source(scan.type, source.dims, halved.view()).voxel;
  }
  Bytes pixels;
  extract(source, request, pixels);
  return pixels;
}

void phantom_slice(std::uint32_t seed, const Dims& dims, const SliceRequest& request, Bytes& out,
                   const HalvedAxes& axes) {
  out.clear();
  cut_phantom(seed, dims, request, axes, [&](ByteView pixels) { out.append(pixels); });
}

std::uint32_t phantom_slice_crc32(std::uint32_t seed, const Dims& dims, const SliceRequest& request,
                                  const HalvedAxes& axes) {
  std::uint32_t crc = 0;
  cut_phantom(seed, dims, request, axes, [&](ByteView pixels) { crc = crc32(pixels, crc); });
  return crc;
}

}  // namespace microtome::reference
