#include "render/layer.h"

#include <algorithm>

#include "geometry/targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "render/layer.cpp"
#include <hwy/foreach_target.h>

#include "render/light-inl.h"

HWY_BEFORE_NAMESPACE();
namespace microtome::render::HWY_NAMESPACE {

bool all_stopped(const Scene& scene, const Layer& front, const Region& region) {
  const Shadow shadow = scene.shadow_of(region);
  const Range planes = scene.planes_in(region);
  for (std::int32_t row = shadow.rows.begin; row < shadow.rows.end; ++row) {
    const Range outline = scene.columns_in(region, planes, row);
    const Range columns = within(shadow.columns, outline.begin, outline.end);
    const std::int16_t* line = front.corner({columns, {row, row + 1}});
    for (std::size_t phase = 0; phase < front.phases(); ++phase, line += front.line_words()) {
      for (std::size_t at = 0; at < columns.size(); at += kWordLanes) {
        const auto open = hn::And(hn::FirstN(kI16, std::min(kWordLanes, columns.size() - at)),
                                  load(line + at) < all(kFull));
        if (!hn::AllFalse(kI16, open)) return false;
      }
    }
  }
  return true;
}

void seed(const Layer& front, Layer& back) {
  const std::size_t words = back.runs() * Layer::kRun;
  const std::size_t stride = back.channel_words();
  const std::size_t front_line = front.line_words();
  const std::int16_t* from = front.corner(back.shadow());
  std::int16_t* to = back.line(0);
  for (std::size_t left = back.lines(); left > 0; --left, from += front_line, to += 4 * stride) {
    for (std::size_t at = 0; at < words; at += kWordLanes) {
      store(hn::IfThenElseZero(load(from + at) == all(kFull), all(kFull)), to + at);
      for (std::size_t channel = 1; channel < 4; ++channel) store(all(0), to + (channel * stride) + at);
    }
  }
}

// A cleared layer's words past its last column are 0, and so change nothing.
HWY_INLINE void fold_words(bool shaded, std::int16_t* front, std::size_t front_stride,
                           const std::int16_t* back, std::size_t back_stride, std::size_t words) {
  for (std::size_t at = 0; at < words; at += kWordLanes) {
    const I16 opacity = load(front + at);
    if (!shaded) {
      store(hn::Max(opacity, load(back + at)), front + at);
      continue;
    }
    const I16 clear = clear_of(opacity);
    store(stopped(opacity + times(clear, load(back + at))), front + at);
    for (std::size_t channel = 1; channel < 4; ++channel) {
      std::int16_t* const colour = front + (channel * front_stride) + at;
      store(hn::SaturatedAdd(load(colour), times(clear, load(back + (channel * back_stride) + at))), colour);
    }
  }
}

void fold_line(const Layer& front, std::int16_t* at, const std::int16_t* back, std::size_t stride,
               std::size_t words) {
  fold_words(front.channels() > 1, at, front.channel_words(), back, stride, words);
}

void fold(Layer& front, const Layer& back) {
  const std::size_t channels = front.channels();
  const std::size_t front_stride = front.channel_words();
  const std::size_t back_stride = back.channel_words();
  std::int16_t* to = front.corner(back.shadow());
  const std::int16_t* from = back.line(0);
  for (std::size_t left = back.lines(); left > 0; --left) {
    fold_words(channels > 1, to, front_stride, from, back_stride, back_stride - Layer::kRun);
    to += channels * front_stride;
    from += channels * back_stride;
  }
}

}  // namespace microtome::render::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace microtome::render {

HWY_EXPORT(all_stopped);
HWY_EXPORT(seed);
HWY_EXPORT(fold);
HWY_EXPORT(fold_line);

std::size_t Layer::bytes_for(const Scene& scene, const Shadow& shadow) {
  return sizeof(std::int16_t) * (runs_in(shadow) + 1) * kRun * (scene.shaded() ? 4 : 1) * shadow.rows.size() *
         scene.request().phases;
}

void Layer::reshape(const Scene& scene, const Shadow& shadow) {
  shadow_ = shadow.empty() ? Shadow{} : shadow;
  phases_ = scene.request().phases;
  channels_ = scene.shaded() ? 4 : 1;
  words_.resize(std::max(words_.size(), (lines() * line_words()) + (3 * kRun)));
  first_ = &words_[2 * kRun] - (reinterpret_cast<std::uintptr_t>(words_.data()) / sizeof *first_ % kRun);
}

void Layer::clear() { std::fill_n(first_, lines() * line_words(), 0); }

bool hides(const Scene& scene, const Layer& front, const Region& region) {
  return scene.shaded() && HWY_DYNAMIC_DISPATCH(all_stopped)(scene, front, region);
}

void start_behind(const Layer& front, Layer& back) {
  if (back.channels() == 1) return back.clear();
  HWY_DYNAMIC_DISPATCH(seed)(front, back);
}

void put_behind(Layer& front, const Layer& back) { HWY_DYNAMIC_DISPATCH(fold)(front, back); }

void put_line_behind(const Layer& front, std::int16_t* at, const std::int16_t* back, std::size_t stride,
                     std::size_t words) {
  HWY_DYNAMIC_DISPATCH(fold_line)(front, at, back, stride, words);
}

}  // namespace microtome::render
#endif
