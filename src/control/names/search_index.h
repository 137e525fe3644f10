// Every name with its attributes, laid out so that a search of a million takes some milliseconds.
//
// Neighbouring names form a block. A block has a column for each key, which lists each distinct value once.
// So a condition reads only its own column, and is tested once for each value. See
// journal/a-million-scans.md.
#pragma once

#include <memory>

#include "control/names/search.h"

namespace microtome::control {

// Not thread-safe, but a snapshot needs no lock.
class SearchIndex {
 public:
  class Block;

  // The index at one moment.
  class Snapshot {
   public:
    explicit Snapshot(std::vector<std::shared_ptr<const Block>> blocks) : blocks_(std::move(blocks)) {}
    // The first names that the search may want. They include all that `selection` takes.
    [[nodiscard]] std::vector<std::string> find(const Search& search, const Selection& selection) const;

   private:
    std::vector<std::shared_ptr<const Block>> blocks_;
  };

  void put(const ScanEntry& entry);
  // Takes over an index that was made apart, as on another thread. No name of either may lie between two of
  // the other's that are in one block.
  void merge(SearchIndex other);
  Snapshot snapshot();

 private:
  struct Slot {
    std::shared_ptr<Block> block;
    bool shared = false;  // With a snapshot, so that it must be copied before a change.
  };

  std::map<std::string, Slot> slots_;  // By the lowest name that each holds.
};

}  // namespace microtome::control
