#include "node/load.h"

#include <array>
#include <map>
#include <mutex>

namespace microtome::node {
namespace {

constexpr std::size_t kMostAccounts = 1024;

struct Ledger {
  std::mutex mutex;
  std::map<std::string, std::shared_ptr<Account>> accounts;
};

Ledger& ledger() {
  static Ledger all;
  return all;
}

std::array<std::atomic<VersionId>, 16> viewed;  // By a hash. 0 is none.
std::atomic<std::uint64_t> viewed_salt = 0;

}  // namespace

void note_viewed(VersionId version) {
  viewed[mix64(version + viewed_salt) % viewed.size()].store(version, std::memory_order_relaxed);
}

std::vector<VersionId> take_viewed() {
  ++viewed_salt;
  std::vector<VersionId> versions;
  for (auto& slot : viewed) {
    if (const VersionId version = slot.exchange(0)) versions.push_back(version);
  }
  return versions;
}

std::shared_ptr<Account> account_of(const std::string& user) {
  auto& [mutex, accounts] = ledger();
  const std::scoped_lock lock(mutex);
  if (const auto found = accounts.find(user); found != accounts.end()) return found->second;
  if (accounts.size() >= kMostAccounts)
    std::erase_if(accounts, [](const auto& entry) { return entry.second.use_count() == 1; });
  return accounts[user] = std::make_shared<Account>();
}

std::vector<UserLoad> user_loads() {
  const std::scoped_lock lock(ledger().mutex);
  std::vector<UserLoad> loads;
  for (const auto& [user, account] : ledger().accounts) {
    loads.emplace_back(user, account->viewed_extents, account->background_extents, account->sent_bytes,
                       account->dropped_slices);
  }
  return loads;
}

}  // namespace microtome::node
