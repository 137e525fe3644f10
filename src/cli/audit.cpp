#include <fmt/chrono.h>

#include <ctime>

#include "audit/search.h"
#include "cli/admin.h"

namespace microtome::cli {
namespace {

constexpr Duration kSearchTime = 2min;

struct Options {
  audit::Query query;
  std::string since;
  std::string until;
};

Result<std::int64_t> parse_unix_ms(const std::string& text) {
  for (const char* form : {"%Y-%m-%d", "%Y-%m-%dT%H:%M:%SZ"}) {
    std::tm time{};
    const char* end = ::strptime(text.c_str(), form, &time);
    if (end != nullptr && *end == 0) return 1000 * ::timegm(&time);
  }
  return fail(Code::invalid, "a time is like 2026-03-01 or 2026-03-01T14:30:00Z, not {}", dump(text));
}

std::string time_text(std::int64_t unix_ms) { return fmt::format("{:%FT%TZ}", fmt::gmtime(unix_ms / 1000)); }

Result<wire::Message> ask_a_keeper(Admin& admin, const audit::Query& query) {
  Result<wire::Message> answer = fail(Code::unavailable, "the audit trail has no keeper");
  for (const Json keepers = MT_TRY(admin.call("audit.keepers")); const Json& keeper : keepers.at("keepers")) {
    answer = admin.rpc().call({.address = keeper}, "audit.search", {query}, kSearchTime);
    if (answer) break;
  }
  return answer;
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

Result<> run(Options options, const Globals& globals) {
  if (!options.since.empty()) options.query.since_unix_ms = MT_TRY(parse_unix_ms(options.since));
  if (!options.until.empty()) options.query.until_unix_ms = MT_TRY(parse_unix_ms(options.until));
  Admin admin = MT_TRY(Admin::connect(globals));
  const wire::Message answer = MT_TRY(ask_a_keeper(admin, options.query));
  const std::string lines =
      MT_TRY(audit::unpack({reinterpret_cast<const char*>(answer.data.data()), answer.data.size()}));
  const std::vector<std::string> gaps = answer.fields.at("gaps");
  const std::string since = time_text(answer.fields.at("since_unix_ms"));
  Json events = Json::array();
  std::string text = fmt::format("Events since {}:", since);
  for (std::string_view rest = lines; !rest.empty();) {
    const audit::Event event = audit::Event::parse(audit::take_line(rest)).value_or(audit::Event());
    globals.json ? events.push_back(json_of(event)) : void(text += '\n' + text_of(event));
  }
  for (const std::string& gap : gaps) text += fmt::format("\nThis answer may be incomplete: {}.", gap);
  globals.print({{"events", events}, {"since", since}, {"complete", gaps.empty()}, {"gaps", gaps}}, text);
  return {};
}

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("--scan", options->query.scan, "Only events of the scans that have had this name");
  app.add_option("--user", options->query.user, "Only events of this person, or of tokens with this name");
  app.add_option("--since", options->since,
                 "A date or time in UTC, such as 2026-03-01 or 2026-03-01T14:30:00Z");
  app.add_option("--until", options->until, "Only events before this date or time");
  return [options](const Globals& globals) { return run(*options, globals); };
}

const Command kCommand("audit", "Show who saw or changed which scans", declare);

}  // namespace
}  // namespace microtome::cli
