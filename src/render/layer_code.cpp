#include "render/layer_code.h"

#include <algorithm>

#include "geometry/scratch.h"
#include "geometry/targets.h"
#include "geometry/words.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "render/layer_code.cpp"
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>

#include "render/light-inl.h"

#ifndef MICROTOME_RENDER_STROKE
#define MICROTOME_RENDER_STROKE
namespace microtome::render {

constexpr geometry::Predictor kPredictor = geometry::Predictor::none;

// The runs of one line from the first to the last that are not all zeros. One of no runs ends the layer.
struct Stroke {
  std::uint32_t line : 20;
  std::uint32_t first : 6;
  std::uint32_t runs : 6;
};

// For each phase and channel, the words that were coded last in each column.
class Above {
 public:
  Above(const Layer& like, const Shadow& shadow)
      : stride(Layer::runs_in(shadow) * Layer::kRun),
        phases_(like.phases()),
        line_words_(stride * like.channels()),
        words_(phases_ * line_words_) {}

  std::int16_t* at(const Stroke& stroke) {
    return &words_[(stroke.line % phases_ * line_words_) + (stroke.first * Layer::kRun)];
  }

  const std::size_t stride;

 private:
  std::size_t phases_;
  std::size_t line_words_;
  std::vector<std::int16_t> words_;
};

}  // namespace microtome::render
#endif

HWY_BEFORE_NAMESPACE();
namespace microtome::render::HWY_NAMESPACE {

template <int kBits>
HWY_INLINE I16 round_off(I16 words) {
  return hn::BitCast(kI16, hn::ShiftRight<kBits>(hn::BitCast(kU16, words + all(1 << (kBits - 1)))));
}

// 2^15 becomes kFull.
template <int kBits>
HWY_INLINE I16 restore(I16 words) {
  const I16 half = hn::ShiftLeft<kBits - 1>(words);
  return hn::SaturatedAdd(half, half);
}

Stroke find_stroke(const Layer& layer, std::size_t line) {
  // A ray with no opacity has no colour, unless its opacity was lost in a fold. So colours are tested too.
  const auto is_blank = [&](std::size_t run) HWY_ATTR {
    I16 any = all(0);
    for (std::size_t channel = 0; channel < layer.channels(); ++channel) {
      for (std::size_t at = 0; at < Layer::kRun; at += kWordLanes)
        any |= load(layer.line(line) + (channel * layer.channel_words()) + (run * Layer::kRun) + at);
    }
    return hn::AllTrue(kI16, any == all(0));
  };
  std::uint32_t first = 0;
  std::uint32_t end = layer.runs();
  while (first < end && is_blank(first)) ++first;
  while (first < end && is_blank(end - 1)) --end;
  return {static_cast<std::uint32_t>(line), first, end - first};
}

void encode(const Layer& layer, Precision precision, Bytes& out) {
  thread_local geometry::Scratch<std::uint16_t> scratch;
  std::uint16_t* const residuals = scratch.reserve(layer.line_words());
  Above above(layer, layer.shadow());
  const std::size_t stride = layer.channel_words();
  for (std::size_t line = 0; line < layer.lines(); ++line) {
    const Stroke stroke = find_stroke(layer, line);
    if (stroke.runs == 0) continue;
    const std::size_t words = stroke.runs * Layer::kRun;
    const std::int16_t* const from = layer.line(line) + (stroke.first * Layer::kRun);
    std::int16_t* const before = above.at(stroke);
    for (std::size_t at = 0; at < words; at += kWordLanes) {
      const auto put = [&](std::size_t channel, I16 value) HWY_ATTR {
        std::int16_t* const last = before + (channel * above.stride) + at;
        hn::Store(hn::BitCast(kU16, value - load(last)), kU16, residuals + (channel * words) + at);
        store(value, last);
      };
      if (layer.channels() == 1) {
        put(0, hn::Min(round_off<3>(load(from + at)), all(255)));
        continue;
      }
      const bool exact = precision == Precision::exact;
      const auto colour = [&](std::size_t channel) HWY_ATTR {
        const I16 value = load(from + (channel * stride) + at);
        return exact ? value : round_off<4>(value);
      };
      put(0, exact ? load(from + at) : round_off<5>(load(from + at)));
      put(1, colour(1) - colour(2));
      put(2, colour(2));
      put(3, colour(3) - colour(2));
    }
    out.put(stroke);
    geometry::encode_words(residuals, words * layer.channels(), kPredictor, false, out);
  }
  out.put(Stroke{});
}

void decode(Layer& front, const Shadow& shadow, Precision precision, ByteView code) {
  thread_local geometry::Scratch<std::uint16_t> scratch;
  Above above(front, shadow);
  auto* const values = reinterpret_cast<std::int16_t*>(scratch.reserve(above.stride * front.channels()));
  ByteReader in(code);
  for (auto stroke = in.get<Stroke>(); stroke.runs > 0; stroke = in.get<Stroke>()) {
    const std::size_t words = stroke.runs * Layer::kRun;
    std::int16_t* const rays =
        front.corner(shadow) + (stroke.line * front.line_words()) + (stroke.first * Layer::kRun);
    for (std::size_t channel = 0; channel < front.channels(); ++channel) {
      for (std::size_t at = 0; at <= words; at += Layer::kRun)
        hwy::Prefetch(rays + (channel * front.channel_words()) + at);
    }
    in.take(geometry::decode_words(in.rest(), 0, words * front.channels(), kPredictor, scratch.data()));
    std::int16_t* const before = above.at(stroke);
    for (std::size_t at = 0; at < words; at += kWordLanes) {
      const auto get = [&](std::size_t channel) HWY_ATTR {
        std::int16_t* const last = before + (channel * above.stride) + at;
        const I16 value = load(last) + load(values + (channel * words) + at);
        store(value, last);
        return value;
      };
      if (front.channels() == 1) {
        store(get(0), values + at);
        continue;
      }
      const bool exact = precision == Precision::exact;
      const auto put_colour = [&](std::size_t channel, I16 value) HWY_ATTR {
        store(exact ? value : restore<4>(value), values + (channel * words) + at);
      };
      const I16 opacity = get(0);
      const I16 green = get(2);
      store(exact ? opacity : restore<5>(opacity), values + at);
      put_colour(1, get(1) + green);
      put_colour(2, green);
      put_colour(3, get(3) + green);
    }
    put_line_behind(front, rays, values, words, words);
  }
}

}  // namespace microtome::render::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace microtome::render {

