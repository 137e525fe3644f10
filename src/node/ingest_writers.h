// The store's writers for the ingests that are sending to this node.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "catalog/directory.h"
#include "store/store.h"

namespace microtome::node {

// Appends a batch in the form of ops/blob_batch.h.
Result<> append_batch(store::Writer& writer, ByteView batch);

// Thread-safe; every method may block. A writer is opened and sealed only while the catalog says that its
// ingest is pending, so a committed version cannot be altered. One that hears nothing for 30 s is
// discarded, since its client is gone.
class IngestWriters {
 public:
  IngestWriters(store::Store& store, catalog::Directory& directory);

  // Fails as `overloaded` if too many are open.
  Result<> open(const catalog::PendingIngest& ingest);
  // These two fail as `not_found` if the writer is not open, as after a restart.
  Result<> put(const catalog::PendingIngest& ingest, ByteView batch);
  Result<> seal(const catalog::PendingIngest& ingest);
  void discard(const catalog::PendingIngest& ingest);

 private:
  struct Entry;

  Result<> check_pending(const catalog::PendingIngest& ingest);
  Result<std::shared_ptr<Entry>> find(const catalog::PendingIngest& ingest);
  void discard_idle(const std::stop_token& stop);

  store::Store& store_;
  catalog::Directory& directory_;
  std::mutex mutex_;
  std::map<VersionId, std::shared_ptr<Entry>> entries_;
  std::jthread reaper_;
};

}  // namespace microtome::node
