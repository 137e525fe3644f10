#include "store/reader.h"

#include <absl/container/inlined_vector.h>
#include <sys/resource.h>

namespace microtome::store {
namespace {

constexpr std::size_t kMaxWaitingReads = 65536;
constexpr std::size_t kWindowsAtOnce = 256;  // About 4 MB of entries.
constexpr std::uint64_t kWindowsInPiece = 64;

std::uint64_t tag_of(VersionId version, ExtentId extent) { return mix64(version) + extent; }

std::vector<std::uint64_t> sorted_tags(VersionId version, std::span<const ExtentId> extents) {
  std::vector<std::uint64_t> tags(extents.size());
  std::ranges::transform(extents, tags.begin(), std::bind_front(tag_of, version));
  std::ranges::sort(tags);
  return tags;
}

// Most descriptors are left for connections.
std::size_t descriptor_budget() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return std::min<std::size_t>(limit.rlim_cur / 4, 8192);
}

}  // namespace

// The operations of one call, side by side. Once they are handed over, it owns itself until all are answered.
class Reader::Batch final : public Operation::Owner {
 public:
  Batch(Reader& reader, Mailbox& port, Reads reads) : reader_(reader), port_(port), reads_(std::move(reads)) {
    items_.reserve(reads_.extents.size());
  }

  [[nodiscard]] std::span<const ExtentId> extents() const { return reads_.extents; }
  [[nodiscard]] Reads with_extents(std::vector<ExtentId> extents) const {
    return {reads_.version,     std::move(extents), reads_.priority,
            reads_.may_be_late, reads_.client,      reads_.done};
  }

  void refuse(ExtentId extent, Outcome outcome) { items_.emplace_back(Operation(), extent, outcome); }

  void fetch(const std::shared_ptr<const Index>& index, const Index::Entry& entry) {
    if (indexes_.empty() || indexes_.back() != index) indexes_.push_back(index);
    const SegmentPtr& segment = index->sources[entry.source].segment;
    Item& item = items_.emplace_back(index->read_of(entry), entry.extent, Outcome::ok, &segment, &entry);
    item.priority = reads_.priority;
    item.may_be_late =
        item.priority == Priority::prefetch || (item.priority == Priority::slice && reads_.may_be_late);
    item.refusable = true;
    item.client = reads_.client;
    item.tag = tag_of(reads_.version, entry.extent);
    item.joinable = !segment->flawed();
  }

  static void hand_over(std::unique_ptr<Batch> batch, std::vector<Operation*>& operations) {
    for (Item& item : batch->items_) operations.emplace_back(&item)->owner = batch.get();
    batch->unanswered_ = batch->items_.size();
    if (Batch& owner = *batch; owner.unanswered_ > 0) owner.self_ = std::move(batch);
  }

  void answer(std::span<Operation* const> operations) override {
    absl::InlinedVector<Found, 16> found;
    std::vector<ExtentId> again;  // There may be another copy.
    for (Operation* operation : operations) {
      Item& item = static_cast<Item&>(*operation);
      if (item.late || item.refusal != Outcome::ok) {
        found.push_back({item.extent, item.late ? Outcome::late : item.refusal});
      } else if (const auto blob = take_blob(reader_.context_, reader_.disks_[item.disk], *item.segment,
                                             *item.entry, item)) {
        found.push_back({item.extent, Outcome::ok, *blob});
      } else {
        again.push_back(item.extent);
      }
    }
    if (!again.empty()) reader_.post(with_extents(std::move(again)), port_, Condition::sound);
    if (!found.empty()) reads_.done(found);
    for (Operation* operation : operations) operation->buffer = {};
    unanswered_ -= operations.size();
    if (unanswered_ == 0) self_.reset();
  }

 private:
  struct Item : Operation {
    ExtentId extent = 0;
    Outcome refusal = Outcome::ok;
    const SegmentPtr* segment = nullptr;  // These two are in one of `indexes_`.
    const Index::Entry* entry = nullptr;
  };

  Reader& reader_;
  Mailbox& port_;
  const Reads reads_;
  std::vector<Item> items_;
  std::vector<std::shared_ptr<const Index>> indexes_;
  std::size_t unanswered_ = 0;
  std::unique_ptr<Batch> self_;
};

Reader::Reader(Context& context, Disks& disks, std::size_t max_bytes)
    : context_(context), disks_(disks), cache_(max_bytes, descriptor_budget()) {}

void Reader::plan(Reads reads, Mailbox& port, std::vector<Operation*>& operations) {
  const std::lock_guard lock(mutex_);
  route({std::move(reads), &port, Condition::doubtful}, {}, operations);
}

