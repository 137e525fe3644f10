#include "control/scan_service.h"

#include <algorithm>

#include "client/directory.h"
#include "control/continuity.h"
#include "control/names.h"
#include "control/rebuild.h"
#include "control/record_shelf.h"
#include "control/witnesses.h"
#include "wire/audit.h"

namespace microtome::control {
namespace {

constexpr std::size_t kMaxNames = 10'000;  // In one request for hints.
constexpr std::uint32_t kMaxPage = 1000;
constexpr std::size_t kMaxPageBytes = 4 * kMiB;
constexpr Duration kSharingPatience = 300ms;  // The most that an open waits for another of the same name.

using Records = SharedReads<Result<catalog::ScanRecord>>;

Result<catalog::ScanRecord> current_record(const Context& context, const std::string& name) {
  auto record = MT_TRY(read_name(context, name)).value.marker.record;
  if (!record) return fail(Code::not_found, "no scan is named {}", dump(name));
  return *std::move(record);
}

// All who view a scan open its new version together. If each had a read of its own, those reads could outlast
// the callers' patience, and the callers would ask again without end.
std::shared_ptr<Records> share_records(const Context& context) {
  const auto read = [&context](const std::string& name) -> Result<catalog::ScanRecord> {
    try {
      return current_record(context, name);
    } catch (const std::exception& error) {  // Others wait for the outcome.
      return fail(Code::internal, "{}", error.what());
    }
  };
  return std::make_shared<Records>(context.runtime, read, kSharingPatience);
}

Result<Json> open(const std::shared_ptr<Records>& records, const Context& context, const wire::Principal& who,
                  const Json& in) {
  const std::string name = MT_TRY(permitted_name(who, in.at("name")));
  const auto record = MT_TRY(records->get(name));
  if (who.linked_version != 0 && who.linked_version != record.info.version)
    return fail(Code::not_found, "the link is to version {} of {}, which is gone", who.linked_version,
                dump(name));
  // The client asks this node for the roster next.
  const auto view = context.view.get();
  const auto known = [&](const auto& member) { return view->members.contains(member.node); };
  if (!std::ranges::all_of(record.layout.members, known)) MT_TRY(context.read_members());
  wire::audit_reading(who, fmt::format("opened {} version {}", dump(name), record.info.version));
  return Json{{"record", record}};
}

Result<Json> version(const Context& context, const wire::Principal& who, const Json& in) {
  const std::string name = MT_TRY(permitted_name(who, in.at("name")));
  return Json{{"version", MT_TRY(current_record(context, name)).info.version}};
}

Result<Json> hints(const Context& context, const wire::Principal& who, const Json& in) {
  const auto names = in.at("names").get<std::vector<std::string>>();
  if (names.size() > kMaxNames) return fail(Code::invalid, "hints are limited to {} names", kMaxNames);
  for (const auto& name : names) MT_TRY(who.may_touch(name));
  return Json{{"hints", ask_hints(context, names)}};
}

bool contains_ignoring_case(std::string_view text, std::string_view part) {
  const auto lower = [](char c) { return c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c; };
  return part.empty() || !std::ranges::search(text, part, {}, lower, lower).empty();
}

Result<Json> list(const Context& context, const wire::Principal& who, const Json& in) {
  const std::string asked = in.at("prefix");
  const std::string contains = in.at("contains");
  const auto limit = std::clamp(in.at("limit").get<std::uint32_t>(), 1U, kMaxPage);
  const std::string& prefix = asked.size() > who.prefix.size() ? asked : who.prefix;
  // No UTF-8 text holds the byte 0xFF.
  const catalog::Range range{std::max(key::scan(prefix), key::scan(in.at("after")) + '\0'),
                             key::scan(prefix) + '\xFF', limit + 1};
  const auto meta = MT_TRY(read_sound_meta(context));
  const std::uint64_t epoch = context.kv.epoch();
  const auto runs = read_row<Runs>(context.kv, key::kRuns);
  std::vector<ScanRow> rows;
  std::size_t bytes = 0;
  bool more = false;
  const auto visit = [&](const catalog::Entry& entry) -> Result<bool> {
    if (!contains_ignoring_case(std::string_view(entry.key).substr(key::scan("").size()), contains))
      return true;
    ScanRow row = MT_TRY(parse_row<ScanEntry>(entry));
    if (!row.value.marked) MT_TRY(confirm_names(context, {&row, 1}));
    if (!row.value.marker.record) return true;
    more = rows.size() == limit || bytes > kMaxPageBytes;
    bytes += entry.value.size();
    if (!more) rows.push_back(std::move(row));
    return !more;
  };
  if (prefix.starts_with(asked) && prefix.starts_with(who.prefix) && range.from < range.to) {
    MT_TRY(scan_range(context.kv, range, Freshness::linearizable, visit));
  }
  // Keepers speak only for the names that are listed, and not for one that the catalog has forgotten.
  const bool unbroken = runs && go_on(context, runs->value, kRunsTime);
  if (!unbroken) {
    const auto assurance = seek_assurance(context, {});
    if (!assurance || assurance->epoch != epoch) MT_TRY(check_names(context, prefix, in.at("after")));
  }
  // A damaged entry may have been deleted meanwhile.
  if (MT_TRY(read_sound_meta(context)).modified != meta.modified)
    return fail(Code::unavailable, "the catalog was rebuilt or its settings changed during the listing");
  if (context.kv.epoch() != epoch)
    return fail(Code::unavailable, "the catalog held an election during the listing");
  MT_TRY(confirm_names(context, rows, unbroken));
  wire::audit_reading(who, "listed the scans");
  Json scans = Json::array();
  for (const ScanRow& row : rows) {
    if (const auto& record = row.value.marker.record) scans.push_back(record->info);
  }
  return Json{{"scans", std::move(scans)}, {"more", more}};
}

// It is done once a marked entry shows that the version is gone, whoever made it so.
Result<Json> remove(const Context& context, const wire::Principal& who, const Json& in) {
  const std::string name = MT_TRY(permitted_name(who, in.at("name")));
  const std::uint64_t version = in.at("version");
  std::optional<catalog::ScanRecord> removed;
  for (int attempt = 0; attempt < kSwapAttempts; ++attempt) {
    const auto meta = MT_TRY(read_sound_meta(context));
    ScanRow row = MT_TRY(read_name(context, name));
    if (row.value.marker.version < version)
      return fail(Code::not_found, "{} has no version {}", dump(name), version);
    if (!row.value.marker.record || row.value.marker.version > version) {
      if (removed) tell_holders(context, removed, row.value);
      return Json::object();
    }
    removed = row.value.marker.record;
    Change change;
    retire(row.value, change);
    unmark(context, row.value);
    audit(who, "deleted", name, version);  // First, since a write that times out may still take effect.
    std::ignore = MT_TRY(change.require(meta).put(row).attempt(context.kv));
  }
  return contended(name);
}

}  // namespace

Result<std::string> permitted_name(const wire::Principal& who, const Json& name) {
  std::string text = name;
  MT_TRY(check_scan_name(text));
  MT_TRY(who.may_touch(text));
  return text;
}

void audit(const wire::Principal& who, std::string_view action, const std::string& name,
           std::uint64_t version) {
  wire::audit_change(who, fmt::format("{} {} version {}", action, dump(name), version));
}

void serve_scans(wire::Router& router, const Context& context) {
  const auto add = [&](const char* name, wire::Role role, const auto& method) {
    serve(router, name, role, wire::Lane::control, std::bind_front(method, std::cref(context)));
  };
  add("scan.open", wire::Role::read, std::bind_front(open, share_records(context)));
  add("scan.version", wire::Role::ingest, version);
  add("scan.hints", wire::Role::read, hints);
  add("scan.list", wire::Role::read, list);
  add("scan.remove", wire::Role::ingest, remove);
}

}  // namespace microtome::control
