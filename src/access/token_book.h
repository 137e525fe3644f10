// The record of which tokens were issued, which are revoked, and what each group grants.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "access/scopes.h"
#include "base/files.h"
#include "store/store.h"

namespace microtome::access {

// A book or a part of one, as it is saved and sent.
struct Entries {
  std::vector<Grant> grants{};
  std::vector<Group> groups{};

  bool operator==(const Entries&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Entries, grants, groups)

// Each node keeps the whole book in a file and on its data disks. A grant is only ever added, revoked, or
// dropped some time after it expires, and a group keeps its latest value. So books merge in any order and
// need no quorum. Thread-safe.
class TokenBook {
 public:
  static constexpr std::size_t kMaxGrants = 10000;
  static constexpr std::size_t kMaxBytes = 7 * kMiB;  // As JSON. A book must fit one message.

  // An unreadable file counts as empty: the disks and the other nodes have the same book. A merge waits for
  // another's save for `patience` at most, which outlasts a data disk that hangs.
  TokenBook(Path file, std::string key, const std::vector<Grant>& first, Duration patience = 15s);

  // Takes in the disks' copies, and from now on saves the book there too. `store` must outlive its use.
  Result<> keep_on(store::Store& store);

  // A book that has met no other lately may lack revocations. Until it has, nodes are admitted, and
  // admins only to look at the cluster and to refill its catalog.
  void set_doubtful(bool doubtful) { doubtful_ = doubtful; }
  [[nodiscard]] bool doubtful() const { return doubtful_; }

  // Expiry goes by this time, which is the machine's until it is set. It then runs on whatever that clock
  // does.
  void set_time(std::int64_t unix_ms);
  [[nodiscard]] std::int64_t unix_s() const;

  // Never waits for the disk. Fails as `denied`, or as `unavailable` while the book is doubtful.
  // A token that the book has not heard of is entered, so that one which is in use can always be revoked.
  Result<wire::Principal> authenticate(const std::string& token);

  // A session also counts if the token that began it is.
  [[nodiscard]] bool revoked(const std::string& id) const;
  [[nodiscard]] std::optional<Grant> find(const std::string& id) const;

  // Never waits for the disk. The next merge saves them.
  void absorb(const std::vector<Grant>& grants, const std::vector<Group>& groups = {});
  // Takes effect at once, even if it then fails to save the book. Disks that have changed are read first.
  Result<> merge(const std::vector<Grant>& grants, const std::vector<Group>& groups = {});

  // Fails as `conflict` if no admin token would be left without these.
  [[nodiscard]] Result<> spares_an_admin(const std::vector<Grant>& revoked) const;
  // The same check and the revocation as one step. The next merge saves it.
  Result<> revoke(const std::vector<Grant>& revoked);

  [[nodiscard]] std::vector<Grant> grants() const;
  [[nodiscard]] std::vector<Group> groups() const;  // Removed ones too.
  [[nodiscard]] Entries entries() const { return {grants(), groups()}; }
  // Of all tokens and groups.
  [[nodiscard]] std::set<std::string> prefixes() const;
  // Equal for equal books.
  [[nodiscard]] std::uint64_t digest() const;

 private:
  [[nodiscard]] bool lists(const std::string& id) const;
  [[nodiscard]] wire::Rights rights_of(const Grant& grant) const;
  [[nodiscard]] bool maker_reads(const Grant& link) const;
  void forget_expired();  // With `mutex_` held.
  void recall(const std::string& text);

  const Path file_;
  const std::string key_;
  const Duration patience_;
  std::atomic<bool> doubtful_ = false;
  std::atomic<std::int64_t> ahead_of_steady_ms_ = 0;  // 0 until the time is set.
  std::mutex revoking_;
  std::timed_mutex saving_;  // Guards the next two.
  store::Store* store_ = nullptr;
  std::optional<std::uint64_t> loss_stamp_;  // When the disks were last read.
  std::atomic<bool> unsaved_ = false;
  mutable std::mutex mutex_;
  std::map<std::string, Grant> grants_;
  std::map<std::string, Group> groups_;
  std::uint64_t digest_ = 0;
};

}  // namespace microtome::access
