#include "audit/service.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <ranges>

#include "audit/seal.h"
#include "wire/audit.h"
#include "wire/calls.h"

namespace microtome::audit {
namespace {

using wire::Lane, wire::Message, wire::Principal, wire::Role;

constexpr Duration kSendPeriod = 1s;
constexpr Duration kBacklogPause = 100ms;
constexpr Duration kSavePeriod = 1min;
constexpr Duration kTendPeriod = 15s;
constexpr Duration kRetryPeriod = 3s;
constexpr Duration kCopyTime = 5s;
constexpr Duration kKeepTime = 2 * kCopyTime;
constexpr Duration kFlushTime = 2 * kKeepTime;
constexpr Duration kShunTime = 30s;

std::int64_t now_ms() { return Runtime::real().unix_ms(); }

Result<> check_reads_all(const Principal& who) {
  if (!who.limited()) return {};
  return fail(Code::denied, "a token limited to a prefix cannot back up the audit trail");
}

}  // namespace

Service::Service(const Path& folder, Site site, wire::Rpc& rpc)
    : site_(std::move(site)),
      rpc_(rpc),
      trail_(folder, Trail::share_of_disk(folder)),
      log_(site_.logs, folder / "sent.json", site_.id, now_ms()) {}

void Service::install(wire::Router& router) {
  const auto for_nodes = [&](const char* method, auto handle) {
    router.on(method, Role::node, Lane::control,
              [handle](const Principal&, const Message& in) { return handle(in); });
  };
  for_nodes("audit.keep", [this](const Message& in) -> Result<Message> {
    MT_TRY(keep(text_of(in.data.view())));
    return Message{};
  });
  // The reply lists what this node then has: of those parts, or with `mutual`, of all.
  for_nodes("audit.offer", [this](const Message& in) -> Result<Message> {
    // Otherwise nodes that disagree on the keepers could each drop a part on the strength of the other.
    if (!site_.keepers().contains(site_.address)) return fail(Code::conflict, "this node is no keeper");
    const Listing offered = in.fields.at("parts");
    std::ignore = copy_from(in.fields.at("from"), offered);
    Listing held = trail_.listing();
    if (!in.fields.contains("mutual"))
      std::erase_if(held, [&](const auto& part) { return !offered.contains(part.first); });
    return Message{{{"parts", held}}};
  });
  for_nodes("audit.list", [this](const Message&) { return Message{{{"parts", trail_.listing()}}}; });
  for_nodes("audit.read", [this](const Message& in) -> Result<Message> {
    return message_with(Json::object(), MT_TRY(trail_.read(in.fields.at("part"), in.fields.at("offset"))));
  });
  for_nodes("audit.flush", [this](const Message&) -> Result<Message> {
    MT_TRY(flush());
    return Message{};
  });
  router.on("audit.keepers", Role::read, Lane::control,
            [this](const Principal&, const Message&) { return Message{{{"keepers", site_.keepers()}}}; });
  router.on("audit.search", Role::admin, Lane::control,
            [this](const Principal& who, const Message& in) { return answer(who, in.fields); });
  install_for_backups(router);
}

void Service::install_for_backups(wire::Router& router) {
  router.on("audit.parts", Role::read, Lane::control,
            [this](const Principal& who, const Message&) -> Result<Message> {
              MT_TRY(check_reads_all(who));
              wire::audit_reading(who, "compared a backup with the audit trail");
              Json reply = gather();
              reply.update({{"parts", trail_.listing()}, {"key_id", id_of_key(site_.key)}});
              if (who.has_role(Role::admin, "")) reply["key"] = site_.key;
              return Message{reply};
            });
  router.on("audit.fetch", Role::read, Lane::bulk,
            [this](const Principal& who, const Message& in) -> Result<Message> {
              MT_TRY(check_reads_all(who));
              const std::string part = in.fields.at("part");
              const std::string lines = MT_TRY(trail_.read(part));
              return message_with({{"bytes", lines.size()}}, seal(site_.key, part, lines));
            });
  router.on("audit.restore", Role::admin, Lane::bulk,
            [this](const Principal& who, const Message& in) -> Result<Message> {
              const std::string part = in.fields.at("part");
              const std::string lines = MT_TRY(unpack(text_of(in.data.view())));
              // An admin could make one up, so the trail says who brought it.
              MT_TRY(wire::audit_or_refuse(who, fmt::format("restored the trail's part {}", dump(part))));
              MT_TRY(trail_.extend(part, 0, lines));
              MT_TRY(share({{part, lines.size()}}));
              return Message{};
            });
}

std::map<std::string, Json> Service::ask(const std::set<std::string>& addresses, const std::string& method,
                                         const Json& fields, Duration timeout,
                                         const std::function<bool(const Json&)>& enough) {
  wire::Calls calls(rpc_, Runtime::real());
  for (const std::string& address : addresses) calls.start({.address = address}, method, fields, timeout);
  std::map<std::string, Json> answers;
  while (auto answer = calls.next(Time::max(), stopping_.get_token())) {
    if (!answer->fields) continue;
    const Json& reply = answers[answer->peer.address] = *std::move(answer->fields);
    if (enough && enough(reply)) break;
  }
  return answers;
}

// As Rpc::call, but it ends at `cancel`.
Result<Message> Service::call(const std::string& address, const std::string& method, Message request,
                              Duration timeout) {
  struct Inbox {
    std::mutex mutex;
    std::condition_variable_any filled;
    std::optional<Result<Message>> reply;
  };
  const auto inbox = std::make_shared<Inbox>();
  rpc_.call_async({.address = address}, method, std::move(request), timeout, [inbox](Result<Message> reply) {
    const std::scoped_lock lock(inbox->mutex);
    inbox->reply = std::move(reply);
    inbox->filled.notify_all();
  });
  std::unique_lock lock(inbox->mutex);
  inbox->filled.wait(lock, stopping_.get_token(), [&] { return inbox->reply.has_value(); });
  return std::move(inbox->reply).value_or(fail(Code::unavailable, "the node is stopping"));
}

std::set<std::string> Service::other_keepers() const {
  std::set<std::string> keepers = site_.keepers();
  keepers.erase(site_.address);
  return keepers;
}

// Returns whether the log has more. All nodes try the keepers in the same order, so that one of them sees all
// the repeats of a use.
Result<bool> Service::send_batch() {
  const std::scoped_lock lock(sending_);
  // First, so that a reader's id is saved before it is in the trail.
  if (Clock::now() >= save_at_ && log_.save()) save_at_ = Clock::now() + kSavePeriod;
  const LogReader::Batch batch = MT_TRY(log_.read(now_ms()));
  const auto takes = [&](const std::string& keeper) {
    if (call(keeper, "audit.keep", message_with(Json::object(), batch.lines), kKeepTime)) return true;
    failed_at_[keeper] = Clock::now();
    return false;
  };
  if (!batch.lines.empty()) {
    const std::set<std::string> all = site_.keepers();
    std::vector keepers(all.begin(), all.end());
    std::erase_if(failed_at_, [](const auto& failure) { return Clock::now() > failure.second + kShunTime; });
    std::ranges::sort(keepers, {},
                      [&](const auto& keeper) { return std::pair(failed_at_.contains(keeper), keeper); });
    if (std::ranges::none_of(keepers, takes))
      return fail(Code::unavailable, "no two keepers of the audit trail answer");
  }
  log_.pass(batch);
  return batch.more;
}

Duration Service::send() { return send_batch().value_or(false) ? kBacklogPause : kSendPeriod; }

Result<> Service::flush() {
  for (const Time deadline = Clock::now() + kKeepTime; MT_TRY(send_batch());) {
    if (Clock::now() > deadline) return fail(Code::unavailable, "the node's log has more events to send");
  }
  return {};
}

Result<> Service::keep(std::string_view lines) {
  if (!is_sound(lines)) return fail(Code::damaged, "events were damaged on their way");
  std::unique_lock lock(keeping_);
  if (!includes(trail_.listing(), uncopied_)) {  // The disk has lost them. Their nodes will send them again.
    uncopied_.clear();
    repeats_ = {};
  }
  std::string fresh;
  while (!lines.empty()) {
    const std::string_view line = take_line(lines);
    if (const auto event = Event::parse(line); event && repeats_.is_new(*event)) fresh += line;
  }
  if (!fresh.empty()) {
    const auto part = trail_.append(fresh, now_ms());
    if (!part) repeats_ = {};
    MT_TRY(part);
    uncopied_[part->first] = part->second;
  }
  const Listing due = uncopied_;
  lock.unlock();
  if (due.empty()) return {};
  MT_TRY(share(due));
  lock.lock();
  std::erase_if(uncopied_, [&](const auto& part) { return std::ranges::count(due, part) > 0; });
  return {};
}

// Succeeds once a second keeper has the parts. It offers them to all.
Result<> Service::share(const Listing& parts) {
  const auto has_them = [&](const Json& reply) { return includes(reply.at("parts"), parts); };
  const auto answers =
      ask(other_keepers(), "audit.offer", {{"from", site_.address}, {"parts", parts}}, kCopyTime, has_them);
  if (std::ranges::any_of(answers | std::views::values, has_them)) return {};
  return fail(Code::unavailable, "no second keeper of the audit trail takes the events");
}

// The newest first, since the oldest may find no room.
Result<> Service::copy_from(const std::string& address, const Listing& theirs) {
  const Time deadline = Clock::now() + kCopyTime;
  const Listing lacking = trail_.lacking(theirs);
  Result<> outcome;
  for (const auto& [name, held] : lacking | std::views::reverse) {
    if (Clock::now() > deadline) return fail(Code::unavailable, "the audit trail is still being copied");
    const auto reply = call(address, "audit.read", {{{"part", name}, {"offset", held}}}, kCopyTime);
    const Result<> copied =
        reply ? trail_.extend(name, held, text_of(reply->data.view())) : std::unexpected(reply.error());
    if (!copied) outcome = copied;
  }
  return outcome;
}

Duration Service::tend() {
  if (const auto tidied = trail_.tidy(now_ms()); !tidied) spdlog::warn("{}", tidied.error().message);
  const Listing parts = trail_.listing();
  std::set<std::string> keepers = site_.keepers();
  const bool is_keeper = keepers.erase(site_.address) > 0;
  if (parts.empty() && !is_keeper) return kRetryPeriod;
  const auto answers =
      ask(keepers, "audit.offer", {{"from", site_.address}, {"parts", parts}, {"mutual", true}}, kKeepTime);
  bool level = answers.size() == keepers.size();
  if (is_keeper) {
    for (const auto& [address, theirs] : answers) level &= copy_from(address, theirs.at("parts")).has_value();
  } else {
    const auto has_them = [&](const auto& answer) { return includes(answer.second.at("parts"), parts); };
    if (std::ranges::count_if(answers, has_them) >= 2) trail_.drop(parts);
  }
  return level ? kTendPeriod : kRetryPeriod;
}

// Brings in every node's latest events, and any parts that it holds. The reply has the `gaps` that are left,
// and whether another keeper `has_more`.
Json Service::gather() {
  const catalog::Roster roster = site_.roster();
  std::set<std::string> addresses;
  for (const auto& node : roster) addresses.insert(node.address);
  const auto flushed = ask(addresses, "audit.flush", Json::object(), kFlushTime);
  // A node that could not flush may still be a keeper that has more.
  const std::set<std::string> keepers = site_.keepers();
  std::erase_if(addresses, [&](const std::string& address) {
    return !flushed.contains(address) && !keepers.contains(address);
  });
  const auto listings = ask(addresses, "audit.list", Json::object(), kCopyTime);
  Json reply{{"gaps", Json::array()}, {"has_more", false}};
  for (const auto& node : roster) {
    const auto listed = listings.find(node.address);
    if (listed == listings.end() || !flushed.contains(node.address))
      reply["gaps"].push_back(fmt::format("node {} has not handed over its latest events", node.id));
    if (listed == listings.end()) continue;
    const Listing theirs = listed->second.at("parts");
    std::ignore = copy_from(node.address, theirs);
    if (includes(trail_.listing(), theirs)) continue;
    reply["gaps"].push_back(fmt::format("node {} has events that node {} has not copied", node.id, site_.id));
    reply["has_more"] = true;
  }
  return reply;
}

Result<Message> Service::answer(const Principal& who, const Query& query) {
  wire::audit_reading(who, "searched the audit trail");
  Json reply = gather();
  const std::scoped_lock lock(searching_);
  const Found found =
      search(trail_.listing(), [this](const std::string& part) { return trail_.read(part); }, query);
  for (const std::string& gap : found.gaps) reply["gaps"].push_back(gap);
  reply["since_unix_ms"] = found.since_unix_ms;
  return message_with(std::move(reply), pack(found.lines));
}

}  // namespace microtome::audit
