#include "audit/service.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "wire/audit.h"
#include "wire/calls.h"

namespace microtome::audit {
namespace {

constexpr Duration kSendPeriod = 1s;
constexpr Duration kTendPeriod = 15s;
constexpr Duration kRetryPeriod = 3s;
constexpr Duration kCopyTime = 5s;
constexpr Duration kKeepTime = 2 * kCopyTime;
constexpr Duration kFlushTime = 2 * kKeepTime;
constexpr Duration kFarewellTime = 200ms;
constexpr Duration kShunTime = 30s;

std::string boot_id() { return read_file("/proc/sys/kernel/random/boot_id").value_or("").substr(0, 36); }

wire::Message message_with(Json fields, std::string_view data) {
  wire::Message message{std::move(fields)};
  message.data.append(bytes_of(data));
  return message;
}

}  // namespace

Service::Service(const Path& folder, Site site, wire::Rpc& rpc)
    : site_(std::move(site)), rpc_(rpc), outbox_(folder / "outbox", site_.id, boot_id()), trail_(folder) {}

void Service::install(wire::Router& router) {
  using wire::Lane, wire::Message, wire::Principal, wire::Role;
  const auto for_nodes = [&](const char* method, auto handle) {
    router.on(method, Role::node, Lane::control,
              [handle](const Principal&, const Message& request) { return handle(request.fields); });
  };
  for_nodes("audit.keep", [this](const Json& in) -> Result<Message> {
    MT_TRY(keep(in.at("lines").get<std::string>()));
    return Message{};
  });
  for_nodes("audit.offer", [this](const Json& in) -> Result<Message> {
    // Otherwise nodes that disagree on the keepers could each drop a part on the strength of the other.
    if (!site_.keepers().contains(site_.address)) return fail(Code::conflict, "this node is no keeper");
    MT_TRY(copy_from(in.at("from"), in.at("parts")));
    return Message{in.contains("mutual") ? Json{{"parts", trail_.listing()}} : Json::object()};
  });
  for_nodes("audit.list", [this](const Json&) { return Message{{{"parts", trail_.listing()}}}; });
  for_nodes("audit.read", [this](const Json& in) -> Result<Message> {
    return message_with(Json::object(), MT_TRY(trail_.read(in.at("part"), in.at("offset"))));
  });
  for_nodes("audit.flush", [this](const Json&) -> Result<Message> {
    MT_TRY(deliver(Clock::now() + kKeepTime, stopping_.get_token()));
    return Message{{{"outbox", outbox_.id()}}};
  });
  router.on("audit.keepers", Role::admin, Lane::control,
            [this](const Principal&, const Message&) { return Message{{{"keepers", site_.keepers()}}}; });
  router.on("audit.search", Role::admin, Lane::control,
            [this](const Principal& who, const Message& request) { return answer(who, request.fields); });
}

std::map<std::string, Json> Service::ask(const std::set<std::string>& addresses, const std::string& method,
                                         const Json& fields, Duration timeout, std::size_t enough) {
  wire::Calls calls(rpc_, Runtime::real());
  for (const std::string& address : addresses) calls.start({.address = address}, method, fields, timeout);
  std::map<std::string, Json> answers;
  while (auto answer = calls.next(Time::max(), stopping_.get_token())) {
    if (answer->fields) answers[answer->peer.address] = *std::move(answer->fields);
    if (answers.size() == enough) break;
  }
  return answers;
}

std::set<std::string> Service::other_keepers() const {
  std::set<std::string> keepers = site_.keepers();
  keepers.erase(site_.address);
  return keepers;
}

// All nodes try the keepers in the same order, so that one of them sees all the repeats of a use.
Result<> Service::deliver(Time deadline, const std::stop_token& stop) {
  const std::scoped_lock lock(sending_);
  for (std::size_t due = outbox_.bytes(); due > 0;) {
    const std::string lines = outbox_.oldest();
    const auto takes = [&](const std::string& keeper) {
      wire::Calls calls(rpc_, Runtime::real());
      calls.start({.address = keeper}, "audit.keep", {{"lines", lines}}, kKeepTime);
      const auto answer = calls.next(deadline, stop);
      if (answer && !answer->fields) failed_at_[keeper] = Clock::now();
      return answer && answer->fields;
    };
    const std::set<std::string> all = site_.keepers();
    std::vector keepers(all.begin(), all.end());
    std::erase_if(failed_at_, [](const auto& failure) { return Clock::now() > failure.second + kShunTime; });
    std::ranges::sort(keepers, {},
                      [&](const auto& keeper) { return std::pair(failed_at_.contains(keeper), keeper); });
    if (std::ranges::none_of(keepers, takes))
      return fail(Code::unavailable, "no two keepers of the audit trail answer");
    outbox_.remove(lines.size());
    due -= std::min(due, lines.size());
  }
  return {};
}

Duration Service::send() {
  outbox_.mark_day();
  std::ignore = deliver(Time::max(), stopping_.get_token());
  return kSendPeriod;
}

void Service::close() {
  outbox_.close();
  failed_at_[site_.address] = Clock::now();
  std::ignore = deliver(Clock::now() + kFarewellTime, {});
}

Result<> Service::keep(std::string_view lines) {
  std::unique_lock lock(keeping_);
  if (!trail_.lacking(uncopied_).empty()) {  // The disk has spoilt them. Their nodes will send them again.
    uncopied_.clear();
    repeats_ = {};
  }
  std::string fresh;
  while (!lines.empty()) {
    const std::string_view line = take_line(lines);
    const auto event = Event::parse(line);
    if (!event || repeats_.has(*event)) continue;
    repeats_.add(*event);
    fresh += line;
  }
  if (!fresh.empty()) {
    const auto part = trail_.append(fresh, Runtime::real().unix_ms());
    if (!part) repeats_ = {};
    MT_TRY(part);
    uncopied_[part->first] = part->second;
  }
  const Listing due = uncopied_;
  lock.unlock();
  if (due.empty()) return {};
  if (ask(other_keepers(), "audit.offer", {{"from", site_.address}, {"parts", due}}, kCopyTime, 1).empty())
    return fail(Code::unavailable, "no second keeper of the audit trail answers");
  lock.lock();
  std::erase_if(uncopied_, [&](const auto& part) { return std::ranges::count(due, part) > 0; });
  return {};
}

// Succeeds if this node then has all that the other listed.
Result<> Service::copy_from(const std::string& address, const Listing& theirs) {
  const Time deadline = Clock::now() + kCopyTime;
  Result<> outcome;
  for (const auto& [name, held] : trail_.lacking(theirs)) {
    if (Clock::now() > deadline || stopping_.stop_requested())
      return fail(Code::unavailable, "the audit trail is still being copied");
    const auto reply =
        rpc_.call({.address = address}, "audit.read", {{{"part", name}, {"offset", held}}}, kCopyTime);
    const Result<> copied =
        reply ? trail_.extend(name, held,
                              {reinterpret_cast<const char*>(reply->data.data()), reply->data.size()})
              : std::unexpected(reply.error());
    if (!copied) outcome = copied;
  }
  return outcome;
}

Duration Service::tend() {
  if (const auto tidied = trail_.tidy(Runtime::real().unix_ms(), site_.keep_ms()); !tidied)
    spdlog::warn("{}", tidied.error().message);
  const Listing parts = trail_.listing();
  std::set<std::string> keepers = site_.keepers();
  const bool is_keeper = keepers.erase(site_.address) > 0;
  if (parts.empty() && !is_keeper) return kRetryPeriod;
  const auto answers =
      ask(keepers, "audit.offer", {{"from", site_.address}, {"parts", parts}, {"mutual", true}}, kKeepTime);
  bool level = answers.size() == keepers.size();
  if (is_keeper) {
    for (const auto& [address, theirs] : answers) level &= copy_from(address, theirs.at("parts")).has_value();
  } else if (level && keepers.size() >= 2) {
    trail_.drop(parts);
  }
  return level ? kTendPeriod : kRetryPeriod;
}

Result<wire::Message> Service::answer(const wire::Principal& who, Query query) {
  wire::audit_reading(who, {"searched", "", "the audit trail"});
  const catalog::Roster roster = site_.roster();
  std::set<std::string> addresses;
  for (const auto& node : roster) addresses.insert(node.address);
  const auto flushed = ask(addresses, "audit.flush", Json::object(), kFlushTime);
  std::set<std::string> outboxes;
  for (const auto& [address, reply] : flushed) outboxes.insert(reply.at("outbox"));
  std::erase_if(addresses, [&](const std::string& address) { return !flushed.contains(address); });
  std::set<std::string> copied;
  for (const auto& [address, reply] : ask(addresses, "audit.list", Json::object(), kCopyTime)) {
    if (copy_from(address, reply.at("parts"))) copied.insert(address);
  }
  query.since_unix_ms = std::max(query.since_unix_ms, Runtime::real().unix_ms() - site_.keep_ms());
  const Found found = search(trail_, query);

  std::vector<std::string> gaps;
  for (const auto& node : roster) {
    if (!copied.contains(node.address))
      gaps.push_back(fmt::format("node {} has not handed over its latest events", node.id));
  }
  for (const Event& mark : found.unfinished) {
    const auto silent = [&](const auto& node) {
      return std::to_string(node.id) == mark.user && !flushed.contains(node.address);
    };
    if (outboxes.contains(mark.token) || std::ranges::any_of(roster, silent)) continue;
    gaps.push_back(fmt::format("node {} may have lost its last events within a day after {:%FT%TZ}",
                               mark.user, fmt::gmtime(mark.unix_ms / 1000)));
  }
  const Listing parts = trail_.listing();
  const std::int64_t begins_ms =
      parts.empty() ? Runtime::real().unix_ms() : begun_unix_ms(parts.begin()->first);
  if (trail_.full() && begins_ms > query.since_unix_ms)
    gaps.emplace_back("the oldest events were deleted to make room");
  if (found.damaged_parts > 0)
    gaps.push_back(fmt::format("{} of its files are damaged; ask again", found.damaged_parts));
  if (found.more) gaps.emplace_back("there are too many events; ask for the earlier ones with --until");
  return message_with({{"gaps", gaps}, {"since_unix_ms", std::max(begins_ms, query.since_unix_ms)}},
                      pack(found.lines));
}

}  // namespace microtome::audit
