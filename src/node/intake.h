// Admits one client's asks to a node: checks their rights and form, counts and audits them, and starts
// read-ahead. The client's session then works on them in turns.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>

#include "node/cube_work.h"
#include "node/ray_work.h"
#include "node/session_host.h"
#include "wire/long_orders.h"

namespace microtome::node {

struct Account;

class Intake {
 public:
  struct Admitted {
    Demand demand;  // It has no task or waiter yet.
    ops::Leaf leaf;
    std::unique_ptr<CubeWork> cubes;  // If the ask names cubes.
    std::uint32_t popularity = 0;
    bool declined = false;            // It is a crowd's, and the client has other nodes to ask.
    std::shared_ptr<RayWork> rays{};  // If the leaf casts them.
  };
  // Whether the session can take another ask, of so many extents.
  using HasRoom = absl::FunctionRef<bool(std::size_t extents)>;

  // `pass_key` is for catalog::identify.
  Intake(SessionHost& host, wire::Principal principal, Extents& extents, const ops::Operations& operations,
         std::string pass_key);

  // Returns nothing for read-ahead, which gets no answer.
  Result<std::optional<Admitted>> admit(wire::Ask& ask, HasRoom has_room);
  // A group can change them while the connection is open. Later asks are judged by these.
  void follow(const wire::Rights& rights) {
    if (rights.by_group && rights != principal_.rights) principal_.rights = rights;
  }
  [[nodiscard]] Account& account() const { return *account_; }

  [[nodiscard]] bool is_node() const { return principal_.is_node(); }

 private:
  void note(const wire::Ask& ask);
  Result<ops::Leaf> leaf_for(wire::Ask& ask);
  Result<VersionId> version_of(const wire::Order& order);
  void audit(const wire::Order& order, bool copies);

  SessionHost& host_;
  wire::Principal principal_;
  Extents& extents_;
  const ops::Operations& operations_;
  const std::string pass_key_;
  const std::uint64_t client_;
  const std::shared_ptr<Account> account_;
  wire::LongOrders long_orders_;
  std::uint32_t popularity_ = 0;  // Of the last ask. It stands for that of the read-ahead that follows.
  struct {
    std::string scan;
    std::uint64_t nonce = 0;
    VersionId id = 0;
  } last_version_;
  struct {
    VersionId version = 0;
    bool copies = false;
    Time at;
  } audited_;
};

}  // namespace microtome::node
