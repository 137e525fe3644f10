// TLS 1.3 between byte buffers, so that a burst of records costs one system call.
#pragma once

#include <memory>
#include <optional>

#include "base/bytes.h"
#include "wire/records.h"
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
// For a server whose certificate may come from any authority.
Result<TlsContext> make_server_context(const Credentials& credentials);

// Give it to each of OpenSSL's PEM readers, which otherwise ask for a passphrase on the terminal and wait.
inline int no_passphrase(char* /*buffer*/, int /*size*/, int /*writing*/, void* /*argument*/) { return -1; }

// Sets the metric of when the certificate expires. Of a chain, it takes the first.
void note_expiry(const std::string& name, const std::string& cert_pem);

class Tls {
 public:
  // AES-GCM is safe for about 2^24 full records under one key.
  static constexpr std::uint64_t kRecordsPerKey = 1 << 22;

  Tls(const TlsContext& context, Side side, std::uint64_t records_per_key = kRecordsPerKey);
  Tls(const Tls&) = delete;
  Tls& operator=(const Tls&) = delete;
  ~Tls();

  // Appends the records that carry `plain` to `to_peer`. Until `ready` it must be empty, which starts the
  // handshake.
  Result<> encrypt(ByteView plain, Bytes& to_peer);
  // Consumes `from_peer`, appending its content to `plain`, and anything due to the peer to `to_peer`.
  // What it appended before a failure, such as the peer's close, is authentic.
  Result<> decrypt(ByteView from_peer, Bytes& plain, Bytes& to_peer);

  // Appends the alert that says that nothing more will come, and why if `decrypt` has failed. It must be
  // `ready`.
  void close(Bytes& to_peer);

  [[nodiscard]] bool ready() const { return outgoing_ != nullptr; }
  // Whether the costly part of a server's handshake is over.
  [[nodiscard]] bool has_keys() const { return ready() || pipes_.secrets.back().has_value(); }
  // Whether all that a client has had from its server is answers to its knock.
  [[nodiscard]] bool queued() const { return !answered_ && partial_.empty(); }
  [[nodiscard]] bool resumed() const;

  // What OpenSSL's callbacks use.
  struct Pipes {
    ByteView in;
    Bytes* out = nullptr;
    std::array<std::optional<Records::Secret>, 2> secrets;  // By side, until the handshake ends.
  };

 private:
  enum class Alert : std::uint8_t {
    close_notify = 0,
    unexpected_message = 10,
    bad_record_mac = 20,
    record_overflow = 22,
    illegal_parameter = 47,
    decode_error = 50,
  };

  std::unexpected<Error> refuse(Alert alert, std::string_view why);
  [[nodiscard]] Result<> check(int status) const;
  Result<> take_record(ByteView record, Bytes& plain, Bytes& to_peer);
  Result<> shake_hands(ByteView record, Bytes& to_peer);
  Result<> take_alert(ByteView alert);
  Result<> take_message(ByteView piece, ByteView record);
  Result<> take_key_update();
  void update_key(Bytes& to_peer);

  std::unique_ptr<Records> outgoing_;  // Both are null until the handshake ends.
  std::unique_ptr<Records> incoming_;
  Bytes partial_;  // The start of the next record.
  Bytes message_;  // The start of a message that follows the handshake, and may span records.
  std::optional<Alert> last_word_ = Alert::close_notify;  // None after the peer's own fatal alert.
  const std::uint64_t records_per_key_;
  std::size_t most_plain_bytes_ = Records::kMostPlainBytes;  // In one record that it sends.
  bool update_requested_ = false;
  bool answered_ = false;  // The peer has sent a record of the handshake.
  const Side side_;
  const TlsContext context_;  // It owns the ticket that `ssl_` refers to.
  ssl_st* ssl_;
  Pipes pipes_;
};

}  // namespace microtome::wire
