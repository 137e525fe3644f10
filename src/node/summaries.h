// What 3-D views have found out about a node's cubes, so that later ones read less. It is only in memory, and
// the least recently used goes first. Thread-safe.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "render/summary.h"

namespace microtome::node {

// A scene that needs peaks uses only those, and any other only the bounds.
struct Summary {
  std::vector<std::optional<render::Bounds>> bounds;  // Empty, or one for each cell, x fastest.
  std::vector<std::shared_ptr<const render::Peaks>> peaks;

  [[nodiscard]] render::Cells cells_of_peaks() const;
};

class Summaries {
 public:
  // A client states the scan's shape, so all of the shape that a summary depends on is in its key.
  struct Key {
    VersionId version = 0;
    ExtentId cube = 0;
    VoxelType type{};
    Dims dims{};
    ExtentId first = 0;
    Dims cells{};
    bool darkest = false;
    geometry::Halvings halvings{};

    static Key of(VersionId version, const render::Scene& scene, const Box& cube);
    auto operator<=>(const Key&) const = default;
  };
  struct Found {
    Summary summary;
    std::uint64_t epoch = 0;
    Summary finer{};  // With the peaks of the nearest finer level that has any.
  };

  explicit Summaries(std::size_t max_bytes);

  Found find(const Key& key);
  // Adds what is new, unless some version has been forgotten since `find` gave that epoch.
  void add(const Key& key, const Found& found);
  // With no version, it forgets all.
  void forget(std::optional<VersionId> version);
  [[nodiscard]] std::size_t bytes() const;

 private:
  struct Entry {
    Summary summary;
    std::size_t bytes = 0;
    std::list<Key>::iterator use;
  };
  using Entries = std::map<Key, Entry>;

  Entries::iterator erase(Entries::iterator entry);
  void resize(Entry& entry, std::size_t bytes);

  const std::size_t max_bytes_;
  mutable std::mutex mutex_;
  Entries entries_;
  std::list<Key> uses_;  // The latest last.
  std::size_t bytes_ = 0;
  std::uint64_t epoch_ = 0;
};

}  // namespace microtome::node
