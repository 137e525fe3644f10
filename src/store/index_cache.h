// The indexes that were used last, within a budget of memory and of open files. Not thread-safe, and never
// blocks.
//
// A small version has one window, with its whole index. A large one has a PagedIndex and many windows.
#pragma once

#include <list>
#include <unordered_map>

#include "store/paged_index.h"

namespace microtome::store {

class IndexCache {
 public:
  // What was evicted, for the caller to free once it holds no lock.
  using Garbage = std::vector<std::shared_ptr<const void>>;

  // Page tables cost far more to load than windows, so each of the two kinds has `max_bytes` to itself.
  IndexCache(std::size_t max_bytes, std::size_t max_files) : max_bytes_(max_bytes), max_files_(max_files) {}

  // The index of the extent's window, or null. It may be outdated. The reference lasts until a change.
  const std::shared_ptr<const Index>& window(VersionId version, ExtentId extent);
  // Null for a small version.
  std::shared_ptr<const PagedIndex> pages(VersionId version);

  // Adds windows that were read through `pages`, each with an extent of its range. Without `pages`, the one
  // window is the whole index. The cache may exceed its budget until `shrink`.
  void add(VersionId version, const std::shared_ptr<const PagedIndex>& pages,
           std::span<const std::pair<ExtentId, std::shared_ptr<const Index>>> windows, Garbage& garbage);
  void shrink(Garbage& garbage);
  // Drops the windows that hold an outdated file open, and the versions that have left the inventory.
  void drop_retired(const Inventory& inventory, Garbage& garbage);

 private:
  static constexpr int kWholeBits = 32;

  using Key = std::pair<VersionId, std::size_t>;  // With the number of a window.
  struct Window {
    std::shared_ptr<const Index> index;
    std::list<Key>::iterator place;  // In `recent_windows_`, if it has an index.
  };
  struct Version {
    [[nodiscard]] std::size_t number_of(ExtentId extent) const {
      return std::min(std::size_t{extent} >> bits, windows.size() - 1);
    }

    int bits = kWholeBits;
    std::vector<Window> windows;
    std::shared_ptr<const PagedIndex> pages;
    std::list<VersionId>::iterator place;  // In `recent_pages_`, if it has pages.
  };

  Version* touch(VersionId id);
  void clear(Window& window, Garbage& garbage);
  void evict(Key key, Garbage& garbage);
  void evict(VersionId id, Garbage& garbage);

  const std::size_t max_bytes_;
  const std::size_t max_files_;
  std::unordered_map<VersionId, Version> versions_;
  std::pair<VersionId, Version*> last_{};  // Reads come in batches for one version.
  std::list<Key> recent_windows_;          // The most recently used first, as in the next.
  std::list<VersionId> recent_pages_;
  std::size_t window_bytes_ = 0;
  std::size_t page_bytes_ = 0;
  std::unordered_map<const File*, std::size_t> file_users_;
};

}  // namespace microtome::store
