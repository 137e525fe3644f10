#include <fmt/chrono.h>

#include "cli/command.h"
#include "formats/open.h"

namespace microtome::cli {
namespace {

Result<> describe(const std::string& name, std::uint64_t version, const Globals& globals) {
  MT_TRY(check_scan_name(name));
  const ScanInfo scan =
      MT_TRY(MT_TRY(globals.connect())->open(name, version, {.asked_at = globals.started_at}));
  globals.print(scan, fmt::format("name         {}\n"
                                  "version      {}, ingested {:%F %T} UTC{}\n"
                                  "digest       {}\n"
                                  "levels       {}\n"
                                  "checksum     {:08x} (CRC-32 of the voxels in raw order)\n"
                                  "{}",
                                  scan.name, scan.version, fmt::gmtime(scan.created_unix_ms / 1000),
                                  scan.is_protected ? ", protected" : "", scan_digest(scan), scan.levels,
                                  scan.voxels_crc32, formats::describe(scan.volume, scan.attributes)));
  return {};
}

Action declare(CLI::App& app) {
  const auto name = std::make_shared<std::string>();
  app.add_option("name", *name, "The scan")->required();
  const auto version = std::make_shared<std::uint64_t>();
  add_expected_version(app, *version);
  return [name, version](const Globals& globals) { return describe(*name, *version, globals); };
}

const Command kInfo("info", "Describe a scan's newest version", declare);

}  // namespace
}  // namespace microtome::cli
