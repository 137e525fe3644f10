#include "control/repair/taker_queues.h"

#include <algorithm>
#include <atomic>
#include <list>
#include <mutex>
#include <ranges>
#include <set>

#include <cstring>
static bool off(const char* n){const char* e=getenv("OFF");return e&&strstr(e,n);}
namespace microtome::control {

struct TakerQueues::State : std::enable_shared_from_this<State> {
  struct Fill {
    std::uint64_t round = 0;
    Urgency urgency{};
    bool viewed = false;
    bool large = false;
    NodeId source = kAnyNode;
    wire::Peer peer;
    std::string method;
    wire::Message request;
    Duration timeout{};
    wire::Rpc::Done done;

    [[nodiscard]] auto rank() const { static const bool o=off("order"); return std::tuple(urgency, !viewed, !o && large, o ? 0 : round); }
  };
  struct Sent {
    Urgency urgency{};
    bool large = false;
    NodeId source = kAnyNode;
    Time at;
  };
  struct Taker {
    std::list<Fill> waiting;             // By rank.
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

    // A node reads one batch at a time from each source. So the large fills that wait for a slow source would
    // come to hold every place, and gain nothing by it.
    [[nodiscard]] std::list<Fill>::iterator next() {
      const auto adds_a_source = [&](const Fill& fill) {
        return fill.urgency == waiting.front().urgency &&
               (!fill.large || fill.source == kAnyNode ||
                std::ranges::count(sent | std::views::values, fill.source, &Sent::source) == 0);
      };
      const auto found = std::ranges::find_if(waiting, adds_a_source);
      return found != waiting.end() ? found : waiting.begin();
    }

    [[nodiscard]] bool is_short_of_work() const { return waiting.empty() && sent.size() < kMostFills / 4; }
  };

  State(wire::Rpc& rpc, Runtime& runtime) : rpc(rpc), runtime(runtime) {}

  // The caller has locked the mutex, and this unlocks it.
  void send_what_fits(Taker& taker, std::unique_lock<std::mutex> lock) {
    std::list<Fill> due;
    while (!taker.waiting.empty() && taker.has_room_for(taker.waiting.front().urgency)) {
      due.splice(due.end(), taker.waiting, off("order") ? taker.waiting.begin() : taker.next());
      const Fill& fill = due.back();
      MT_CHECK(!taker.sent.contains(fill.round));
      taker.sent[fill.round] = {fill.urgency, fill.large, fill.source, runtime.now()};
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
  std::atomic<std::uint64_t> last_round = 0;
  std::mutex mutex;
  std::set<std::uint64_t> rounds;
  std::map<NodeId, Taker> takers;  // None is ever removed.
};

TakerQueues::TakerQueues(wire::Rpc& rpc, Runtime& runtime) : state_(std::make_shared<State>(rpc, runtime)) {}

TakerQueues::Round::Round(TakerQueues& queues, Urgency urgency, ExtentCounts extents, bool viewed)
    : state_(queues.state_),
      urgency_(urgency),
      viewed_(viewed),
      extents_(std::move(extents)),
      number_(++state_->last_round) {
  const std::scoped_lock lock(state_->mutex);
  state_->rounds.insert(number_);
}

TakerQueues::Round::~Round() {
  std::unique_lock lock(state_->mutex);
  state_->rounds.erase(number_);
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
  const NodeId source = sources_.contains(peer.id) ? sources_.at(peer.id) : kAnyNode;
  const bool large = extents_.at(peer.id) >= kLargeFill;
  State::Fill fill{number_, urgency_,           viewed_, large,          source, peer,
                   method,  std::move(request), timeout, std::move(done)};
  const auto place = std::ranges::upper_bound(taker.waiting, fill.rank(), {}, &State::Fill::rank);
  taker.waiting.insert(place, std::move(fill));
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

bool TakerQueues::Round::is_senior() const {
  const std::scoped_lock lock(state_->mutex);
  const auto& rounds = state_->rounds;
  return viewed_ || 4 * std::distance(rounds.begin(), rounds.find(number_)) < std::ssize(rounds);
}

bool TakerQueues::Round::leaves_most_idle() const {
  const std::scoped_lock lock(state_->mutex);
  const auto idle = [&](NodeId node) {
    const State::Taker& taker = state_->takers[node];
    return !taker.sent.contains(number_) && taker.is_short_of_work();
  };
  return 2 * std::ranges::count_if(extents_ | std::views::keys, idle) > std::ssize(extents_);
}

}  // namespace microtome::control
