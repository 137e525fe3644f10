// Decides what each token may call and touch. Every call and every tile stream passes through here.
#include <fmt/ranges.h>

#include <algorithm>

#include "wire/rpc.h"

namespace microtome::wire {
namespace {

constexpr auto kLinkMethods = std::to_array<std::string_view>(
    {"cluster.hello", "cluster.roster", "scan.open", "scan.hints", "token.link"});

constexpr auto kGuestMethods =
    std::to_array<std::string_view>({"cluster.hello", "session.offered", "session.begin", "session.open"});

// What `ingest` and `import` call. The handlers show the role `add` only the scans that it stored itself.
constexpr auto kAddMethods = std::to_array<std::string_view>(
    {"cluster.hello", "cluster.identity", "cluster.roster", "ingest.begin", "ingest.renew", "ingest.commit",
     "ingest.abandon", "ingest.open", "ingest.put", "ingest.seal", "ingest.discard", "ingest.fill",
     "draft.save", "scan.open", "scan.list", "scan.hints", "scan.former_name", "scan.copies", "token.scope"});

bool serves(const Scope& scope, const Need& need) {
  return scope.role >= need.role || (scope.role == Role::add && need.open_to_add);
}

std::unexpected<Error> outside_link(const Principal& who) {
  return fail(Code::denied, "this link reads only {}", dump(who.scopes.at(0).prefix));
}

}  // namespace

Result<> Principal::may_read() const {
  if (role >= Role::read) return {};
  if (is_guest()) return fail(Code::denied, "a token is required");
  return fail(Code::denied, "the token has the role {}, and {} (name {}, id {})", name_of(role),
              role == Role::add ? "only adds scans" : "reads only /metrics", dump(name), token_id);
}

Result<> Principal::may_touch(std::string_view scan) const {
  if (linked_version != 0 && scan != scopes.at(0).prefix) return outside_link(*this);
  const auto covers = [&](const Scope& scope) {
    return serves(scope, need) && scan.starts_with(scope.prefix);
  };
  if (std::ranges::any_of(scopes, covers)) return {};
  std::vector<std::string> prefixes;
  for (const Scope& scope : scopes) {
    if (serves(scope, need)) prefixes.push_back(dump(scope.prefix));
  }
  return fail(Code::denied, "{}this token is limited to scans whose names start with {}",
              prefixes.size() < scopes.size() ? "for that, " : "", fmt::join(prefixes, " or "));
}

bool Principal::has_role(Role least, std::string_view scan) const {
  return std::ranges::any_of(
      scopes, [&](const Scope& scope) { return scope.role >= least && scan.starts_with(scope.prefix); });
}

bool Principal::sees_identity(std::string_view scan) const {
  const auto covers = [&](const std::string& prefix) { return scan.starts_with(prefix); };
  return std::ranges::any_of(identity_prefixes, covers);
}

Result<Principal> Principal::may_call(std::string_view method, Role least_role) const {
  if (is_guest() && std::ranges::count(kGuestMethods, method) > 0) return *this;
  if (linked_version != 0 && std::ranges::count(kLinkMethods, method) == 0) return outside_link(*this);
  const Need needed{least_role, std::ranges::count(kAddMethods, method) > 0};
  if (std::ranges::none_of(scopes, [&](const Scope& scope) { return serves(scope, needed); })) {
    MT_TRY(may_read());
    return fail(Code::denied, "this needs a token with the role {}, and this token has the role {}",
                name_of(least_role), name_of(role));
  }
  if (least_role >= Role::admin && !has_role(least_role, "") && !method.starts_with("scan."))
    return fail(Code::denied, "a token limited to a prefix cannot manage the cluster");
  Principal caller = *this;
  caller.need = needed;
  return caller;
}

}  // namespace microtome::wire
