#include "control/names/listing.h"

#include "control/names/names.h"
#include "control/names/rename_log.h"

namespace microtome::control {
namespace {

// Rows that were read at different times. Of those that store one version, only the last read keeps it.
class Sightings {
 public:
  void add(ScanRow row) {
    const std::string name = row.value.commit.name;
    for (const auto* record : row.value.commit.stored()) {
      const VersionId id = record->id();
      if (holds(id)) {
        CommitRecord& former = rows_.at(names_.at(id)).value.commit;
        if (former.is_current(id)) former.record.reset();
        std::erase_if(former.deleted, [&](const Deleted& old) { return old.record.id() == id; });
      }
      names_[id] = name;
    }
    rows_[name] = std::move(row);
  }

  [[nodiscard]] bool holds(VersionId id) const {
    const auto name = names_.find(id);
    return name != names_.end() && rows_.at(name->second).value.commit.stored(id) != nullptr;
  }

  [[nodiscard]] bool has_held(VersionId id) const { return names_.contains(id); }
  std::map<std::string, ScanRow>& rows() { return rows_; }

 private:
  std::map<std::string, ScanRow> rows_;
  std::map<VersionId, std::string> names_;
};

// Reads the names of the renames again, and follows any version that has moved on by then.
Result<> follow(const Context& context, std::vector<Renamed> renames, const Prefixes& prefixes,
                Sightings& seen) {
  const auto is_listed = [&](const std::string& name) {
    return std::ranges::any_of(prefixes, [&](const std::string& prefix) { return name.starts_with(prefix); });
  };
  std::set<VersionId> sought;
  for (int attempt = 0; !renames.empty(); ++attempt) {
    if (attempt == 4 * kSwapAttempts) return contended("the list of scans");
    std::set<std::string> names;
    for (const Renamed& one : renames) {
      names.insert({one.from, one.to});
      sought.insert(one.id);
    }
    for (const std::string& name : names) {
      if (is_listed(name)) seen.add(MT_TRY(read_name(context, name)));
    }
    // A version that was seen before may have left one of the names just read.
    renames = MT_TRY(renamed_since(context, renames.back().revision));
    std::erase_if(renames, [&](const Renamed& one) {
      const bool missing = (sought.contains(one.id) || seen.has_held(one.id)) && !seen.holds(one.id);
      return !missing || !is_listed(one.to);
    });
  }
  return {};
}

}  // namespace

Result<Listing> list_names(const Context& context, const Prefixes& prefixes, const Search& search,
                           const Selection& selection, std::optional<catalog::Revision> mark) {
  const catalog::Revision since = mark ? *mark : MT_TRY(rename_mark(context));
  for (int attempt = 0; attempt < kSwapAttempts; ++attempt) {
    Found found = MT_TRY(find_names(context, prefixes, search, selection));
    const std::string last = found.more ? found.rows.back().value.commit.name : "";
    const std::vector<Renamed> renames = MT_TRY(renamed_since(context, since));
    Sightings seen;
    for (ScanRow& row : found.rows) seen.add(std::move(row));
    MT_TRY(follow(context, renames, prefixes, seen));
    Listing listing{.page = {.more = found.more}, .mark = renames.empty() ? since : renames.back().revision};
    auto& [rows, more] = listing.page;
    for (auto& [name, row] : seen.rows()) {
      if (name <= search.after) {
        if (mark) listing.revised.push_back(std::move(row));
      } else if ((!found.more || name <= last) && selection.takes(row.value.commit)) {
        more |= rows.size() == search.limit;
        if (rows.size() < search.limit) rows.push_back(std::move(row));
      }
    }
    if (!rows.empty() || !more) return listing;
  }
  return contended("the list of scans");
}

}  // namespace microtome::control
