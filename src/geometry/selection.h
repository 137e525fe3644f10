// Stored voxels of one level, picked as an array is indexed: from `start`, `size` of them, `step` apart.
#pragma once

#include <span>
#include <vector>

#include "geometry/extent.h"

namespace microtome::geometry {

struct Selection {
  std::uint32_t level = 0;
  Dims start{};
  Dims size{};
  Dims step{1, 1, 1};
  FrameIndex frame{};
};

// A checked selection of one shape. Each voxel comes from the one extent that owns it.
class Crop {
 public:
  // Both arguments may be untrusted. Fails as `invalid`, with the reason.
  static Result<Crop> make(const Shape& shape, const Selection& selection);

  // Its form on the wire.
  [[nodiscard]] Bytes encode() const;
  static Result<Crop> decode(ByteView code);

  [[nodiscard]] VoxelType type() const { return type_; }
  [[nodiscard]] std::size_t bytes() const { return Box{{}, selection_.size}.voxels() * voxel_bytes(type_); }
  // The extents that own a selected voxel, and no others.
  [[nodiscard]] std::vector<ExtentId> plan() const;
  // Makes the same list in steps: adds up to `count` more, and returns whether it is whole.
  bool extend_plan(std::vector<ExtentId>& extents, std::size_t count) const;
  [[nodiscard]] std::size_t extent_count() const;
  [[nodiscard]] ExtentId first_extent() const { return grid_.first; }  // Of its level of its frame.

  // The size of an extent's piece, which is its selected voxels as a dense box. Safe for any number.
  [[nodiscard]] std::size_t piece_bytes(ExtentId extent) const;
  // Appends the piece of an extent that decode_extent made.
  void cut_piece(ExtentId extent, const std::byte* packed, Bytes& out) const;

  // Replaces `piece` with that of a blob.
  Result<> cut_blob(ExtentId extent, ByteView blob, Bytes& piece) const;
  // Where a piece lies among the level's voxels, if the selection has no stride.
  [[nodiscard]] Box piece_box(ExtentId extent) const;

  // These put an extent's voxels in their place among the dense `voxels`, which has `bytes()`.
  Result<> paste_piece(ExtentId extent, ByteView piece, std::span<std::byte> voxels) const;
  Result<> paste_blob(ExtentId extent, ByteView blob, std::span<std::byte> voxels) const;

 private:
  struct Piece {
    Box box;  // In the selection's own indices.
    Sieve sieve;
  };

  Crop(VoxelType type, const Grid& grid, const Selection& selection)
      : type_(type), grid_(grid), selection_(selection) {}

  [[nodiscard]] std::vector<std::uint32_t> cells_along(std::size_t axis) const;
  [[nodiscard]] Piece piece_of(ExtentId extent) const;
  [[nodiscard]] std::size_t offset_of(const Dims& index) const;

  VoxelType type_;
  Grid grid_;
  Selection selection_;
};

}  // namespace microtome::geometry
