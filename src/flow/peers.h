// All that one client knows of the nodes: which answer, and how much of its share each should get.
// It has no sockets and no clock of its own.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "flow/deadline.h"
#include "flow/lag.h"
#include "microtome/error.h"
#include "microtome/phases.h"
#include "wire/frames.h"

namespace microtome::flow {

// What one more connection to a node is for.
enum class Dial : std::uint8_t {
  successor,  // It takes the present one's place, unless that is heard first.
  narrow,     // The same, with small packets both ways. It is heard only once one of full size has come.
  probe,      // It only knocks, to show that the node runs. One that has been answered is used again.
};

// The connections to the nodes.
class Port {
 public:
  virtual ~Port() = default;
  // Frames put here go to the node after this pump, over a new connection if there is none.
  virtual Bytes& outbox(NodeId node) = 0;
  virtual void redial(NodeId node, Dial purpose) = 0;
  // Closes the connection at once, so that the node's machine drops what it has yet to send.
  virtual void hang_up(NodeId /*node*/) {}
  // A job that a person waits for is whole.
  virtual void on_timed(const Phases& /*phases*/) {}
};

struct Peer {
  static constexpr float kFullWeight = 2;

  NodeId id = 0;
  bool down = false;     // Its connection was refused or broke, and it has not answered since.
  bool silent = false;   // It has left a probe unanswered for a while.
  bool avoided = false;  // Its work was given to other holders, and it has sent nothing since.
  bool leaving = false;  // It has said, on its present connection, that it will soon stop.
  float staying = 1;     // From then on, the part of its share that it still gets.
  // Below 1, it gets only that part of the units that prefer it. The slack above 1 absorbs a lone delay.
  float weight = kFullWeight;
  float mean_lag_percent = 0;              // As the node last told it. It fades.
  float usual_lag_percent = 0;             // That of sound nodes, by which it is judged.
  float shared_weight = 1;                 // Like `weight`, but from that, and so the same for all clients.
  std::optional<std::uint8_t> untold_lag;  // In percent. The next ask tells it.
  Duration cut_at{};                       // On the listening clock: when it last lost weight.
  bool slow_disks = false;                 // They have cost it weight, which it has yet to regain.
  std::optional<std::uint8_t> stolen_percent;  // Of its machine's time, as it last said.
  float load = 0;                          // The busy part of its time, as it last said.
  double disk_wait_ms = 0;                 // The longest that its disks have lately kept an ask. It fades.
  double queue_ms = 0;                     // The same for its thread's other work.
  wire::Revision revision = 0;

  Time first_probed_at;
  Duration first_probed_clock{};  // The same on the listening clock.
  Time heard_at;
  Time asked_at;
  Time answered_at;               // Some ask.
  Time alive_at;                  // It ran at this time or later. Its bytes can take long to be heard.
  std::optional<Time> probed_at;  // The first probe that it has not answered.
  Duration probe_took{};          // The last that it did answer.
  std::optional<Time> lost_at;  // The first break of its connection since it last did work, or stood a while.
  Time dialled_at;
  Time knocked_at;
  Time queued_at;          // When it last had a handshake of this client's in its queue.
  Time gave_copy_at;       // When it last answered a search with an extent.
  bool refused = false;    // The latest attempt to connect has ended.
  bool bystander = false;  // A job that had no other need of it has searched it.
  bool choked = false;     // Its last connection greeted, and fell silent before any byte of an answer.
  bool mid_handshake = false;
  bool mid_frame = false;          // The bytes that were last heard did not end a frame.
  std::optional<Error> own_fault;  // Why it is down, if this process or its token is at fault.
  // The bytes of the frames that its connection has brought, if that took the place of a silent one.
  std::optional<std::size_t> successor_bytes;

  [[nodiscard]] bool in_reach() const { return !down && !silent; }
  [[nodiscard]] bool yet_to_greet() const { return heard_at == Time() && first_probed_at != Time() && !down; }
  // The address of a node that was lost may be another cluster's by now.
  [[nodiscard]] bool bars_token(const Error& reason) const {
    return reason.code == Code::denied && !(bystander && heard_at == Time());
  }
  [[nodiscard]] bool yet_to_admit() const { return queued_at > heard_at; }
  [[nodiscard]] double wait_ms() const { return std::max(disk_wait_ms, queue_ms); }
  [[nodiscard]] float share() const {
    return avoided || silent ? 0 : std::min({weight, shared_weight, leaving ? staying : 1});
  }
  void note_lag(std::uint8_t percent) { untold_lag = std::max(untold_lag.value_or(0), percent); }
  void set_mean_lag(float percent) {
    shared_weight = weight_for(mean_lag_percent = percent, usual_lag_percent);
  }
};

class Peers {
 public:
  static constexpr Duration kSilence = 300ms;  // From a probe until the node counts as silent.

  explicit Peers(Port& port) : port_(port) {}

  // The reference stays valid.
  Peer& operator[](NodeId id) {
    const auto found = index_.find(id);
    return found != index_.end() ? *found->second : add(id);
  }

