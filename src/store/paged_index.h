// Which pages of a large version's segments may list each extent, so that an Index can be loaded for a range
// of extents alone. It takes about a quarter of a byte an extent, and keeps no file open. Thread-safe.
#pragma once

#include "store/index.h"
#include "store/page_table.h"

namespace microtome::store {

class PagedIndex {
 public:
  // Whether the version has too many extents here for one Index.
  static bool suits(const Inventory::Version& version);
  // Blocks. Reads the page tables of the segments that `earlier` lacks or has doubts of. One that is not
  // stored is worked out from the segment's whole index. Damage is treated as in Index::load.
  static std::shared_ptr<const PagedIndex> load(Context& context, Disks& disks,
                                                const Inventory::Version& version, const PagedIndex* earlier);

  // Blocks. An index of exactly the extents in each range. The ranges must rise, and must not overlap.
  std::vector<std::shared_ptr<const Index>> read(Context& context, Disks& disks,
                                                 std::span<const ExtentRange> ranges) const;

  [[nodiscard]] bool current(std::uint64_t inventory_revision) const {
    return freshness_.current(inventory_revision);
  }
  // A window is the extents whose numbers differ only in so many low bits. It has about a thousand entries.
  [[nodiscard]] int window_bits() const { return window_bits_; }
  // Up to the last that has an entry.
  [[nodiscard]] std::size_t windows() const { return (last_extent_ >> window_bits_) + 1; }
  // The last window also has every extent beyond it.
  [[nodiscard]] ExtentRange window_of(ExtentId extent) const {
    const std::uint64_t first = std::min(extent, last_extent_) >> window_bits_ << window_bits_;
    const std::uint64_t end = first + (std::uint64_t{1} << window_bits_);
    return end > last_extent_ ? ExtentRange{first} : ExtentRange{first, end};
  }
  [[nodiscard]] std::size_t memory_bytes() const { return memory_bytes_; }

 private:
  // What is known of one segment's index. With neither a table nor guesses, nothing is.
  struct Listing {
    Index::Source source;  // Without its file.
    std::shared_ptr<const PageTable> table;
    std::shared_ptr<const std::vector<PlacedEntry>> guesses;  // By extent. See `salvage_tail`.

    [[nodiscard]] bool sound() const;
  };
  // A PageTable::Range. Guesses are cut into pages too.
  struct Range {
    ExtentId first;
    ExtentId last;
    std::uint32_t listing;
    std::uint32_t page;
  };
  using Page = std::pair<std::uint32_t, std::uint32_t>;  // A listing, and a page of it.
  class Gatherer;

  static void read_listings(Context& context, Disks& disks, std::span<Listing* const> listings);
  void sort_ranges();
  // In rising order.
  [[nodiscard]] std::vector<Page> pages_for(std::span<const ExtentRange> ranges) const;
  // By listing.
  std::map<std::uint32_t, Result<Index::Source>> open(Context& context, Disks& disks,
                                                      std::span<const Page> pages) const;

  Freshness freshness_;
  std::vector<Listing> listings_;
  std::vector<Range> ranges_;       // By `first`.
  std::vector<ExtentId> furthest_;  // The highest `last` in each block of `ranges_`.
  ExtentId last_extent_ = 0;
  int window_bits_ = 0;
  std::size_t memory_bytes_ = 0;

  mutable std::mutex mutex_;
  mutable std::vector<std::weak_ptr<File>> files_;  // By listing, so that indexes share their descriptors.
};

}  // namespace microtome::store
