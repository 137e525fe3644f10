// A benchmark's input: the cluster, its scans, the events and the viewers' requests.
// benchmarks/README.md describes the files.
#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <vector>

#include "base/files.h"
#include "base/json.h"
#include "base/types.h"
#include "microtome/slice.h"
#include "store/store.h"

namespace microtome::bench {

inline constexpr double kNoLimit = std::numeric_limits<double>::infinity();

// One version's content.
struct Phantom {
  std::string name;
  Dims dims{};
  std::uint32_t seed = 0;

  [[nodiscard]] double bytes() const { return 2.0 * dims[0] * dims[1] * dims[2]; }
};

enum class Action : std::uint8_t {
  ingest,
  rm,
  audit,  // A new client reads the whole scan.
  slow_disk,
  fill_disks,  // The node's disks have no room.
  free_disks,
  fail_reads,  // Every read of the node's disks fails.
  mend_reads,
  kill,
  stop,  // SIGTERM, as for an upgrade.
  restart,
  pause,
  resume,
  steal,  // The node is paused again and again, as by a busy host, and runs for `speed` of the time.
  cut,    // Drops the packets that the node sends; unless `one_way`, also those that it is sent.
  heal,
  flip_bits,
  rot_blobs,  // Flips a bit in some blobs, which nothing notices until they are read.
  wipe,       // These three need the node to be dead.
  snapshot,
  roll_back,
  kill_all,
  restart_all,  // Every node except `node`, if one is given.
  await_repair,
  check_repaired,  // These two compare the cluster with what is on its disks.
  check_reachable,
  stall_viewer,
  throttle_viewer,
  bulk_read,  // Another client reads random boxes as fast as it can.
  mark,       // Does nothing. Names a moment to score, such as the start of a crowd in the trace.
};

std::string_view action_name(Action action);
bool names_node(Action action);
inline bool changes_disk_model(Action action) {
  return action >= Action::slow_disk && action <= Action::mend_reads;
}

struct Event {
  double t_ms = 0;
  Action action = Action::mark;
  std::string label;  // Optional. Names the event in the summary.
  Phantom scan;
  NodeId node = kAnyNode;
  std::uint32_t disk = 0;
  double speed = 1;
  std::uint32_t viewer = 0;
  double for_ms = 0;  // Of a stall, a steal or a bulk read. Then an ingest is killed, and a check fails.
  double mb_per_s = kNoLimit;
  bool one_way = false;
  bool hold = false;  // Later events wait until this one is done, and keep their spacing.
};
void to_json(Json& out, const Event& event);
void from_json(const Json& in, Event& event);

struct Request {
  double t_ms = 0;
  std::uint32_t viewer = 0;
  std::string scan;
  SliceRequest plane;
  std::string motion;     // Optional. Slices are also scored by motion.
  std::uint8_t view = 0;  // As in SliceOptions. A viewer behind a gateway has only one.
};

struct Scenario {
  std::uint32_t nodes = 0;
  std::uint32_t disks_per_node = 1;
  std::uint32_t racks = 0;  // If not 0, node k is in rack 1 + k mod `racks`.
  store::Throttle disk;
  bool computed_disks = false;  // The initial scans are then planted, and not ingested. See planting.h.
  std::uint32_t cache_mb_per_node = 256;
  unsigned threads_per_node = 0;   // 0 shares out the machine's cores.
  Json settings = Json::object();  // For `cluster.settings`, if the run makes the cluster.
  double warmup_ms = 0;
  bool open_late = false;  // A viewer's first slice of each scan has to open it.
  bool coarsens = false;   // Viewers take coarse pictures in a surge, as WhenBusy::coarsen.
  // Viewers from this number up connect only at their first request.
  std::optional<std::uint32_t> connect_late_from;
  double network_mbit_per_s = 0;  // If not 0, all processes share one link of this speed during the trace.
  std::vector<Phantom> scans;
  std::vector<Event> events;  // In time order.
  std::vector<Request> trace;

  [[nodiscard]] double end_ms() const { return trace.empty() ? 0 : trace.back().t_ms; }
  [[nodiscard]] bool has(Action action) const;
  // Every content that `name` may have during a run.
  [[nodiscard]] std::vector<Phantom> phantoms(const std::string& name) const;
};

// The folder holds scenario.json and trace.jsonl.
Result<Scenario> load_scenario(const Path& folder);
Result<> save_scenario(const Scenario& scenario, const Path& folder);

// One of several machines that divide a benchmark. The first also makes the cluster's events happen.
struct Share {
  std::uint32_t index = 0;
  std::uint32_t count = 1;
  std::uint32_t scanners = 0;  // If any, the last so many shares make all the ingests, and have no viewers.

  static Result<Share> parse(const std::string& text);  // "3/80"
  [[nodiscard]] bool owns(std::size_t item) const { return item % (count - scanners) == index; }
  [[nodiscard]] bool has_viewers() const { return index < count - scanners; }
  // As `parse` takes it, among the shares that have viewers.
  [[nodiscard]] std::string name() const { return fmt::format("{}/{}", index, count - scanners); }
  [[nodiscard]] bool leads() const { return index == 0; }
};

}  // namespace microtome::bench
