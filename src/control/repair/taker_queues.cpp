#include "control/repair/taker_queues.h"

#include <algorithm>
#include <atomic>
#include <list>
#include <mutex>
#include <ranges>

namespace microtome::control {

struct TakerQueues::State : std::enable_shared_from_this<State> {
  struct Fill {
    std::uint64_t round = 0;
    Time began;  // Its round.
    Urgency urgency{};
    bool large = false;
    wire::Peer peer;
    std::string method;
    wire::Message request;
    Duration timeout{};
    wire::Rpc::Done done;
  };
  struct Sent {
    Urgency urgency{};
    bool large = false;
    Time began;
    Time at;
  };
  struct Taker {
    std::list<Fill> waiting;             // By urgency, and then in the order in which they came.
    std::map<std::uint64_t, Sent> sent;  // By round, as is the next.
    std::map<std::uint64_t, Duration> answered_in;

    // Beside last copies, the other fills go one at a time. So a source that crawls cannot stop them.
    [[nodiscard]] bool has_room_for(Urgency urgency) const {
      const std::size_t urgent =
          std::ranges::count(sent | std::views::values, Urgency::last_copies, &Sent::urgency);
      const std::size_t large = std::ranges::count(sent | std::views::values, true, &Sent::large);
      return sent.size() + large < kMostFills &&
             (urgency == Urgency::last_copies || urgent == 0 || urgent == sent.size());
    }
  };

  State(wire::Rpc& rpc, Runtime& runtime) : rpc(rpc), runtime(runtime) {}

  // The caller has locked the mutex, and this unlocks it.
  void send_what_fits(Taker& taker, std::unique_lock<std::mutex> lock) {
    std::list<Fill> due;
    while (!taker.waiting.empty() && taker.has_room_for(taker.waiting.front().urgency)) {
      due.splice(due.end(), taker.waiting, taker.waiting.begin());
      const Fill& fill = due.back();
      MT_CHECK(!taker.sent.contains(fill.round));
      taker.sent[fill.round] = {fill.urgency, fill.large, fill.began, runtime.now()};
    }
    lock.unlock();
    for (Fill& fill : due) {
      rpc.call_async(fill.peer, fill.method, std::move(fill.request), fill.timeout,
                     [self = shared_from_this(), &taker, round = fill.round,
                      done = std::move(fill.done)](Result<wire::Message> reply) mutable {
                       self->note_reply(taker, round);
                       done(std::move(reply));
                     });
    }
  }

  void note_reply(Taker& taker, std::uint64_t round) {
    std::unique_lock lock(mutex);
    const auto sent = taker.sent.extract(round);
    if (!sent) return;
    taker.answered_in[round] += runtime.now() - sent.mapped().at;
    send_what_fits(taker, std::move(lock));
  }

  wire::Rpc& rpc;
  Runtime& runtime;
  std::atomic<std::uint64_t> rounds = 0;
  std::mutex mutex;
  std::map<NodeId, Taker> takers;  // None is ever removed.
};

TakerQueues::TakerQueues(wire::Rpc& rpc, Runtime& runtime) : state_(std::make_shared<State>(rpc, runtime)) {}

NodeSet TakerQueues::laggards(const NodeSet& nodes) const {
  const Duration kLeastLag = 1ms * atoi(getenv("LAG") ?: "3000");
  const double kFactor = atof(getenv("FACTOR") ?: "2");
  const Time now = state_->runtime.now();
  std::vector<std::pair<Duration, NodeId>> lags;
  const std::scoped_lock lock(state_->mutex);
  for (const NodeId node : nodes) {
    const State::Taker& taker = state_->takers[node];
    Time oldest = now;
    for (const State::Fill& fill : taker.waiting) oldest = std::min(oldest, fill.began);
    for (const auto& [round, sent] : taker.sent) oldest = std::min(oldest, sent.began);
    lags.emplace_back(now - oldest, node);
  }
  std::ranges::sort(lags);
  NodeSet behind;
  for (const auto& [lag, node] : lags) {
    if (lag > kLeastLag + (kFactor * lags[lags.size() / 2].first)) behind.insert(node);
  }
  return behind;
}

TakerQueues::Round::Round(TakerQueues& queues, Urgency urgency, ExtentCounts extents)
    : state_(queues.state_), urgency_(urgency), extents_(std::move(extents)), number_(++state_->rounds), began_(state_->runtime.now()) {}

TakerQueues::Round::~Round() {
  std::unique_lock lock(state_->mutex);
  for (auto& [node, taker] : state_->takers) {
    taker.answered_in.erase(number_);
    const auto waited =
        taker.waiting.remove_if([&](const State::Fill& fill) { return fill.round == number_; });
    if (waited + taker.sent.erase(number_) == 0) continue;
    state_->send_what_fits(taker, std::move(lock));
    lock = std::unique_lock(state_->mutex);
  }
}

void TakerQueues::Round::call_async(const wire::Peer& peer, const std::string& method, wire::Message request,
                                    Duration timeout, Done done) {
  std::unique_lock lock(state_->mutex);
  State::Taker& taker = state_->takers[peer.id];
  taker.waiting.insert(std::ranges::upper_bound(taker.waiting, urgency_, {}, &State::Fill::urgency),
                       {number_, began_, urgency_, extents_.at(peer.id) >= kLargeFill, peer, method,
                        std::move(request), timeout, std::move(done)});
  state_->send_what_fits(taker, std::move(lock));
}

bool TakerQueues::Round::withdraw(NodeId node) {
  const std::scoped_lock lock(state_->mutex);
  return state_->takers[node].waiting.remove_if(
             [&](const State::Fill& fill) { return fill.round == number_; }) > 0;
}

bool TakerQueues::Round::waits_for(NodeId node) const {
  const std::scoped_lock lock(state_->mutex);
  return std::ranges::count(state_->takers[node].waiting, number_, &State::Fill::round) > 0;
}

Duration TakerQueues::Round::time_on(NodeId node) const {
  const std::scoped_lock lock(state_->mutex);
  State::Taker& taker = state_->takers[node];
  const auto sent = taker.sent.find(number_);
  return taker.answered_in[number_] +
         (sent == taker.sent.end() ? 0s : state_->runtime.now() - sent->second.at);
}

std::size_t TakerQueues::Round::fills_on(NodeId node) const {
  const std::scoped_lock lock(state_->mutex);
  return state_->takers[node].sent.size();
}

Waiting TakerQueues::Round::others_wait() const {
  const std::scoped_lock lock(state_->mutex);
  Waiting found = Waiting::none;
  for (const auto& [node, taker] : state_->takers) {
    for (const State::Fill& fill : taker.waiting) {
      if (fill.round == number_) continue;
      if (fill.urgency == Urgency::last_copies) return Waiting::for_a_first_turn;
      found = Waiting::for_another_turn;
    }
  }
  return found;
}

}  // namespace microtome::control
