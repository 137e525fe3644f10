#include "flow/peers.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <tuple>
#include <utility>

#include "flow/trial.h"
#include "wire/knock.h"

namespace microtome::flow {
namespace {

constexpr Duration kWatchInterval = 400ms;
constexpr Duration kLongestRedial = 8s;
constexpr Duration kRecovery = 1200ms;   // A node that answers regains its weight e-fold in this time.
constexpr Duration kDeparture = 1500ms;  // The other holders are cold, so they take over bit by bit.
constexpr Duration kHarmlessLag = 10ms;
constexpr float kLeastWeight = 0.05F;
constexpr double kLagMargin = 3;  // A node may take this many times the usual wait before it loses weight.
constexpr double kDeepestLagCut = 0.5;
constexpr Duration kSlowDisks =
    150ms;  // Disks that keep an ask this long, and far longer than others, are slow.
constexpr Duration kDiskRecovery = 10s;  // As kRecovery, for their node.
constexpr double kLoadMargin = 0.2;      // Or it may be this much busier than the mean.
constexpr double kDeepestLoadCut = 0.25;
constexpr Duration kLoadInterval = 60ms;  // A node's report of its load follows a cut in about this time.
constexpr Duration kDoubleLoad = 40ms;    // A busy node that keeps an ask this long has twice its load to do.
constexpr double kNearlyAll = 0.9;        // This and the next are parts of the nodes.
constexpr double kMostThatQueue = 0.85;
constexpr int kSmoothing = 32;  // In asks.

// A machine's pace is the time that its host leaves it, over the mean of that. Viewers use about half of it.
constexpr float kFullPace = 0.95F;
constexpr float kUselessPace = 0.5F;
constexpr float kLeastCapacity = 0.2F;  // Less is not worth the messages.

constexpr Duration kQueueMemory = 3s;
constexpr Duration kLeastBusyProof = 700ms;
constexpr Duration kLongestGreeting = 10s;

// A ping's number is the time at which it was sent, and wraps.
std::uint32_t stamp_of(Time time) { return static_cast<std::uint32_t>(time.time_since_epoch() / 1ms); }

// One outlier must not raise the mean that it is judged by.
void smooth(Duration& mean, Duration sample) {
  mean += (std::min(sample, (4 * mean) + kHarmlessLag) - mean) / kSmoothing;
}

using Figures = absl::InlinedVector<double, 256>;

// Of the nodes that have been heard since then, except for one. What the others said has faded more.
template <class Measure>
Figures figures(const std::deque<Peer>& peers, Time since, const Peer* except, Measure measure) {
  Figures values;
  for (const Peer& peer : peers) {
    if (&peer != except && peer.heard_at >= since) values.push_back(std::invoke(measure, peer));
  }
  return values;
}

double quantile(Figures values, double part) {
  if (values.empty()) return 0;
  auto* const chosen =
      values.begin() + static_cast<std::size_t>(part * static_cast<double>(values.size() - 1));
  std::ranges::nth_element(values, chosen);
  return *chosen;
}

}  // namespace

Peer& Peers::add(NodeId id) { return *(index_[id] = &peers_.emplace_back(Peer{.id = id})); }

void Peers::set_reach(Peer& peer, bool down, bool silent) {
  const bool was_in_reach = peer.in_reach();
  peer.down = down;
  peer.silent = silent;
  if (peer.in_reach() == was_in_reach) return;
  was_in_reach ? ++out_of_reach_ : --out_of_reach_;
  ++changes_;
}

// A handshake needs this thread too, so it is timed on the listening clock. The 2 s come first while they can
// be kept. A request that has missed them, or whose own process has been held up, listens for a second.
bool Peers::may_yet_greet(const Peer& peer, const Deadline& deadline, Time now) const {
  // A node that was down may be back, unless the latest attempt to connect has ended.
  if (peer.down) {
    return !peer.refused && now - held_up_at_ < Deadline::kProof &&
           now - deadline.asked_at < kLongestGreeting;
  }
  if (!peer.yet_to_greet()) return false;
  const bool delayed = held_up_at_ > peer.first_probed_at || now - deadline.asked_at > 2s;
  return clock_ - peer.first_probed_clock < (delayed ? Deadline::kProof : Deadline::kLeastProof / 2) &&
         now - peer.first_probed_at < kLongestGreeting;
}

void Peers::on_gap(Time began, Time now, Duration excused) {
  const auto excuse = [&](Time& since) { since = std::clamp(now, since, since + excused); };
  for (Peer& peer : peers_) {
    // A pump's frames leave after it, so the last pump's probes may have left only as the gap ended.
    // They are dated just before that, so that a gap which follows at once does not excuse them again.
    if (peer.probed_at >= began) {
      peer.probed_at = std::max(*peer.probed_at, now - 1us);
    } else if (peer.probed_at) {
      excuse(*peer.probed_at);
    }
    if (peer.lost_at) excuse(*peer.lost_at);
  }
  excuse(awake_since_);
  excuse(long_queue_at_);
  gap_ended_at_ = held_up_at_ = now;
}

void Peers::on_stolen(Peer& peer, std::uint8_t percent) {
  percent = std::min<std::uint8_t>(percent, 99);
  told_stolen_ += peer.stolen_percent ? 0 : 1;
  total_stolen_percent_ += percent - std::exchange(peer.stolen_percent, percent).value_or(0);
}

float Peers::capacity(const Peer& peer) const {
  if (peer.stolen_percent.value_or(0) == 0 || TRIAL(PLAIN, 0) > 0) return 1;
  const float pace = static_cast<float>((100 - *peer.stolen_percent) * told_stolen_) /
                     static_cast<float>((100 * told_stolen_) - total_stolen_percent_);
  const float part = std::min<float>((pace - TRIAL(USELESS, kUselessPace)) / (kFullPace - TRIAL(USELESS, kUselessPace)), 1.0F);
  return part < kLeastCapacity ? 0 : part;
}

void Peers::on_pong(Peer& peer, const wire::Pong& pong, Time now) {
  peer.revision = pong.revision;
  peer.set_mean_lag(pong.mean_lag_percent);
  on_stolen(peer, pong.stolen_percent);
  if (pong.number != 0) on_alive(peer, now - ((stamp_of(now) - pong.number) * 1ms));
}

// The node is busy and not dead, and owes nothing until its next word is due.
void Peers::on_queued(Peer& peer, Time now) {
  if (now - std::exchange(peer.queued_at, now) < kQueueMemory) long_queue_at_ = now;
  peer.probed_at = now + wire::kKnockInterval;
  if (peer.lost_at) peer.lost_at = now;
  peer.avoided |= peer.silent;
  peer.mid_handshake = false;
  set_reach(peer, peer.down, false);
}

void Peers::on_heard(Peer& peer, Time now) {
  peer.heard_at = heard_at_ = now;
  if (const auto probed_at = std::exchange(peer.probed_at, {})) peer.probe_took = now - *probed_at;
  peer.avoided = peer.refused = peer.choked = peer.mid_handshake = false;
  peer.mid_frame = true;
  set_reach(peer, false, false);
}

// A frozen node's machine accepts connections, but only a running node answers a handshake. That counts once,
// or a node that never gets further would be awaited without end.
void Peers::on_handshake(Peer& peer, Time now) {
  if (peer.down || peer.choked || peer.mid_handshake) return;
  peer.mid_handshake = true;
  peer.dialled_at = now;
  if (peer.probed_at) peer.probed_at = now;
}

void Peers::on_lost(Peer& peer, const Error& reason, Time now) {
  peer.probed_at = peer.probed_at.value_or(now);
  if (!peer.lost_at || peer.heard_at - peer.dialled_at >= Deadline::kWait) peer.lost_at = now;
  peer.dialled_at = now;
  peer.refused = true;
  peer.leaving = false;
  peer.successor_bytes.reset();
  peer.weight = kLeastWeight;  // It will probably come back with an empty cache.
  peer.own_fault.reset();
  if (reason.code == Code::overloaded || peer.bars_token(reason)) peer.own_fault = reason;
  set_reach(peer, true, false);
}

bool Peers::worth_moving(Duration waited, double wait_ms) { return to_ms(waited) >= kLagMargin * wait_ms; }

// A move costs reads. Where disks are short, long queues come and go at a few nodes while most have none, so
// their mean would hide that.
double Peers::others_wait_ms(const Peer& peer) const {
  const Figures waits = figures(peers_, peer.heard_at - kRecovery, &peer, &Peer::wait_ms);
  const double mean =
      std::reduce(waits.begin(), waits.end()) / static_cast<double>(std::max(waits.size(), 1UZ));
  return std::max(
      mean, quantile(figures(peers_, peer.heard_at - kRecovery, &peer, &Peer::disk_wait_ms), kNearlyAll));
}

// The busier the nodes are, the more of the sound ones have a queue.
float Peers::usual_lag_percent() const {
  const double part = std::clamp(mean_load(), 0.5, kMostThatQueue);
  return static_cast<float>(
      quantile(figures(peers_, heard_at_ - kWatchInterval, nullptr, &Peer::mean_lag_percent), part));
}

void Peers::on_answers(Peer& peer, float load, Duration read, Duration queued) {
  peer.queue_ms = std::max(peer.queue_ms, to_ms(queued));
  peer.disk_wait_ms = std::max(peer.disk_wait_ms, to_ms(read));
  total_load_ += load - std::exchange(peer.load, load);
  peer.lost_at.reset();
  peer.answered_at = peer.heard_at;
  if (queued > Deadline::kLeastProof) long_queue_at_ = peer.heard_at;
}

void Peers::on_ask_ended(Peer& peer, Duration sent, Duration ended, std::optional<Duration> held) {
  const Duration waited = ended - sent;
  const double bearable_lag = (kLagMargin * to_ms(usual_wait_)) + to_ms(kHarmlessLag);
  // Nodes that have not been asked count as idle, so that a crowd's client tries them. That lowers a new
  // client's mean, hence the floor.
  const double bearable_load = std::max(mean_load(), kLoadMargin) + kLoadMargin;
  const auto cut = [&](float from, double to, double deepest) {
    if (!worth_moving(waited, others_wait_ms(peer))) return;
    peer.weight = std::max(kLeastWeight, static_cast<float>(from * std::max(to, deepest)));
    peer.cut_at = ended;
  };
  // Only an ask that was sent since the last cut shows whether that was enough. So one pause counts once.
  const bool is_news = sent >= peer.cut_at;
  const double read_ms = std::min(peer.disk_wait_ms, to_ms(waited));
  if (is_news && read_ms >= to_ms(kSlowDisks) && read_ms >= kLagMargin * others_wait_ms(peer)) {
    // A client that waits this long makes few asks, and would forget each lesson before the next.
    cut(std::min(peer.weight, 1.0F), others_wait_ms(peer) / read_ms, kDeepestLoadCut);
    peer.slow_disks = true;
  } else if (held && peer.load > bearable_load) {
    // Load is a mean over time and no lone event, so it gets no slack.
    const double demand = peer.load * (1 + (to_ms(*held) / to_ms(kDoubleLoad)));
    if (is_news || ended - peer.cut_at > kLoadInterval)
      cut(std::min(peer.weight, 1.0F), bearable_load / demand, kDeepestLoadCut);
  } else if (is_news && (!held || to_ms(waited) > bearable_lag)) {
    cut(peer.weight, held ? bearable_lag / to_ms(waited) : 0, kDeepestLagCut);
  }
  smooth(usual_wait_, waited);
  if (held) smooth(usual_transit_, std::max(waited - *held, Duration{}));
}

void Peers::probe(Peer& peer, Time now) {
  if (!peer.probed_at) ping(peer, now);
}

void Peers::ping(Peer& peer, Time now) {
  peer.probed_at = peer.probed_at.value_or(now);
  if (peer.first_probed_at == Time())
    std::tie(peer.first_probed_at, peer.first_probed_clock) = std::pair(now, clock_);
  port_.outbox(peer.id).append(wire::number_frame(wire::Kind::ping, stamp_of(now)).view());
}

void Peers::redial(Peer& peer, Time now, Dial purpose) {
  peer.dialled_at = now;
  peer.refused = false;
  port_.redial(peer.id, purpose);
}

// TCP's slow start can explain ten round trips, and a node's own queues explain its silence too.
bool Peers::is_behind(const Peer& peer, Time sent_at, Time now) const {
  if (now - peer.queued_at < kQueueMemory || !worth_moving(now - sent_at, peer.queue_ms)) return false;
  return now - sent_at >= 10 * round_trip_ &&
         now - std::max({peer.alive_at, sent_at, gap_ended_at_}) >= kSilence;
}

void Peers::reconnect(Peer& peer, Time now) {
  port_.hang_up(peer.id);
  peer.leaving = false;
  backlogged_at_ = {};
  peer.knocked_at = now;
  peer.probed_at.reset();
  probe(peer, now);
}

bool Peers::watch(Peer& peer, const Deadline& deadline, Time now) {
  if (now - peer.heard_at >= kWatchInterval) probe(peer, now);
  // A ping would wait behind the bytes that are still arriving. A knock on another connection does not.
  const bool backlogged = peer.heard_at - unproven_since(peer, deadline) >= 2 * kSilence;
  if (backlogged) backlogged_at_ = std::max(backlogged_at_, peer.heard_at);
  const bool behind = (backlogged || peer.silent) && now - backlogged_at_ < Deadline::kProof;
  // A first knock takes two round trips, so a far node cannot wait for its backlog to show.
  const Duration left = unproven_since(peer, deadline) + Deadline::kLatest - now;
  const bool due = peer.mid_frame && peer.in_reach() && left <= 2 * (round_trip_ + kSilence);
  if ((behind || due) && now - peer.knocked_at >= kSilence) {
    peer.knocked_at = now;
    port_.redial(peer.id, Dial::probe);
  }
  if (!given_up(peer, deadline, now)) return false;
  // A request that lost time elsewhere cannot wait for the usual silence.
  if (!peer.down) set_reach(peer, false, true);
  return true;
}

Time Peers::busy_until() const { return long_queue_at_ + kQueueMemory; }

void Peers::advance(Time now, Duration clock, Duration passed, bool needed) {
  clock_ = clock;
  const auto recovery = static_cast<float>(std::exp(to_ms(passed) / to_ms(kRecovery)));
  const auto disk_recovery = static_cast<float>(std::exp(to_ms(passed) / to_ms(kDiskRecovery)));
  const float lag_left = lag_left_after(passed);
  const float usual_lag = usual_lag_percent() * lag_left;
  for (Peer& peer : peers_) {
    peer.usual_lag_percent = usual_lag;
    peer.set_mean_lag(peer.mean_lag_percent * lag_left);
    peer.disk_wait_ms /= recovery;
    peer.queue_ms /= recovery;
    const auto left = static_cast<float>(to_ms(passed) / to_ms(kDeparture));
    peer.staying = peer.leaving ? std::max(peer.staying - left, 0.0F) : 1;
    // The longer a node is away, the less of what viewers now look at is in its cache.
    const bool away = peer.avoided || !peer.in_reach();
    if (peer.weight >= 1 || peer.down) peer.slow_disks = false;
    const float gain = peer.slow_disks ? disk_recovery : recovery;
    peer.weight =
        std::clamp(away ? peer.weight / recovery : peer.weight * gain, kLeastWeight, Peer::kFullWeight);
    if (now < busy_until() && peer.heard_at != Time() && now - peer.heard_at >= kWatchInterval)
      probe(peer, now);
    if (!peer.probed_at) continue;
    const Duration silent_for = silence(peer, now);
    if (!peer.down && silent_for >= kSilence + travel(peer)) set_reach(peer, false, true);
    // More handshakes would only lengthen a queue of them.
    if (peer.in_reach() || (!peer.refused && now - peer.queued_at < Deadline::kProof)) continue;
    // If the probe may still be behind this client's own upload, a new connection would only wait there too.
    if (!peer.down && *peer.probed_at >= uploading_since_) continue;
    // After lost packets, or behind a firewall that forgot it, an old connection can be silent for minutes
    // where a new one answers at once. A refusal is cheap for both ends, so a dead node is tried more often.
    const Duration idle_pause =
        peer.refused ? kWatchInterval : std::clamp(silent_for / 2, Deadline::kProof, kLongestRedial);
    const Duration needed_pause = peer.refused ? Deadline::kLeastProof : kSilence + round_trip_;
    const Time tried_at = std::max(peer.dialled_at, *peer.probed_at);
    if (now - tried_at < (needed ? needed_pause : idle_pause)) continue;
    // If a successor has greeted and then fallen silent too, the path may be dropping large packets.
    // A node whose asks have been withheld owes none.
    const bool brought_little = peer.successor_bytes && *peer.successor_bytes < wire::kLargePacketsPass;
    if (peer.heard_at >= peer.dialled_at)
      peer.choked = brought_little && !peer.mid_frame && peer.answered_at < peer.dialled_at &&
                    peer.asked_at >= peer.dialled_at;
    redial(peer, now, brought_little ? Dial::narrow : Dial::successor);
  }
}

bool Peers::outpaces(Peer& other, const Peer& peer, Time now) {
  if (other.heard_at <= peer.probed_at) {
    probe(other, now);
    return false;
  }
  const Duration silent_for = silence(peer, now);
  return peer.silent || (silent_for >= 2 * other.probe_took && worth_moving(silent_for, other.queue_ms));
}

bool Peers::given_up(const Peer& peer, const Deadline& deadline, Time now) const {
  // A frozen node's machine goes on sending what the node had written, so old bytes put nothing off.
  if (now - peer.heard_at < Deadline::kWait && now - unproven_since(peer, deadline) >= Deadline::kLatest)
    return true;
  if (!peer.probed_at || may_yet_greet(peer, deadline, now)) return false;
  // A node that has reason to be slow gets a whole proof. One that is connected answers pings ahead of its
  // queue, so its proof is shortened to keep the 2 s.
  const bool busy = peer.mid_handshake || now < busy_until();
  const bool has_time = peer.yet_to_greet() || peer.mid_handshake ||
                        now < std::max(deadline.asked_at, peer.heard_at) + Deadline::kLatest;
  if (busy && !peer.down && silence(peer, now) < (has_time ? Deadline::kProof : kLeastBusyProof))
    return false;
  // A node that keeps answering a hello and then hanging up has been of no use since it first did.
  const Time failing_since = peer.down ? peer.lost_at.value_or(now) : *peer.probed_at;
  const Time useful_at = peer.down     ? std::min(peer.heard_at, failing_since)
                         : peer.choked ? peer.answered_at
                                       : peer.heard_at;
  return now >= deadline.give_up_at(std::max(useful_at, peer.queued_at),
                                    std::max(failing_since, awake_since_), travel(peer));
}

}  // namespace microtome::flow
