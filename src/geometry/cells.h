// A set of the cells of one cube. A cell is the place of one extent.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "geometry/division.h"

namespace microtome::geometry {

// A cell of the grid, counted from the cube's first.
inline Dims local_cell(const Box& cube, const Dims& cell) {
  return {cell[0] - cube.start[0], cell[1] - cube.start[1], cell[2] - cube.start[2]};
}

inline bool is_in(const Box& cube, const Dims& cell) {
  const Dims local = local_cell(cube, cell);
  return local[0] < cube.size[0] && local[1] < cube.size[1] && local[2] < cube.size[2];
}

// Coordinates count from the cube's first cell.
class Cells {
 public:
  Cells() = default;
  explicit Cells(const Box& box);
  static Cells all(const Box& cube) { return Cells({.size = cube.size}); }

  [[nodiscard]] bool empty() const { return *this == Cells(); }
  [[nodiscard]] bool has(const Dims& cell) const { return (row(cell[1], cell[2]) >> cell[0] & 1) != 0; }
  void add(const Dims& cell) { rows_[cell[1] + (kMaxCubeSide * cell[2])] |= 1U << cell[0]; }
  // Removes the cell, and returns whether it was there.
  bool take(const Dims& cell) {
    const bool had = has(cell);
    rows_[cell[1] + (kMaxCubeSide * cell[2])] &= ~(1U << cell[0]);
    return had;
  }
  bool operator==(const Cells&) const = default;
  Cells& operator|=(const Cells& other);
  Cells& operator&=(const Cells& other);
  Cells& operator-=(const Cells& other);
  friend Cells operator|(Cells a, const Cells& b) { return a |= b; }
  friend Cells operator&(Cells a, const Cells& b) { return a &= b; }
  friend Cells operator-(Cells a, const Cells& b) { return a -= b; }

  // Divides the set into a few boxes, with no side longer than `longest` has it.
  [[nodiscard]] std::vector<Box> boxes(const Dims& longest = {kMaxCubeSide, kMaxCubeSide,
                                                              kMaxCubeSide}) const;

  // A set's code is that of its boxes. A whole cube takes 5 bytes.
  void put(Bytes& out) const { put_boxes(boxes(), out); }
  static void put_boxes(std::span<const Box> boxes, Bytes& out);
  // The bytes may be untrusted. Fails as `damaged` if they end early, or if the boxes overlap or leave the
  // cube.
  static Result<Cells> get(ByteReader& in, const Box& cube, std::vector<Box>* boxes = nullptr);

 private:
  [[nodiscard]] std::uint16_t row(std::uint32_t y, std::uint32_t z) const {
    return rows_[y + (kMaxCubeSide * z)];
  }
  [[nodiscard]] bool holds(const Box& box) const;
  // Returns whether any of the box's cells was in the set.
  bool flip(const Box& box);

  std::array<std::uint16_t, std::size_t{kMaxCubeSide} * kMaxCubeSide> rows_{};  // A bit for each x.
};

}  // namespace microtome::geometry
