#include "wire/rights.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "base/json.h"

namespace microtome::wire {
namespace {

constexpr auto kLinkMethods = std::to_array<std::string_view>(
    {"cluster.hello", "cluster.roster", "scan.open", "scan.hints", "token.link", "version.lacks",
     "presentation.show", "presentation.watch", "presentation.end"});

// What `ingest` and `import` call. Their handlers keep the role to its own scans, by
// control/names/ownership.h.
constexpr auto kAddMethods = std::to_array<std::string_view>(
    {"cluster.hello",   "cluster.roster", "token.scope",    "ingest.begin",     "ingest.renew",
     "ingest.widen",    "ingest.commit",  "ingest.abandon", "ingest.open",      "ingest.put",
     "ingest.seal",     "ingest.discard", "ingest.fill",    "draft.save",       "scan.open",
     "scan.list",       "scan.hints",     "scan.state",     "scan.former_name", "scan.copies",
     "scan.begin_edit", "scan.edit"});

bool meets(const Scope& scope, const Need& need) {
  return scope.role >= need.role || (scope.role == Role::add && need.open_to_add);
}

bool covers(const Rights& rights, const Need& need, std::string_view scan) {
  return std::ranges::any_of(rights.scopes, [&](const Scope& scope) {
    return meets(scope, need) && scan.starts_with(scope.prefix);
  });
}

Role highest_role(const Rights& rights) {
  Role highest = Role::metrics;
  for (const Scope& scope : rights.scopes) highest = std::max(highest, scope.role);
  return highest;
}

std::unexpected<Error> outside_link(const Rights& rights) {
  return fail(Code::denied, "this link reads only {}", dump(rights.scopes.at(0).prefix));
}

}  // namespace

bool Principal::has_role(Role least, std::string_view scan) const { return covers(rights, {least}, scan); }

bool Principal::stores() const {
  return std::ranges::any_of(rights.scopes,
                             [](const Scope& scope) { return meets(scope, {Role::ingest, true}); });
}

Result<> Principal::may_read() const {
  const Role role = highest_role(rights);
  if (role >= Role::read) return {};
  return fail(Code::denied, "the token has the role {}, and {} (name {}, id {})", name_of(role),
              role == Role::add ? "only adds scans" : "reads only /metrics", dump(name), token_id);
}

Result<Principal> Principal::may_call(std::string_view method, Role least_role) const {
  if (linked_version != 0 && std::ranges::count(kLinkMethods, method) == 0) return outside_link(rights);
  const Need needed{least_role, std::ranges::count(kAddMethods, method) > 0};
  if (std::ranges::none_of(rights.scopes, [&](const Scope& scope) { return meets(scope, needed); })) {
    MT_TRY(may_read());
    return fail(Code::denied, "this needs a token with the role {}, and this token has the role {}",
                name_of(least_role), name_of(highest_role(rights)));
  }
  if (least_role >= Role::admin && !has_role(least_role, "") && !method.starts_with("scan."))
    return fail(Code::denied, "a token limited to a prefix cannot manage the cluster");
  Principal caller = *this;
  caller.need = needed;
  return caller;
}

Result<> Principal::may_touch(std::string_view scan) const {
  if (linked_version != 0 && scan != rights.scopes.at(0).prefix) return outside_link(rights);
  if (covers(rights, need, scan)) return {};
  std::vector<std::string> allowed = prefixes();
  if (allowed.empty()) MT_TRY(may_read());
  for (std::string& prefix : allowed) prefix = dump(prefix);
  const bool all_count =
      std::ranges::all_of(rights.scopes, [&](const Scope& scope) { return meets(scope, need); });
  return fail(Code::denied, "{}this token is limited to scans whose names start with {}",
              all_count ? "" : "for that, ", fmt::join(allowed, " or "));
}

bool Principal::limited() const { return !covers(rights, need, ""); }

std::vector<std::string> Principal::prefixes(const std::string& asked) const {
  std::set<std::string> all;
  for (const Scope& scope : rights.scopes) {
    if (!meets(scope, need)) continue;
    if (scope.prefix.starts_with(asked)) all.insert(scope.prefix);
    if (asked.starts_with(scope.prefix)) all.insert(asked);
  }
  std::vector<std::string> disjoint;
  for (const std::string& prefix : all) {
    if (disjoint.empty() || !prefix.starts_with(disjoint.back())) disjoint.push_back(prefix);
  }
  return disjoint;
}

}  // namespace microtome::wire
