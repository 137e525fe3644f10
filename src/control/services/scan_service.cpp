#include "control/services/scan_service.h"

#include <algorithm>
#include <ranges>

#include "catalog/directory.h"
#include "catalog/edits.h"
#include "control/names/listing.h"
#include "control/names/names.h"
#include "control/names/ownership.h"
#include "control/names/pseudonyms.h"
#include "control/names/rename_log.h"
#include "control/names/search.h"
#include "control/names/version_records.h"
#include "control/names/versions.h"
#include "control/names/witnesses.h"
#include "control/repair/holdings.h"
#include "control/services/former_imports.h"
#include "control/services/tickets.h"
#include "wire/audit.h"

namespace microtome::control {
namespace {

constexpr std::size_t kMaxNames = 10'000;  // In one request for hints.
constexpr std::uint32_t kMaxPage = 1000;
constexpr std::size_t kMaxPageBytes = wire::kMaxMessageBytes / 2;  // Tables of labels can be long.
constexpr std::uint64_t kMaxReservedVersion = 1ULL << 48;  // Well within what JavaScript counts exactly.
constexpr Duration kLocateTime = 5s;
constexpr std::uint64_t kReadsPerNode = 16;   // For each copy. A busy disk serves them well within that time.
constexpr Duration kSharingPatience = 300ms;  // The most that an open waits for another of the same name.

bool reads_level_2(const Json& request) { return request.value("format_level", 1) >= 2; }

// An earlier client would take a frame's size for the scan's, and refuse a page with an unknown type. It must
// still see the name, or a backup would take the scan for removed.
Json listed(const catalog::ScanRecord& record, const Json& request) {
  Json scan = description_of(record);
  if (!needs_level_2(record.info.volume) || reads_level_2(request)) return scan;
  scan["dims"] = Dims{};
  if (record.info.volume.type == VoxelType::uint64) scan["type"] = VoxelType::uint32;
  scan["doubts"].push_back(catalog::needs_client(Code::invalid, record.info).error().message);
  return scan;
}

using Records = SharedReads<Result<catalog::ScanRecord>>;

Result<catalog::ScanRecord> current_record(const Context& context, const std::string& name) {
  CommitRecord commit = MT_TRY(read_name(context, name)).value.commit;
  if (!commit.record) return no_such_scan(commit);
  commit.record->add_pass(context.pass_key);
  return *std::move(commit.record);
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
  auto record = MT_TRY(records->get(name));
  MT_TRY(check_describable(who, record.info));
  if (who.linked_version != 0) record.info.attributes = without_patient(std::move(record.info.attributes));
  if (who.linked_version != 0 && who.linked_version != record.info.version)
    return fail(Code::not_found, "the link is to version {} of {}, which is gone", who.linked_version,
                dump(name));
  // A client of release 0.7 that has an earlier version open drops it only after `not_found`.
  if (!reads_level_2(in))
    MT_TRY(check_readable_before(record, record.info.version > 1 ? Code::not_found : Code::invalid));
  // The client asks this node for the roster next.
  const auto view = context.view.get();
  const auto known = [&](const auto& member) { return view->members.contains(member.node); };
  if (!std::ranges::all_of(record.layout.members, known)) MT_TRY(context.read_members());
  wire::audit_reading(who, fmt::format("opened {} version {}", dump(name), record.info.version));
  return Json{{"record", record}};
}

Result<Json> version(const Context& context, const wire::Principal& who, const Json& in) {
  const std::string name = MT_TRY(permitted_name(who, in.at("name")));
  const CommitRecord commit = MT_TRY(read_name(context, name)).value.commit;
  if (!commit.record) return no_such_scan(commit);
  Json ticket = ticket_for(context, commit);
  ticket["id"] = commit.record->id();
  return ticket;
}

Result<Json> hints(const Context& context, const wire::Principal& who, const Json& in) {
  const auto names = in.at("names").get<std::vector<std::string>>();
  if (names.size() > kMaxNames) return fail(Code::invalid, "hints are limited to {} names", kMaxNames);
  for (const auto& name : names) MT_TRY(who.may_touch(name));
  return Json{{"hints", ask_hints(context, names)}};
}

Result<Json> list(const Context& context, const wire::Principal& who, const Json& in) {
  const Search search{
      .prefix = in.at("prefix"),
      .after = in.at("after"),
      .limit = std::clamp(in.at("limit").get<std::uint32_t>(), 1U, kMaxPage),
      .contains = in.at("contains"),
      .where = MT_TRY(pseudonymous_filters(context, who, in.value("where", std::vector<std::string>()))),
      .deleted = in.value("deleted", false)};
  Selection selection = MT_TRY(Selection::of(search));
  const Prefixes prefixes = who.prefixes(search.prefix);
  if (!std::ranges::all_of(prefixes,
                           [&](const auto& prefix) { return who.has_role(wire::Role::read, prefix); }))
    selection.restrict([&](const ScanInfo& scan) { return check_describable(who, scan).has_value(); });
  const auto mark = in.value("mark", std::optional<catalog::Revision>());
  Listing listing;
  if (!prefixes.empty()) listing = MT_TRY(list_names(context, prefixes, search, selection, mark));
  wire::audit_reading(who, "listed the scans");
  const std::int64_t keep_ms = 1000LL * context.view.get()->settings.keep_deleted_s;
  std::vector<std::string> marked;
  const auto describe = [&](CommitRecord& commit, Json& scans) {
    if (!search.deleted && commit.record && selection.takes(*commit.record)) {
      scans.push_back(listed(*commit.record, in));
      if (commit.record->has_marks) marked.push_back(commit.name);
    }
    for (Deleted& old : commit.deleted) {
      if (!search.deleted) break;
      old.record.info.attributes = attributes_of(commit, old.record);
      if (!selection.takes(old.record)) continue;
      old.record.info.version = old.number();
      old.record.info.deleted_unix_ms = old.unix_ms;
      old.record.info.kept_until_unix_ms = old.unix_ms + keep_ms;
      scans.push_back(listed(old.record, in));
    }
  };
  Json reply{{"scans", Json::array()}, {"more", listing.page.more}, {"mark", listing.mark}};
  for (std::size_t bytes = 0; ScanRow & row : listing.page.rows) {
    if (bytes > kMaxPageBytes) {
      reply["more"] = true;
      break;
    }
    Json& scans = reply["scans"];
    const std::size_t before = scans.size();
    describe(row.value.commit, scans);
    for (std::size_t i = before; i < scans.size(); ++i) bytes += dump(scans[i]).size();
  }
  for (ScanRow& row : listing.revised)
    describe(row.value.commit, reply["revised"][row.value.commit.name] = Json::array());
  if (!marked.empty()) reply["marked"] = marked;
  return reply;
}

// A caller with a prefix cannot list every name, so it is told which renamed versions have ended since. So is
// one in a group, which may have had a prefix when it listed.
Result<catalog::NameHistory> history_of(const Context& context, const CommitRecord& commit,
                                        const wire::Principal& who) {
  const bool sees_all = who.has_role(wire::Role::read, "") && !who.rights.by_group;
  catalog::NameHistory history{commit.skips, 0, sees_all, commit.ended_as, commit.origin_ms, commit.edits};
  history.version_floor = context.view.get()->settings.version_floor;
  history.foreign = !check_may_change(who, commit);
  std::set<VersionId> departed;
  for (const Numbered& gone : commit.departed) departed.insert(gone.id);
  const auto ended = history.sees_all ? std::set<VersionId>() : MT_TRY(ended_elsewhere(context, departed));
  for (const Numbered& gone : commit.departed) {
    if (!ended.contains(gone.id)) history.last_renamed = std::max(history.last_renamed, gone.version);
  }
  for (const auto* numbers : {&commit.departed, &commit.renumbered}) {
    for (const Numbered& one : *numbers) {
      if (ended.contains(one.id)) history.ended.push_back(one.version);
    }
  }
  for (const auto& old : commit.deleted) {
    const std::uint64_t number = old.record.info.version;  // A rename may have given it one that no scan had.
    if (!commit.skipped(number)) history.ended.push_back(number);
  }
  return history;
}

Result<Json> state(const Context& context, const wire::Principal& who, const Json& in) {
  const CommitRecord commit =
      MT_TRY(read_name(context, MT_TRY(permitted_name(who, in.at("name"))))).value.commit;
  const catalog::NameHistory history = MT_TRY(history_of(context, commit, who));
  if (commit.record) return catalog::NameState(commit.version, 0, false, ended_imports(commit), history);
  const std::uint64_t last = commit.skipped(commit.version) ? commit.skips.rbegin()->first : commit.version;
  const bool renamed = !commit.departed.empty() && commit.departed.back().version == last;
  return catalog::NameState(commit.version, last, renamed, ended_imports(commit), history);
}

// Whether the version is current, and every holder says now that it has a good copy of all its share.
// With `read` they first read their copies of one run of extents, and `next` is the `from` of the next run,
// or 0. The holders in `silent` are not asked, and the reply's list adds those that did not answer.
Result<Json> copies(const Context& context, const wire::Principal& who, const Json& in) {
  const auto record =
      MT_TRY(read_name(context, MT_TRY(permitted_name(who, in.at("name"))))).value.commit.record;
  if (!record || record->info.version != in.at("version").get<std::uint64_t>()) return Json{{"whole", false}};
  MT_TRY(check_describable(who, record->info));
  const auto placement = record->placement();
  std::map<NodeId, Duration> waits;
  for (const NodeId node : placement->nodes()) waits[node] = kLocateTime;
  LocateRequest request{.version = catalog::Placed::of(*record), .read = in.value("read", false)};
  const std::uint64_t extents = request.version.extents();
  if (request.read) {
    request.from = std::min(in.value("from", std::uint64_t{0}), extents);
    request.end = std::min(request.from + (kReadsPerNode * waits.size()), extents);
  }
  for (const NodeId node : in.value("silent", std::vector<NodeId>())) waits.erase(node);
  const auto held = locate(context, request, waits);
  const auto complete = [](const auto& node) { return node.second.lacks.ids.empty(); };
  // It is `sound` if that holds but for silent holders, who are too few to have every copy of an extent.
  std::vector<NodeId> silent;
  for (const NodeId node : placement->nodes()) {
    if (!held.contains(node)) silent.push_back(node);
  }
  const bool sound = silent.size() < record->layout.copies() && std::ranges::all_of(held, complete);
  return Json{{"whole", sound && silent.empty()},
              {"sound", sound},
              {"silent", silent},
              {"next", request.end < extents ? request.end : 0}};
}

// It is done once a replicated entry shows that the version was deleted, whoever made it so. A correction or
// a rename also ends a version, but its scan lives on.
Result<Json> remove(const Context& context, const wire::Principal& who, const Json& in) {
  const std::string name = MT_TRY(permitted_name(who, in.at("name")));
  const std::uint64_t version = in.at("version");
  const VersionId id = in.value("id", VersionId{0});
  const auto ticket = in.contains("edit") ? std::optional(in.get<catalog::EditTicket>()) : std::nullopt;
  std::optional<catalog::ScanRecord> removed;
  for (int attempt = 0; attempt < kSwapAttempts; ++attempt) {
    const auto meta = MT_TRY(read_sound_meta(context));
    ScanRow row = MT_TRY(read_name(context, name));
    const CommitRecord& commit = row.value.commit;
    if (commit.version < version) return fail(Code::not_found, "{} has no version {}", dump(name), version);
    if (!commit.record || commit.version > version) {
      const bool made = ticket && MT_TRY(was_made(commit, *ticket));
      if (!made && commit.is_current(id)) return changed_meanwhile(name);
      if (!made && commit.has_departed(id))
        return fail(Code::not_found, "that scan is no longer named {}", dump(name));
      if (removed) tell_holders(context, removed, row.value);
      return Json::object();
    }
    if (ticket) MT_TRY(check_ticket(commit, *ticket));
    MT_TRY(check_unprotected(commit));
    if (ticket) append_recent(row.value.commit.edits, ticket->edit, kMostEdits);
    removed = commit.record;
    Change change;
    stamp_change(context, row.value);
    succeed(context, meta.value.settings, row.value, std::nullopt, change);
    // First, since a write that times out may still take effect.
    MT_TRY(audit(who, "deleted", name, version));
    std::ignore = MT_TRY(change.require(meta).put(row).attempt(context.kv));
  }
  return contended(name);
}

// If no scan has the name, makes its next version higher than `up_to`. Answers with the name's last number.
Result<Json> reserve(const Context& context, const wire::Principal& who, const Json& in) {
  const std::string name = MT_TRY(permitted_name(who, in.at("name")));
  const std::uint64_t up_to = in.at("up_to");
  const auto hashes = in.value("former_imports", std::vector<std::uint64_t>());
  if (up_to > kMaxReservedVersion) return fail(Code::invalid, "version {} is too high", up_to);
  for (int attempt = 0; attempt < kSwapAttempts; ++attempt) {
    const auto meta = MT_TRY(read_sound_meta(context));
    ScanRow row = MT_TRY(read_name(context, name));
    CommitRecord& commit = row.value.commit;
    const std::vector<std::uint64_t> known = commit.former_imports;
    // They are older than the name's own, and so give way to those.
    for (const std::uint64_t hash : hashes | std::views::reverse) {
      auto& listed = commit.former_imports;
      if (listed.size() < kMostEnded && std::ranges::count(listed, hash) == 0)
        listed.insert(listed.begin(), hash);
    }
    const bool skips = !commit.record && commit.version < up_to;
    if (!skips && commit.former_imports == known) {
      if (attempt > 0) tell_holders(context, std::nullopt, row.value);
      return Json{{"version", commit.version}};
    }
    stamp_change(context, row.value);
    if (skips) commit.skip_to(up_to);
    MT_TRY(audit(who, "reserved", name, up_to));
    std::ignore = MT_TRY(Change().require(meta).put(row).attempt(context.kv));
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

Result<> audit(const wire::Principal& who, std::string_view action, const std::string& name,
               std::uint64_t version) {
  return wire::audit_or_refuse(who, fmt::format("{} {} version {}", action, dump(name), version));
}

Result<> check_readable_before(const catalog::ScanRecord& record, Code code) {
  if (needs_level_2(record.info.volume)) return catalog::needs_client(code, record.info);
  if (!record.layout.whole) return {};
  return fail(code,
              "version {} of {} was stored by release 0.8 or later, and needs a client of such a release",
              record.info.version, dump(record.info.name));
}

void serve_scans(wire::Router& router, const Context& context) {
  const auto add = [&](const char* name, wire::Role role, const auto& method) {
    serve(router, name, role, wire::Lane::control, std::bind_front(method, std::cref(context)));
  };
  add("scan.open", wire::Role::read, std::bind_front(open, share_records(context)));
  add("scan.version", wire::Role::ingest, version);
  add("scan.hints", wire::Role::read, hints);
  add("scan.list", wire::Role::read, list);
  add("scan.state", wire::Role::read, state);
  add("scan.copies", wire::Role::ingest, copies);
  add("scan.remove", wire::Role::ingest, remove);
  add("scan.reserve", wire::Role::admin, reserve);
}

}  // namespace microtome::control
