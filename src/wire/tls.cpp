#include "wire/tls.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <array>
#include <map>
#include <mutex>

namespace microtome::wire {
namespace {

Tls::Pipes& pipes_of(BIO* bio) { return *static_cast<Tls::Pipes*>(BIO_get_data(bio)); }

int write_pipe(BIO* bio, const char* data, int size) {
  pipes_of(bio).out->append(bytes_of({data, static_cast<std::size_t>(size)}));
  return size;
}

int read_pipe(BIO* bio, char* data, int size) {
  ByteView& in = pipes_of(bio).in;
  BIO_clear_retry_flags(bio);
  if (in.empty()) {
    BIO_set_retry_read(bio);
    return -1;
  }
  const std::size_t count = std::min<std::size_t>(size, in.size());
  std::memcpy(data, in.data(), count);
  in = in.subspan(count);
  return static_cast<int>(count);
}

const BIO_METHOD* pipe_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "pipes");
    BIO_meth_set_write(made, write_pipe);
    BIO_meth_set_read(made, read_pipe);
    BIO_meth_set_ctrl(
        made, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH ? 1 : 0; });
    return made;
  }();
  return method;
}

template <class T>
std::unique_ptr<T, void (*)(T*)> from_pem(const std::string& pem,
                                          T* (*read)(BIO*, T**, pem_password_cb*, void*), void (*free)(T*)) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> text(
      BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  return {read(text.get(), nullptr, nullptr, nullptr), free};
}

// The session that a client context's connections resume. Thread-safe. OpenSSL spoils a session that it
// has used, so each connection gets a copy.
class Ticket {
 public:
  static Ticket& of(const SSL* ssl) {
    return *static_cast<Ticket*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)));
  }

  void keep(const SSL_SESSION* session) {
    const std::scoped_lock lock(mutex_);
    session_.reset(SSL_SESSION_dup(session));
  }
  void offer(SSL* ssl) {
    const std::scoped_lock lock(mutex_);
    if (session_) SSL_set_session(ssl, Session(SSL_SESSION_dup(session_.get())).get());
  }

 private:
  using Session =
      std::unique_ptr<SSL_SESSION, decltype([](SSL_SESSION* session) { SSL_SESSION_free(session); })>;

  std::mutex mutex_;
  Session session_;
};

SSL_CTX* new_context() {
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  return context;
}

// The authority also signs gateways' certificates, which must not pass for a node and be sent tokens. Only
// a node's is fit for a TLS client too.
int verify_node(int sound, X509_STORE_CTX* chain) {
  if (sound == 0 || X509_STORE_CTX_get_error_depth(chain) > 0) return sound;
  if ((X509_get_extended_key_usage(X509_STORE_CTX_get_current_cert(chain)) & XKU_SSL_CLIENT) != 0) return 1;
  X509_STORE_CTX_set_error(chain, X509_V_ERR_INVALID_PURPOSE);
  return 0;
}

Result<TlsContext> client_context(const std::string& ca_pem) {
  static std::mutex mutex;
  static std::map<std::string, TlsContext::weak_type> in_use;
  const std::scoped_lock lock(mutex);
  std::erase_if(in_use, [](const auto& entry) { return entry.second.expired(); });
  if (TlsContext shared = in_use[ca_pem].lock()) return shared;

  const auto ticket = std::make_shared<Ticket>();
  TlsContext context(new_context(), [ticket](SSL_CTX* ended) { SSL_CTX_free(ended); });
  const auto authority = from_pem(ca_pem, PEM_read_bio_X509, X509_free);
  if (!authority || X509_STORE_add_cert(SSL_CTX_get_cert_store(context.get()), authority.get()) != 1) {
    return fail(Code::invalid, "the cluster's certificate is not valid PEM");
  }
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, verify_node);
  SSL_CTX_set_app_data(context.get(), ticket.get());
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_CLIENT | SSL_SESS_CACHE_NO_INTERNAL);
  SSL_CTX_sess_set_new_cb(context.get(), [](SSL* ssl, SSL_SESSION* session) {
    Ticket::of(ssl).keep(session);
    return 0;
  });
  in_use[ca_pem] = context;
  return context;
}

