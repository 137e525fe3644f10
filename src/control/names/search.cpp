#include "control/names/search.h"

#include <algorithm>

#include "control/kv/read_ahead.h"
#include "control/names/names.h"
#include "control/names/versions.h"
#include "control/names/witnesses.h"
#include "control/recovery/continuity.h"
#include "control/recovery/rebuild.h"

namespace microtome::control {
namespace {

constexpr Duration kSearchTime = 1s;
constexpr Duration kHintTime = 100ms;
constexpr std::size_t kEntriesInStretch = 8192;
constexpr std::size_t kMaxPageBytes = 4 * kMiB;

using Visit = std::function<Result<bool>(const catalog::Entry&)>;

// Visits every entry of the search's range. etcd's time follows the length of a range and not its limit, so
// the part that should fill the page is read first.
Result<> scan_entries(const Context& context, const Search& search, const PageEnd& hint, const Visit& visit) {
  // No UTF-8 text holds the byte 0xFF.
  const std::string end = key::scan(search.prefix) + '\xFF';
  std::string from = std::max(
      {key::scan(search.prefix), key::scan(search.after) + '\0', key::scan(std::string(1, kSheetSign + 1))});
  bool wanted = true;
  for (const std::string& to : {std::min(key::scan(hint.name) + '\0', end), end}) {
    if (!wanted || to <= from) continue;
    MT_TRY(scan_range(
        context.kv, {std::exchange(from, to), to, search.limit}, Freshness::linearizable,
        [&](const catalog::Entry& entry) -> Result<bool> { return wanted = MT_TRY(visit(entry)); }));
  }
  return {};
}

enum class Scanned : std::uint8_t {
  in_part,  // The controller cannot tell.
  entries,
  nothing,  // The controller has vouched that there is no candidate, so no entry was read.
};

// Visits the controller's candidates, and moves the search past them.
Result<Scanned> scan_by_controller(const Context& context, Search& search, const Visit& visit) {
  const NodeId controller = context.view.last_heartbeat().controller;
  if (controller == kAnyNode) return Scanned::in_part;
  for (bool first = true;; first = false) {
    const auto replies = context.ask<Candidates>({controller}, "controller.search", search, kSearchTime);
    if (replies.empty() || replies.at(controller).epoch != context.kv.epoch()) return Scanned::in_part;
    const std::vector<std::string>& names = replies.at(controller).names;
    if (first && names.empty()) return Scanned::nothing;
    std::vector<std::string> keys(names.size());
    std::ranges::transform(names, keys.begin(), key::scan);
    const auto entries = MT_TRY(context.kv.read_keys(keys));
    MT_TRY(check_entries(context.kv, entries));
    for (const catalog::Entry& entry : entries) {
      if (!MT_TRY(visit(entry))) return Scanned::entries;
    }
    if (names.size() < search.limit) return Scanned::entries;
    search.after = names.back();
    search.limit = std::max(search.limit, 128U);
  }
}

// Visits at least the entries that the search wants, in order, until `visit` returns false.
Result<Scanned> scan_candidates(const Context& context, Search search, const Visit& visit) {
  ++search.limit;  // One more tells whether there is another page.
  if (search.contains.empty() && search.where.empty() && !search.deleted && search.former_import == 0) {
    PageEnd hint;
    if (const NodeId controller = context.view.last_heartbeat().controller; controller != kAnyNode)
      hint = context.ask<PageEnd>({controller}, "controller.page_end", search, kHintTime)[controller];
    MT_TRY(scan_entries(context, search, hint, visit));
    return Scanned::entries;
  }
  // Reading every entry can take minutes, so the controller is asked again after each stretch of them.
  for (bool first = true;; first = false) {
    if (const Scanned scanned = MT_TRY(scan_by_controller(context, search, visit));
        scanned != Scanned::in_part)
      return first ? scanned : Scanned::entries;
    std::size_t visited = 0;
    std::string last_key;
    MT_TRY(scan_entries(context, search, {}, [&](const catalog::Entry& entry) -> Result<bool> {
      last_key = entry.key;
      return MT_TRY(visit(entry)) && ++visited < kEntriesInStretch;
    }));
    if (visited < kEntriesInStretch) return Scanned::entries;
    search.after = last_key.substr(key::scan("").size());
  }
}

}  // namespace

Result<Selection> Selection::of(const Search& search) {
  return Selection(MT_TRY(Filter::parse(search.contains, search.where)), search);
}

bool Selection::takes(const CommitRecord& commit) const {
  if (former_import_ == kAnyImport) return !commit.former_imports.empty();
  if (former_import_ != 0) {
    return std::ranges::count(commit.former_imports, former_import_) > 0 &&
           !(commit.record && import_hash(*commit.record) == former_import_);
  }
  if (deleted_) {
    return std::ranges::any_of(commit.deleted, [&](const Deleted& old) {
      if (!visible_) return filter_.takes(old.record.info.name, attributes_of(commit, old.record));
      catalog::ScanRecord record = old.record;
      record.info.attributes = attributes_of(commit, old.record);
      return takes(record);
    });
  }
  return commit.record && takes(*commit.record);
}

bool Selection::takes(const catalog::ScanRecord& record) const {
  return filter_.takes(record.info.name, record.info.attributes) && (!visible_ || visible_(record.info));
}

Result<Found> find_names(const Context& context, const Prefixes& prefixes, Search search,
                         const Selection& selection) {
  ReadAhead ahead(context);
  MT_TRY(ahead.fetch({key::kMeta, key::kRuns}));
  const auto meta = MT_TRY(read_sound_meta(ahead.context()));
  const std::uint64_t epoch = context.kv.epoch();
  const auto runs = read_row<Runs>(ahead, key::kRuns);
  Found found;
  std::size_t bytes = 0;
  const Visit collect = [&](const catalog::Entry& entry) -> Result<bool> {
    if (!selection.takes_name(std::string_view(entry.key).substr(key::scan("").size()))) return true;
    ScanRow row = MT_TRY(parse_row<ScanEntry>(entry));
    if (!row.value.replicated || row.value.commit.renaming()) MT_TRY(confirm_names(context, {&row, 1}));
    if (!selection.takes(row.value.commit)) return true;
    found.more = found.rows.size() == search.limit || bytes > kMaxPageBytes;
    bytes += entry.value.size();
    if (!found.more) found.rows.push_back(std::move(row));
    return !found.more;
  };
  std::size_t searched = 0;
  bool read_entries = false;
  for (; searched < prefixes.size() && !found.more; ++searched) {
    search.prefix = prefixes[searched];
    read_entries |= MT_TRY(scan_candidates(context, search, collect)) != Scanned::nothing;
  }
  if (!read_entries) return found;
  // Metadata replicas speak only for the names that are listed, and not for one that the catalog has
  // forgotten.
  const bool unbroken = runs && etcd_ran_continuously(context, runs->value, kRunsTime);
  if (!unbroken) {
    const auto assurance = seek_assurance(context, {});
    const std::string last = found.more ? found.rows.back().value.commit.name : "";
    for (const std::string& prefix : std::span(prefixes).first(searched)) {
      if (!assurance || assurance->epoch != epoch) MT_TRY(check_names(context, {prefix, search.after, last}));
    }
  }
  // A damaged entry may have been deleted meanwhile.
  if (MT_TRY(read_sound_meta(context)).modified != meta.modified)
    return fail(Code::unavailable, "the catalog was rebuilt or its settings changed during the listing");
  if (context.kv.epoch() != epoch)
    return fail(Code::unavailable, "the catalog held an election during the listing");
  MT_TRY(confirm_names(context, found.rows, unbroken));
  return found;
}

}  // namespace microtome::control
