
#include "bench/generate.h"
#include "bench/motion.h"
#include "cli/bench.h"
#include "cli/numbers.h"

namespace microtome::cli {
namespace {

Result<> generate(const Globals& globals, const bench::Recipe& recipe, const Path& out) {
  const bench::Scenario scenario = MT_TRY(bench::generate(recipe));
  MT_TRY(bench::save_scenario(scenario, out));
  const bench::Weight weight = bench::weigh(scenario);
  double gb = 0;
  for (const bench::Phantom& scan : scenario.scans) gb += scan.bytes() / 1e9;
  std::string text = fmt::format(
      "{} nodes, {} scans of {:.1f} GB in all, {} requests in {:.0f} s\n"
      "a slice is {:.1f}% inside its scan and touches {:.0f} extents, {:.0f} of them new",
      scenario.nodes, scenario.scans.size(), gb, scenario.trace.size(), scenario.end_ms() / 1000,
      weight.inside_share * 100, weight.extents, weight.new_extents);
  for (const bench::Event& event : scenario.events) {
    if (event.label.empty() || event.node == kAnyNode) continue;
    text += fmt::format("\nat {} s: {} node {}", event.t_ms / 1000, action_name(event.action), event.node);
  }
  globals.print({{"requests", scenario.trace.size()},
                 {"seconds", scenario.end_ms() / 1000},
                 {"scans_gb", gb},
                 {"inside_share", weight.inside_share},
                 {"extents_per_slice", weight.extents},
                 {"new_extents_per_slice", weight.new_extents}},
                text);
  return {};
}

}  // namespace

Action declare_generate(CLI::App& app) {
  const auto recipe = std::make_shared<bench::Recipe>();
  const auto out = std::make_shared<std::string>();
  app.add_option("scenario", recipe->scenario)->required()->check(CLI::IsMember(bench::scenario_names()));
  app.add_option("--out", *out, "The folder to write")->required();
  app.add_option("--seed", recipe->seed)->capture_default_str();
  app.add_option("--variant", recipe->variants, "Faults to add, one after another, separated by commas")
      ->delimiter(',')
      ->check(CLI::IsMember(bench::variant_names()));
  app.add_option("--gap-s", recipe->gap_s, "From one variant to the next")
      ->capture_default_str()
      ->check(CLI::Range(3.0, 3600.0));
  app.add_option("--habits", recipe->habits, "How the viewers move")
      ->capture_default_str()
      ->check(CLI::IsMember(bench::habit_names()));
  app.add_option("--viewers", recipe->viewers)->check(CLI::Range(1, 10'000));
  app.add_option("--peak-viewers", recipe->peak_viewers, "Of a surge or a ramp; by default 4 times --viewers")
      ->check(CLI::Range(1, 40'000));
  app.add_option("--surge-s", recipe->surge_s)->capture_default_str()->check(CLI::Range(1.0, 3600.0));
  app.add_flag("--coarsen", recipe->coarsens, "Past the cluster's capacity, viewers take coarse pictures by turns");
  app.add_option("--network-mbit-per-s", recipe->network_mbit_per_s,
                 "One link that all processes share. The run then needs root and tc")
      ->check(CLI::Range(1.0, 1e6));
  app.add_option("--racks", recipe->racks)->check(CLI::Range(1, 2000));
  app.add_option("--seconds", recipe->seconds)->check(CLI::Range(1.0, 86'400.0));
  add_numbers(app, "--size", "WxH", recipe->size, "The viewport");
  app.add_option("--step", recipe->step, "Voxels a pixel")
      ->capture_default_str()
      ->check(CLI::Range(0.001, 64.0));
  app.add_option("--nodes", recipe->nodes)->check(CLI::Range(2, 2000));
  app.add_option("--cache-mb", recipe->cache_mb, "Of each node");
  app.add_option("--disk-mb-per-s", recipe->disk_mb_per_s, "0 is unlimited")->check(CLI::Range(0.0, 1e6));
  app.add_option("--ingest-mb-per-s", recipe->ingest_mb_per_s, "How fast new scans arrive")
      ->check(CLI::Range(0.0, 1e5));
  app.add_option("--scans-gb", recipe->scans_gb, "The initial scans, in all")->check(CLI::Range(0.0, 1e5));
  app.add_option("--largest-gb", recipe->largest_gb, "Of that, one cube; 0 for none")
      ->check(CLI::Range(0.0, 1e5));
  app.add_option("--computed-scans", recipe->computed_scans,
                 "Use computed disks, and add scans that nobody views until there are so many")
      ->check(CLI::Range(1, 1'000'000));
  app.add_option("--computed-gb", recipe->computed_gb, "The size of all those scans")
      ->check(CLI::Range(0.0, 1e6));
  app.add_option("--faults", recipe->faults, "For chaos: how many")
      ->capture_default_str()
      ->check(CLI::Range(1, 5000));
  app.add_flag("--disk-faults", recipe->disk_faults,
               "For chaos: also fill disks, fail reads and lose some extents for good");
  app.add_flag("--cuts", recipe->cuts, "For chaos: cut the network too. The run then needs root and nft");
  return [=](const Globals& globals) { return generate(globals, *recipe, *out); };
}

}  // namespace microtome::cli
