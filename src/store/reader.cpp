#include "store/reader.h"

#include <sys/resource.h>

namespace microtome::store {
namespace {

constexpr std::size_t kMaxWaitingReads = 65536;

std::uint64_t tag_of(VersionId version, ExtentId extent) { return mix64(version) + extent; }

std::size_t bytes_of(const Index& index) { return index.entries.capacity() * sizeof(Index::Entry); }

// Most descriptors are left for connections.
std::size_t descriptor_budget() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return std::min<std::size_t>(limit.rlim_cur / 4, 8192);
}

OperationPtr refusal(Read read, Outcome outcome) {
  return std::make_unique<Operation>(
      Operation{.done = [done = std::move(read.done), outcome](Operation&) mutable { done(outcome, {}); }});
}

}  // namespace

Reader::Reader(Context& context, Disks& disks, std::size_t max_bytes)
    : context_(context), disks_(disks), max_bytes_(max_bytes), max_files_(descriptor_budget()) {}

std::vector<OperationPtr> Reader::plan(std::vector<Read> reads, Mailbox& port, Condition worst) {
  std::vector<OperationPtr> operations;
  operations.reserve(reads.size());
  const std::lock_guard lock(mutex_);
  for (Read& read : reads) route(std::move(read), port, worst, true, operations);
  return operations;
}

void Reader::abandon(Mailbox& port) {
  std::vector<OperationPtr> refusals;
  const std::lock_guard lock(mutex_);
  for (auto& [version, waiters] : waiting_) {
    for (auto& [read, owner, worst] : waiters) {
      if (owner == &port) refusals.push_back(refusal(std::move(read), Outcome::late));
    }
    waiting_reads_ -= std::erase_if(waiters, [&](const auto& waiter) { return waiter.port == &port; });
  }
  context_.queue.post(port, std::move(refusals));
}

void Reader::hurry(VersionId version, ExtentId extent) { context_.queue.hurry(tag_of(version, extent)); }

// An outdated index is still right about the extents that it has, so only a miss waits for a load.
void Reader::route(Read read, Mailbox& port, Condition worst, bool may_load,
                   std::vector<OperationPtr>& operations) {
  const VersionId version = read.version;
  const auto index = touch(version);
  if (const Index::Entry* entry = index ? index->find(read.extent, worst) : nullptr) {
    operations.push_back(fetch(std::move(read), port, *index, *entry));
    return;
  }
  const std::uint64_t revision = context_.inventory.revision(version);
  if (revision == 0 || (index && index->current(revision)) || !may_load || stopped_) {
    operations.push_back(refusal(std::move(read), Outcome::missing));
  } else if (waiting_reads_ >= kMaxWaitingReads || port.closed()) {
    operations.push_back(refusal(std::move(read), Outcome::late));
  } else {
    const auto [waiters, first] = waiting_.try_emplace(version);
    waiters->second.push_back({std::move(read), &port, worst});
    ++waiting_reads_;
    if (first) loaders_.submit([this, version] { load_for_waiters(version); });
  }
}

OperationPtr Reader::fetch(Read read, Mailbox& port, const Index& index, const Index::Entry& entry) {
  auto operation = std::make_unique<Operation>(index.read_of(entry));
  operation->priority = read.priority;
  operation->may_be_late =
      read.priority == Priority::prefetch || (read.priority == Priority::slice && read.may_be_late);
  operation->refusable = true;
  operation->client = read.client;
  operation->tag = tag_of(read.version, read.extent);
  operation->done = [this, &port, read = std::move(read), entry,
                     segment = index.sources[entry.source].segment](Operation& finished) mutable {
    if (finished.late) {
      read.done(Outcome::late, {});
    } else if (const auto blob = take_blob(context_, disks_[segment->disk], segment, entry, finished)) {
      read.done(Outcome::ok, *blob);
    } else {
      std::vector<Read> again;  // There may be another copy.
      again.push_back(std::move(read));
      context_.queue.post(port, plan(std::move(again), port, Condition::sound));
    }
  };
  return operation;
}

void Reader::load_for_waiters(VersionId version) {
  const bool whole = !index(version)->retry_at;
  std::map<Mailbox*, std::vector<OperationPtr>> operations;
  const std::lock_guard lock(mutex_);  // Held while posting, so that no port can be abandoned meanwhile.
  auto waiters = std::move(waiting_.extract(version).mapped());
  waiting_reads_ -= waiters.size();
  for (auto& [read, port, worst] : waiters) route(std::move(read), *port, worst, whole, operations[port]);
  for (auto& [port, batch] : operations) context_.queue.post(*port, std::move(batch));
}

std::shared_ptr<const Index> Reader::index(VersionId version) {
  static auto& load_time = metrics::histogram("index_load_seconds", "The time to load a version's index.");
  static auto& cached_bytes = metrics::number("index_cache_bytes", "Memory taken by loaded indexes.");
  Garbage garbage;
  std::unique_lock lock(mutex_);
  auto earlier = touch(version);
  lock.unlock();
  if (earlier && earlier->current(context_.inventory.revision(version))) return earlier;
  const Time began = Clock::now();
  auto index = Index::load(context_, disks_, context_.inventory.version(version), earlier.get());
  load_time.record(Clock::now() - began);

  lock.lock();
  evict(version, garbage);
  if (context_.inventory.revision(version) == 0) return index;
  bytes_ += bytes_of(*index);
  files_ += index->sources.size();
  while (!recent_.empty() && (bytes_ > max_bytes_ || files_ > max_files_)) evict(recent_.back(), garbage);
  recent_.push_front(version);
  cache_[version] = {index, recent_.begin()};
  cached_bytes = static_cast<std::int64_t>(bytes_);
  return index;
}

std::shared_ptr<const Index> Reader::touch(VersionId version) {
  const auto found = cache_.find(version);
  if (found == cache_.end()) return nullptr;
  recent_.splice(recent_.begin(), recent_, found->second.place);
  return found->second.index;
}

void Reader::evict(VersionId version, Garbage& garbage) {
  auto entry = cache_.extract(version);
  if (!entry) return;
  auto& [index, place] = entry.mapped();
  bytes_ -= bytes_of(*index);
  files_ -= index->sources.size();
  recent_.erase(place);
  garbage.push_back(std::move(index));
}

void Reader::drop_retired() {
  Garbage garbage;
  const std::lock_guard lock(mutex_);
  for (auto next = recent_.begin(); next != recent_.end();) {
    const VersionId version = *next++;
    if (std::ranges::any_of(cache_.at(version).index->sources, &Index::Source::outdated))
      evict(version, garbage);
  }
}

void Reader::stop() {
  std::unique_lock lock(mutex_);
  stopped_ = true;
  lock.unlock();
  loaders_.drain();
}

}  // namespace microtome::store
