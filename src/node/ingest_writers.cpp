#include "node/ingest_writers.h"

#include <shared_mutex>

#include "base/sleep.h"
#include "node/arrangement.h"
#include "ops/blob_batch.h"

namespace microtome::node {
namespace {

constexpr std::size_t kMostWriters = 64;
constexpr std::size_t kMostQueued = 4096;  // Any more wait too, but get no place yet.
constexpr Duration kIdleAfter = 30s;
constexpr Duration kPlaceKept = 3s;       // For a queued client that has stopped asking.
constexpr int kMostDispensableSigns = 6;  // They come a second apart, so this outlasts an election.
// The catalog is asked about an idle writer after a tenth of its silence, within these bounds.
constexpr Duration kShortestCheckPeriod = 3s;
constexpr Duration kLongestCheckPeriod = 30s;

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

// Destroying a writer waits for the disks, so no entry is destroyed under the map's mutex.
struct IngestWriters::Entry {
  std::shared_mutex mutex;                // Shared while appending.
  std::unique_ptr<store::Writer> writer;  // Null while it only holds a place, and once sealing has begun.
  store::Arrangement arrangement;
  Time heard = Clock::now();  // Under the map's mutex, as is the next.
  Time checked{};
};

IngestWriters::IngestWriters(store::Store& store, NodeId self, catalog::Directory& directory)
    : store_(store),
      self_(self),
      directory_(directory),
      reaper_(std::bind_front(&IngestWriters::discard_ended, this)) {}

Result<> IngestWriters::check_pending(const ops::WriterId& id) {
  std::unique_lock lock(mutex_);
  const auto check = checks_.insert(checks_.end(), {id});
  const std::stop_token give_up = check->give_up.get_token();
  lock.unlock();
  Result<> pending = await_catalog(id, give_up);
  lock.lock();
  checks_.erase(check);
  return pending;
}

void IngestWriters::note_sign_of_life(const ops::WriterId& id, bool dispensable) {
  const std::scoped_lock lock(mutex_);
  for (Check& check : checks_) {
    if (check.id != id) continue;
    check.dispensable_signs = dispensable ? check.dispensable_signs + 1 : 0;
    if (check.dispensable_signs == kMostDispensableSigns) check.give_up.request_stop();
  }
}

Result<> IngestWriters::await_catalog(const ops::WriterId& id, const std::stop_token& give_up) {
  const Time deadline = Clock::now() + catalog::kIngestPatience;
  for (;; std::this_thread::sleep_for(100ms)) {
    Result<> pending = directory_.within({give_up})->renew_ingest({id.name, id.nonce});
    if (!pending && pending.error().code == Code::superseded) {
      return fail(Code::unavailable, "the node {}",
                  give_up.stop_requested() ? "cannot reach the catalog" : "is stopping");
    }
    const bool passing =
        !pending && (pending.error().code == Code::unavailable || pending.error().code == Code::overloaded);
    if (!passing || Clock::now() > deadline) return pending;
    // The clients' signs of life may be queued behind the calls that wait here.
    const std::scoped_lock lock(mutex_);
    for (const auto& [other, entry] : entries_) entry->heard = Clock::now();
  }
}

Result<std::shared_ptr<IngestWriters::Entry>> IngestWriters::make_entry(
    const ops::WriterId& id, const store::Arrangement& arrangement) {
  auto entry = std::make_shared<Entry>();
  entry->writer = MT_TRY(store_.write(catalog::version_id(id.name, id.nonce), arrangement));
  entry->arrangement = arrangement;
  return entry;
}

// Gives the writer one of the places, or else notes that it is waiting.
bool IngestWriters::admit(const ops::WriterId& id, Entries& evicted) {
  const std::scoped_lock lock(mutex_);
  if (entries_.contains(id)) return true;
  const Time now = Clock::now();
  std::erase_if(queue_,
                [&](const Waiter& waiter) { return waiter.id != id && now - waiter.asked > kPlaceKept; });
  const auto place = std::ranges::find(queue_, id, &Waiter::id);
  const auto has_room = [&] { return entries_.size() + (place - queue_.begin()) < kMostWriters; };
  std::erase_if(entries_, [&](const auto& item) {
    if (has_room() || now - item.second->heard < kIdleAfter) return false;
    evicted.push_back(item.second);
    return true;
  });
  if (has_room()) {
    if (place != queue_.end()) queue_.erase(place);
    entries_[id] = std::make_shared<Entry>();
    MT_CHECK(entries_.size() <= kMostWriters);
    return true;
  }
  if (place != queue_.end()) {
    place->asked = now;
  } else if (queue_.size() < kMostQueued) {
    queue_.push_back({id, now});
  }
  return false;
}

// A client opens a writer again only after it has given up the last, whose unsealed batches go.
Result<ops::Admission> IngestWriters::open(const ops::OpenWriter& request) {
  const ops::WriterId& id = request.writer;
  const bool placed = !request.version.layout.members.empty();
  if (placed) MT_TRY(geometry::check_shape(request.version.shape));
  if (Entries evicted; !admit(id, evicted)) return ops::Admission(true);
  const auto opened = [&]() -> Result<std::shared_ptr<Entry>> {
    MT_TRY(check_pending(id));
    const auto arrangement =
        placed ? arrangement_of(request.version, self_) : store::Arrangement{request.nodes};
    return replace(id, MT_TRY(make_entry(id, arrangement)));
  }();
  if (opened) return ops::Admission(false);
  discard(id);
  return std::unexpected(opened.error());
}

Result<std::shared_ptr<IngestWriters::Entry>> IngestWriters::find(const ops::WriterId& id) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(id);
  if (found == entries_.end()) return not_open();
  found->second->heard = Clock::now();
  return found->second;
}

// Returns the entry that was in the writer's place. Without a `next`, the place is given up.
Result<std::shared_ptr<IngestWriters::Entry>> IngestWriters::replace(const ops::WriterId& id,
                                                                     std::shared_ptr<Entry> next) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(id);
  if (found == entries_.end()) return not_open();
  found->second.swap(next);
  if (!found->second) entries_.erase(found);
  return next;
}

