// Clients of the cluster, each made with one caller's token, so that the nodes decide what it may do.
#pragma once

#include <future>
#include <list>
#include <memory>
#include <mutex>
#include <string>

#include "base/types.h"
#include "microtome/client.h"

namespace microtome::gateway {

// Thread-safe. Every method may block, and so may destroying a Client.
class ClientPool {
 public:
  explicit ClientPool(ClientConfig cluster) : cluster_(std::move(cluster)) {}

  // A new client. Fails as `denied` if the cluster refuses the token.
  [[nodiscard]] Result<std::unique_ptr<Client>> connect(const std::string& token) const;

  // Returns to the pool when the last copy is destroyed.
  using Loan = std::shared_ptr<Client>;

  // The idle client that was last used with this token. If there is none, a new one, or with `may_share`
  // the token's least busy.
  Result<Loan> borrow(const std::string& token, bool may_share);
  // Lends none of the token's present clients again.
  void forget(const std::string& token);
  // Closes the clients that have been idle too long, and the oldest of too many.
  void trim();

 private:
  struct Entry {
    std::string token;
    std::shared_future<Result<std::unique_ptr<Client>>> client;  // Its first borrower connects it.
    std::size_t loans = 0;
    Time returned_at{};
  };

  std::shared_ptr<Entry> choose(const std::string& token, bool may_share);
  void drop(const std::function<bool(const Entry&)>& unwanted);

  const ClientConfig cluster_;
  std::mutex mutex_;
  std::list<std::shared_ptr<Entry>> entries_;  // The last to be returned is first.
};

}  // namespace microtome::gateway
