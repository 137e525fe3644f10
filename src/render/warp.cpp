#include "render/warp.h"

#include <algorithm>
#include <cstring>

#include "geometry/scratch.h"
#include "geometry/targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "render/warp.cpp"
#include <hwy/foreach_target.h>

#include "render/light-inl.h"

HWY_BEFORE_NAMESPACE();
namespace microtome::render::HWY_NAMESPACE {

// The window's rays as pixels, with the phases side by side, inside a border of zeros.
struct Rays {
  static constexpr std::int64_t kBorder = 2;

  std::int64_t width;
  std::int64_t height;
  const std::uint32_t* pixels;
  RenderRequest::RayPoint origin;  // The request's, from the border's corner.
};

// Makes the pixels of a vector of a line's rays.
HWY_INLINE void colour_rays(const Layer& layer, const std::int16_t* rays, std::uint16_t* out) {
  const auto byte = [](I16 words)
                        HWY_ATTR { return hn::BitCast(kU16, hn::Min(hn::Max(words, all(0)), all(255))); };
  const auto pair = [&](I16 low, I16 high) HWY_ATTR { return byte(low) | hn::ShiftLeft<8>(byte(high)); };
  const I16 first = load(rays);
  if (layer.channels() == 1) return hn::StoreInterleaved2(pair(first, first), pair(first, first), kU16, out);
  const auto colour = [&](std::size_t channel) HWY_ATTR {
    return hn::ShiftRight<6>(hn::SaturatedAdd(load(rays + (channel * layer.channel_words())), all(32)));
  };
  hn::StoreInterleaved2(pair(colour(1), colour(2)), pair(colour(3), hn::ShiftRight<7>(first)), kU16, out);
}

Rays lay_out(const Scene& scene, const Layer& layer) {
  thread_local geometry::Scratch<std::uint32_t> all_pixels;
  thread_local geometry::Scratch<std::uint16_t> line_pixels;
  const Shadow& shadow = layer.shadow();
  const std::size_t phases = layer.phases();
  const std::size_t columns = shadow.columns.size();
  const std::int64_t width = static_cast<std::int64_t>(columns * phases) + (2 * Rays::kBorder);
  const std::int64_t height = static_cast<std::int64_t>(shadow.rows.size()) + (2 * Rays::kBorder);
  std::uint32_t* const pixels = all_pixels.reserve(width * height);
  std::uint16_t* const words = line_pixels.reserve(2 * layer.channel_words());
  std::fill_n(pixels, Rays::kBorder * width, 0);
  std::fill_n(pixels + ((height - Rays::kBorder) * width), Rays::kBorder * width, 0);
  for (std::size_t line = 0; line < layer.lines(); ++line) {
    for (std::size_t at = 0; at < columns; at += kWordLanes)
      colour_rays(layer, layer.line(line) + at, words + (2 * at));
    std::uint32_t* const row = pixels + (((line / phases) + Rays::kBorder) * width);
    row[0] = row[1] = row[width - 2] = row[width - 1] = 0;
    std::uint32_t* const out = row + Rays::kBorder + (line % phases);
    for (std::size_t at = 0; at < columns; ++at) std::memcpy(out + (at * phases), words + (2 * at), 4);
  }
  const auto from_corner = [&](std::size_t n, std::int64_t first) {
    return scene.request().origin[n] - ((first - Rays::kBorder) * 65536);
  };
  return {width,
          height,
          pixels,
          {from_corner(0, shadow.columns.begin * static_cast<std::int64_t>(phases)),
           from_corner(1, shadow.rows.begin)}};
}

// Mixes each byte of the pixels. The weights are in bits 8 to 15 of `coordinates`.
HWY_INLINE U32 mix(U32 near, U32 far, U32 coordinates) {
  const U16 low = hn::Set(kU16, 255);
  const U32 weights = hn::ShiftRight<8>(coordinates) & hn::Set(kU32, 255);
  const U16 weight = hn::BitCast(kU16, weights | hn::ShiftLeft<16>(weights));
  const auto scaled = [&](U16 a, U16 b)
                          HWY_ATTR { return hn::ShiftLeft<8>(a) + ((b - a) * weight) + hn::Set(kU16, 128); };
  const U16 a = hn::BitCast(kU16, near);
  const U16 b = hn::BitCast(kU16, far);
  return hn::BitCast(kU32, hn::ShiftRight<8>(scaled(a & low, b & low)) |
                               hn::AndNot(low, scaled(hn::ShiftRight<8>(a), hn::ShiftRight<8>(b))));
}

// It copies a row's rays side by side, and then mixes them in vectors.
void blend_rays(const RenderRequest& request, const Rays rays, std::byte* image) {
  const std::size_t width = request.width;
  const auto [step_i, step_j] = request.u;
  std::vector<std::uint32_t> tops(2 * (width + kIntLanes));
  std::vector<std::uint32_t> bottoms(tops.size());
  std::vector<std::uint32_t> mixed(width + kIntLanes);
  for (std::int64_t y = 0; y < request.height; ++y, image += 4 * width) {
    const std::int64_t first_i = rays.origin[0] + (y * request.v[0]);
    const std::int64_t first_j = rays.origin[1] + (y * request.v[1]);
    std::int64_t i = first_i;
    std::int64_t j = first_j;
    for (std::size_t x = 0; x < width; ++x, i += step_i, j += step_j) {
      // A negative place becomes a huge one, and so also lands on the border.
      const std::uint32_t* const near = rays.pixels + std::min<std::uint64_t>(i >> 16, rays.width - 2) +
                                        (std::min<std::uint64_t>(j >> 16, rays.height - 2) * rays.width);
      std::memcpy(&tops[2 * x], near, 8);
      std::memcpy(&bottoms[2 * x], near + rays.width, 8);
    }
    for (std::size_t x = 0; x < width; x += kIntLanes) {
      const auto places = [&](std::uint32_t first, std::uint32_t step) HWY_ATTR {
        return hn::Set(kU32, first) + (hn::Iota(kU32, x) * hn::Set(kU32, step));
      };
      const auto across = [&](const std::vector<std::uint32_t>& pairs) HWY_ATTR {
        const U32 lower = hn::LoadU(kU32, &pairs[2 * x]);
        const U32 upper = hn::LoadU(kU32, &pairs[(2 * x) + kIntLanes]);
        return mix(hn::ConcatEven(kU32, upper, lower), hn::ConcatOdd(kU32, upper, lower),
                   places(first_i, step_i));
      };
      hn::StoreU(mix(across(tops), across(bottoms), places(first_j, step_j)), kU32, &mixed[x]);
    }
    std::memcpy(image, mixed.data(), 4 * width);
  }
}

void take_brightest(const Scene& scene, const Rays& rays, std::byte* image) {
  const RenderRequest& request = scene.request();
  const RenderRequest::RayPoint reach = scene.reach();
  for (std::int64_t y = 0; y < request.height; ++y) {
    for (std::int64_t x = 0; x < request.width; ++x, image += 4) {
      const auto in_reach = [&](std::size_t n, std::int64_t limit) {
        const std::int64_t at = rays.origin[n] + (x * request.u[n]) + (y * request.v[n]);
        return within({0, static_cast<std::int32_t>(limit)}, (at - reach[n] + 65535) >> 16,
                      ((at + reach[n]) >> 16) + 1);
      };
      const Range columns = in_reach(0, rays.width);
      const Range rows = in_reach(1, rays.height);
      std::uint32_t most = 0;
      for (std::int32_t j = rows.begin; j < rows.end; ++j) {
#pragma clang loop vectorize(disable) unroll(disable)
        for (std::int32_t i = columns.begin; i < columns.end; ++i)
          most = std::max(most, rays.pixels[(j * rays.width) + i]);
      }
      std::memcpy(image, &most, 4);
    }
  }
}

void warp_layer(const Scene& scene, const Layer& layer, std::byte* image) {
  const Rays rays = lay_out(scene, layer);
  if (scene.nearest()) return take_brightest(scene, rays, image);
  blend_rays(scene.request(), rays, image);
}

}  // namespace microtome::render::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace microtome::render {

HWY_EXPORT(warp_layer);

void warp(const Scene& scene, const Layer& layer, std::span<std::byte> image) {
  HWY_DYNAMIC_DISPATCH(warp_layer)(scene, layer, image.data());
}

}  // namespace microtome::render
#endif
