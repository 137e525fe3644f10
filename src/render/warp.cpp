#include "render/warp.h"

#include <algorithm>
#include <cstring>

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
  const auto byte = [](I16 words) HWY_ATTR { return hn::BitCast(kU16, hn::Min(hn::Max(words, all(0)), all(255))); };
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
  return {width, height, pixels,
          {from_corner(0, shadow.columns.begin * static_cast<std::int64_t>(phases)), from_corner(1, shadow.rows.begin)}};
}

void blend_rays(const RenderRequest& request, const Rays& rays, std::byte* image) {
  const hn::Full128<std::uint16_t> d;
  const hn::Rebind<std::uint8_t, decltype(d)> bytes;
  const auto mix = [&](auto near, auto far, std::int64_t coordinate) HWY_ATTR {
    const auto weight = hn::Set(d, (coordinate >> 8) & 255);
    return hn::ShiftRight<8>(hn::ShiftLeft<8>(near) + ((far - near) * weight) + hn::Set(d, 128));
  };
  for (std::int64_t y = 0; y < request.height; ++y) {
    std::int64_t i = rays.origin[0] + (y * request.v[0]);
    std::int64_t j = rays.origin[1] + (y * request.v[1]);
    for (std::uint32_t x = 0; x < request.width; ++x, i += request.u[0], j += request.u[1], image += 4) {
      const std::uint32_t* const near = rays.pixels + std::clamp<std::int64_t>(i >> 16, 0, rays.width - 2) +
                                        (std::clamp<std::int64_t>(j >> 16, 0, rays.height - 2) * rays.width);
      const auto pair = [&](const std::uint32_t* at) HWY_ATTR { return hn::PromoteTo(d, hn::LoadU(bytes, as_u8(at))); };
      const auto top = pair(near);
      const auto bottom = pair(near + rays.width);
      const auto rows = mix(hn::ConcatLowerLower(d, bottom, top), hn::ConcatUpperUpper(d, bottom, top), i);
      const auto pixel = hn::TruncateTo(bytes, mix(rows, hn::ConcatUpperUpper(d, rows, rows), j));
      hn::StoreU(hn::LowerHalf(pixel), hn::Half<std::remove_const_t<decltype(bytes)>>(), as_u8(image));
    }
  }
}

void take_brightest(const Scene& scene, const Rays& rays, std::byte* image) {
  const RenderRequest& request = scene.request();
  const RenderRequest::RayPoint reach = scene.reach();
  for (std::int64_t y = 0; y < request.height; ++y) {
    for (std::int64_t x = 0; x < request.width; ++x, image += 4) {
      const auto in_reach = [&](std::size_t n, std::int64_t limit) {
        const std::int64_t at = rays.origin[n] + (x * request.u[n]) + (y * request.v[n]);
        return within({0, static_cast<std::int32_t>(limit)}, (at - reach[n] + 65535) >> 16, ((at + reach[n]) >> 16) + 1);
      };
      const Range columns = in_reach(0, rays.width);
      const Range rows = in_reach(1, rays.height);
      std::uint32_t most = 0;
      for (std::int32_t j = rows.begin; j < rows.end; ++j) {
#pragma clang loop vectorize(disable) unroll(disable)
        for (std::int32_t i = columns.begin; i < columns.end; ++i) most = std::max(most, rays.pixels[(j * rays.width) + i]);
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
