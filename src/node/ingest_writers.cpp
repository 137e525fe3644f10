#include "node/ingest_writers.h"

#include <atomic>
#include <shared_mutex>

#include "base/sleep.h"
#include "ops/blob_batch.h"

namespace microtome::node {
namespace {

constexpr std::size_t kMostWriters = 64;
constexpr Duration kIdleLimit = 30s;

VersionId id_of(const catalog::PendingIngest& ingest) {
  return catalog::version_id(ingest.name, ingest.nonce);
}

std::unexpected<Error> not_open() {
  return fail(Code::not_found, "the node restarted or gave up waiting during the ingest");
}

}  // namespace

Result<> append_batch(store::Writer& writer, ByteView batch) {
  std::vector<store::Blob> blobs;
  MT_TRY(ops::for_each_blob(batch, [&](ExtentId extent, ByteView blob) {
    blobs.push_back({extent, blob});
    return Result<>();
  }));
  return blobs.empty() ? Result<>() : writer.append(blobs);
}

struct IngestWriters::Entry {
  std::shared_mutex mutex;                // Shared while appending.
  std::unique_ptr<store::Writer> writer;  // Null once sealing has begun.
  std::atomic<bool> failed = false;       // An append has, so the writer will seal nothing.
  Time heard = Clock::now();              // Under the map's mutex.
};

IngestWriters::IngestWriters(store::Store& store, catalog::Directory& directory)
    : store_(store), directory_(directory), reaper_(std::bind_front(&IngestWriters::discard_idle, this)) {}

Result<> IngestWriters::check_pending(const catalog::PendingIngest& ingest) {
  const Time deadline = Clock::now() + catalog::kIngestPatience;
  for (;; std::this_thread::sleep_for(100ms)) {
    Result<> pending = directory_.renew_ingest(ingest);
    if (!pending && pending.error().code == Code::superseded)
      return fail(Code::unavailable, "the node is stopping");
    const bool passing =
        !pending && (pending.error().code == Code::unavailable || pending.error().code == Code::overloaded);
    if (!passing || Clock::now() > deadline) return pending;
    // The clients' signs of life may be queued behind the calls that wait here.
    const std::scoped_lock lock(mutex_);
    for (const auto& [id, entry] : entries_) entry->heard = Clock::now();
  }
}

Result<> IngestWriters::open(const catalog::PendingIngest& ingest) {
  MT_TRY(check_pending(ingest));
  auto entry = std::make_shared<Entry>();
  entry->writer = MT_TRY(store_.write(id_of(ingest), ingest.layout.members.size()));
  const std::scoped_lock lock(mutex_);
  if (entries_.size() >= kMostWriters)
    return fail(Code::overloaded, "{} ingests are already running", kMostWriters);
  // The client takes back a node whose writer has failed. The old one is destroyed after the lock.
  if (const auto [kept, added] = entries_.try_emplace(id_of(ingest), entry); !added && kept->second->failed)
    kept->second.swap(entry);
  return {};
}

Result<std::shared_ptr<IngestWriters::Entry>> IngestWriters::find(const catalog::PendingIngest& ingest) {
  const VersionId id = id_of(ingest);
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(id);
  if (found == entries_.end()) return not_open();
  found->second->heard = Clock::now();
  return found->second;
}

Result<> IngestWriters::put(const catalog::PendingIngest& ingest, ByteView batch) {
  const std::shared_ptr<Entry> entry = MT_TRY(find(ingest));
  const std::shared_lock lock(entry->mutex);
  if (!entry->writer) return not_open();
  Result<> appended = append_batch(*entry->writer, batch);
  if (!appended) entry->failed = true;
  return appended;
}

Result<> IngestWriters::seal(const catalog::PendingIngest& ingest) {
  const std::shared_ptr<Entry> entry = MT_TRY(find(ingest));
  discard(ingest);
  std::unique_lock lock(entry->mutex);
  const std::unique_ptr<store::Writer> writer = std::move(entry->writer);
  lock.unlock();
  if (!writer) return not_open();
  MT_TRY(check_pending(ingest));
  return writer->seal();
}

void IngestWriters::discard(const catalog::PendingIngest& ingest) {
  std::unique_lock lock(mutex_);
  const auto removed = entries_.extract(id_of(ingest));
  lock.unlock();  // Destroying a writer waits for the disks.
}

void IngestWriters::discard_idle(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    std::vector<std::shared_ptr<Entry>> idle;  // Destroyed after the lock.
    sleep_for(kIdleLimit / 10, stop);
    const std::scoped_lock lock(mutex_);
    std::erase_if(entries_, [&](const auto& item) {
      if (Clock::now() - item.second->heard < kIdleLimit) return false;
      idle.push_back(item.second);
      return true;
    });
  }
}

}  // namespace microtome::node
