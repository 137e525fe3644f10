// A session is an ordinary token that a person gets by signing in at the provider. It never changes, so no
// client has to renew it. The controller keeps asking the provider about the person, and revokes the token
// when the answer is no. journal/single-sign-on.md has the other designs.
#pragma once

#include <atomic>

#include "access/token_book.h"
#include "catalog/kv.h"
#include "signon/provider.h"

namespace microtome::signon {

// Serves "session.offered", "session.begin" and "session.open" to guests, and "session.end" to every token.
// Thread-safe. Every argument must outlive it.
class Sessions {
 public:
  // Enters tokens in the books of this node and of a second one.
  using Record = std::function<Result<>(const std::vector<access::Grant>&)>;

  Sessions(access::TokenBook& book, catalog::Kv& kv, std::string token_key, Record record)
      : book_(book), kv_(kv), token_key_(std::move(token_key)), record_(std::move(record)) {}

  void install(wire::Router& router);

  // Renews the sessions that are due, and ends those that the provider or the catalog no longer vouches for.
  // Only one node may do so at a time, since some providers take each refresh token once.
  // Returns the pause before the next call.
  Duration tend();
  // Makes `tend` start no further renewal.
  void cancel() { cancelled_ = true; }

 private:
  [[nodiscard]] Result<Provider> provider() const;
  [[nodiscard]] Result<> check_room(const std::string& name) const;
  Result<Json> open(wire::Principal guest, const Json& fields);
  Result<Json> sign_out(const wire::Principal& who);
  Result<> renew(const Provider& provider, const access::Grant& session, const catalog::Entry& entry);
  Result<> renew_all();
  Result<> end(access::Grant session, std::string_view why);

  access::TokenBook& book_;
  catalog::Kv& kv_;
  const std::string token_key_;
  const Record record_;
  std::atomic<bool> cancelled_ = false;
  bool failing_ = false;  // Only `tend` uses it.
};

}  // namespace microtome::signon
