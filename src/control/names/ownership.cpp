#include "control/names/ownership.h"

#include <algorithm>

#include "base/attributes.h"
#include "catalog/added_by.h"

namespace microtome::control {
namespace {

using catalog::kAddedBy;

bool was_added_by(const wire::Principal& who, const ScanInfo& scan) {
  const auto adder = scan.attributes.find(kAddedBy);
  return adder != scan.attributes.end() && adder->second == who.name;
}

}  // namespace

Result<> check_describable(const wire::Principal& who, const ScanInfo& scan) {
  if (who.has_role(wire::Role::read, scan.name) || was_added_by(who, scan)) return {};
  return fail(Code::denied, "this token only adds scans, and did not add {}", dump(scan.name));
}

Result<> check_may_change(const wire::Principal& who, const CommitRecord& commit) {
  const auto own = [&](const catalog::ScanRecord* record) { return was_added_by(who, record->info); };
  if (who.has_role(wire::Role::ingest, commit.name) || std::ranges::all_of(commit.stored(), own)) return {};
  return fail(Code::denied, "this token only adds scans, and another has the name {}", dump(commit.name));
}

Result<> note_adder(const wire::Principal& who, bool replaces, ScanInfo& next) {
  if (who.has_role(wire::Role::ingest, next.name)) {
    if (replaces) next.attributes.erase(kAddedBy);
    return {};
  }
  next.attributes[kAddedBy] = who.name;
  return check_attributes(next.attributes);
}

}  // namespace microtome::control
