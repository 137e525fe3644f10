// What a rectangle of rays has gathered, in one extent, one cube or the whole scan.
#pragma once

#include <cstdint>
#include <vector>

#include "render/scene.h"

namespace microtome::render {

// A line is the rays of one row and one phase. It has four channels of words, which are opacity, red, green
// and blue, or one for a maximum. Zeros mean that a ray has met nothing.
class Layer {
 public:
  static constexpr std::size_t kRun = 32;  // A channel is whole runs of words, and one more that is spare.

  static std::size_t bytes_for(const Scene& scene, const Shadow& shadow);

  Layer() = default;
  // A blank one.
  Layer(const Scene& scene, const Shadow& shadow) { reshape(scene, shadow); }
  Layer(Layer&&) = default;
  Layer& operator=(Layer&&) = default;

  // Takes a new shape, with any content.
  void reshape(const Scene& scene, const Shadow& shadow);
  void clear();

  [[nodiscard]] const Shadow& shadow() const { return shadow_; }
  [[nodiscard]] std::size_t phases() const { return phases_; }
  [[nodiscard]] std::size_t channels() const { return channels_; }
  [[nodiscard]] std::size_t lines() const { return shadow_.rows.size() * phases_; }
  [[nodiscard]] std::size_t runs() const { return runs_in(shadow_); }
  [[nodiscard]] std::size_t channel_words() const { return (runs() + 1) * kRun; }
  [[nodiscard]] std::size_t line_words() const { return channel_words() * channels_; }
  [[nodiscard]] std::int16_t* line(std::size_t index) const { return first_ + (index * line_words()); }
  // Where the first line of a rectangle within this one starts.
  [[nodiscard]] std::int16_t* corner(const Shadow& part) const {
    return line((part.rows.begin - shadow_.rows.begin) * phases_) +
           (part.columns.begin - shadow_.columns.begin);
  }

  static std::size_t runs_in(const Shadow& shadow) { return (shadow.columns.size() + kRun - 1) / kRun; }

 private:
  Shadow shadow_;
  std::size_t phases_ = 1;
  std::size_t channels_ = 1;
  std::vector<std::int16_t> words_;
  std::int16_t* first_ = nullptr;  // Aligned to a run, with a spare one before it.
};

// In each of these, `back` or the region's shadow lies within `front`.

// Whether every ray of `front` that crosses the region has stopped.
bool hides(const Scene& scene, const Layer& front, const Region& region);
// Clears `back`, but stops the rays that have stopped in `front`, since nothing behind that can show.
void start_behind(const Layer& front, Layer& back);
void put_behind(Layer& front, const Layer& back);
// The same for the words of one line of `back`, whose channels are `stride` apart.
void put_line_behind(const Layer& front, std::int16_t* at, const std::int16_t* back, std::size_t stride,
                     std::size_t words);

}  // namespace microtome::render
