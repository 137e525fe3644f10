// One client's view of which nodes answer. It has no sockets and no clock of its own.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <memory>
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

    bool greeted = false;
    bool pinged = false;
    Duration silence{};
    Duration unpinged_for{};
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

  explicit Health(Port& port) : port_(port) {}

  // The reference stays valid.
  Node& node(NodeId id) {
    const auto found = nodes_.find(id);
    return found != nodes_.end() ? *found->second : add(id);
  }
  [[nodiscard]] std::size_t size() const { return nodes_.size(); }

  // Bytes came from the node. True if that brings it back.
  bool heard(Node& node, Time now);
  // Bytes of a handshake came. They do not bring the node back, but the connection is worth waiting for.
  void stirred(Node& node, Time now);
  static void ponged(Node& node) { node.pinged = false; }
  void lost(Node& node, Time now);
  // Pings the node, so that its silence goes on counting if others answer in its place.
  void doubt(Node& node, Time now);

  // Whether silence means anything now. It does not while replies queue on this client's own link, or in a
  // rush of new clients.
  [[nodiscard]] bool can_hear(Time now) const { return now >= crowded_until_; }
  // How many nodes are not up.
  [[nodiscard]] std::size_t absent() const { return absent_count_; }
  // False if every node that is up has its whole share.
  [[nodiscard]] bool any_warming() const { return any_warming_; }
  [[nodiscard]] bool any_silent() const { return silent_count_ > 0; }

  // Caps the patience with silence, though not below the least, for a request that is short of time.
  void hurry(Duration patience);

  // Adds `listened` to the silence of the nodes that owe answers, and returns those that it gives
  // up on. Probes the nodes that are not up, more often if a request is `waiting` for one.
  std::vector<Node*> advance(Time now, Duration passed, Duration listened, bool waiting);

 private:
  Node& add(NodeId id);
  void set_state(Node& node, State state, Time now);
  [[nodiscard]] Duration patience(const Node& node) const;
  void probe(Node& node, Time now, bool waiting);

  Port& port_;
  boost::unordered_flat_map<NodeId, std::unique_ptr<Node>> nodes_;
  std::size_t silent_count_ = 0;
  std::size_t absent_count_ = 0;
  bool any_warming_ = false;
  Duration most_patience_ = kMostPatience;
  double usual_silence_ms_ = 10;  // Tracks about the 98th percentile.
  NodeId last_lagging_ = kAnyNode;
  Time lagged_at_;
  Time prompt_at_;
  Time crowded_until_;
  std::size_t late_handshakes_ = 0;  // Each before the last one's `rush_until_`.
  Time rush_until_;
};

}  // namespace microtome::flow
