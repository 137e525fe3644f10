// The production Gather and the production sessions of the nodes, on a simulated network, disks and clock.
// They run an operation that only this file knows: each extent's answer starts with its number.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <optional>
#include <random>
#include <set>

#include "flow/gather.h"
#include "node/tile_session.h"

namespace microtome::flow {

// What a simulated job saw.
struct Record {
  std::vector<ExtentId> extents;
  std::map<ExtentId, int> merges;
  std::set<ExtentId> tiles;  // The extents that came by themselves.
  int pieces = 0;
  std::size_t traced_extents = 0;
  std::optional<Result<>> outcome;
  int finishes = 0;
  int steps = 0;
  std::size_t begun_as = 0;  // 1 for the first job that began.
  Time started;
  Time ended;
  Stats stats;
};

class SimCluster : public Port {
  struct Connection;

 public:
  static constexpr std::size_t kTileBytes = 1024;

  struct Node {
    bool dead = false;                        // Refuses connections.
    bool frozen = false;                      // Or cut off: what is sent either way waits.
    bool empty = false;                       // Lacks every extent.
    std::function<bool(ExtentId)> has_spare;  // Otherwise it has only its share.
    std::function<bool(ExtentId)> has_lost;
    bool slow_disk = false;
    Duration decline_time{};        // Between one read that it declines and the next.
    bool full_disk = false;         // Its queue has no room for any read.
    bool hung_disk = false;         // Answers pings and nothing else.
    Duration read_time{};           // Reads queue, one after another. Pings do not wait for them.
    std::size_t cache_extents = 0;  // If not 0, only what is not among so many recent extents is read.
    Duration dial_delay{};          // A new connection passes nothing for so long, as after lost packets.
    bool drops_large = false;       // Its path loses long packets, and each holds up its connection for good.
    bool drops_small = false;       // So it does those of a narrow connection, unless they are nearly empty.
    Time lobby_busy_until;          // Till then new connections wait in its queue, and are told so.
    Duration turn_wait{};           // Before each turn, for other clients' work. Pings do not wait for it.
    wire::Revision revision = wire::kRevision;
    double load = 0;
    std::uint8_t stolen_percent = 0;
    std::unique_ptr<MeanLag> mean_lag = std::make_unique<MeanLag>();
    std::size_t asked = 0;  // Extents.

    std::size_t reads = 0;  // Into the cache.
    std::ptrdiff_t pins = 0;

    struct Cached {
      std::size_t used = 0;
      Time ready_at;
    };
    std::map<ExtentId, Cached> cache;
    std::size_t look_ups = 0;
    Time disk_free_at;
    Time declined_at;
    Bytes outbox;
    std::vector<std::shared_ptr<Connection>> connections;  // The first carries the asks.
    std::vector<std::function<void()>> held;
    std::vector<std::function<void()>> hung;

    // Returns when the extent is in the cache.
    Time look_up(ExtentId extent, Time now);
    [[nodiscard]] bool connected() const { return !connections.empty(); }
  };

  SimCluster(std::uint64_t seed, std::size_t count, std::size_t window_bytes = 4 * kMiB);
  ~SimCluster() override;

  [[nodiscard]] ExtentId unit_of(ExtentId extent) const { return extent / std::max(cube_extents, 1U); }
  [[nodiscard]] Holders holders(ExtentId extent) const {
    const std::uint64_t hash = mix64(unit_of(extent) + 1);
    const std::uint64_t stripe = mix64(extent) % stripes;
    const auto first = static_cast<NodeId>(hash % ids_.size());
    const auto other = [&](std::uint64_t step) {
      return static_cast<NodeId>((first + 1 + (((hash >> 32) + stripe + step) % (ids_.size() - 1))) %
                                 ids_.size());
    };
    return {first, other(0), copies == 3 ? other(1) : kAnyNode};
  }

  // `spent` has passed since the user asked.
  std::pair<JobId, std::shared_ptr<Record>> start(ExtentId first, std::size_t count, Duration spent = {});
  void kill(NodeId id);
  void thaw(NodeId id);
  // The node's present connection passes nothing for so long, as in TCP's back-off. New ones work.
  void stall_connection(NodeId id, Duration span);
  // The node fails the last ask that it was sent.
  void refuse_asks(NodeId id, const Error& error);

  void run_for(Duration span);
  // The client is too busy to look at its sockets until the end of the span.
  void run_blind(Duration span);

  Bytes& outbox(NodeId node) override;
  void redial(NodeId node, Dial purpose) override { to_dial_.emplace_back(node, purpose); }
  void hang_up(NodeId node) override {
    nodes[node].outbox.clear();
    close_all_but(node, nullptr);
  }

  std::mt19937_64 random;
  std::vector<Node> nodes;
  Gather gather;
  Time now = Time(1h);
  // The replies of all nodes share one link. Each connection has its own queue, and they take turns.
  double link_bytes_per_s = 1e9;
  std::optional<double> uplink_bytes_per_s;  // All that the client sends waits in one queue for it.
  Duration one_way{};
  int copies = 2;
  std::uint32_t cube_extents =
      0;                      // If not 0, so many in a row have one first holder, and are asked for as one.
  std::uint32_t stripes = 1;  // Of such a cube's later copies.
  bool slow_start = false;  // A connection sends ten packets in its first round trip, and then twice as many.
  bool kernels_run = false;       // What a node wrote before it froze still arrives.
  int handshake_round_trips = 0;  // Before the hello: 2 with TCP and TLS.
  std::size_t dials = 0;
  std::size_t sent_bytes = 0;
  std::size_t narrow_dials = 0;
  std::size_t read_ahead = 0;  // Extents, by all nodes.
  // These are of the jobs that are started.
  std::size_t extents_ahead = 0;
  bool salvaging = false;
  std::function<void(Job&)> prepare;
  bool out_of_memory = false;  // For any merge.
  wire::Revision needs = 0;
  int own_steps = 0;  // To plan, to catch up with the first merge, and to complete.

 private:
  class SimJob;

  void pump();
  void step();
  void dial(NodeId id, Dial purpose = Dial::successor);
  void greet(Connection& connection);
  void close_all_but(NodeId id, const Connection* kept);
  void transmit();
  void receive(Connection& connection, ByteView bytes);
  Duration delay() { return one_way + 100us + random() % 2000 * 1us; }

  std::vector<NodeId> ids_;
  std::size_t jobs_begun_ = 0;
  std::multimap<Time, std::function<void()>> events_;
  std::vector<NodeId> unflushed_;
  std::vector<std::pair<NodeId, Dial>> to_dial_;
  std::deque<std::shared_ptr<Connection>> sending_;
  Time uplink_free_at_;
  bool transmitting_ = false;
  bool news_ = false;  // The client has read something since its last pump.
  bool blind_ = false;
  std::vector<std::function<void()>> unread_;  // While blind.
};

}  // namespace microtome::flow
