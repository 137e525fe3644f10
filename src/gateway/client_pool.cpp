#include "gateway/client_pool.h"

#include <algorithm>

#include "base/result.h"

namespace microtome::gateway {
namespace {

constexpr std::size_t kMaxIdle = 64;
constexpr Duration kMaxIdleTime = 60s;
constexpr std::chrono::milliseconds kOpenPatience = 1450ms;  // A request's 2 s include its wait for a turn.

}  // namespace

Result<std::unique_ptr<Client>> ClientPool::connect(const std::string& token) const {
  if (token.empty()) return fail(Code::denied, "a token is required");
  ClientConfig config = cluster_;
  config.token = token;
  return Client::connect(config, {.open_patience = kOpenPatience});
}

std::shared_ptr<ClientPool::Entry> ClientPool::choose(const std::string& token, bool may_share) {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<Entry> best;
  for (const auto& entry : entries_) {
    if (entry->token == token && (!best || entry->loans < best->loans)) best = entry;
  }
  if (!best || (best->loans > 0 && !may_share)) {
    auto client = std::async(std::launch::deferred, [this, token] { return connect(token); });
    best = entries_.emplace_back(std::make_shared<Entry>(token, std::move(client)));
  }
  ++best->loans;
  return best;
}

Result<ClientPool::Loan> ClientPool::borrow(const std::string& token, bool may_share) {
  const auto entry = choose(token, may_share);
  const auto& client = entry->client.get();
  if (!client) {
    const std::scoped_lock lock(mutex_);
    entries_.remove(entry);
    return std::unexpected(client.error());
  }
  return Loan(client->get(), [this, entry](Client*) {
    {
      const std::scoped_lock lock(mutex_);
      --entry->loans;
      entry->returned_at = Clock::now();
      if (entries_.remove(entry) > 0) entries_.push_front(entry);
    }
    trim();
  });
}

void ClientPool::forget(const std::string& token) {
  drop([&](const Entry& entry) { return entry.token == token; });
}

void ClientPool::trim() {
  drop([idle = std::size_t{0}, now = Clock::now()](const Entry& entry) mutable {
    return entry.loans == 0 && (++idle > kMaxIdle || now - entry.returned_at > kMaxIdleTime);
  });
}

void ClientPool::drop(const std::function<bool(const Entry&)>& unwanted) {
  std::list<std::shared_ptr<Entry>> closing;  // Destroyed after the lock is released.
  const std::scoped_lock lock(mutex_);
  for (auto next = entries_.begin(); next != entries_.end();) {
    if (const auto entry = next++; unwanted(**entry)) closing.splice(closing.end(), entries_, entry);
  }
}

}  // namespace microtome::gateway
