#include "cli/admin.h"

namespace microtome::cli {
namespace {

struct Options {
  bool force = false;
  bool discard_unmarked = false;
};

Result<> rebuild(const Options& options, const Globals& globals) {
  const Json report = MT_TRY(MT_TRY(Admin::connect(globals))
                                 .call("cluster.rebuild", {{"force", options.force},
                                                           {"discard_unmarked", options.discard_unmarked}}));
  std::string text = fmt::format("restored {} names from the commit records on {} nodes",
                                 dump(report.at("restored")), dump(report.at("nodes")));
  if (!report.at("silent").empty())
    text += fmt::format("\nnodes {} did not answer", dump(report.at("silent")));
  if (report.at("unmarked_versions") != 0) {
    text +=
        fmt::format("\n{} versions on the disks belong to no scan; {}", dump(report.at("unmarked_versions")),
                    options.discard_unmarked ? "they will be freed" : "--discard-unmarked frees them");
  }
  globals.print(report, text);
  return {};
}

const Command kRebuild("rebuild", "Restore an empty or old catalog from the nodes' disks",
                       [](CLI::App& app) -> Action {
                         auto options = std::make_shared<Options>();
                         app.add_flag("--force", options->force,
                                      "Go on without silent nodes, though they may know newer versions");
                         app.add_flag("--discard-unmarked", options->discard_unmarked,
                                      "Free the data that belongs to no scan");
                         return [options](const Globals& globals) { return rebuild(*options, globals); };
                       });

}  // namespace
}  // namespace microtome::cli
