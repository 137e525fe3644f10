// What happened in a run, in milliseconds on the trace's clock.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bench/scenario.h"

namespace microtome::bench {

// What an operation returned.
struct Outcome {
  double start_ms = 0;
  double end_ms = 0;
  std::string status;  // "ok", or an error's name.
  std::string message;
  std::uint64_t version = 0;
  std::uint32_t crc32 = 0;  // Of a slice's pixels, or of the voxels that an audit read.
  // Set by `verify`: the phantom that this version holds, and what `crc32` must be for it.
  std::uint32_t reference_seed = 0;
  std::optional<std::uint32_t> reference_crc32;

  [[nodiscard]] bool ok() const { return status == "ok"; }
  [[nodiscard]] bool exact() const { return reference_crc32 == crc32; }
  void set_error(const Error& error);
};

struct SliceRecord : Outcome {
  std::size_t line = 0;  // Of the trace.
  std::uint32_t level = 0;
  SliceStats stats;
  std::uint32_t coarsening = 1;  // As in Slice.

  // A coarse picture came in its place. That is checked too, but is never on time.
  [[nodiscard]] bool coarse() const { return ok() && coarsening > 1; }
  // A newer request of its viewer took its place.
  [[nodiscard]] bool dropped() const { return status == "superseded"; }
};

// The status of an event that whoever operates the cluster was seen to make happen.
inline constexpr std::string_view kLeftToOperator = "operator";

struct EventRecord : Outcome {
  Event event;
  double cpu_s = 0;         // Of an ingest's process.
  double read_mb = 0;       // The voxels that a bulk read got.
  double stolen_share = 0;  // Of a steal's time, that for which its node was paused.

  [[nodiscard]] bool happened() const { return ok() || status == kLeftToOperator; }
};

// Says so if the record is of a fault in a node that did not take effect. The run then shows nothing about
// it.
std::optional<std::string> missed_fault(const EventRecord& record);

struct ClientMachine {
  std::string share;        // Of the viewers, such as "3/54".
  double stolen_share = 0;  // Of its processors' time, what its host gave to others.
};

// Spent between the end of the warm-up and the last slice.
struct Usage {
  double seconds = 0;
  double node_cpu_s = 0;
  double catalog_cpu_s = 0;  // Known only for a local cluster.
  double client_cpu_s = 0;
  double crc_cpu_s = 0;  // Part of the clients'.
  double disk_reads = 0;
  double disk_read_bytes = 0;
  double disk_busy_share = 0;  // The mean over the disks.
  double busiest_disk_share = 0;
  double node_peak_memory_mb = 0;
  unsigned client_cores = 0;
  std::vector<ClientMachine> client_machines;  // Those that have viewers.
};

struct History {
  std::vector<SliceRecord> slices;  // By line.
  std::vector<EventRecord> events;  // By start.
  Usage usage;

  // Takes in another share's history.
  void add(History other);
};

// history.jsonl holds the slices and ingests, and events.jsonl the other events and the usage.
Result<> save_history(const History& history, const Path& folder);
Result<History> load_history(const Path& folder);

// The same lines in one compressed file, for a share.
Result<> save_part(const History& history, const Path& file);
Result<History> load_part(const Path& file);

}  // namespace microtome::bench
