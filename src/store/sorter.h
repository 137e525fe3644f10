// Puts a segment's records in the order in which they will be read, as far as bounded memory allows.
//
// An ingest's threads deliver blobs out of order, and mix levels and first and second copies. The sorter
// holds some back, and gives them out like an elevator: in rising order of their keys, and from the lowest
// again once there is no higher one. So each kind of blob lies in stretches of about twice what is held.
#pragma once

#include <atomic>
#include <map>

#include "store/format.h"

namespace microtome::store {

// Not thread-safe.
class Sorter {
 public:
  struct Record {
    ExtentId extent = 0;
    bool read_first = true;
    Bytes bytes;  // The checksum and the blob.
  };

  Sorter() = default;
  Sorter(const Sorter&) = delete;
  Sorter& operator=(const Sorter&) = delete;
  ~Sorter() { all_held_ -= held_; }

  static constexpr std::uint64_t key_of(ExtentId extent, bool read_first) {
    return (read_first ? 0 : std::uint64_t{1} << 32) + extent;
  }

  void add(Record record) {
    const std::size_t cost = cost_of(record);
    held_ += cost;
    all_held_ += cost;
    received_ += cost;
    const std::uint64_t key = key_of(record.extent, record.read_first);
    records_.emplace(key, std::move(record));
  }

  [[nodiscard]] bool empty() const { return records_.empty(); }

  // Whether a record should go now, to a disk that has this much room. What is held must be written before a
  // seal can end, so a small segment holds back little.
  [[nodiscard]] bool overflows(std::uint64_t room_bytes) const {
    const std::size_t share = all_held_ > kMostForAll ? 0 : std::min(received_ / 2, kMostBytes);
    return held_ > std::min<std::uint64_t>(std::max(share, kLeastBytes), room_bytes / 8);
  }

  // There must be one.
  Record take() {
    auto next = records_.lower_bound(position_);
    if (next == records_.end()) next = records_.begin();
    position_ = next->first;
    Record record = std::move(records_.extract(next).mapped());
    held_ -= cost_of(record);
    all_held_ -= cost_of(record);
    return record;
  }

 private:
  static constexpr std::size_t kLeastBytes = 256 * kKiB;
  static constexpr std::size_t kMostBytes = 8 * kMiB;
  static constexpr std::size_t kMostForAll = 64 * kMiB;  // Of the process.

  static std::size_t cost_of(const Record& record) { return record.bytes.size() + 128; }

  static inline std::atomic<std::size_t> all_held_ = 0;
  std::multimap<std::uint64_t, Record> records_;
  std::uint64_t position_ = 0;
  std::size_t held_ = 0;
  std::size_t received_ = 0;
};

}  // namespace microtome::store
