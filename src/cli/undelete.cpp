#include "cli/command.h"

namespace microtome::cli {
namespace {

struct Options {
  std::string name;
  std::uint64_t version = 0;
};

Result<> undelete(const Options& options, const Globals& globals) {
  MT_TRY(check_scan_name(options.name));
  const ScanInfo scan = MT_TRY(MT_TRY(globals.connect())->undelete(options.name, options.version));
  globals.print(scan, fmt::format("{} is back as version {}", scan.name, scan.version));
  return {};
}

Action declare(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("name", options->name, "The scan")->required();
  app.add_option("--version", options->version, "One that `ls --deleted` lists; by default the latest")
      ->check(CLI::PositiveNumber.description(""));
  return [options](const Globals& globals) { return undelete(*options, globals); };
}

const Command kUndelete("undelete", "Bring back a removed or replaced version, in place of any current one",
                        declare);

}  // namespace
}  // namespace microtome::cli
