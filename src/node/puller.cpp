#include "node/puller.h"

#include <condition_variable>
#include <set>
#include <thread>

#include "ops/blob_batch.h"

namespace microtome::node {

using Wanted = PullSchedule::Wanted;

namespace {

// The engine connects to every node that a late job names, and a repair's batch is late from its start.
class BatchJob final : public ops::FetchJob {
 public:
  using FetchJob::FetchJob;

  [[nodiscard]] std::span<const NodeId> nodes() const override { return holders; }

  std::vector<NodeId> holders;  // In rising order.
};

std::vector<NodeId> holders_of(std::span<const Wanted> batch) {
  std::set<NodeId> all;
  for (const Wanted& wanted : batch) all.insert(wanted.holders.begin(), wanted.holders.end());
  return {all.begin(), all.end()};
}

}  // namespace

// One call of `pull`. It outlasts its batches.
class Puller::Pull {
 public:
  Pull(Puller& owner, Purpose purpose, const Keep& keep) : owner_(owner), purpose_(purpose), keep_(keep) {}

  // An extent's source is the holder that the engine is likely to ask. It may still turn to another.
  Result<> add(const Part& part) {
    engine_ = MT_TRY(owner_.engine(part.record.layout));
    const auto version = std::make_shared<const ops::OpenVersion>(part.record);
    std::vector<NodeId> givers = part.record.layout.nodes();
    engine_->loop().run([&] {
      std::erase_if(givers, [&](NodeId node) { return node == owner_.self_ || !engine_->in_reach(node); });
    });
    std::map<NodeId, Strand*> by_source;
    for (const ExtentId extent : part.extents) {
      const Holders holders = version->placement->holders(extent);
      const auto* const giver = std::ranges::find_if(
          holders, [&](NodeId node) { return std::ranges::binary_search(givers, node); });
      const NodeId source = giver != holders.end() ? *giver : holders[holders[0] == owner_.self_ ? 1 : 0];
      Strand*& strand = by_source[source];
      if (strand == nullptr)
        strand = &strands_.emplace_back(Strand{{source, purpose_ == Purpose::repair}, version});
      strand->left.push_back({extent, holders});
    }
    return {};
  }

  // An exception would leave batches that refer to this, and sources that stay taken.
  Pulled run(Time until) noexcept {  // NOLINT(bugprone-exception-escape)
    std::unique_lock lock(owner_.mutex_);
    owner_.pulls_.push_back(this);
    while (!strands_.empty()) {
      const auto ended = std::ranges::find_if(strands_, [](const Strand& each) { return each.ended; });
      if (ended != strands_.end()) settle(*ended, lock);
      const bool must_try = purpose_ == Purpose::ingest && pulled_.read.empty() && pulled_.unread.empty();
      const Time wake_at = start_batches(must_try ? Time::max() : until);
      if (ended_or_empty()) continue;
      wake_at == Time::max() ? changed_.wait(lock) : void(changed_.wait_until(lock, wake_at));
    }
    owner_.pulls_.remove(this);
    if (owner_.pulls_.empty()) owner_.buffers_.clear();
    std::ranges::sort(pulled_.read);
    std::ranges::sort(pulled_.unread);
    return std::move(pulled_);
  }

 private:
  static constexpr Duration kLongAgo = 1min;

  struct Strand : PullSchedule::Strand {
    ops::Version version;
    std::vector<Wanted> batch{};  // Not empty while one is out.
    const flow::Job* job = nullptr;
    // The engine's thread fills these, and then sets `ended` under the mutex.
    std::vector<ExtentId> arrived{};
    Bytes blobs{};
    Result<> outcome{};
    std::optional<Duration> transit{};
    bool ended = false;
  };

  [[nodiscard]] bool ended_or_empty() const {
    return strands_.empty() || std::ranges::any_of(strands_, &Strand::ended);
  }

  // Also drops the strands that have no more to do. Returns when to look again.
  Time start_batches(Time until) {
    const Time now = Clock::now();
    const bool going_on = kept_ && now < until;
    Time wake_at = going_on ? until : Time::max();
    for (auto strand = strands_.begin(); strand != strands_.end();) {
      if (going_on && strand->batch.empty() && !strand->left.empty()) {
        PullSchedule::Turn turn = owner_.schedule_.take(*strand, now);
        wake_at = std::min(wake_at, turn.retry_at);
        if (!turn.passed_over.empty())
          note_unread(turn.passed_over,
                      {Code::overloaded, "the holders of some extents have lately sent no data"});
        strand->batch = std::move(turn.batch);
        if (!strand->batch.empty()) fetch(*strand);
      }
      if (!strand->batch.empty() || (going_on && !strand->left.empty())) {
        ++strand;
        continue;
      }
      owner_.schedule_.leave(*strand);
      wake_those_waiting_for(strand->source);
      strand = strands_.erase(strand);
    }
    return wake_at;
  }

