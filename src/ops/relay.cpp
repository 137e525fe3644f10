#include "ops/relay.h"

namespace microtome::ops {

TileKeeper::TileKeeper(std::shared_ptr<Tiles> tiles, std::string cut, ImagePool& images,
                       std::size_t image_bytes)
    : tiles_(std::move(tiles)), images_(images), image_bytes_(image_bytes) {
  tiles_->cut = std::move(cut);
  tiles_->parts.clear();
  tiles_->blocks.clear();
}

// A slice's tiles are seldom larger than its image, so one block holds them. A thick slab's take more.
Result<> TileKeeper::keep(ExtentId extent, ByteView answer) {
  const geometry::TileHeader header{extent, static_cast<std::uint32_t>(answer.size())};
  const std::size_t bytes = sizeof header + answer.size();
  std::vector<ByteView>& parts = tiles_->parts;
  if (bytes > room_.size()) {
    const std::size_t least = held_bytes_ == 0 ? image_bytes_ : std::max(held_bytes_ / 2, 256 * kKiB);
    const std::size_t block_bytes = mapped_bytes(std::max(least, bytes));
    held_bytes_ += block_bytes;
    if (tiles_->admit) MT_TRY(tiles_->admit(held_bytes_));
    room_ = {tiles_->blocks.emplace_back(MT_TRY(images_.take(block_bytes))).get(), block_bytes};
    parts.emplace_back(room_.first(0));
  } else if (parts.back().size() >= tiles_->part_bytes) {
    parts.emplace_back(room_.first(0));
  }
  std::memcpy(room_.data(), &header, sizeof header);
  std::copy_n(answer.data(), answer.size(), room_.data() + sizeof header);
  room_ = room_.subspan(bytes);
  parts.back() = {parts.back().data(), parts.back().size() + bytes};
  return {};
}

}  // namespace microtome::ops
