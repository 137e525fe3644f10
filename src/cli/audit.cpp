#include <ctime>

#include "audit/remote.h"
#include "cli/admin.h"

namespace microtome::cli {
namespace {

using audit::time_text;

struct Options {
  audit::Query query;
  std::string since;
  std::string until;
  std::string backup;
};

Result<std::int64_t> parse_unix_ms(const std::string& text) {
  for (const char* form : {"%Y-%m-%d", "%Y-%m-%dT%H:%M:%SZ"}) {
    std::tm time{};
    const char* end = ::strptime(text.c_str(), form, &time);
    if (end != nullptr && *end == 0) return 1000 * ::timegm(&time);
  }
  return fail(Code::invalid, "a time is like 2026-03-01 or 2026-03-01T14:30:00Z, not {}", dump(text));
}

Json json_of(const audit::Event& event) {
  return {{"time", time_text(event.unix_ms)},
          {"user", event.user},
          {"action", event.action},
          {"scan", event.scan.empty() ? Json() : Json(event.scan)},
          {"detail", event.detail},
          {"token", event.token},
          {"from", event.address},
          {"for", event.origin}};
}

std::string text_of(const audit::Event& event) {
  return fmt::format("{}  {:16}  {:15}  {:10}  {}", time_text(event.unix_ms), event.user,
                     event.address + (event.origin.empty() ? "" : " for " + event.origin), event.action,
                     event.scan + (event.scan.empty() || event.detail.empty() ? "" : " ") + event.detail);
}

Result<audit::Found> find(const Options& options, const Globals& globals) {
  if (!options.backup.empty()) return audit::search_backup(options.backup, options.query);
  Admin admin = MT_TRY(Admin::connect(globals));
  return audit::search_cluster({admin.directory(), admin.rpc()}, options.query);
}

Result<> run(Options options, const Globals& globals) {
  if (!options.since.empty()) options.query.since_unix_ms = MT_TRY(parse_unix_ms(options.since));
  if (!options.until.empty()) options.query.until_unix_ms = MT_TRY(parse_unix_ms(options.until));
  const audit::Found found = MT_TRY(find(options, globals));
  const std::vector<std::string>& gaps = found.gaps;
  const std::string since = time_text(std::max(found.since_unix_ms, options.query.since_unix_ms));
  Json events = Json::array();
  std::string text = fmt::format("The trail since {}:", since);
  for (std::string_view rest = found.lines; !rest.empty();) {
    const audit::Event event = audit::Event::parse(audit::take_line(rest)).value_or(audit::Event());
    globals.json ? events.push_back(json_of(event)) : void(text += '\n' + text_of(event));
  }
  for (const std::string& gap : gaps) text += fmt::format("\nThis answer may be incomplete: {}.", gap);
  globals.print({{"events", events}, {"since", since}, {"complete", gaps.empty()}, {"gaps", gaps}}, text);
  return {};
}

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("--scan", options->query.scan, "Only events under this name");
  app.add_option("--user", options->query.user, "Only events of the tokens with this name");
  app.add_option("--since", options->since,
                 "A date or time in UTC, such as 2026-03-01 or 2026-03-01T14:30:00Z");
  app.add_option("--until", options->until, "Only events before this date or time");
  app.add_option("--backup", options->backup, "Read the trail in this backup's folder, with no cluster");
  return [options](const Globals& globals) { return run(*options, globals); };
}

const Command kCommand("audit", "Show who saw or changed which scans", declare);

}  // namespace
}  // namespace microtome::cli