  // For any source, if it is kAnyNode.
  void wake_those_waiting_for(NodeId source) {
    const auto waits = [&](const Strand& each) {
      return each.batch.empty() && (source == kAnyNode || each.source == source);
    };
    for (Pull* pull : owner_.pulls_) {
      if (std::ranges::any_of(pull->strands_, waits)) pull->changed_.notify_one();
    }
  }

  void fetch(Strand& strand) {
    if (!owner_.buffers_.empty()) {
      strand.blobs = std::move(owner_.buffers_.back());
      owner_.buffers_.pop_back();
    }
    std::vector<ExtentId> extents(strand.batch.size());
    std::ranges::transform(strand.batch, extents.begin(), &Wanted::extent);
    const auto on_blob = [&strand](ExtentId extent, ByteView blob) {
      strand.arrived.push_back(extent);
      ops::append_blob(strand.blobs, extent, blob);
      return Result<>();
    };
    const auto on_end = [this, &strand](Result<> outcome) {
      const std::scoped_lock lock(owner_.mutex_);
      strand.outcome = std::move(outcome);
      strand.transit = std::exchange(strand.job, nullptr)->stats.longest_transit;
      strand.ended = true;
      changed_.notify_one();
    };
    auto job = std::make_unique<BatchJob>(strand.version, std::move(extents), on_blob, on_end);
    job->holders = holders_of(strand.batch);
    job->deadline = {Clock::now() - (purpose_ == Purpose::repair ? kLongAgo : 0s)};
    strand.job = job.get();
    job->salvages = true;
    job->pacer = std::make_shared<flow::Pacer>();  // Or one source's queue would hold back the others.
    engine_->loop().post([engine = engine_, job = std::move(job)]() mutable { engine->run(std::move(job)); });
  }

  // The source stays taken until its blobs are kept, which bounds their memory.
  void settle(Strand& strand, std::unique_lock<std::mutex>& lock) {
    lock.unlock();
    const std::size_t bytes = strand.blobs.size();
    kept_ = kept_ && keep_(strand.blobs.view());
    strand.blobs.clear();
    const Time resume_at = owner_.courtesy_.after_repair(bytes, Clock::now());
    pulled_.read.insert(pulled_.read.end(), strand.arrived.begin(), strand.arrived.end());
    std::vector<Wanted> unread;
    std::ranges::copy_if(strand.batch, std::back_inserter(unread), [&](const Wanted& each) {
      return std::ranges::count(strand.arrived, each.extent) == 0;
    });
    if (!strand.outcome) note_unread(unread, strand.outcome.error());
    lock.lock();
    owner_.buffers_.push_back(std::exchange(strand.blobs, {}));
    wake_those_waiting_for(owner_.schedule_.is_full() ? kAnyNode : strand.source);
    owner_.schedule_.finish(strand.source, unread, strand.outcome, strand.transit, Clock::now());
    owner_.schedule_.rest(strand.source, resume_at);
    strand.batch.clear();
    strand.arrived.clear();
    strand.ended = false;
  }

  void note_unread(std::span<const Wanted> unread, const Error& why) {
    std::ranges::transform(unread, std::back_inserter(pulled_.unread), &Wanted::extent);
    pulled_.failure = why;
  }

  Puller& owner_;
  const Purpose purpose_;
  const Keep& keep_;
  ops::Engine* engine_ = nullptr;
  std::list<Strand> strands_;  // While it runs, the list and each batch change only under the mutex.
  std::condition_variable changed_;
  Pulled pulled_;
  bool kept_ = true;
};

Result<ops::Engine*> Puller::engine(const catalog::Layout& sources) {
  const catalog::Roster roster = MT_TRY(roster_for_(sources));
  const std::scoped_lock lock(mutex_);
  if (!engine_) engine_ = MT_TRY(ops::Engine::start(credentials_, {}));
  engine_->set_roster(roster);
  return engine_.get();
}

Result<Puller::Pulled> Puller::pull(std::span<const Part> parts, Purpose purpose, Duration time,
                                    const Keep& keep) {
  Pull pull(*this, purpose, keep);
  for (const Part& part : parts) MT_TRY(pull.add(part));
  return pull.run(Clock::now() + time);
}

}  // namespace microtome::node
