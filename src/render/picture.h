// A client's part of a 3-D view: folding the cubes' pieces in depth order, whatever order they come in.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "render/layer.h"

namespace microtome::render {

// Cubes are named by their places in `cubes`. Not thread-safe.
class Picture {
 public:
  // The scene must outlive the picture.
  explicit Picture(const Scene& scene);

  [[nodiscard]] std::span<const Box> cubes() const { return cubes_; }
  // The cells that it still needs of a cube. None, once the cubes in front are known to hide it.
  [[nodiscard]] const Cells& owed(std::size_t cube) const { return states_[cube].owed; }
  // The first cube that is owed, which all behind it wait for. The number of cubes, if none is.
  [[nodiscard]] std::size_t awaited() const { return folded_; }
  [[nodiscard]] bool whole() const { return folded_ == cubes_.size(); }
  // For a cube before `awaited`: whether those in front hid it. It will probably be hidden in the next frame.
  [[nodiscard]] bool was_hidden(std::size_t cube) const { return states_[cube].hidden; }

  // Takes what a Caster or cast_peaks made. Cells that are not owed are ignored. A malformed piece fails as
  // `damaged`, and changes nothing.
  Result<> add(std::size_t cube, ByteView piece);
  // Writes the scene's image_bytes, once it is whole.
  void finish(std::span<std::byte> image) const;

 private:
  struct State {
    Cells owed;
    bool hidden = false;
    Bytes layer;                    // The whole cube's code, or else
    std::map<Dims, Bytes> by_cell;  // those of its extents.
  };

  void fold_ready();
  void fold(const Box& cube, const State& state);

  const Scene& scene_;
  std::vector<Box> cubes_;
  std::vector<State> states_;
  std::size_t folded_ = 0;
  Layer layer_;
};

}  // namespace microtome::render
