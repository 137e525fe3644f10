// A whole site on a simulated clock: many viewers, each with the production Gather, and many nodes, each with
// the production sessions, popularity counts and loans. Placement, plans and the benchmark's traces are the
// real ones too. Threads, links, handshakes and disks are queues that charge for their work. Caches start
// empty and never fill. A tile's bytes are only counted, but it carries a mark of its version and extent.
#pragma once

#include <deque>
#include <map>

#include "bench/motion.h"
#include "flow/gather.h"
#include "flow/sim_host.h"
#include "ops/version.h"

namespace microtome::flow {

// The defaults are those of the 240 test machines in journal/the-full-size.md.
struct SiteOptions {
  std::uint64_t seed = 1;
  NodeId nodes = 240;
  std::uint32_t viewers = 400;
  std::uint32_t threads = 4;  // Of a node.
  double node_bytes_per_s = 245e6;
  double viewer_bytes_per_s = 450e6;
  double disk_bytes_per_s = 150e6;  // Each of a node's eight.
  Duration handshake = 3ms;         // At each end.
  bool viewers_connected = true;
  bool nodes_connected = false;  // To their usual lenders, as they are after some seconds of viewers.
  std::uint32_t width = 2560;    // Of a slice, whose height is four fifths of that.
  // If not 0, so many nodes share each link, which is a tunnel: it is as busy receiving a loan as sending
  // one.
  NodeId nodes_per_tunnel = 0;
  Duration message_time{};  // What a node's link spends on each message, besides its bytes.
  Duration caller_time =
      30us;  // What a caller spends on each message that it receives, and the ask before it.
  Duration
      first_contact{};  // The mean further delay of a first connection between two nodes. It is exponential.
  double stolen =
      0;  // The part of its time that the median machine is paused. The worst lose four times that.
  Duration pause = 10ms;  // The median one.
  // If not 0, the hosts are shifting ones, which take so many times as much as the measured ones did.
  double slow_machines = 0;
  std::size_t copies = 2;
  bool whole_cubes = true;
  bool by_cubes = false;  // Viewers ask for whole cubes, as they do for thin slices. Otherwise as for slabs.
  bool spreads = true;
  bool supersedes = false;  // As people's viewers do. Otherwise every slice is wanted, however late.
  // One extent of a huge scan stands for the square of this many, at their cost, which makes a run quicker.
  std::uint32_t coarseness = 1;

  // From `crowd_from` until `crowd_until`, so many of three viewers in four follow one plane.
  std::uint32_t crowd = UINT32_MAX;
  bool declared = false;                 // They say how many they are.
  std::optional<std::uint32_t> claimed;  // They say this instead.
  bool classes = false;                  // They are four classes, as in the benchmark's variant.
  bool crowd_on_ct = false;   // A magnified 512 x 512 x 600, in place of the most popular huge scan.
  double ct_step = 0.2;       // Voxels a pixel.
  double crowd_cut_cost = 1;  // Over that of other slices.
  Duration crowd_from = 750ms;
  Duration crowd_until = 1h;
  Duration length = 10s;
};

class SimSite {
 public:
  // One request of the trace.
  struct Outcome {
    Duration asked_at{};
    bool of_crowd = false;  // Its viewer is in the crowd, while there is one.
    std::optional<Duration> wait;
    std::optional<Error> error;
    std::uint32_t nodes = 0;
    Phases phases;
  };
  // Of all nodes, so far.
  struct Totals {
    Duration cpu{};
    std::size_t disk_reads = 0;
    std::size_t messages = 0;
    std::size_t pings = 0;
    std::size_t borrowed = 0;
    std::size_t dealt = 0;       // Extents asked of caching nodes.
    std::size_t declined = 0;    // Of those, for want of a crowd.
    std::size_t handshakes = 0;  // Between nodes.
  };

  explicit SimSite(const SiteOptions& options);
  ~SimSite();

  void run_until(Duration time);

  void kill(NodeId id);
  void freeze(NodeId id);
  void clear_caches();
  // Nodes no longer hear one another. Viewers still reach all of them.
  void cut_nodes_apart() { apart_ = true; }
  // From now on, a byte of every so many frames between nodes is changed.
  void damage_loans(std::uint32_t one_in) { damage_one_in_ = one_in; }
  // The crowd's scan gets a new version, which each viewer learns of within half a second.
  void replace_scan();

  // The node that holds most first copies of the crowd's plane, and the holders of one extent of those.
  [[nodiscard]] Holders busiest_holders() const;
  [[nodiscard]] NodeId busiest_borrower() const;
  void dump();
  int lag_of(NodeId id) const;
  [[nodiscard]] double stolen_from(NodeId id) const;
  // Of the requests that were made in that span. A failed, dropped or unfinished one counts as an hour.
  [[nodiscard]] double wait_ms(double quantile, bool of_crowd, Duration from, Duration until) const;

  std::vector<Outcome> outcomes;
  Totals totals;

 private:
  struct Thread;
  struct Caller;
  struct Node;
  struct Connection;
  struct Viewer;
  class SliceJob;
  class PieceLeaf;
  using Cubes = boost::unordered_flat_map<ExtentId, std::vector<ExtentId>>;  // The extents of each name.
  using Step = std::move_only_function<void()>;
  struct Event {
    Time time;
    std::uint64_t order = 0;
    std::size_t step = 0;

    auto operator<=>(const Event&) const = default;
  };
  struct Scan {
    ops::Version version;
    ops::Version successor;
    Time replaced_at;
  };

  void make_trace();
  [[nodiscard]] SimHost draw_host(SimHost::Theft theft);
  [[nodiscard]] std::vector<NodeId> members() const;
  [[nodiscard]] bool in_crowd(std::uint32_t viewer) const;
  [[nodiscard]] ops::Version make_version(const std::string& name, const Dims& dims);
  void at(Time time, Step step);
  void ask(const bench::Request& request);
  [[nodiscard]] Duration latency() { return 800us + (random_.below(400) * 1us); }
  [[nodiscard]] std::uint32_t coarseness_of(const ops::OpenVersion& version) const {
    return version.record.info.name == "ct" ? 1 : options_.coarseness;
  }
  [[nodiscard]] std::uint32_t weight_of(const ops::OpenVersion& version) const {
    return coarseness_of(version) * coarseness_of(version);
  }

  static constexpr Time kStart = Time(1h);

  const SiteOptions options_;
  bench::Random random_;
  bench::Random hosts_;
  Time now_ = kStart;
  std::map<std::string, Scan> scans_;
  boost::unordered_flat_map<VersionId, ops::Version> versions_;
  std::string crowd_scan_;
  SliceRequest crowd_plane_;
  std::vector<bench::Request> trace_;
  std::map<std::size_t, std::shared_ptr<const Cubes>> cubes_;  // Of each unfinished line of that.
  std::vector<std::unique_ptr<Node>> nodes_;
  std::vector<std::unique_ptr<Viewer>> viewers_;
  std::vector<std::unique_ptr<Connection>> connections_;  // Closed ones too.
  std::vector<Event> events_;                             // A heap.
  std::vector<Step> steps_;
  std::vector<std::size_t> free_steps_;
  std::uint64_t next_event_ = 0;
  bool apart_ = false;
  std::uint32_t damage_one_in_ = 0;
};

}  // namespace microtome::flow