// A ticket is not renewed, so a client sees a certificate again when it expires.
SSL_TICKET_RETURN judge_ticket(SSL* /*ssl*/, SSL_SESSION* /*session*/, const unsigned char* /*name*/,
                               std::size_t /*length*/, SSL_TICKET_STATUS status, void* /*argument*/) {
  const bool ours = status == SSL_TICKET_SUCCESS || status == SSL_TICKET_SUCCESS_RENEW;
  return ours ? SSL_TICKET_RETURN_USE : SSL_TICKET_RETURN_IGNORE_RENEW;
}

Result<TlsContext> server_context(const Credentials& credentials) {
  TlsContext context(new_context(), SSL_CTX_free);
  const auto certificate = from_pem(credentials.cert_pem, PEM_read_bio_X509, X509_free);
  const auto key = from_pem(credentials.key_pem, PEM_read_bio_PrivateKey, EVP_PKEY_free);
  if (!certificate || !key ||
      SSL_CTX_use_cert_and_key(context.get(), certificate.get(), key.get(), nullptr, 1) != 1) {
    return fail(Code::invalid, "the node's certificate and key are not a valid pair");
  }
  const std::string& secret = credentials.ticket_secret;
  SSL_CTX_set_num_tickets(context.get(), secret.empty() ? 0 : 1);
  if (secret.empty()) return context;
  constexpr std::array<unsigned char, 12> kSalt{"TLS tickets"};
  std::array<unsigned char, 80> keys{};
  if (PKCS5_PBKDF2_HMAC(secret.data(), static_cast<int>(secret.size()), kSalt.data(), kSalt.size(), 1,
                        EVP_sha256(), keys.size(), keys.data()) != 1 ||
      SSL_CTX_set_tlsext_ticket_keys(context.get(), keys.data(), keys.size()) != 1) {
    return fail(Code::internal, "cannot make the keys for TLS tickets");
  }
  SSL_CTX_set_session_ticket_cb(context.get(), nullptr, judge_ticket, nullptr);
  return context;
}

}  // namespace

Result<TlsContext> make_tls_context(const Credentials& credentials, Side side) {
  if (credentials.ca_pem.empty()) return nullptr;
  return side == Side::client ? client_context(credentials.ca_pem) : server_context(credentials);
}

Tls::Tls(const TlsContext& context, Side side) : ssl_(SSL_new(context.get())) {
  BIO* bio = BIO_new(pipe_method());
  BIO_set_data(bio, &pipes_);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_, bio, bio);
  if (side == Side::client) Ticket::of(ssl_).offer(ssl_);
  side == Side::client ? SSL_set_connect_state(ssl_) : SSL_set_accept_state(ssl_);
}

Tls::~Tls() { SSL_free(ssl_); }

bool Tls::ready() const { return SSL_is_init_finished(ssl_) == 1; }

bool Tls::resumed() const { return SSL_session_reused(ssl_) == 1; }

Result<> Tls::check(int status) const {
  if (status > 0 || SSL_want_read(ssl_)) return {};
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  if (const long verdict = SSL_get_verify_result(ssl_); verdict != X509_V_OK)
    reason = X509_verify_cert_error_string(verdict);
  return fail(Code::unavailable, "TLS failed: {}", reason != nullptr ? reason : "closed by the peer");
}

Result<> Tls::encrypt(ByteView plain, Bytes& to_peer) {
  pipes_.out = &to_peer;
  return check(plain.empty() ? SSL_do_handshake(ssl_)
                             : SSL_write(ssl_, plain.data(), static_cast<int>(plain.size())));
}

Result<> Tls::decrypt(ByteView from_peer, Bytes& plain, Bytes& to_peer) {
  pipes_ = {from_peer, &to_peer};
  int status = 1;
  while (status > 0 && (!pipes_.in.empty() || SSL_pending(ssl_) > 0)) {
    status = SSL_read(ssl_, plain.spare(SSL3_RT_MAX_PLAIN_LENGTH), SSL3_RT_MAX_PLAIN_LENGTH);
    if (status > 0) plain.resize(plain.size() + status);
  }
  pipes_.in = {};
  return check(status);
}

}  // namespace microtome::wire