HWY_EXPORT(encode);
HWY_EXPORT(decode);

void put_layer(const Layer& layer, Precision precision, Bytes& out) {
  HWY_DYNAMIC_DISPATCH(encode)(layer, precision, out);
}

Result<ByteView> take_layer(const Scene& scene, const Shadow& shadow, ByteReader& in) {
  const ByteView code = in.rest();
  const std::size_t lines = shadow.empty() ? 0 : shadow.rows.size() * scene.request().phases;
  std::size_t next = 0;
  for (auto stroke = in.get<Stroke>(); stroke.runs > 0; stroke = in.get<Stroke>()) {
    if (stroke.line < next || stroke.line >= lines ||
        std::size_t{stroke.first} + stroke.runs > Layer::runs_in(shadow))
      return fail(Code::damaged, "a piece of a 3-D view has rays out of place");
    next = stroke.line + 1;
    in.take(geometry::skip_words(in.rest(), 0, stroke.runs * Layer::kRun * (scene.shaded() ? 4 : 1)));
  }
  if (!in.ok()) return fail(Code::damaged, "a piece of a 3-D view is cut short");
  return code.first(code.size() - in.rest().size());
}

void put_code_behind(Layer& front, const Shadow& shadow, Precision precision, ByteView code) {
  HWY_DYNAMIC_DISPATCH(decode)(front, shadow, precision, code);
}

}  // namespace microtome::render
#endif
