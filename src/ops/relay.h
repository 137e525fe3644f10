// An image's graph for a gateway, whose reader does the merging:
//
//   split   the extents that the image crosses
//   leaf    on a holder: cut the extent's tile
//   merge   keep the coded tile as it is
#pragma once

#include <functional>
#include <vector>

#include "ops/image.h"

namespace microtome::ops {

// All that a geometry::Canvas needs for one slice.
struct Tiles {
  // A part ends with the tile that takes it to this size, or at the end of a block.
  std::size_t part_bytes = 256 * kKiB;
  // Called before each block is taken, with the bytes of all of them. An error ends the job.
  std::function<Result<>(std::size_t bytes)> admit;

  std::string cut;              // As the job's `canvas_code` gives it.
  std::vector<ByteView> parts;  // Each is some whole tiles and pieces, with their headers.
  std::vector<std::shared_ptr<std::byte>> blocks;
};

// Starts `tiles` afresh, and adds to them.
class TileKeeper {
 public:
  TileKeeper(std::shared_ptr<Tiles> tiles, std::string cut, ImagePool& images, std::size_t image_bytes);

  Result<> keep(ExtentId extent, ByteView answer);

 private:
  std::shared_ptr<Tiles> tiles_;
  ImagePool& images_;
  std::size_t image_bytes_;
  std::span<std::byte> room_;  // In the last block.
  std::size_t held_bytes_ = 0;
};

// `Job` is an ImageJob. Its slice has no pixels.
template <class Job>
class RelayJob : public Job {
 public:
  RelayJob(ByteView parameters, const auto& cut, const ImageOrder& wanted, std::shared_ptr<Tiles> tiles)
      : Job(parameters, cut, wanted),
        keeper_(std::move(tiles), Job::canvas_code(), wanted.images, cut.image_bytes()) {}

  bool complete() override { return true; }

 private:
  Result<> paint(ExtentId extent, ByteView answer) override { return keeper_.keep(extent, answer); }
  Result<Slice> whole_slice() override { return this->bare_slice(); }

  TileKeeper keeper_;
};

}  // namespace microtome::ops
