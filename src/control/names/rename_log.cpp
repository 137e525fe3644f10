#include "control/names/rename_log.h"

#include <algorithm>

#include "control/names/names.h"

namespace microtome::control {
namespace {

constexpr const char* kLastRename = "renamed";
constexpr const char* kParts = "renames/";
constexpr std::uint64_t kPartCount = 256;  // So that renames of different scans seldom race for a row.
constexpr std::size_t kMostInPart = 32;

struct Part {
  std::vector<Renamed> entries;
  catalog::Revision dropped = 0;  // The revision of the last entry that gave way.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Part, entries, dropped)

void date_last_entry(Row<Part>& row) {
  if (!row.value.entries.empty()) row.value.entries.back().revision = row.modified;
}

}  // namespace

Result<> log_rename(const Context& context, Renamed renamed, Change& change) {
  const std::string key = fmt::format("{}{:02x}", kParts, context.runtime.random() % kPartCount);
  auto row = MT_TRY(read_row<Part>(context.kv, key));
  date_last_entry(row);
  auto& [entries, dropped] = row.value;
  if (entries.size() >= kMostInPart) dropped = entries.front().revision;
  append_recent(entries, std::move(renamed), kMostInPart);
  change.put(row).put(kLastRename, Json{{"part", key}});
  return {};
}

Result<catalog::Revision> rename_mark(const Context& context) {
  return MT_TRY(read_row<Json>(context.kv, kLastRename)).modified;
}

Result<std::vector<Renamed>> renamed_since(const Context& context, catalog::Revision mark) {
  std::vector<Renamed> found;
  if (MT_TRY(rename_mark(context)) <= mark) return found;
  auto range = catalog::Range::under(kParts);
  range.modified_after = mark;
  const auto parts = MT_TRY(context.kv.read(range));
  MT_TRY(check_entries(context.kv, parts));
  for (const catalog::Entry& entry : parts) {
    auto row = MT_TRY(parse_row<Part>(entry));
    if (row.value.dropped > mark)
      return fail(Code::conflict, "thousands of scans were renamed while the names were read; start again");
    date_last_entry(row);
    std::ranges::copy_if(row.value.entries, std::back_inserter(found),
                         [&](const Renamed& one) { return one.revision > mark; });
  }
  std::ranges::sort(found, {}, &Renamed::revision);
  return found;
}

Result<std::set<VersionId>> ended_elsewhere(const Context& context, const std::set<VersionId>& versions) {
  std::set<VersionId> ended;
  if (versions.empty()) return ended;
  const auto parts = MT_TRY(context.kv.read(catalog::Range::under(kParts)));
  MT_TRY(check_entries(context.kv, parts));
  std::set<std::pair<VersionId, std::string>> homes;
  for (const catalog::Entry& entry : parts) {
    const auto row = MT_TRY(parse_row<Part>(entry));
    for (const Renamed& one : row.value.entries) {
      if (versions.contains(one.id)) homes.emplace(one.id, one.to);
    }
  }
  for (const auto& [id, name] : homes) {
    const CommitRecord commit = MT_TRY(read_name(context, name)).value.commit;
    if (commit.is_current(id) || commit.has_departed(id)) continue;
    if (commit.stored(id) != nullptr || std::ranges::count(commit.ended, id) > 0) ended.insert(id);
  }
  return ended;
}

}  // namespace microtome::control
