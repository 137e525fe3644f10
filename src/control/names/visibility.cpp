#include "control/names/visibility.h"

#include <algorithm>

#include "catalog/withheld.h"
#include "control/names/names.h"
#include "control/names/pseudonyms.h"

namespace microtome::control {
namespace {

bool was_added_by(const wire::Principal& who, const ScanInfo& scan) {
  const auto adder = scan.attributes.find(kAddedBy);
  return adder != scan.attributes.end() && adder->second == who.name;
}

bool names_patient(const std::string& key) { return without_patient({{key, ""}}).empty(); }

// Whether the caller may learn that a scan meets the search's conditions. `asked` has them as the caller
// wrote them, and `applied` with pseudonyms in place of patients' keys.
Result<Selection::Guard> guard_for(const wire::Principal& who, const Filter& asked, const Filter& applied) {
  const bool by_patient = std::ranges::any_of(asked.conditions(), names_patient, &Filter::Condition::key);
  const bool by_key = std::ranges::count(asked.conditions(), "patient_key", &Filter::Condition::key) > 0;
  if (by_patient && who.identity_prefixes.empty())
    return fail(Code::denied,
                "a search by a patient's name or id needs the grant identity; search by pseudonym");
  return [&who, applied, by_patient, by_key](const ScanInfo& scan) {
    if (!check_describable(who, scan) || (by_key && !who.has_role(wire::Role::ingest, scan.name)))
      return false;
    if (who.sees_identity(scan.name) || applied.conditions().empty()) return true;
    return !by_patient && applied.takes(scan.name, without_patient(scan.attributes));
  };
}

}  // namespace

std::vector<std::string> prefixes_to_search(const wire::Principal& who, const std::string& asked) {
  std::set<std::string> all;
  for (const wire::Scope& scope : who.scopes) {
    const std::string& narrower = scope.prefix.starts_with(asked) ? scope.prefix : asked;
    if (who.may_touch(narrower)) all.insert(narrower);
  }
  std::vector<std::string> disjoint;
  for (const std::string& prefix : all) {
    if (disjoint.empty() || !prefix.starts_with(disjoint.back())) disjoint.push_back(prefix);
  }
  return disjoint;
}

Result<> check_describable(const wire::Principal& who, const ScanInfo& scan) {
  if (who.has_role(wire::Role::read, scan.name) || was_added_by(who, scan)) return {};
  return fail(Code::denied, "this token only adds scans, and did not add {}", dump(scan.name));
}

catalog::ScanRecord shown_to(const wire::Principal& who, catalog::ScanRecord record) {
  if (who.sees_identity(record.info.name)) return record;
  Attributes& attributes = record.info.attributes;
  const std::size_t stored = attributes.size();
  attributes = without_patient(std::move(attributes));
  if (attributes.size() < stored && who.linked_version == 0) attributes[catalog::kPatientWithheld] = "true";
  return record;
}

Result<> check_may_succeed(const wire::Principal& who, const CommitRecord& commit) {
  const auto own = [&](const catalog::ScanRecord* record) { return was_added_by(who, record->info); };
  if (who.has_role(wire::Role::ingest, commit.name) || std::ranges::all_of(commit.stored(), own)) return {};
  return fail(Code::denied, "this token only adds scans, and another has the name {}", dump(commit.name));
}

Result<Attributes> attributes_to_commit(const wire::Principal& who, const CommitRecord& commit, ScanInfo next,
                                        bool restores) {
  Attributes& attributes = next.attributes;
  if (attributes.erase(catalog::kPatientWithheld) > 0 && commit.record) {
    for (const auto& attribute : commit.record->info.attributes) {
      if (names_patient(attribute.first) && *attributes.insert(attribute).first != attribute)
        return fail(Code::denied, "changing a patient's name or id needs the grant identity");
    }
  }
  if (!who.has_role(wire::Role::ingest, next.name)) {
    attributes[kAddedBy] = who.name;
  } else if (commit.record && !restores) {
    attributes.erase(kAddedBy);
  }
  MT_TRY(check_attributes(attributes));
  return std::move(attributes);
}

Result<ScanPage> list_for(const Context& context, const wire::Principal& who, Search search) {
  const Filter asked = MT_TRY(Filter::parse(search.contains, search.where));
  search.where = MT_TRY(pseudonymous_filters(context, who, std::move(search.where)));
  Selection selection = MT_TRY(Selection::of(search));
  selection.guard = MT_TRY(guard_for(who, asked, selection.filter()));
  const std::int64_t keep_ms = 1000LL * context.view.get()->settings.keep_deleted_s;
  ScanPage page;
  for (const std::string& prefix : prefixes_to_search(who, search.prefix)) {
    // Once the page is full, the other prefixes are searched only to tell whether there is more.
    const bool full = search.limit == 0 || dump(page.scans).size() > wire::kMaxMessageBytes / 4;
    Search part = search;
    part.prefix = prefix;
    if (full) part.limit = 1;
    Found found = MT_TRY(find_names(context, part, selection));
    page.more = full ? !found.rows.empty() : found.more;
    if (full) found.rows.clear();
    search.limit -= found.rows.size();
    for (ScanRow& row : found.rows) {
      CommitRecord& commit = row.value.commit;
      if (!search.deleted && commit.record && selection.takes(*commit.record))
        page.scans.push_back(shown_to(who, *std::move(commit.record)).info);
      for (Deleted& old : commit.deleted) {
        if (!search.deleted || !old.revivable() || !selection.takes(old.record)) continue;
        old.record.info.deleted_unix_ms = old.unix_ms;
        if (old.expires()) old.record.info.kept_until_unix_ms = old.unix_ms + keep_ms;
        page.scans.push_back(shown_to(who, std::move(old.record)).info);
      }
    }
    if (page.more) break;
  }
  return page;
}

}  // namespace microtome::control
