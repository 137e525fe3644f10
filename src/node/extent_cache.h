// Packed extents in a fixed arena, with one disk read shared by all who wait for an extent. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/pages.h"
#include "node/cache_directory.h"
#include "node/extents.h"
#include "store/store.h"

namespace microtome::node {

class ExtentCache {
 public:
  // The thread on whose behalf extents are read. It outlives its reads.
  class Reader {
   public:
    virtual ~Reader() = default;
    virtual void read(const Demand& demand, store::Reads reads) = 0;
    virtual void hurry(VersionId version, std::span<const ExtentId> extents) = 0;
    virtual void withdraw(VersionId version, std::span<const ExtentId> extents) = 0;
    // Called on the thread that finished the read, which is another one if that asked first.
    virtual void deliver(const Demand& demand, std::span<const Arrival> arrivals) = 0;
  };

  static Result<std::unique_ptr<ExtentCache>> make(std::size_t bytes);

  // These four are as in Extents.
  void get(Reader& reader, const Demand& demand, std::span<const ExtentId> extents,
           std::vector<geometry::ExtentView>& resident);
  std::size_t withdraw(Reader& reader, const Demand& demand);
  void unpin(std::span<const geometry::ExtentView> extents);
  void prefetch(Reader& reader, const Demand& demand, std::span<const ExtentId> extents);
  // False if the extent is pinned, and so stays. A read of it that is under way goes on.
  bool forget(VersionId version, VoxelType type, ExtentId extent);
  // No later request finds the version. Those that have pinned an extent or wait for its read keep it.
  void forget(VersionId version);
  // Forgets everything that is not pinned.
  void clear();

  [[nodiscard]] std::size_t bytes() const { return arena_.get_deleter().bytes; }
  // Has the kernel supply the next huge page of the arena, and returns where that ends.
  [[nodiscard]] std::size_t back_from(std::size_t offset) const;

  ExtentCache(Pages arena, std::size_t bytes);

 private:
  using Key = CacheDirectory::Key;
  struct Hash {
    std::size_t operator()(const Key& key) const { return mix64(key.version + key.extent); }
  };
  struct Asker {
    Reader& reader;
    Demand demand;
    std::uint64_t serial = 0;  // Those who asked first are served first.
  };
  using AskerPtr = std::shared_ptr<const Asker>;
  // A read that is under way.
  struct Load {
    absl::InlinedVector<AskerPtr, 1> askers;
    bool prefetch = false;
    bool insisted = false;
    bool bulk = false;       // No viewer has asked for it.
    bool forgotten = false;  // Its version was, since it began.
    bool withdrawn = false;  // It has been without an asker, and so may end as late.
  };

  void read(Reader& reader, const Demand& demand, std::vector<ExtentId> extents, store::Priority priority);
  void on_read(Key key, std::span<const store::Found> found);

  Pages arena_;
  std::mutex mutex_;
  CacheDirectory directory_;
  std::vector<std::size_t> offsets_;  // Working memory.
  absl::flat_hash_map<Key, Load, Hash> loading_;
  std::uint64_t askers_ = 0;
};

}  // namespace microtome::node
