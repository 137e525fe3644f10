// TLS 1.3 between byte buffers, so that a burst of records costs one system call.
#pragma once

#include <memory>

#include "base/bytes.h"
#include "wire/rpc.h"

struct ssl_st;
struct ssl_ctx_st;

namespace microtome::wire {

using TlsContext = std::shared_ptr<ssl_ctx_st>;

enum class Side : std::uint8_t { client, server };

// Null if the credentials have no authority, which means plain connections. A process's clients of one
// authority share a context. They resume its latest session with every node, which spares them the
// certificates and keeps the key exchange.
Result<TlsContext> make_tls_context(const Credentials& credentials, Side side);

class Tls {
 public:
  Tls(const TlsContext& context, Side side);
  Tls(const Tls&) = delete;
  Tls& operator=(const Tls&) = delete;
  ~Tls();

  // Appends the records that carry `plain` to `to_peer`. Until `ready` it must be empty, which starts the
  // handshake.
  Result<> encrypt(ByteView plain, Bytes& to_peer);
  // Consumes `from_peer`, appending its content to `plain`, and anything due to the peer to `to_peer`.
  Result<> decrypt(ByteView from_peer, Bytes& plain, Bytes& to_peer);

  [[nodiscard]] bool ready() const;
  [[nodiscard]] bool resumed() const;

  struct Pipes {
    ByteView in;
    Bytes* out = nullptr;
  };

 private:
  [[nodiscard]] Result<> check(int status) const;

  ssl_st* ssl_;
  Pipes pipes_;
};

}  // namespace microtome::wire
