#include "flow/health.h"

#include <algorithm>
#include <utility>

#include "flow/pace.h"

namespace microtome::flow {
namespace {

constexpr Duration kLeastPatience = 60ms;
constexpr Duration kCrowdedPatience = 600ms;  // Longer than any queue that is no backlog.
constexpr Duration kWatchInterval = 400ms;    // Between pings to a node that is asked for nothing.
constexpr Duration kLag = 100ms;          // Bytes that come this long after an unanswered ping have queued.
constexpr Duration kCrowded = 250ms;      // How long such evidence counts.
constexpr Duration kPingInterval = 60ms;  // While a node owes answers.
constexpr int kSamplesPerTick = 2;        // Pings to talking nodes. All of them would add to a backlog.
constexpr Duration kLongestWarmUp = 3s;
constexpr std::size_t kRush = 16;  // Late steps of handshakes. A few nodes that thaw do not make so many.
constexpr Duration kLateHandshake = 250ms;
constexpr Duration kLongestRush = 10s;

}  // namespace

Health::Node& Health::add(NodeId id) { return *(nodes_[id] = std::make_unique<Node>(Node{.id = id})); }

bool Health::heard(Node& node, Time now) {
  if (node.pinged && now - node.pinged_at > kLag && node.greeted) {
    // A lagging node has a problem of its own only if it is alone, and others answer promptly.
    const bool alone = node.id == last_lagging_ || now - lagged_at_ > kCrowded;
    if (!alone || now - prompt_at_ > kLag) crowded_until_ = now + kCrowded;
    if (now - node.pinged_at > Pace::kLongQueue) long_lag_until_ = now + kCrowded;
    last_lagging_ = node.id;
    lagged_at_ = now;
  } else if (node.owed > 0 && !node.pinged && node.unpinged_for < kPingInterval / 2) {
    prompt_at_ = now;
  }
  if (node.owed > 0 && node.greeted) {
    usual_silence_ms_ *= to_ms(node.silence) > usual_silence_ms_ ? 1.1 : 0.998;
    usual_silence_ms_ = std::clamp(usual_silence_ms_, 1.0, to_ms(kMostPatience));
  }
  // It was given up too soon. Without more patience its extents could go to and fro for ever.
  if (node.state == State::silent && node.greeted && node.silence < kMostPatience)
    usual_silence_ms_ = std::max(usual_silence_ms_, to_ms(node.silence) / 2);
  node.silence = {};
  node.heard_at = now;
  node.greeted = any_heard_ = true;
  node.refused = node.stirred = false;
  if (node.state == State::up) return false;
  // The longer it was away, the less of what viewers now look at is in its cache.
  const Duration away = now - node.changed_at;
  node.warm_up = node.state == State::down ? kLongestWarmUp : std::min(away, kLongestWarmUp);
  node.share = 0;
  any_warming_ = true;
  set_state(node, State::up, now);
  return true;
}

// When many nodes took long over a step of a handshake, the rest may take as long again.
void Health::dialled(Duration took, Time now) {
  if (took < kLateHandshake) return;
  late_handshakes_ = now < next_late_by_ ? late_handshakes_ + 1 : 1;
  next_late_by_ = std::max(next_late_by_, now + std::min(took, kLongestRush) + kLag);
  // One is enough for a new client, until some node has been prompt.
  if (late_handshakes_ >= kRush || prompt_at_ == Time()) rush_until_ = next_late_by_;
}

// Only once does this excuse a node, or one that never gets further would be waited for without end.
void Health::stirred(Node& node, Duration took, Time now) {
  if (node.state == State::up || !std::exchange(node.stirred, true)) node.silence = {};
  node.probed_at = now;
  if (took < kLateHandshake) prompt_at_ = now;
  dialled(took, now);
}

void Health::lost(Node& node, Time now) {
  node.greeted = node.pinged = false;
  node.refused = true;
  node.probed_at = now;
  set_state(node, State::down, now);
}

void Health::doubt(Node& node, Time now) {
  if (std::exchange(node.pinged, true)) return;
  node.pinged_at = now;
  port_.ping(node.id);
}

void Health::set_state(Node& node, State state, Time now) {
  absent_count_ -= node.state != State::up ? 1 : 0;
  absent_count_ += state != State::up ? 1 : 0;
  silent_count_ -= node.state == State::silent ? 1 : 0;
  silent_count_ += state == State::silent ? 1 : 0;
  departures_ += node.state == State::up ? 1 : 0;
  if ((node.state == State::up) != (state == State::up)) node.changed_at = now;
  node.state = state;
}

// Only a few nodes may be left in haste, so that an overloaded cluster is not made to read everything twice.
Duration Health::patience(const Node& node, Time now) const {
  if (crowded(now)) return kCrowdedPatience;
  if (node.state != State::up || !node.greeted || silent_count_ > nodes_.size() / 16) return most_patience_;
  const Duration usual = std::max<Duration>(static_cast<int>(3 * usual_silence_ms_) * 1ms, 2 * round_trip_);
  return std::clamp(usual, kLeastPatience, most_patience_);
}

bool Health::is_mute(const Node& node, Time now) const {
  // If none of several nodes has answered yet, the link is the likelier cause.
  if (!any_heard_ && size() > 2) return false;
  return !in_rush(now) && (node.silence >= kCrowdedPatience || !crowded(now));
}

void Health::hurry(Duration patience) {
  most_patience_ = std::clamp(patience, kLeastPatience, kMostPatience);
}

std::vector<Health::Node*> Health::advance(Time now, const Spell& spell) {
  round_trip_ = spell.round_trip;
  const bool backlog = spell.backlogged || (spell.wasteful && now < long_lag_until_);
  const bool deaf = in_rush(now) || (crowded(now) && backlog);
  std::vector<Node*> given_up;
  auto take_sample = [left = kSamplesPerTick]() mutable { return left-- > 0; };
  any_warming_ = false;
  for (const auto& [id, entry] : nodes_) {
    Node& node = *entry;
    const Duration limit = patience(node, now);
    // In a long spell this process may not have been running, so no one spell condemns a node.
    const Duration listened = spell.listening && !deaf ? std::min(spell.length, limit / 2) : Duration{};
    node.silence = node.owed > 0 || node.pinged ? node.silence + listened : Duration{};
    if (node.state != State::up) {
      probe(node, now, spell.stuck, deaf);
      continue;
    }
    if (node.share < kWholeShare)
      node.share =
          std::min<std::int64_t>(kWholeShare, kWholeShare * (now - node.changed_at) / (node.warm_up + 1ms));
    any_warming_ = any_warming_ || node.share < kWholeShare;
    node.unpinged_for = node.owed > 0 && !node.pinged ? node.unpinged_for + spell.length : Duration{};
    if (node.silence >= limit) {
      set_state(node, State::silent, now);
      node.probed_at = now;
      given_up.push_back(&node);
    } else if (node.silence >= limit / 2 || (node.unpinged_for >= kPingInterval && take_sample()) ||
               (spell.lingering && !in_rush(now) && now - node.heard_at >= kWatchInterval)) {
      doubt(node, now);
    }
  }
  return given_up;
}

void Health::probe(Node& node, Time now, bool stuck, bool deaf) {
  Duration interval = stuck ? 100ms : 500ms;
  if (node.state == State::silent) {
    // After a cut, TCP may take minutes to try the old connection again.
    if (deaf) return;
    interval = stuck && !crowded(now) && now - node.changed_at > 2s
                   ? 600ms
                   : std::clamp<Duration>((now - node.changed_at) / 4, 2s, 8s);
  }
  if (now - node.probed_at < interval) return;
  if (node.state == State::down && node.pinged) {  // The last attempt to connect got no answer.
    set_state(node, State::silent, now);
    return;
  }
  node.probed_at = node.pinged_at = now;
  node.greeted = false;
  node.pinged = true;
  port_.hang_up(node.id);
  port_.ping(node.id);
}

}  // namespace microtome::flow
