// One client's view of which nodes answer. It has no sockets and no clock of its own.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/types.h"

namespace microtome::flow {

class Health {
 public:
  enum class State : std::uint8_t {
    up,
    silent,  // It owes answers and has not sent a byte, even to a ping. Frozen, or cut off.
    down,    // Its connection was refused or broke.
  };

  static constexpr std::uint32_t kWholeShare = 256;
  static constexpr Duration kMostPatience = 350ms;

  struct Node {
    NodeId id = 0;
    State state = State::up;
    std::uint32_t owed = 0;  // Extents that it has been asked for and that are still wanted from it.
    // Of the extents that prefer it, how many in kWholeShare it gets. Less while it warms its cache.
    std::uint32_t share = kWholeShare;

    std::string shortage;  // Why it is down, if this process is at fault.

    bool greeted = false;
    bool pinged = false;
    bool stirred = false;  // A handshake has cleared its silence since it was last heard.
    bool refused = false;  // It has been down, and has not answered since. No queue explains that.
    Duration silence{};    // The part of the time since `heard_at` in which an answer was due.
    Duration unpinged_for{};
    Time heard_at;
    Time pinged_at;
    Time changed_at;  // When it last stopped or started answering.
    Time probed_at;
    Duration warm_up{};
  };

  class Port {
   public:
    virtual ~Port() = default;
    // Connects first if need be.
    virtual void ping(NodeId node) = 0;
    // Drops the connection without a report, so that the next ping makes a new one.
    virtual void hang_up(NodeId node) = 0;
  };

  // What the client has been doing since the last `advance`.
  struct Spell {
    Duration length{};
    Duration round_trip{};
    bool listening = true;    // It has read its sockets.
    bool backlogged = false;  // If its link is crowded, the queue may be of any length.
    bool wasteful = false;    // Likewise, but only pings can tell, since the queue holds no credit.
    bool stuck = false;       // A request waits for a node that is not up.
    bool lingering = false;   // A request is slow to get through the window, and may yet need any node.
  };

  explicit Health(Port& port) : port_(port) {}

  // The reference stays valid.
  Node& node(NodeId id) {
    const auto found = nodes_.find(id);
    return found != nodes_.end() ? *found->second : add(id);
  }
  [[nodiscard]] std::size_t size() const { return nodes_.size(); }

  // Bytes came from the node. True if that brings it back.
  bool heard(Node& node, Time now);
  // A node's machine accepted a connection, as a frozen node's does too.
  void dialled(Duration took, Time now);
  // Bytes of a handshake came. They do not bring the node back, but the connection is worth waiting for.
  void stirred(Node& node, Duration took, Time now);
  static void ponged(Node& node) { node.pinged = false; }
  void lost(Node& node, Time now);
  // Pings the node, so that its silence goes on counting if others answer in its place.
  void doubt(Node& node, Time now);

  // Whether replies seem to queue on this client's own link. Nodes that lag together look the same.
  [[nodiscard]] bool crowded(Time now) const { return now < crowded_until_; }
  // Whether so many nodes are late with their handshakes that silence means nothing. They are in a rush of
  // new clients, or behind a link that others fill.
  [[nodiscard]] bool in_rush(Time now) const { return now < rush_until_; }
  // Of a silent node: whether no queue that there may be now explains its silence.
  [[nodiscard]] bool is_mute(const Node& node, Time now) const;
  // How many nodes are not up.
  [[nodiscard]] std::size_t absent() const { return absent_count_; }
  // False if every node that is up has its whole share.
  [[nodiscard]] bool any_warming() const { return any_warming_; }
  // How many times a node has stopped being up.
  [[nodiscard]] std::uint64_t departures() const { return departures_; }

  // Caps the patience with silence, though not below the least, for a request that is short of time.
  void hurry(Duration patience);

  // Adds to the silence of the nodes that owe answers, and returns those that it gives up on. Probes the
  // nodes that are not up.
  std::vector<Node*> advance(Time now, const Spell& spell);

 private:
  Node& add(NodeId id);
  void set_state(Node& node, State state, Time now);
  [[nodiscard]] Duration patience(const Node& node, Time now) const;
  void probe(Node& node, Time now, bool stuck, bool deaf);

  Port& port_;
  boost::unordered_flat_map<NodeId, std::unique_ptr<Node>> nodes_;
  std::size_t silent_count_ = 0;
  std::size_t absent_count_ = 0;
  std::uint64_t departures_ = 0;
  bool any_warming_ = false;
  bool any_heard_ = false;
  Duration most_patience_ = kMostPatience;
  Duration round_trip_{};
  double usual_silence_ms_ = 10;  // Tracks about the 98th percentile.
  NodeId last_lagging_ = kAnyNode;
  Time lagged_at_;
  Time prompt_at_;
  Time crowded_until_;
  Time long_lag_until_;
  std::size_t late_handshakes_ = 0;  // Each before the last one's `next_late_by_`.
  Time next_late_by_;
  Time rush_until_;
};

}  // namespace microtome::flow