  void set_round_trip(Duration round_trip) { round_trip_ = round_trip; }
  // As UploadWindow::busy_since.
  void set_uploading_since(Time time) { uploading_since_ = time; }
  void on_heard(Peer& peer, Time now);
  static void on_alive(Peer& peer, Time at) { peer.alive_at = std::max(peer.alive_at, at); }
  void on_stolen(Peer& peer, std::uint8_t percent);
  void on_pong(Peer& peer, const wire::Pong& pong, Time now);
  void on_queued(Peer& peer, Time now);
  void on_handshake(Peer& peer, Time now);
  void on_lost(Peer& peer, const Error& reason, Time now);
  // An ask ended, by its last answer or by being given to other holders. The times are of listening. A node
  // that lags or is loaded far beyond the others loses weight. `held` is the time that it kept the ask.
  void on_ask_ended(Peer& peer, Duration sent, Duration ended, std::optional<Duration> held);
  // Answers came, which the node's disks had kept for `read`, and its other work for `queued`.
  void on_answers(Peer& peer, float load, Duration read, Duration queued);
  // This process was idle or not reading, so silence before now proves nothing.
  void on_waking(Time now) { awake_since_ = gap_ended_at_ = now; }
  // It was paused or busy until now. That much of any silence proves nothing, and the rest still counts.
  void on_gap(Time began, Time now, Duration excused);

  void ping(Peer& peer, Time now);
  // Pings the node, unless it already owes an answer to a probe.
  void probe(Peer& peer, Time now);
  // Starts again on a new connection.
  void reconnect(Peer& peer, Time now);
  // Whether bytes that are arriving now were written long ago.
  [[nodiscard]] bool backlogged(Time now) const { return now - backlogged_at_ < kSilence; }
  // Whether nothing that the node has written lately has come, though it was sent an ask at `sent_at`.
  [[nodiscard]] bool is_behind(const Peer& peer, Time sent_at, Time now) const;
  // For a node that a waiting request may yet need. Probes it unless it has lately shown that it runs, and
  // returns whether the request has given it up.
  bool watch(Peer& peer, const Deadline& deadline, Time now);
  // Lets weights recover, and tries the nodes that are out of reach again, more often if they are `needed`.
  void advance(Time now, Duration clock, Duration passed, bool needed);

  // The part of a crowd's work that the node can bear, by what its host steals. A jump needs spare time, of
  // which lags and loads show nothing until it is too late. All clients agree on it, and it changes slowly.
  [[nodiscard]] float capacity(const Peer& peer) const;
  // How long the node has left a probe unanswered.
  [[nodiscard]] Duration silence(const Peer& peer, Time now) const {
    return peer.probed_at ? now - std::max(*peer.probed_at, awake_since_) : Duration{};
  }
  // Whether `other` has answered since `peer` was probed, by a margin that chance does not explain. Probes it
  // to find out.
  bool outpaces(Peer& other, const Peer& peer, Time now);
  // Work that moves has to be read and cached a second time. So a wait justifies that only if it is far
  // longer than the waits at the nodes that the work would go to. Otherwise moves would feed the overload.
  [[nodiscard]] static bool worth_moving(Duration waited, double wait_ms);
  // Whether a request must no longer wait for the node.
  [[nodiscard]] bool given_up(const Peer& peer, const Deadline& deadline, Time now) const;

  // Until then a node has reason to be slow, and its proof takes so long that it cannot begin with a late
  // request. So `advance` probes the nodes meanwhile, and must be called.
  [[nodiscard]] Time busy_until() const;
  [[nodiscard]] Duration round_trip() const { return round_trip_; }
  [[nodiscard]] std::size_t out_of_reach() const { return out_of_reach_; }
  // Rises whenever a node leaves or comes back into reach.
  [[nodiscard]] std::uint64_t changes() const { return changes_; }
  // Recent means over all nodes: of an ask's whole wait, and of its time outside the node.
  [[nodiscard]] Duration usual_wait() const { return usual_wait_; }
  [[nodiscard]] Duration usual_transit() const { return usual_transit_; }

 private:
  Peer& add(NodeId id);
  [[nodiscard]] double mean_load() const {
    return total_load_ / static_cast<double>(std::max(peers_.size(), 1UZ));
  }
  [[nodiscard]] float usual_lag_percent() const;
  [[nodiscard]] double others_wait_ms(const Peer& peer) const;
  [[nodiscard]] bool may_yet_greet(const Peer& peer, const Deadline& deadline, Time now) const;
  // The time from which the request has waited for the node to show that it runs.
  [[nodiscard]] Time unproven_since(const Peer& peer, const Deadline& deadline) const {
    return std::max({peer.alive_at, deadline.asked_at, gap_ended_at_});
  }
  // The least time from a probe to its answer. A first probe must connect.
  [[nodiscard]] Duration travel(const Peer& peer) const {
    return peer.yet_to_greet() && !peer.mid_handshake ? 2 * round_trip_ : round_trip_;
  }
  void redial(Peer& peer, Time now, Dial purpose);
  void set_reach(Peer& peer, bool down, bool silent);

  Port& port_;
  std::deque<Peer> peers_;
  boost::unordered_flat_map<NodeId, Peer*> index_;
  std::size_t out_of_reach_ = 0;
  std::uint64_t changes_ = 0;
  Time awake_since_;
  Time heard_at_;  // Any node.
  Time gap_ended_at_;
  Time held_up_at_;   // The same, but not counting idleness.
  Duration clock_{};  // The listening clock.
  Duration round_trip_{};
  Time uploading_since_ = Time::max();
  Time long_queue_at_;  // Some node last told of one.
  Time backlogged_at_;  // Some node's bytes were long on their way, so a silent one's may be too.
  double total_load_ = 0;
  int total_stolen_percent_ = 0;
  int told_stolen_ = 0;  // The nodes that count in that.
  Duration usual_wait_ = kSilence / 8;  // A guess that is safe for a new client's handshakes.
  Duration usual_transit_ = usual_wait_;
};

}  // namespace microtome::flow
