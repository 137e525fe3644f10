#include "bench/variants.h"

#include <algorithm>
#include <array>

#include "bench/overload.h"
#include "bench/slow_machines.h"

namespace microtome::bench {
namespace {

constexpr double kQuietMs = 5000;  // After the warm-up, to compare the variants with.
constexpr double kUndoBeforeNextMs = 2000;
constexpr double kSlowViewerMbPerS = 1.25;
constexpr double kGigabitMbPerS = 125;
constexpr double kReingestMbPerS = 85;  // Only to guess how long the trace must be.

// One variant's turn, from `start_ms`.
struct Turn {
  const Recipe& recipe;
  Scenario& scenario;
  Audience& audience;
  Random& random;
  std::string name;
  double start_ms;
  double gap_ms;
  bool last;
  NodeId node;

  [[nodiscard]] double undo_ms() const { return last ? kNoLimit : start_ms + gap_ms - kUndoBeforeNextMs; }

  // The viewers who come in a surge or a ramp.
  [[nodiscard]] std::uint32_t newcomers() const {
    return std::max(recipe.peak_viewers.value_or(4 * audience.viewers), audience.viewers) - audience.viewers;
  }

  void mark(double t_ms, const char* label) {
    scenario.events.push_back({.t_ms = t_ms, .action = Action::mark, .label = label});
  }
  void begin(Event event) {
    event.t_ms = start_ms;
    event.label = name;
    scenario.events.push_back(event);
  }
  void undo(Event event) {
    event.t_ms = undo_ms();
    if (!last) scenario.events.push_back(event);
  }
  // The variant takes a second turn, which is scored apart.
  void then(Action action, const std::string& label) {
    start_ms += gap_ms;
    name = label;
    begin({.action = action, .node = node});
  }
};

void slow_disk(Turn& turn, double speed) {
  const std::uint32_t disk = turn.random.below(turn.scenario.disks_per_node);
  turn.begin({.action = Action::slow_disk, .node = turn.node, .disk = disk, .speed = speed});
  turn.undo({.action = Action::slow_disk, .node = turn.node, .disk = disk});
}

Crowd& crowd(Turn& turn, bool one_plane) {
  turn.begin({.action = Action::mark});
  return turn.audience.crowds.emplace_back(turn.start_ms, turn.undo_ms(), one_plane);
}

void classes(Turn& turn) {
  turn.begin({.action = Action::mark});
  const Crowd all{.start_ms = turn.start_ms, .end_ms = turn.undo_ms(), .one_plane = true, .declared = true};
  std::ranges::copy(classes_of(all, turn.audience.viewers), std::back_inserter(turn.audience.crowds));
}

// One viewer in ten: stalled and slow in turn.
void stalled_viewers(Turn& turn) {
  const double for_ms = turn.last ? 20'000 : turn.undo_ms() - turn.start_ms;
  for (std::uint32_t viewer = 0; viewer < turn.audience.viewers; viewer += 10) {
    if (viewer % 20 == 0) {
      turn.begin({.action = Action::stall_viewer, .viewer = viewer, .for_ms = for_ms});
    } else {
      turn.begin({.action = Action::throttle_viewer, .viewer = viewer, .mb_per_s = kSlowViewerMbPerS});
      turn.scenario.events.push_back(
          {.t_ms = turn.start_ms + for_ms, .action = Action::throttle_viewer, .viewer = viewer});
    }
  }
}

void gigabit_viewer(Turn& turn) {
  const std::uint32_t viewer = turn.audience.viewers - 1;
  turn.begin({.action = Action::throttle_viewer, .viewer = viewer, .mb_per_s = kGigabitMbPerS});
  turn.undo({.action = Action::throttle_viewer, .viewer = viewer});
}

void kill(Turn& turn) {
  turn.begin({.action = Action::kill, .node = turn.node});
  if (!turn.last) turn.then(Action::restart, "cold-return");
}

void cold_return(Turn& turn) {
  turn.last = false;
  turn.name = "kill";
  kill(turn);
}

void freeze(Turn& turn) {
  turn.begin({.action = Action::pause, .node = turn.node});
  turn.then(Action::resume, "resume");
}

// The scan is the second most popular. The 5 s after the commit are scored too.
void reingest(Turn& turn) {
  Phantom scan = turn.scenario.scans.at(std::min<std::size_t>(1, turn.scenario.scans.size() - 1));
  scan.seed = turn.random.below(1U << 31);
  turn.begin({.action = Action::ingest, .scan = scan});
  if (turn.last) turn.start_ms += scan.bytes() / 1000 / kReingestMbPerS;
}

void repair(Turn& turn) {
  turn.begin({.action = Action::kill, .node = turn.node});
  turn.scenario.events.push_back({.t_ms = turn.start_ms + 1, .action = Action::await_repair});
  turn.start_ms += 60'000;
}

void hard_disks(Turn& turn) {
  turn.scenario.disk = {.mb_per_s = 180, .latency_ms = 8, .serial = true};
  turn.start_ms -= turn.gap_ms;  // It lasts throughout, and takes no turn.
}

void stop(Turn& turn) {
  turn.begin({.action = Action::stop, .node = turn.node});
  turn.then(Action::restart, "cold-return");
}

void ramp(Turn& turn) {
  constexpr std::uint32_t kSteps = 10;
  const auto arrived = [&](std::uint32_t steps) { return turn.newcomers() * steps / kSteps; };
  for (std::uint32_t step = 0; step < kSteps; ++step) {
    if (step > 0) turn.start_ms += turn.gap_ms;
    turn.mark(turn.start_ms, kRampMark);
    turn.audience.newcomers.push_back({arrived(step + 1) - arrived(step), turn.start_ms});
  }
}

// The recovery takes a turn of its own.
void surge(Turn& turn) {
  const double end_ms = turn.start_ms + (turn.recipe.surge_s * 1000);
  turn.audience.newcomers.push_back({turn.newcomers(), turn.start_ms, end_ms});
  turn.mark(std::exchange(turn.start_ms, end_ms), kSurgeMark);
  turn.mark(end_ms, kSurgeEndMark);
}

void surge_and_kill(Turn& turn) {
  const double t_ms = turn.start_ms + (turn.recipe.surge_s * 1000 / 2);
  turn.scenario.events.push_back({.t_ms = t_ms, .action = Action::kill, .label = "kill", .node = turn.node});
  surge(turn);
}

void rush(Turn& turn) {
  turn.scenario.connect_late_from = turn.scenario.connect_late_from.value_or(turn.audience.viewers);
  surge(turn);
}

// It is over by the end of the warm-up, and takes no turn.
void cold_start(Turn& turn) {
  turn.scenario.connect_late_from = 0;
  turn.scenario.warmup_ms = 2000;
  turn.audience.arrival_ms = 1000;
  turn.start_ms -= turn.gap_ms;
}

// It reads the least popular scan.
void training(Turn& turn) {
  turn.begin({.action = Action::bulk_read,
              .scan = {turn.scenario.scans.back().name},
              .for_ms = turn.gap_ms - kUndoBeforeNextMs});
}

struct Variant {
  const char* name;
  void (*add)(Turn&);
};

constexpr std::array<Variant, 22> kVariants{{
    {"slow-disk", [](Turn& turn) { slow_disk(turn, 0.2); }},
    {"very-slow-disk", [](Turn& turn) { slow_disk(turn, 0.02); }},
    {"hot-scan", [](Turn& turn) { crowd(turn, false); }},
    {"crowd", [](Turn& turn) { crowd(turn, true); }},
    {"class", [](Turn& turn) { crowd(turn, true).declared = true; }},
    {"classes", classes},
    {"stalled-viewers", stalled_viewers},
    {"gigabit-viewer", gigabit_viewer},
    {"kill", kill},
    {"cold-return", cold_return},
    {"freeze", freeze},
    {"re-ingest", reingest},
    {"repair", repair},
    {"hard-disks", hard_disks},
    {"stop", stop},
    {"ramp", ramp},
    {"surge", surge},
    {"surge-kill", surge_and_kill},
    {"rush", rush},
    {"cold-start", cold_start},
    {"training", training},
    // It lasts throughout, so `generate` adds it once the end is known.
    {kSlowMachines, [](Turn& turn) { turn.start_ms -= turn.gap_ms; }},
}};

}  // namespace

std::vector<std::string> variant_names() {
  std::vector<std::string> names(kVariants.size());
  std::ranges::transform(kVariants, names.begin(), &Variant::name);
  return names;
}

Result<double> add_variants(Scenario& scenario, Audience& audience, const Recipe& recipe, Random& random) {
  if (recipe.variants.empty()) return 0;
  double start_ms = scenario.warmup_ms + kQuietMs;
  for (const std::string& name : recipe.variants) {
    const auto* variant = std::ranges::find(kVariants, name, &Variant::name);
    if (variant == kVariants.end()) return fail(Code::invalid, "there is no variant {}", name);
    Turn turn{recipe,
              scenario,
              audience,
              random,
              name,
              start_ms,
              recipe.gap_s * 1000,
              &name == &recipe.variants.back(),
              random.below(scenario.nodes)};
    variant->add(turn);
    start_ms = turn.start_ms + turn.gap_ms;
  }
  return start_ms;
}

}  // namespace microtome::bench
