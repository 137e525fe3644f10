#include "geometry/cells.h"

#include <algorithm>
#include <bit>
#include <functional>

namespace microtome::geometry {
namespace {

std::uint16_t bits_of(const Box& box) { return ((1U << box.size[0]) - 1) << box.start[0]; }

bool fits(const Box& box, const Dims& size) {
  const auto within = [&](std::size_t axis) {
    return box.start[axis] + box.size[axis] <= std::min(size[axis], kMaxCubeSide);
  };
  return within(0) && within(1) && within(2);
}

}  // namespace

Cells::Cells(const Box& box) {
  MT_CHECK(fits(box, {kMaxCubeSide, kMaxCubeSide, kMaxCubeSide}));
  flip(box);
}

Cells& Cells::operator|=(const Cells& other) {
  std::ranges::transform(rows_, other.rows_, rows_.begin(), std::bit_or());
  return *this;
}

Cells& Cells::operator&=(const Cells& other) {
  std::ranges::transform(rows_, other.rows_, rows_.begin(), std::bit_and());
  return *this;
}

Cells& Cells::operator-=(const Cells& other) {
  std::ranges::transform(rows_, other.rows_, rows_.begin(), [](auto own, auto gone) { return own & ~gone; });
  return *this;
}

bool Cells::holds(const Box& box) const {
  for (std::uint32_t z = box.start[2]; z < box.start[2] + box.size[2]; ++z) {
    for (std::uint32_t y = box.start[1]; y < box.start[1] + box.size[1]; ++y) {
      if ((bits_of(box) & ~row(y, z)) != 0) return false;
    }
  }
  return true;
}

bool Cells::flip(const Box& box) {
  std::uint16_t had = 0;
  for (std::uint32_t z = box.start[2]; z < box.start[2] + box.size[2]; ++z) {
    for (std::uint32_t y = box.start[1]; y < box.start[1] + box.size[1]; ++y) {
      had |= row(y, z);
      rows_[y + (kMaxCubeSide * z)] ^= bits_of(box);
    }
  }
  return (had & bits_of(box)) != 0;
}

// Each box starts at the first cell that is left, and grows along x, then y, then z.
std::vector<Box> Cells::boxes(const Dims& longest) const {
  std::vector<Box> found;
  Cells left = *this;
  for (std::uint32_t at = 0; at < rows_.size(); ++at) {
    while (const std::uint32_t bits = left.rows_[at]) {
      const std::uint32_t x = std::countr_zero(bits);
      Box box{{x, at % kMaxCubeSide, at / kMaxCubeSide},
              {std::min<std::uint32_t>(std::countr_one(bits >> x), longest[0]), 1, 1}};
      for (std::size_t axis = 1; axis < 3; ++axis) {
        Box layer = box;
        while (box.size[axis] < longest[axis] && ++layer.start[axis] < kMaxCubeSide && left.holds(layer))
          ++box.size[axis];
      }
      left.flip(box);
      found.push_back(box);
    }
  }
  return found;
}

void Cells::put_boxes(std::span<const Box> boxes, Bytes& out) {
  out.put(static_cast<std::uint16_t>(boxes.size()));
  for (const Box& box : boxes) {
    for (std::size_t axis = 0; axis < 3; ++axis)
      out.put(static_cast<std::uint8_t>(box.start[axis] | ((box.size[axis] - 1) << 4)));
  }
}

Result<Cells> Cells::get(ByteReader& in, const Box& cube, std::vector<Box>* boxes) {
  Cells cells;
  for (auto left = in.get<std::uint16_t>(); left > 0 && in.ok(); --left) {
    Box box;
    for (std::size_t axis = 0; axis < 3; ++axis) {
      const auto byte = in.get<std::uint8_t>();
      box.start[axis] = byte % 16;
      box.size[axis] = (byte / 16) + 1;
    }
    if (!fits(box, cube.size) || cells.flip(box))
      return fail(Code::damaged, "a set of cells leaves its cube, or has a cell twice");
    if (boxes != nullptr) boxes->push_back(box);
  }
  if (!in.ok()) return fail(Code::damaged, "a set of cells is cut short");
  return cells;
}

}  // namespace microtome::geometry
