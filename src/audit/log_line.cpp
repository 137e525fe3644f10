#include "audit/log_line.h"

#include <ctime>
#include <map>

#include "base/json.h"

namespace microtome::audit {
namespace {

constexpr std::string_view kTag = " info audit: ";
constexpr std::size_t kTimeBytes = std::string_view("2026-03-01T14:30:00.000Z").size();

bool skip(std::string_view& text, std::string_view start) {
  if (!text.starts_with(start)) return false;
  text.remove_prefix(start.size());
  return true;
}

// Takes `before` and a JSON string from the start of the text, if they are there.
std::optional<std::string> take_quoted(std::string_view& text, std::string_view before = "") {
  std::string_view rest = text;
  if (!skip(rest, before) || !rest.starts_with('"')) return std::nullopt;
  std::size_t end = 1;
  while (end < rest.size() && rest[end] != '"') end += rest[end] == '\\' ? 2 : 1;
  const auto value = parse_json(rest.substr(0, end + 1));
  if (!value) return std::nullopt;
  text = rest.substr(end + 1);
  return value->get<std::string>();
}

std::optional<std::int64_t> unix_ms_of(const std::string& text) {
  std::tm time{};
  const char* end = ::strptime(text.c_str(), "%Y-%m-%dT%H:%M:%S.", &time);
  if (end == nullptr) return std::nullopt;
  return (1000 * ::timegm(&time)) + std::strtol(end, nullptr, 10);
}

// A deed about a scan is some words, the scan's name, and a rest. The words are the action, unless they are
// here.
const std::map<std::string_view, const char*> kActions{
    {"gave the name", "renamed"},        {"lifted the protection of", "unprotected"},
    {"made a link to", "linked"},        {"read the marks of", "read-marks"},
    {"restored the marks of", "marked"}, {"removed the drafts of", "discarded"},
    {"lost a race for", "retracted"}};

bool is_use(std::string_view action) {
  constexpr std::array kUses{"listed", "opened",  "viewed",  "copied",
                             "linked", "refused", "audited", "read-marks"};
  return std::ranges::count(kUses, action) > 0;
}

// Sets the action, the scan and the detail. Returns a rename's new name.
std::optional<std::string> read_deed(std::string_view deed, Event& event) {
  const auto set = [&](std::string_view action, std::string_view detail) {
    skip(detail, " ");
    event.action = action;
    event.detail = detail;
    return std::nullopt;
  };
  if (deed == "listed the scans") return set("listed", "");
  if (skip(deed, "signed on")) return set("signed-on", deed);
  if (deed == "signed out") return set("signed-out", "");
  if (deed.ends_with(" the audit trail")) return set("audited", deed);
  if (skip(deed, "was refused")) {
    std::string_view rest = deed;
    if (take_quoted(rest, " ")) event.scan = take_quoted(rest, " of ").value_or("");
    return set("refused", deed);
  }
  const std::string_view words = deed.substr(0, deed.find(" \""));
  std::string_view rest = deed.substr(words.size());
  std::optional<std::string> name = take_quoted(rest, " ");
  std::optional<std::string> new_name;
  if (words == "gave the name") new_name = std::exchange(name, take_quoted(rest, " to "));
  if (!name || !(rest.starts_with(" version ") || is_use(words))) return set("managed", deed);
  event.scan = *name;
  if (words.starts_with("brought back")) return set("undeleted", fmt::format("{}{}", words.substr(13), rest));
  set(kActions.contains(words) ? kActions.at(words) : words, rest);
  return new_name;
}

}  // namespace

std::vector<Event> events_in(std::string_view line) {
  if (line.size() < kTimeBytes || !line.substr(kTimeBytes).starts_with(kTag)) return {};
  const auto unix_ms = unix_ms_of(std::string(line.substr(0, kTimeBytes)));
  std::string_view rest = line.substr(kTimeBytes + kTag.size());
  const auto user = take_quoted(rest);
  if (!unix_ms || !user) return {};
  Event event{.unix_ms = *unix_ms, .user = *user};
  // What follows the deed is quoted, but its last string may end with these very words and its closing quote.
  constexpr std::string_view kEnd = "; token \"";
  std::size_t end = rest.size();
  bool by_link = false;
  for (bool found = false; !found;) {
    end = end == 0 ? std::string_view::npos : rest.rfind(kEnd, end - 1);
    if (end == std::string_view::npos) return {};
    std::string_view tail = rest.substr(end);
    const auto token = take_quoted(tail, "; token ");
    const auto address = take_quoted(tail, " from ");
    by_link = skip(tail, " by a link");
    event.origin = take_quoted(tail, " for ").value_or("");
    found = token && address && tail == "\n";
    event.token = token.value_or("");
    event.address = address.value_or("");
  }
  const std::optional<std::string> new_name = read_deed(rest.substr(1, end - 1), event);
  event.kind = is_use(event.action) ? kUse : kChange;
  if (by_link) event.detail += event.detail.empty() ? "by a link" : ", by a link";
  if (!new_name) return {event};
  Event arrival = event;
  arrival.scan = *new_name;
  arrival.detail = "from " + dump(event.scan);
  event.detail += " to " + dump(*new_name);
  return {event, arrival};
}

}  // namespace microtome::audit
