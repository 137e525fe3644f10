// The subcommands of `microtome bench`.
#pragma once

#include "bench/history.h"
#include "cli/command.h"

namespace microtome::cli {

Action declare_generate(CLI::App& app);
Action declare_run(CLI::App& app);
Action declare_load(CLI::App& app);
Action declare_replay(CLI::App& app);
Action declare_merge(CLI::App& app);
Action declare_check(CLI::App& app);
Action declare_render(CLI::App& app);

// Writes a whole run's verified history and its summary, and prints the summary. Fails if a slice was
// wrong, a version went back or a scan was lost.
Result<> report_run(const Globals& globals, const bench::Scenario& scenario, const bench::History& history,
                    const Path& out, std::vector<bench::Share> also_starved = {});

}  // namespace microtome::cli
