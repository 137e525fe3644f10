#include "cli/command.h"

namespace microtome::cli {
namespace {

Result<> remove_scan(const std::string& name, bool purge, const Globals& globals) {
  MT_TRY(check_scan_name(name));
  const auto client = MT_TRY(globals.connect());
  MT_TRY(purge ? client->purge(name) : client->remove(name));
  globals.print({{"name", name}, {"removed", true}}, fmt::format("removed {}", name));
  return {};
}

Result<> remove_drafts(const std::string& name, const Globals& globals) {
  MT_TRY(check_scan_name(name));
  MT_TRY(MT_TRY(globals.connect())->remove_drafts(name));
  globals.print({{"name", name}, {"removed", true}}, fmt::format("removed the drafts of {}", name));
  return {};
}

Action declare(CLI::App& app) {
  const auto name = std::make_shared<std::string>();
  const auto purge = std::make_shared<bool>();
  app.add_option("name", *name, "The scan")->required();
  app.add_flag("--purge", *purge, "Keep nothing for `undelete`: not this version, nor any deleted before");
  const auto drafts = std::make_shared<bool>();
  app.add_flag("--drafts", *drafts, "Discard only the name's unfinished ingests")->excludes("--purge");
  return [name, purge, drafts](const Globals& globals) {
    return *drafts ? remove_drafts(*name, globals) : remove_scan(*name, *purge, globals);
  };
}

const Command kRm("rm", "Delete a scan, which `undelete` can bring back for a day", declare);

}  // namespace
}  // namespace microtome::cli
