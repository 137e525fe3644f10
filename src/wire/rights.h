// Who is calling, and what they may call and touch. Every call and every tile stream is judged here.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"

namespace microtome::wire {

// From `read` on, each role may do all that the ones before it may, except that `read` and `mark` store no
// scan. `add` may call only the methods that rights.cpp lists for it.
enum class Role : std::uint8_t { metrics, add, read, mark, ingest, admin, node };
inline constexpr std::array<std::string_view, 7> kRoleNames{"metrics", "add",   "read", "mark",
                                                            "ingest",  "admin", "node"};
inline std::string_view name_of(Role role) { return kRoleNames.at(static_cast<std::size_t>(role)); }

// A role on the scans whose names start with a prefix. Users call it a grant.
struct Scope {
  Role role = Role::read;
  std::string prefix;

  bool operator==(const Scope&) const = default;
};

// All that a token allows now. It offers no single role or prefix, since a check of one with the other's
// scope would give more than either.
struct Rights {
  Rights(Role role = Role::read, std::string prefix = "") : scopes{{role, std::move(prefix)}} {}
  explicit Rights(std::vector<Scope> all) : scopes(std::move(all)) {}

  std::vector<Scope> scopes;
  bool by_group = false;  // They can then change between two calls.

  bool operator==(const Rights&) const = default;
};

// Which scopes count for a call or a stream.
struct Need {
  Role role = Role::read;
  bool open_to_add = false;
};

// Who is calling, as their token says.
struct Principal {
  std::string name;
  Rights rights{};
  std::string token_id{};
  // Set while the node cannot tell whether the token is revoked. It then takes no other call, and serves no
  // tiles.
  std::span<const std::string_view> only_methods{};
  std::string address{};            // The other end of the connection.
  std::string origin{};             // As in Caller.
  std::int64_t expires_unix_s = 0;  // 0 is never.
  // If not 0, the token is a link: it reads only this version of the scan whose whole name is its prefix.
  std::uint64_t linked_version = 0;
  Need need{};  // That of the call being served. See `may_call`.

  [[nodiscard]] bool doubted() const { return !only_methods.empty(); }
  [[nodiscard]] bool is_node() const { return has_role(Role::node, ""); }
  // Whether it has that role or a higher one on the scan. The empty name stands for all scans.
  [[nodiscard]] bool has_role(Role least, std::string_view scan) const;
  // Whether it may store a scan under any name.
  [[nodiscard]] bool stores() const;

  // Fails as `denied` unless it may read some scan.
  [[nodiscard]] Result<> may_read() const;
  // Gives the principal for the method's handler, which has the method's `need`. Fails as `denied` without
  // the role. A link may call only what reading its scan needs. A prefix bars an admin's methods, other than
  // "scan.*", because they concern the whole cluster.
  [[nodiscard]] Result<Principal> may_call(std::string_view method, Role least_role) const;

  // These three count only the scopes that meet `need`.

  // Fails as `denied` unless one covers the name.
  [[nodiscard]] Result<> may_touch(std::string_view scan) const;
  // Whether there is any name that it may not touch.
  [[nodiscard]] bool limited() const;
  // The prefixes of the names that it may touch and that start with `asked`: in order, and disjoint.
  [[nodiscard]] std::vector<std::string> prefixes(const std::string& asked = "") const;
};

}  // namespace microtome::wire
