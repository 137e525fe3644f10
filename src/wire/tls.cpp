#include "wire/tls.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <array>
#include <map>
#include <mutex>

#include "base/metrics.h"
#include "base/shared_state.h"
#include "wire/knock.h"

namespace microtome::wire {
namespace {

// Messages that may follow the handshake.
constexpr std::byte kSessionTicket{4};
constexpr std::byte kKeyUpdate{24};
constexpr std::array kKeyUpdateMessage{kKeyUpdate, std::byte{0}, std::byte{0}, std::byte{1}, std::byte{0}};
constexpr std::size_t kMessageHeaderBytes = 4;  // Its type, and three bytes of length.
constexpr std::byte kUserCanceled{90};          // The one alert that ends nothing.

// Header included.
std::size_t length_of_message(ByteView message) {
  std::size_t length = 0;
  for (const std::byte digit : message.subspan(1, 3))
    length = (length << 8) + std::to_integer<std::size_t>(digit);
  return kMessageHeaderBytes + length;
}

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
  return {read(text.get(), nullptr, no_passphrase, nullptr), free};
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

// The line is a label, the client's random number and a secret, as OpenSSL would write them to a key log.
void keep_secret(const SSL* ssl, const char* line) {
  const std::string_view text = line;
  const bool clients = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (!clients && !text.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
  auto& kept =
      pipes_of(SSL_get_rbio(ssl)).secrets.at(std::to_underlying(clients ? Side::client : Side::server));
  Records::Secret& secret = kept.emplace();
  std::size_t length = 0;
  MT_CHECK(OPENSSL_hexstr2buf_ex(reinterpret_cast<unsigned char*>(secret.data()), secret.size(), &length,
                                 line + text.rfind(' ') + 1, '\0') == 1 &&
           length == secret.size());
}

SSL_CTX* new_context() {
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_keylog_callback(context, keep_secret);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  return context;
}

SSL* new_connection(const TlsContext& context) {
  const SharedStateUse use;
  return SSL_new(context.get());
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
  const SharedStateUse use;
  static std::mutex mutex;
  static auto& in_use = *new std::map<std::string, TlsContext::weak_type>;  // It outlasts `exit`.
  const std::scoped_lock lock(mutex);
  std::erase_if(in_use, [](const auto& entry) { return entry.second.expired(); });
  if (TlsContext shared = in_use[ca_pem].lock()) return shared;

  const auto ticket = std::make_shared<Ticket>();
  TlsContext context(new_context(), [kept = ticket](SSL_CTX* ended) mutable {
    const SharedStateUse freeing;
    kept.reset();
    SSL_CTX_free(ended);
  });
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

// Those after the first lead from it to an authority.
bool add_chain(SSL_CTX* context, const std::string& pem) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> text(
      BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  X509_free(PEM_read_bio_X509(text.get(), nullptr, no_passphrase, nullptr));
  while (X509* next = PEM_read_bio_X509(text.get(), nullptr, no_passphrase, nullptr)) {
    const bool added = SSL_CTX_add1_chain_cert(context, next) == 1;
    X509_free(next);
    if (!added) return false;
  }
  const bool at_end = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  ERR_clear_error();
  return at_end;
}

}  // namespace

Result<TlsContext> make_server_context(const Credentials& credentials) {
  TlsContext context(new_context(), SSL_CTX_free);
  const auto certificate = from_pem(credentials.cert_pem, PEM_read_bio_X509, X509_free);
  const auto key = from_pem(credentials.key_pem, PEM_read_bio_PrivateKey, EVP_PKEY_free);
  if (!certificate || !key ||
      SSL_CTX_use_cert_and_key(context.get(), certificate.get(), key.get(), nullptr, 1) != 1 ||
      !add_chain(context.get(), credentials.cert_pem)) {
    ERR_clear_error();
    if (!key && credentials.key_pem.contains("ENCRYPTED"))
      return fail(Code::invalid, "the TLS key has a passphrase; remove that with `openssl pkey`");
    return fail(Code::invalid, "the TLS certificate and key are not a valid pair");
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

void note_expiry(const std::string& name, const std::string& cert_pem) {
  const auto certificate = from_pem(cert_pem, PEM_read_bio_X509, X509_free);
  std::tm expiry{};
  if (!certificate || ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &expiry) != 1)
    return ERR_clear_error();
  metrics::number("certificate_expiry_timestamp_seconds", "When the certificate expires.",
                  {{"certificate", name}}) = ::timegm(&expiry);
}

Result<TlsContext> make_tls_context(const Credentials& credentials, Side side) {
  if (credentials.ca_pem.empty()) return nullptr;
  return side == Side::client ? client_context(credentials.ca_pem) : make_server_context(credentials);
}

Tls::Tls(const TlsContext& context, Side side, std::uint64_t records_per_key)
    : records_per_key_(records_per_key), side_(side), context_(context), ssl_(new_connection(context)) {
  const SharedStateUse use;
  BIO* bio = BIO_new(pipe_method());
  BIO_set_data(bio, &pipes_);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_, bio, bio);
  if (side == Side::client) Ticket::of(ssl_).offer(ssl_);
  side == Side::client ? SSL_set_connect_state(ssl_) : SSL_set_accept_state(ssl_);
}

Tls::~Tls() {
  const SharedStateUse use;
  outgoing_.reset();
  incoming_.reset();
  SSL_free(ssl_);
}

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
  const SharedStateUse use;
  if (!ready()) return shake_hands({}, to_peer);
  while (!plain.empty()) {
    if (std::exchange(update_requested_, false) || outgoing_->used() >= records_per_key_) update_key(to_peer);
    const std::size_t length = std::min(plain.size(), most_plain_bytes_);
    outgoing_->seal(Records::Type::data, plain.first(length), to_peer);
    plain = plain.subspan(length);
  }
  return {};
}

void Tls::close(Bytes& to_peer) {
  const SharedStateUse use;
  constexpr std::byte kWarning{1};
  constexpr std::byte kFatal{2};
  if (!last_word_) return;
  const std::array alert{last_word_ == Alert::close_notify ? kWarning : kFatal,
                         static_cast<std::byte>(*last_word_)};
  outgoing_->seal(Records::Type::alert, alert, to_peer);
}

std::unexpected<Error> Tls::refuse(Alert alert, std::string_view why) {
  last_word_ = alert;
  return fail(Code::unavailable, "TLS failed: {}", why);
}

void Tls::update_key(Bytes& to_peer) {
  outgoing_->seal(Records::Type::handshake, kKeyUpdateMessage, to_peer);
  outgoing_->update_key();
}

Result<> Tls::decrypt(ByteView from_peer, Bytes& plain, Bytes& to_peer) {
  const SharedStateUse use;
  // Until its header is there, a record's length is not known.
  const auto needed = [](ByteView bytes) {
    return bytes.size() < Records::kHeaderBytes ? Records::kHeaderBytes : Records::length_of(bytes);
  };
  while (!from_peer.empty()) {
    const std::size_t length = needed(partial_.empty() ? from_peer : partial_.view());
    if (length > Records::kHeaderBytes + Records::kMostSealedBytes)
      return refuse(Alert::record_overflow, "the peer does not speak it");
    const ByteView piece = from_peer.first(std::min(from_peer.size(), length - partial_.size()));
    from_peer = from_peer.subspan(piece.size());
    if (piece.size() == length) {
      MT_TRY(take_record(piece, plain, to_peer));
      continue;
    }
    partial_.spare(length - partial_.size());
    partial_.append(piece);
    if (partial_.size() == needed(partial_.view()))
      MT_TRY(take_record(std::exchange(partial_, {}).view(), plain, to_peer));
  }
  return {};
}

Result<> Tls::take_record(ByteView record, Bytes& plain, Bytes& to_peer) {
  if (!ready()) {
    // OpenSSL accepts such a record only after the ServerHello.
    if (side_ == Side::client && !answered_ && text_of(record) == kKnock) return {};
    answered_ = true;
    return shake_hands(record, to_peer);
  }
  if (record.size() > Records::kHeaderBytes + Records::kMostPlainBytes + 1 + AesGcm::kTagBytes)
    return refuse(Alert::record_overflow, "a record is too long");
  if (static_cast<Records::Type>(record.front()) != Records::Type::data)
    return refuse(Alert::unexpected_message, "a record is not protected");
  const std::size_t start = plain.size();
  const Result<Records::Type> type = incoming_->open(record, plain);
  if (!type) return refuse(Alert::bad_record_mac, "a record is not authentic");
  if (*type == Records::Type::data && message_.empty()) return {};
  const Bytes content(plain.view().subspan(start));
  plain.resize(start);
  if (*type == Records::Type::alert) return take_alert(content.view());
  if (*type != Records::Type::handshake || content.empty())
    return refuse(Alert::unexpected_message, "unexpected record");
  return take_message(content.view(), record);
}

Result<> Tls::take_alert(ByteView alert) {
  if (alert.size() != 2) return refuse(Alert::decode_error, "a malformed alert");
  if (alert.back() == kUserCanceled) return {};  // A close_notify follows.
  if (static_cast<Alert>(alert.back()) != Alert::close_notify) last_word_.reset();
  return fail(Code::unavailable, "TLS failed: closed by the peer");
}

Result<> Tls::take_message(ByteView piece, ByteView record) {
  message_.append(piece);
  const ByteView message = message_.view();
  if (message.front() == kKeyUpdate) return take_key_update();
  if (message.front() != kSessionTicket || side_ != Side::client)
    return refuse(Alert::unexpected_message, "unexpected message");
  if (message.size() >= kMessageHeaderBytes && message.size() >= length_of_message(message)) message_ = {};
  // A node sends its ticket before any data, so OpenSSL can still read that record, and keep the ticket.
  // It must write nothing more, since it would use our nonces.
  Bytes dropped;
  pipes_.in = record;
  pipes_.out = &dropped;
  char none = 0;
  return check(SSL_read(ssl_, &none, 1));
}

// RFC 8446, sections 4.6.3 and 5.1.
Result<> Tls::take_key_update() {
  const ByteView message = message_.view();
  if (message.size() < kMessageHeaderBytes) return {};
  if (length_of_message(message) != kKeyUpdateMessage.size())
    return refuse(Alert::decode_error, "a malformed key update");
  if (message.size() < kKeyUpdateMessage.size()) return {};
  if (message.size() > kKeyUpdateMessage.size())
    return refuse(Alert::unexpected_message, "a key update does not end its record");
  if (message.back() > std::byte{1}) return refuse(Alert::illegal_parameter, "a malformed key update");
  update_requested_ = update_requested_ || message.back() == std::byte{1};
  incoming_->update_key();
  message_ = {};
  return {};
}

// Gives OpenSSL one record at a time, so that it never sees one that follows the handshake.
Result<> Tls::shake_hands(ByteView record, Bytes& to_peer) {
  const std::size_t start = to_peer.size();
  pipes_.in = record;
  pipes_.out = &to_peer;
  const int status = SSL_do_handshake(ssl_);
  if (status != 1) return check(status);
  // All that a server writes in this last step is its ticket, which is under the traffic secret.
  std::uint64_t used = 0;
  for (ByteView sent = to_peer.view().subspan(start); side_ == Side::server && !sent.empty(); ++used)
    sent = sent.subspan(Records::length_of(sent));
  // The peer may have asked for small records (RFC 6066, section 4), and OpenSSL always agrees.
  const std::uint8_t code = SSL_SESSION_get_max_fragment_length(SSL_get_session(ssl_));
  if (code >= TLSEXT_max_fragment_length_512 && code <= TLSEXT_max_fragment_length_4096)
    most_plain_bytes_ = std::size_t{256} << code;
  const auto own = std::to_underlying(side_);
  outgoing_ = std::make_unique<Records>(pipes_.secrets.at(own).value(), used);
  incoming_ = std::make_unique<Records>(pipes_.secrets.at(1 - own).value(), 0);
  OPENSSL_cleanse(pipes_.secrets.data(), sizeof pipes_.secrets);
  return {};
}

}  // namespace microtome::wire
