#include "node/borrower.h"

#include "base/metrics.h"

namespace microtome::node {
namespace {

constexpr std::size_t kCacheShare = 4;  // Borrowed extents fill at most one part in so many of the cache.
constexpr Duration kUpkeepInterval = 250ms;
constexpr Duration kPatience = Leases::kLeastTerm - kUpkeepInterval;
constexpr std::size_t kBlobPadding = 64;  // As store::Found promises.

struct Meters {
  metrics::Number& extents = metrics::number("borrowed_extents_total", "Extents borrowed to serve a crowd.");
  metrics::Number& bytes = metrics::number("borrowed_bytes", "Memory that borrowed extents may be using.");
};

Meters& meters() {
  static Meters all;
  return all;
}

using Done = decltype(store::Reads::done);

// The blobs that have come for one job, and wait for the thread that asked for them.
struct Arrived {
  std::mutex mutex;
  std::vector<std::pair<ExtentId, Bytes>> blobs;
};

// The cache decodes a blob on that thread, and then wakes each of a crowd's sessions. So it is given at once
// all that have come.
ops::LoanJob::OnBlob finisher(Done done, wire::Loop& loop) {
  return [done = std::move(done), &loop, arrived = std::make_shared<Arrived>()](ExtentId extent, ByteView blob) {
    Bytes copy;
    std::fill_n(copy.spare(blob.size() + kBlobPadding) + blob.size(), kBlobPadding, std::byte{});
    copy.append(blob);
    meters().extents += blob.empty() ? 0 : 1;
    const std::scoped_lock lock(arrived->mutex);
    arrived->blobs.emplace_back(extent, std::move(copy));
    if (arrived->blobs.size() > 1) return;
    loop.post([done, arrived] {
      std::unique_lock own(arrived->mutex);
      const auto blobs = std::exchange(arrived->blobs, {});
      own.unlock();
      std::vector<store::Found> found;
      found.reserve(blobs.size());
      for (const auto& [id, bytes] : blobs)
        found.push_back({id, bytes.empty() ? store::Outcome::late : store::Outcome::ok, bytes.view()});
      done(found);
    });
  };
}

}  // namespace

Borrower::Borrower(ExtentCache& cache, Neighbours neighbours)
    : neighbours_(std::move(neighbours)),
      leases_(cache.bytes() / kCacheShare, [&cache](const Leases::Copy& copy) {
        return cache.forget(copy.version, copy.type, copy.extent);
      }) {
  meters();
}

Borrower::~Borrower() {
  if (engine_) engine_->stop();
}

void Borrower::take(const Demand& demand, store::Reads& reads, wire::Loop& loop) {
  const ops::Lenders& named = *demand.lenders;
  ops::Lenders lenders;
  lenders.scan = named.scan;
  lenders.nonce = named.nonce;
  std::vector<store::Found> declined;
  const Time now = Clock::now();
  const std::scoped_lock lock(mutex_);
  const bool borrows = demand.may_borrow && connect(now);
  const auto is_member = [&](NodeId node) { return std::ranges::binary_search(members_, node); };
  for (const ExtentId extent : std::exchange(reads.extents, {})) {
    const ops::Lenders::Way& way = named.of.at(extent);
    const Holders& holders = way.holders;
    if (holders.contains(neighbours_.self)) {
      reads.extents.push_back(extent);
    } else if (borrows && std::ranges::all_of(holders, is_member) &&
               leases_.grant({demand.version, extent, demand.type}, now)) {
      lenders.of.emplace(extent, way.from(neighbours_.self, members_, extent));
    } else {
      declined.push_back({extent, store::Outcome::late});
    }
  }
  meters().bytes = static_cast<std::int64_t>(leases_.bytes());
  if (!declined.empty()) loop.post([done = reads.done, declined = std::move(declined)] { done(declined); });
  if (lenders.of.empty()) return;
  auto job = std::make_unique<ops::LoanJob>(ops::LoanJob::Terms{demand.version, demand.type},
                                            std::move(lenders), finisher(reads.done, loop));
  job->deadline = {now};
  engine_->loop().post([this, job = std::move(job)]() mutable {
    if (!expiry_) expiry_.emplace(engine_->loop(), [this] { expire(); });
    if (!expiry_->pending()) expiry_->after(kUpkeepInterval);
    running_.emplace_back(engine_->run(std::move(job)), Clock::now());
  });
}

void Borrower::prepare(Time now) {
  if (now < prepares_at_.load()) return;
  const std::scoped_lock lock(mutex_);
  if (engine_ || neighbours_.roster().size() > flow::kFewMembers) connect(now);
  const std::optional<NodeId> next = rounds_.next(members_, neighbours_.self, now);
  prepares_at_ = rounds_.due_at();
  if (next) engine_->loop().post([this, node = *next] { engine_->greet(node); });
}

bool Borrower::connect(Time now) {
  if (!engine_) engine_ = ops::Engine::start(neighbours_.credentials, {}).value_or(nullptr);
  if (!engine_) return false;
  if (now - listed_at_ < kUpkeepInterval) return true;
  listed_at_ = now;
  const catalog::Roster roster = neighbours_.roster();
  engine_->set_roster(roster);
  members_.clear();
  for (const catalog::NodeAddress& node : roster) members_.push_back(node.id);
  std::ranges::sort(members_);
  return true;
}

// A loan is given up before its lease can end, so no copy arrives without one.
void Borrower::expire() {
  const Time now = Clock::now();
  for (; !running_.empty() && now - running_.front().second >= kPatience; running_.pop_front())
    engine_->cancel(running_.front().first, {Code::superseded, "the loan is late"});
  const std::scoped_lock lock(mutex_);
  leases_.expire(now);
  meters().bytes = static_cast<std::int64_t>(leases_.bytes());
  if (leases_.bytes() > 0) expiry_.value().after(kUpkeepInterval);
}

}  // namespace microtome::node