void Reader::post(Reads reads, Mailbox& port, Condition worst) {
  std::vector<Operation*> operations;
  const std::lock_guard lock(mutex_);
  route({std::move(reads), &port, worst}, {}, operations);
  context_.queue.post(port, operations);
}

void Reader::abandon(Mailbox& port) {
  std::vector<Operation*> refusals;
  const std::lock_guard lock(mutex_);
  for (auto& [version, waiters] : waiting_) {
    for (auto& [reads, owner, worst] : waiters) {
      if (owner != &port) continue;
      waiting_reads_ -= reads.extents.size();
      auto batch = std::make_unique<Batch>(*this, port, std::move(reads));
      for (const ExtentId extent : batch->extents()) batch->refuse(extent, Outcome::late);
      Batch::hand_over(std::move(batch), refusals);
    }
    std::erase_if(waiters, [&](const Waiter& waiter) { return waiter.port == &port; });
  }
  context_.queue.post(port, refusals);
}

void Reader::hurry(VersionId version, std::span<const ExtentId> extents) {
  context_.queue.hurry(sorted_tags(version, extents));
}

void Reader::withdraw(VersionId version, std::span<const ExtentId> extents) {
  context_.queue.withdraw(sorted_tags(version, extents));
}

// An outdated index is still right about the extents that it has, so only a miss waits for a load.
void Reader::route(Waiter asked, std::span<const Index* const> just_loaded,
                   std::vector<Operation*>& operations) {
  const VersionId version = asked.reads.version;
  auto batch = std::make_unique<Batch>(*this, *asked.port, std::move(asked.reads));
  std::vector<ExtentId> unindexed;
  for (const ExtentId extent : batch->extents()) {
    const auto& index = cache_.window(version, extent);
    if (const Index::Entry* entry = index ? index->find(extent, asked.worst) : nullptr) {
      batch->fetch(index, *entry);
      continue;
    }
    const std::uint64_t revision = context_.inventory.revision(version);
    if (revision == 0 || (index && index->freshness.current(revision)) ||
        std::ranges::count(just_loaded, index.get()) > 0 || stopped_) {
      batch->refuse(extent, Outcome::missing);
    } else if (waiting_reads_ >= kMaxWaitingReads || asked.port->closed()) {
      batch->refuse(extent, Outcome::late);
    } else {
      unindexed.push_back(extent);
      ++waiting_reads_;
    }
  }
  if (!unindexed.empty()) {
    const auto [waiters, first] = waiting_.try_emplace(version);
    waiters->second.push_back({batch->with_extents(std::move(unindexed)), asked.port, asked.worst});
    if (first) loaders_.submit([this, version] { load_for_waiters(version); });
  }
  Batch::hand_over(std::move(batch), operations);
}

// Those of slices come first, and then those that were asked for first.
std::vector<ExtentRange> Reader::awaited_windows(VersionId version, const PagedIndex& pages) {
  std::set<ExtentRange> windows;
  const std::lock_guard lock(mutex_);
  for (const bool of_slices : {true, false}) {
    for (const Waiter& waiter : waiting_.at(version)) {
      if ((waiter.reads.priority == Priority::slice) != of_slices) continue;
      for (const ExtentId extent : waiter.reads.extents) {
        if (windows.size() < kWindowsAtOnce) windows.insert(pages.window_of(extent));
      }
    }
  }
  return {windows.begin(), windows.end()};
}

// Reads whose windows were not among those loaded wait for another load.
void Reader::load_for_waiters(VersionId version) {
  const Loaded loaded = load(version, std::bind_front(&Reader::awaited_windows, this, version));
  std::vector<const Index*> incomplete;  // Another load at once would do no better.
  for (const auto& [first, index] : loaded.indexes) {
    if (index->freshness.retry_at) incomplete.push_back(index.get());
  }
  IndexCache::Garbage garbage;
  std::map<Mailbox*, std::vector<Operation*>> operations;
  const std::lock_guard lock(mutex_);  // Held while posting, so that no port can be abandoned meanwhile.
  keep(version, loaded, garbage);
  auto waiters = std::move(waiting_.extract(version).mapped());
  for (const Waiter& waiter : waiters) waiting_reads_ -= waiter.reads.extents.size();
  for (Waiter& waiter : waiters) {
    std::vector<Operation*>& of_port = operations[waiter.port];
    route(std::move(waiter), incomplete, of_port);
  }
  for (const auto& [port, batch] : operations) context_.queue.post(*port, batch);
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
