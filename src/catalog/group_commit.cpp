#include "catalog/group_commit.h"

#include <algorithm>
#include <optional>
#include <set>

namespace microtome::catalog {
namespace {

// etcd allows 128 steps, which a group's transactions and the steps of any one of them share.
constexpr std::size_t kMostSteps = 64;
constexpr std::size_t kMostBytes = 512 * kKiB;

// What a transaction touches. It refers to the transaction's keys.
struct Footprint {
  explicit Footprint(const Transaction& transaction) {
    for (const auto& [key, value] : transaction.puts) add(written, key, value);
    for (const std::string& key : transaction.deletes) add(written, key, "");
    named = written;
    for (const auto& guard : transaction.guards) add(named, guard.key, guard.value);
    const std::size_t writes = transaction.puts.size() + transaction.deletes.size();
    shareable = writes == written.size() && std::max(writes, 2 * transaction.guards.size()) <= kMostSteps &&
                bytes <= kMostBytes && !named.contains("");
  }

  void add(std::set<std::string_view>& keys, std::string_view key, std::string_view value) {
    keys.insert(key);
    bytes += key.size() + value.size();
  }
  [[nodiscard]] bool writes_any_of(const Footprint& other) const {
    return std::ranges::any_of(written, [&](std::string_view key) { return other.named.contains(key); });
  }

  std::set<std::string_view> written;
  std::set<std::string_view> named;  // Written or guarded.
  std::size_t bytes = 0;
  bool shareable = false;  // It would not make etcd refuse a whole group.
};

}  // namespace

struct GroupCommit::Group {
  // Transactions that write nothing which another names have the same outcomes in any order.
  bool admit(const Transaction& transaction, const Footprint& own) {
    if (!own.shareable || transactions.size() == kMostSteps || all.bytes + own.bytes > kMostBytes ||
        own.writes_any_of(all) || all.writes_any_of(own))
      return false;
    transactions.push_back(&transaction);
    all.written.insert(own.written.begin(), own.written.end());
    all.named.insert(own.named.begin(), own.named.end());
    all.bytes += own.bytes;
    return true;
  }

  std::vector<const Transaction*> transactions;  // Their callers wait for `reply`.
  Footprint all;
  std::optional<Result<etcd::Reply>> reply{};
};

Result<Revision> GroupCommit::commit(const Transaction& transaction, const Send& send) {
  Footprint own(transaction);
  std::unique_lock lock(mutex_);
  std::shared_ptr<Group> group = open_;
  std::size_t place = 0;
  if (group && group->admit(transaction, own)) {
    place = group->transactions.size() - 1;
    answered_.wait(lock, [&] { return group->reply.has_value(); });
  } else {
    group = std::make_shared<Group>(std::vector{&transaction}, std::move(own));
    if (group->all.shareable) {
      open_ = group;
      answered_.wait_for(lock, patience_, [&] { return in_flight_ == 0 || open_ != group; });
      if (open_ == group) open_.reset();
    }
    ++in_flight_;
    lock.unlock();
    auto reply = send(group->transactions);
    lock.lock();
    --in_flight_;
    group->reply = std::move(reply);
    answered_.notify_all();
  }
  const etcd::Reply reply = MT_TRY(Result<etcd::Reply>(group->reply.value()));
  if (reply.committed.size() != group->transactions.size())
    return fail(Code::unavailable, "an answer lacks an outcome");
  if (!reply.committed[place]) return fail(Code::conflict, "a rival change to the catalog won");
  return reply.revision;
}

}  // namespace microtome::catalog
