#include "cli/command.h"

namespace microtome::cli {
namespace {

struct Options {
  std::string name;
  std::string new_name;
};

Result<> rename_scan(const Options& options, const Globals& globals) {
  MT_TRY(check_scan_name(options.name));
  MT_TRY(check_new_name(options.new_name));
  const ScanInfo scan = MT_TRY(MT_TRY(globals.connect())->rename(options.name, options.new_name));
  globals.print(scan, fmt::format("{} is now {}, at version {}", options.name, scan.name, scan.version));
  return {};
}

Action declare(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("name", options->name, "The scan")->required();
  app.add_option("new-name", options->new_name, "A name that no scan has")->required();
  return [options](const Globals& globals) { return rename_scan(*options, globals); };
}

const Command kRename("rename", "Give a scan another name", declare);

}  // namespace
}  // namespace microtome::cli
