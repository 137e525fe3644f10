// Turns reads of extents into reads of files, through a bounded cache of indexes. Thread-safe.
#pragma once

#include <mutex>
#include <unordered_map>

#include "base/pool.h"
#include "store/index_cache.h"

namespace microtome::store {

class Reader {
 public:
  Reader(Context& context, Disks& disks, std::size_t max_bytes);

  // Never blocks. Appends the operations that serve the reads, for the caller to submit. Reads that need an
  // index loaded are kept, and posted to the port later.
  void plan(Reads reads, Mailbox& port, std::vector<Operation*>& operations);
  // The same from a thread that is not the port's. It posts the operations.
  void post(Reads reads, Mailbox& port, Condition worst = Condition::doubtful);
  // For a port that is closed: its kept reads are posted to it now, as late.
  void abandon(Mailbox& port);
  void hurry(VersionId version, std::span<const ExtentId> extents);
  void withdraw(VersionId version, std::span<const ExtentId> extents);

  // These two block, and cover every segment that was sealed before the call. They leave the windows that
  // reads have cached alone.
  //
  // An index that has at least the range. It takes 16 bytes for each of the node's extents in it.
  std::shared_ptr<const Index> index(VersionId version, ExtentRange range = {});
  // Shows `visit` the entries of the range in rising order, about a megabyte at a time, each with its index.
  // All copies of an extent are shown together.
  void for_each_piece(VersionId version, ExtentRange range,
                      const std::function<void(const Index&, std::span<const Index::Entry>)>& visit);
  // Closes the files of segments that have left the inventory, so that their space is freed, and any that
  // may have been replaced.
  void drop_retired();
  // Waits for the loads. Reads that need another are then answered as missing.
  void stop();

 private:
  class Batch;
  struct Waiter {
    Reads reads;
    Mailbox* port;
    Condition worst;
  };
  // A small version has no pages, and one whole index.
  struct Loaded {
    std::shared_ptr<const PagedIndex> pages;
    std::vector<std::pair<ExtentId, std::shared_ptr<const Index>>> indexes;  // Each with its first extent.
  };
  using ChooseRanges = std::function<std::vector<ExtentRange>(const PagedIndex&)>;

  // These need the mutex.
  void keep(VersionId version, const Loaded& loaded, IndexCache::Garbage& garbage);
  // It starts no load for an index that is among `just_loaded`.
  void route(Waiter asked, std::span<const Index* const> just_loaded, std::vector<Operation*>& operations);

  // These block.
  Loaded open(VersionId version);
  Loaded load(VersionId version, const ChooseRanges& choose);
  std::vector<ExtentRange> awaited_windows(VersionId version, const PagedIndex& pages);
  void load_for_waiters(VersionId version);

  Context& context_;
  Disks& disks_;

  std::mutex mutex_;
  IndexCache cache_;
  std::unordered_map<VersionId, std::vector<Waiter>> waiting_;  // For a load that is under way.
  std::size_t waiting_reads_ = 0;
  bool stopped_ = false;
  Pool loaders_{4};
};

}  // namespace microtome::store
