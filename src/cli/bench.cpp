#include "cli/bench.h"

#include <map>

namespace microtome::cli {
namespace {

Action declare(CLI::App& app) {
  std::map<const CLI::App*, Action> actions;
  const auto add = [&](const char* name, const char* summary, Action (*declare_one)(CLI::App&)) {
    CLI::App* command = app.add_subcommand(name, summary);
    actions[command] = declare_one(*command);
  };
  app.require_subcommand(1);
  add("generate", "Write a scenario and its trace", declare_generate);
  add("run", "Run a scenario on a new local cluster", declare_run);
  add("load", "Ingest a scenario's scans into an existing cluster", declare_load);
  add("replay", "Replay a share of the viewers against an existing cluster", declare_replay);
  add("merge", "Join the shares' histories and score them", declare_merge);
  add("check", "Check a recorded history against the five promises", declare_check);
  add("render", "Time the 3-D views of a turning scan in an existing cluster", declare_render);
  return
      [&app, actions](const Globals& globals) { return actions.at(app.get_subcommands().front())(globals); };
}

const Command kBench("bench", "Measure a cluster under viewers and faults", declare);

}  // namespace
}  // namespace microtome::cli
