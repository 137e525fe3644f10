#include "node/load.h"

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

}  // namespace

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
