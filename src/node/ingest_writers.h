// The store's writers for the ingests that are sending to this node.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "catalog/directory.h"
#include "ops/ingest_calls.h"
#include "store/store.h"

namespace microtome::node {

// Appends a batch in the form of ops/blob_batch.h.
Result<> append_batch(store::Writer& writer, ByteView batch);

// Thread-safe; every method may block. A writer is opened and sealed only while the catalog says that its
// ingest is pending, so a committed version cannot be altered. One that hears nothing for 30 s is idle. Its
// client may only be asleep, so it stays until its ingest ends or another needs its place.
class IngestWriters {
 public:
  IngestWriters(store::Store& store, NodeId self, catalog::Directory& directory);

  // Writers past the limit are admitted in the order in which they first asked.
  Result<ops::Admission> open(const ops::OpenWriter& request);
  // These two fail as `not_found` if the writer is not open, as after a restart.
  Result<> put(const ops::WriterId& id, ByteView batch);
  Result<> seal(const ops::SealWriter& request);
  void discard(const ops::WriterId& id);
  // `open` and `seal` wait a minute for the catalog. They fail as `unavailable` sooner if several signs in a
  // row say that the client could go on without this node.
  void note_sign_of_life(const ops::WriterId& id, bool dispensable);

 private:
  struct Entry;
  struct Waiter {
    ops::WriterId id;
    Time asked;
  };
  // A question to the catalog that has no answer yet.
  struct Check {
    ops::WriterId id;
    int dispensable_signs = 0;
    std::stop_source give_up{};
  };
  using Entries = std::vector<std::shared_ptr<Entry>>;

  Result<> check_pending(const ops::WriterId& id);
  Result<> await_catalog(const ops::WriterId& id, const std::stop_token& give_up);
  Result<std::shared_ptr<Entry>> make_entry(const ops::WriterId& id, const store::Arrangement& arrangement);
  bool admit(const ops::WriterId& id, Entries& evicted);
  Result<std::shared_ptr<Entry>> find(const ops::WriterId& id);
  Result<std::shared_ptr<Entry>> replace(const ops::WriterId& id, std::shared_ptr<Entry> next);
  void discard_ended(const std::stop_token& stop);

  store::Store& store_;
  const NodeId self_;
  catalog::Directory& directory_;
  std::mutex mutex_;
  std::map<ops::WriterId, std::shared_ptr<Entry>> entries_;
  std::deque<Waiter> queue_;
  std::list<Check> checks_;
  std::jthread reaper_;
};

}  // namespace microtome::node
