// Memory for direct I/O.
#pragma once

#include <array>

#include "base/pages.h"
#include "store/file_system.h"

namespace microtome::store {

// Aligned and not zeroed, with 64 more readable bytes after its end.
class Blocks {
 public:
  static constexpr std::size_t kSlackBytes = 64;

  Blocks() = default;
  explicit Blocks(std::size_t size) : own_(size + kBlockBytes + kSlackBytes) {
    const auto address = reinterpret_cast<std::uintptr_t>(own_.data());
    span_ = own_.span().subspan(block_ceil(address) - address, size);
  }
  Blocks(std::shared_ptr<Pages> page, std::size_t offset, std::size_t size)
      : page_(std::move(page)), span_(page_->get() + offset, size) {}

  // It does not keep the memory.
  [[nodiscard]] Blocks part(std::size_t offset, std::size_t size) {
    Blocks part;
    part.span_ = span_.subspan(offset, size);
    return part;
  }
  [[nodiscard]] std::span<std::byte> span() { return span_; }

 private:
  Bytes own_;
  std::shared_ptr<Pages> page_;
  std::span<std::byte> span_;
};

// Short-lived buffers on huge pages, which the kernel pins and hands to a device in one piece. A page is used
// from its start again once all of its buffers are gone. It and its buffers belong to one thread.
class BlockArena {
 public:
  Blocks take(std::size_t size) {
    for (Page& page : pages_) {
      if (!page.memory) {
        auto mapped = map_pages(kHugePage);
        if (!mapped) break;
        page.memory = std::make_shared<Pages>(*std::move(mapped));
      }
      if (page.memory.use_count() == 1) page.used = 0;
      if (page.used + size + Blocks::kSlackBytes <= kHugePage)
        return {page.memory, std::exchange(page.used, page.used + size), size};
    }
    return Blocks(size);
  }

 private:
  struct Page {
    std::shared_ptr<Pages> memory;
    std::size_t used = 0;
  };
  std::array<Page, 3> pages_;
};

}  // namespace microtome::store
