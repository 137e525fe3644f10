#include "store/reader.h"

#include <sys/resource.h>

namespace microtome::store {
namespace {

constexpr std::size_t kMaxWaitingReads = 65536;
constexpr std::size_t kWindowsAtOnce = 256;  // About 4 MB of entries.
constexpr std::uint64_t kWindowsInPiece = 64;

std::uint64_t tag_of(VersionId version, ExtentId extent) { return mix64(version) + extent; }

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
    : context_(context), disks_(disks), cache_(max_bytes, descriptor_budget()) {}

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
  const auto& index = cache_.window(version, read.extent);
  if (const Index::Entry* entry = index ? index->find(read.extent, worst) : nullptr) {
    operations.push_back(fetch(std::move(read), port, *index, *entry));
    return;
  }
  const std::uint64_t revision = context_.inventory.revision(version);
  if (revision == 0 || (index && index->freshness.current(revision)) || !may_load || stopped_) {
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

// Those of slices come first, and then those that were asked for first.
std::vector<ExtentRange> Reader::awaited_windows(VersionId version, const PagedIndex& pages) {
  std::set<ExtentRange> windows;
  const std::lock_guard lock(mutex_);
  for (const bool of_slices : {true, false}) {
    for (const Waiter& waiter : waiting_.at(version)) {
      if (windows.size() == kWindowsAtOnce) break;
      if ((waiter.read.priority == Priority::slice) == of_slices)
        windows.insert(pages.window_of(waiter.read.extent));
    }
  }
  return {windows.begin(), windows.end()};
}

// Reads whose windows were not among those loaded wait for another load.
void Reader::load_for_waiters(VersionId version) {
  const Loaded loaded = load(version, std::bind_front(&Reader::awaited_windows, this, version));
  std::set<const Index*> incomplete;  // Another load at once would do no better.
  for (const auto& [first, index] : loaded.indexes) {
    if (index->freshness.retry_at) incomplete.insert(index.get());
  }
  IndexCache::Garbage garbage;
  std::map<Mailbox*, std::vector<OperationPtr>> operations;
  const std::lock_guard lock(mutex_);  // Held while posting, so that no port can be abandoned meanwhile.
  keep(version, loaded, garbage);
  auto waiters = std::move(waiting_.extract(version).mapped());
  waiting_reads_ -= waiters.size();
  for (auto& [read, port, worst] : waiters) {
    const bool may_load =
        incomplete.empty() || !incomplete.contains(cache_.window(version, read.extent).get());
    route(std::move(read), *port, worst, may_load, operations[port]);
  }
  for (auto& [port, batch] : operations) context_.queue.post(*port, std::move(batch));
  cache_.shrink(garbage);
}

// The files of a version that was removed during the load must not stay open.
void Reader::keep(VersionId version, const Loaded& loaded, IndexCache::Garbage& garbage) {
  if (context_.inventory.revision(version) != 0) cache_.add(version, loaded.pages, loaded.indexes, garbage);
}

Reader::Loaded Reader::open(VersionId version) {
  static auto& load_time =
      metrics::histogram("index_load_seconds", "The time to load a version's index or its page tables.");
  IndexCache::Garbage garbage;
  std::shared_ptr<const PagedIndex> pages;
  std::shared_ptr<const Index> whole;
  {
    const std::lock_guard lock(mutex_);
    pages = cache_.pages(version);
    if (!pages) whole = cache_.window(version, 0);
  }
  const std::uint64_t revision = context_.inventory.revision(version);
  if (pages && pages->current(revision)) return {pages};
  if (whole && whole->freshness.current(revision)) return {nullptr, {{0, whole}}};

  const Time began = Clock::now();
  Loaded opened;
  if (const auto segments = context_.inventory.version(version); PagedIndex::suits(segments)) {
    opened.pages = PagedIndex::load(context_, disks_, segments, pages.get());
  } else {
    opened.indexes.emplace_back(0, Index::load(context_, disks_, segments, whole.get()));
  }
  load_time.record(Clock::now() - began);
  const std::lock_guard lock(mutex_);
  keep(version, opened, garbage);
  cache_.shrink(garbage);
  return opened;
}

// A page that turns out to be damaged outdates the page tables. The second try then salvages its entries.
Reader::Loaded Reader::load(VersionId version, const ChooseRanges& choose) {
  for (bool last_try = false;; last_try = true) {
    Loaded loaded = open(version);
    if (!loaded.pages) return loaded;
    const std::vector<ExtentRange> ranges = choose(*loaded.pages);
    bool complete = true;
    for (auto& index : loaded.pages->read(context_, disks_, ranges)) {
      complete = complete && !index->freshness.retry_at;
      loaded.indexes.emplace_back(ranges[loaded.indexes.size()].first, std::move(index));
    }
    if (complete || last_try || loaded.pages->current(context_.inventory.revision(version))) return loaded;
  }
}

std::shared_ptr<const Index> Reader::index(VersionId version, ExtentRange range) {
  return load(version, [&](const PagedIndex&) { return std::vector{range}; }).indexes.front().second;
}

void Reader::for_each_piece(VersionId version, ExtentRange range,
                            const std::function<void(const Index&, std::span<const Index::Entry>)>& visit) {
  Loaded loaded;  // It keeps its files open for the next piece.
  while (range.first < range.end) {
    ExtentRange piece = range;
    loaded = load(version, [&](const PagedIndex& pages) {
      const std::uint64_t last =
          std::min(range.end, range.first + (kWindowsInPiece << pages.window_bits())) - 1;
      piece.end = std::min(range.end, pages.window_of(static_cast<ExtentId>(last)).end);
      return std::vector{piece};
    });
    const Index& index = *loaded.indexes.front().second;
    const auto bound = [&](std::uint64_t extent) {
      return std::ranges::lower_bound(index.entries, extent, {}, &Index::Entry::extent);
    };
    visit(index, {bound(piece.first), bound(piece.end)});
    range.first = piece.end;
  }
}

void Reader::drop_retired() {
  IndexCache::Garbage garbage;
  const std::lock_guard lock(mutex_);
  cache_.drop_retired(context_.inventory, garbage);
}

void Reader::stop() {
  std::unique_lock lock(mutex_);
  stopped_ = true;
  lock.unlock();
  loaders_.drain();
}

}  // namespace microtome::store
