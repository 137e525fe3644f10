#include "cli/command.h"

namespace microtome::cli {
namespace {

struct Options {
  std::string name;
  bool lift = false;
  std::uint64_t version = 0;
};

Result<> protect(const Options& options, const Globals& globals) {
  MT_TRY(check_scan_name(options.name));
  const ScanInfo scan =
      MT_TRY(MT_TRY(globals.connect())->protect(options.name, !options.lift, options.version));
  globals.print(scan, fmt::format("{} version {} is {}; its digest is {}", scan.name, scan.version,
                                  scan.is_protected ? "protected" : "not protected", scan_digest(scan)));
  return {};
}

Action declare(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("name", options->name, "The scan")->required();
  app.add_flag("--lift", options->lift, "End the protection; for admins");
  add_expected_version(app, options->version);
  return [options](const Globals& globals) { return protect(*options, globals); };
}

const Command kProtect("protect", "Keep a scan from being removed, replaced, renamed or corrected", declare);

}  // namespace
}  // namespace microtome::cli