Result<> IngestWriters::put(const ops::WriterId& id, ByteView batch) {
  // An entry that is being sealed may have a successor.
  for (std::shared_ptr<Entry> tried;;) {
    const std::shared_ptr<Entry> entry = MT_TRY(find(id));
    if (std::exchange(tried, entry) == entry) return not_open();
    const std::shared_lock lock(entry->mutex);
    if (entry->writer) return append_batch(*entry->writer, batch);
  }
}

Result<> IngestWriters::seal(const ops::SealWriter& request) {
  const ops::WriterId& id = request.writer;
  const auto next = request.keep_open ? make_entry(id, MT_TRY(find(id))->arrangement) : nullptr;
  const std::shared_ptr<Entry> entry = MT_TRY(replace(id, next.value_or(nullptr)));
  std::unique_lock lock(entry->mutex);
  const std::unique_ptr<store::Writer> writer = std::move(entry->writer);
  lock.unlock();
  if (!writer) return not_open();
  MT_TRY(check_pending(id));
  MT_TRY(writer->seal());
  return next ? Result<>() : std::unexpected(next.error());
}

void IngestWriters::discard(const ops::WriterId& id) {
  std::ignore = replace(id, nullptr);
  const std::scoped_lock lock(mutex_);
  std::erase_if(queue_, [&](const Waiter& waiter) { return waiter.id == id; });
}

void IngestWriters::discard_ended(const std::stop_token& stop) {
  while (sleep_for(kShortestCheckPeriod, stop)) {
    std::vector<ops::WriterId> due;
    std::unique_lock lock(mutex_);
    for (const Time now = Clock::now(); const auto& [id, entry] : entries_) {
      const Duration silence = now - entry->heard;
      if (silence < kIdleAfter || now - entry->checked < std::min(silence / 10, kLongestCheckPeriod))
        continue;
      entry->checked = now;
      due.push_back(id);
    }
    lock.unlock();
    for (const ops::WriterId& id : due) {
      if (stop.stop_requested()) return;
      const Result<> pending = directory_.renew_ingest({id.name, id.nonce});
      if (!pending && pending.error().code == Code::conflict) discard(id);
    }
  }
}

}  // namespace microtome::node
