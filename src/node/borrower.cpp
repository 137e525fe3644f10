#include "node/borrower.h"

#include "base/metrics.h"

namespace microtome::node {
namespace {

constexpr std::size_t kCacheShare = 4;  // Borrowed extents fill at most one part in so many of the cache.
constexpr Duration kUpkeepInterval = 250ms;
constexpr Duration kPatience = Leases::kLeastTerm - kUpkeepInterval;
constexpr std::size_t kBlobPadding = 64;  // As store::Read promises.

struct Meters {
  metrics::Number& extents = metrics::number("borrowed_extents_total", "Extents borrowed to serve a crowd.");
  metrics::Number& bytes = metrics::number("borrowed_bytes", "Memory that borrowed extents may be using.");
};

Meters& meters() {
  static Meters all;
  return all;
}

using Reads = boost::unordered_flat_map<ExtentId, store::Read>;

// The cache decodes a blob on the thread that asked for it.
ops::LoanJob::OnBlob finisher(Reads reads, wire::Loop& loop) {
  return [reads = std::move(reads), &loop](ExtentId extent, ByteView blob) mutable {
    Bytes copy;
    std::fill_n(copy.spare(blob.size() + kBlobPadding) + blob.size(), kBlobPadding, std::byte{});
    copy.append(blob);
    meters().extents += blob.empty() ? 0 : 1;
    loop.post([done = std::move(reads.at(extent).done), copy = std::move(copy)]() mutable {
      done(copy.empty() ? store::Outcome::late : store::Outcome::ok, copy.view());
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
  for (const Lane* lane : {&from_holders_, &from_row_}) {
    if (lane->engine) lane->engine->stop();
  }
}

void Borrower::take(const Demand& demand, std::vector<store::Read>& reads, wire::Loop& loop) {
  const Time now = Clock::now();
  const std::scoped_lock lock(mutex_);
  const bool borrows = demand.may_borrow && connect(now);
  const auto is_member = [&](NodeId node) { return std::ranges::binary_search(members_, node); };
  const ops::Lenders& named = *demand.lenders;
  ops::Lenders lenders;
  lenders.scan = named.scan;
  lenders.nonce = named.nonce;
  std::ranges::copy_if(named.row, std::back_inserter(lenders.row), is_member);
  Reads borrowed;
  std::vector<store::Read> declined;
  for (store::Read& read : std::exchange(reads, {})) {
    const ExtentId extent = read.extent;
    const Holders& holders = named.of.at(extent);
    if (holders.contains(neighbours_.self)) {
      reads.push_back(std::move(read));
    } else if (borrows && std::ranges::all_of(holders, is_member) &&
               leases_.grant({demand.version, extent, demand.type}, now)) {
      lenders.of.emplace(extent, holders);
      borrowed.emplace(extent, std::move(read));
    } else {
      declined.push_back(std::move(read));
    }
  }
  meters().bytes = static_cast<std::int64_t>(leases_.bytes());
  if (!declined.empty()) {
    loop.post([declined = std::move(declined)]() mutable {
      for (store::Read& read : declined) read.done(store::Outcome::late, {});
    });
  }
  for (auto& [first, part] : lenders.by_first_borrower(neighbours_.self)) {
    Reads own;
    for (const auto& [extent, holders] : part.of) own.emplace(extent, std::move(borrowed.at(extent)));
    auto job = std::make_unique<ops::LoanJob>(ops::LoanJob::Terms{demand.version, demand.type},
                                              std::move(part), finisher(std::move(own), loop));
    job->deadline = {now};
    if (first != neighbours_.self) job->via = first;
    Lane& lane = job->via ? from_row_ : from_holders_;
    lane.engine->loop().post([this, &lane, job = std::move(job)]() mutable {
      if (!lane.expiry) lane.expiry.emplace(lane.engine->loop(), [this, &lane] { expire(lane); });
      if (!lane.expiry->pending()) lane.expiry->after(kUpkeepInterval);
      lane.running.emplace_back(lane.engine->run(std::move(job)), Clock::now());
    });
  }
}

bool Borrower::connect(Time now) {
  for (Lane* lane : {&from_holders_, &from_row_}) {
    if (!lane->engine) lane->engine = ops::Engine::start(neighbours_.credentials, {}).value_or(nullptr);
    if (!lane->engine) return false;
  }
  if (now - listed_at_ < kUpkeepInterval) return true;
  listed_at_ = now;
  const catalog::Roster roster = neighbours_.roster();
  for (const Lane* lane : {&from_holders_, &from_row_}) lane->engine->set_roster(roster);
  members_.clear();
  for (const catalog::NodeAddress& node : roster) members_.push_back(node.id);
  std::ranges::sort(members_);
  return true;
}

// A loan is given up before its lease can end, so no copy arrives without one.
void Borrower::expire(Lane& lane) {
  const Time now = Clock::now();
  for (; !lane.running.empty() && now - lane.running.front().second >= kPatience; lane.running.pop_front())
    lane.engine->cancel(lane.running.front().first, {Code::superseded, "the loan is late"});
  const std::scoped_lock lock(mutex_);
  leases_.expire(now);
  meters().bytes = static_cast<std::int64_t>(leases_.bytes());
  if (leases_.bytes() > 0) lane.expiry.value().after(kUpkeepInterval);
}

}  // namespace microtome::node
