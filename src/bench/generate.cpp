#include "bench/generate.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "bench/chaos.h"
#include "bench/motion.h"
#include "bench/planting.h"
#include "bench/slow_machines.h"
#include "bench/variants.h"

namespace microtome::bench {
namespace {

struct Preset {
  const char* name;
  std::uint32_t nodes;
  std::uint32_t disks;
  double disk_mb_per_s;
  std::uint32_t cache_mb;
  std::uint32_t viewers;
  std::array<std::uint32_t, 2> size;
  double seconds;
  double warmup_s;
  double ingest_mb_per_s;
  std::array<std::uint32_t, 2> slab;  // The width and thickness of a scan.
  double scans_gb;
  double largest_gb;
  unsigned threads = 0;
};

constexpr std::array<Preset, 7> kPresets{{
    {"small", 6, 2, 200, 128, 8, {640, 512}, 12, 2, 4, {700, 180}, 0.4, 0},
    {"tenth", 24, 8, 100, 640, 40, {2560, 2048}, 40, 5, 100, {2800, 720}, 22, 0},
    {"disk-bound", 6, 8, 100, 570, 10, {2560, 2048}, 40, 5, 25, {2800, 720}, 22, 0},
    {"archive", 24, 8, 100, 225, 20, {2560, 2048}, 40, 5, 100, {2800, 720}, 22, 0},
    {"quarter", 256, 8, 60, 1024, 107, {2560, 2048}, 30, 5, 27, {2800, 720}, 405, 60, 1},
    {"full", 240, 8, 150, 1024, 400, {2560, 2048}, 60, 10, 100, {2800, 720}, 405, 60},
    {"chaos", 6, 2, 400, 16, 6, {200, 160}, 0, 0, 0, {250, 120}, 0.045, 0},
}};

constexpr double kDiskLatencyMs = 0.2;
constexpr double kArrivalEveryMs = 4000;

Dims cube_of(double bytes) {
  const auto side = static_cast<std::uint32_t>(std::ceil(std::cbrt(bytes / 2)));
  return {side, side, side};
}

// The slabs lie across z, y and x in turn.
std::vector<Phantom> make_scans(const Preset& preset, const Recipe& recipe, Random& random) {
  const double total_bytes = recipe.scans_gb.value_or(preset.scans_gb) * 1e9;
  const double cube_bytes = recipe.largest_gb.value_or(preset.largest_gb) * 1e9;
  const auto [width, thickness] = preset.slab;
  std::vector<Phantom> scans;
  const auto add = [&](const Dims& dims) {
    scans.push_back({fmt::format("scan-{}", scans.size()), dims, random.below(1U << 31)});
    if (recipe.computed_scans > 0) scans.back() = as_computed(scans.back());
  };
  if (cube_bytes > 0) add(cube_of(cube_bytes));
  const long slabs = std::lround((total_bytes - cube_bytes) / (2.0 * width * width * thickness));
  for (long i = 0; i < slabs || scans.empty(); ++i) {
    Dims dims{width, width, width};
    dims.at(2 - (i % 3)) = thickness;
    add(dims);
  }
  return scans;
}

void add_arrivals(Scenario& scenario, double mb_per_s, double end_ms, Random& random) {
  if (mb_per_s <= 0) return;
  const Dims dims = cube_of(mb_per_s * kArrivalEveryMs * 1000);
  for (int i = 0; (i + 0.5) * kArrivalEveryMs < end_ms; ++i) {
    scenario.events.push_back({.t_ms = (i + 0.25) * kArrivalEveryMs,
                               .action = Action::ingest,
                               .scan = {fmt::format("arrival-{}", i), dims, random.below(1U << 31)}});
  }
}

}  // namespace

std::vector<std::string> scenario_names() {
  std::vector<std::string> names(kPresets.size());
  std::ranges::transform(kPresets, names.begin(), &Preset::name);
  return names;
}

Result<Scenario> generate(const Recipe& recipe) {
  const auto* preset = std::ranges::find(kPresets, recipe.scenario, &Preset::name);
  if (preset == kPresets.end()) return fail(Code::invalid, "there is no scenario {}", recipe.scenario);
  if (std::ranges::count(habit_names(), recipe.habits) == 0) {
    return fail(Code::invalid, "there are no habits called {}", recipe.habits);
  }
  Random random(recipe.seed);
  Scenario scenario{.nodes = recipe.nodes.value_or(preset->nodes),
                    .disks_per_node = preset->disks,
                    .racks = recipe.racks,
                    .disk = {recipe.disk_mb_per_s.value_or(preset->disk_mb_per_s), kDiskLatencyMs},
                    .computed_disks = recipe.computed_scans > 0,
                    .cache_mb_per_node = recipe.cache_mb.value_or(preset->cache_mb),
                    .threads_per_node = preset->threads,
                    .warmup_ms = preset->warmup_s * 1000,
                    .coarsens = recipe.coarsens,
                    .network_mbit_per_s = recipe.network_mbit_per_s,
                    .scans = make_scans(*preset, recipe, random)};
  const auto [width, height] = recipe.size.value_or(preset->size);
  if (std::min(width, height) == 0 || std::max(width, height) > 8192) {
    return fail(Code::invalid, "a viewport's sides are from 1 to 8192");
  }
  Audience audience{.viewers = recipe.viewers.value_or(preset->viewers),
                    .viewport = {width, height, recipe.step},
                    .habits = recipe.habits};

  const bool chaos = recipe.scenario == "chaos";
  const double events_end_ms = chaos ? MT_TRY(add_chaos(scenario, recipe, audience.viewers, random))
                                     : MT_TRY(add_variants(scenario, audience, recipe, random));
  audience.end_ms = recipe.seconds ? *recipe.seconds * 1000 : std::max(preset->seconds * 1000, events_end_ms);
  scenario.warmup_ms = std::min(scenario.warmup_ms, audience.end_ms / 2);
  add_arrivals(scenario, recipe.ingest_mb_per_s.value_or(preset->ingest_mb_per_s), audience.end_ms, random);
  if (std::ranges::count(recipe.variants, kSlowMachines) > 0)
    add_slow_machines(scenario, audience.end_ms, recipe.seed);
  std::erase_if(scenario.events, [&](const Event& event) { return event.t_ms > audience.end_ms; });
  std::ranges::stable_sort(scenario.events, {}, &Event::t_ms);
  scenario.trace = make_trace(audience, scenario.scans, recipe.seed);
  if (chaos) vary_requests(scenario.trace, random);
  MT_TRY(add_resting_scans(scenario.scans, recipe.computed_scans, recipe.computed_gb, random));
  return scenario;
}

}  // namespace microtome::bench
