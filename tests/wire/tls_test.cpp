#include "wire/tls.h"

#include <gtest/gtest.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <cstring>
#include <random>

#include "access/certificates.h"

namespace microtome::wire {
namespace {

TlsContext node_of(const access::Identity& authority, const std::string& ticket_secret) {
  const access::Identity node = access::issue_certificate(authority, {"127.0.0.1"}).value();
  return make_tls_context({"", authority.cert_pem, node.cert_pem, node.key_pem, ticket_secret}, Side::server)
      .value();
}

// Sends a word to the server and back. True if the session was resumed.
Result<bool> greet(const TlsContext& client_context, const TlsContext& server_context) {
  Tls client(client_context, Side::client);
  Tls server(server_context, Side::server);
  Bytes to_server;
  Bytes heard;
  MT_TRY(client.encrypt({}, to_server));
  while (!to_server.empty()) {
    Bytes to_client;
    MT_TRY(server.decrypt(std::exchange(to_server, {}).view(), heard, to_client));
    MT_TRY(client.decrypt(to_client.view(), heard, to_server));
    if (client.ready() && heard.empty()) MT_TRY(client.encrypt(bytes_of("hello"), to_server));
  }
  Bytes reply;
  MT_TRY(server.encrypt(heard.view(), reply));
  heard.clear();
  MT_TRY(client.decrypt(reply.view(), heard, to_server));
  EXPECT_EQ(text_of(heard.view()), "hello");
  return client.resumed();
}

TEST(Tls, OneSessionIsResumedWithEveryNodeOfItsClusterAndNoOther) {
  const access::Identity authority = access::make_authority("ours").value();
  const auto client = [&] { return make_tls_context({.ca_pem = authority.cert_pem}, Side::client).value(); };
  const TlsContext first = client();
  EXPECT_EQ(greet(first, node_of(authority, "secret")).value(), false);
  for (int node = 0; node < 3; ++node) EXPECT_EQ(greet(client(), node_of(authority, "secret")).value(), true);

  EXPECT_EQ(greet(first, node_of(authority, "")).value(), false);  // As a node that issues no tickets.
  EXPECT_FALSE(greet(first, node_of(access::make_authority("theirs").value(), "their secret")).has_value());
  EXPECT_EQ(greet(first, node_of(authority, "secret")).value(), true);
}

// The node takes no curve that the client's first hello has a key for, so it asks for another hello.
TEST(Tls, RecordsAreNumberedRightAfterARetriedHello) {
  const access::Identity authority = access::make_authority("ours").value();
  const TlsContext client = make_tls_context({.ca_pem = authority.cert_pem}, Side::client).value();
  const TlsContext node = node_of(authority, "secret");
  ASSERT_EQ(SSL_CTX_set1_groups_list(node.get(), "P-384"), 1);
  EXPECT_EQ(greet(client, node).value(), false);
  EXPECT_EQ(greet(client, node).value(), true);
}

TEST(Tls, AGatewaysCertificateDoesNotPassForANode) {
  const access::Identity authority = access::make_authority("ours").value();
  const access::Identity gateway = access::issue_gateway_certificate(authority, {{"127.0.0.1"}}).value();
  const TlsContext impostor =
      make_tls_context(
          {.ca_pem = authority.cert_pem, .cert_pem = gateway.cert_pem, .key_pem = gateway.key_pem},
          Side::server)
          .value();
  const TlsContext client = make_tls_context({.ca_pem = authority.cert_pem}, Side::client).value();
  EXPECT_FALSE(greet(client, impostor).has_value());
  EXPECT_TRUE(greet(client, node_of(authority, "secret")).has_value());
}

// OpenSSL's own record layer, as the other end.
class Peer {
 public:
  Peer(const TlsContext& context, Side side) : ssl_(SSL_new(context.get()), SSL_free) {
    SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_block_padding(ssl_.get(), 64);
    side == Side::client ? SSL_set_connect_state(ssl_.get()) : SSL_set_accept_state(ssl_.get());
  }

  [[nodiscard]] SSL* ssl() const { return ssl_.get(); }
  // Takes bytes, and returns those that it has to send.
  std::string exchange(ByteView bytes) {
    BIO_write(SSL_get_rbio(ssl()), bytes.data(), static_cast<int>(bytes.size()));
    std::array<char, 4096> buffer{};
    for (int count = 0; (count = SSL_read(ssl(), buffer.data(), buffer.size())) > 0;)
      heard.append(buffer.data(), count);
    std::string out(BIO_ctrl_pending(SSL_get_wbio(ssl())), 0);
    BIO_read(SSL_get_wbio(ssl()), out.data(), static_cast<int>(out.size()));
    return out;
  }

  std::string heard;

 private:
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_;
};

Records::Secret clients_secret;  // Of the latest Peer's connection.

void note_clients_secret(const SSL* /*ssl*/, const char* line) {
  if (!std::string_view(line).starts_with("CLIENT_TRAFFIC_SECRET_0 ")) return;
  OPENSSL_hexstr2buf_ex(reinterpret_cast<unsigned char*>(clients_secret.data()), clients_secret.size(),
                        nullptr, std::strrchr(line, ' ') + 1, '\0');
}

struct Conversation {
  explicit Conversation(Side side)
      : ours(context_for(side), side, 3),
        theirs(peer_context(side), side == Side::client ? Side::server : Side::client) {
    if (side == Side::client) EXPECT_TRUE(ours.encrypt({}, to_them));
    for (int trip = 0; trip < 3; ++trip) EXPECT_TRUE(pass(1000));
    EXPECT_TRUE(ours.ready());
  }

  [[nodiscard]] TlsContext context_for(Side side) const {
    return side == Side::server ? node_of(authority, "secret")
                                : make_tls_context({.ca_pem = authority.cert_pem}, side).value();
  }
  [[nodiscard]] TlsContext peer_context(Side side) const {
    TlsContext context = side == Side::client ? node_of(authority, "secret")
                                              : TlsContext(SSL_CTX_new(TLS_method()), SSL_CTX_free);
    SSL_CTX_set_keylog_callback(context.get(), note_clients_secret);
    return context;
  }
  // Their bytes reach us in pieces of that size.
  Result<> pass(std::size_t piece) {
    const std::string bytes = theirs.exchange(std::exchange(to_them, {}).view());
    for (std::size_t at = 0; at < bytes.size(); at += piece)
      MT_TRY(ours.decrypt(bytes_of(std::string_view(bytes).substr(at, piece)), heard, to_them));
    return {};
  }

  access::Identity authority = access::make_authority("ours").value();
  Tls ours;
  Peer theirs;
  Bytes to_them;
  Bytes heard;
};

TEST(Tls, RecordsAreOpenSslsThroughKeyUpdatesAndAnySplit) {
  for (const Side side : {Side::client, Side::server}) {
    Conversation talk(side);
    std::minstd_rand random(1);  // NOLINT(cert-msc32-c, cert-msc51-cpp)
    std::string all;
    for (int round = 0; round < 60; ++round) {
      std::string words(1 + (random() % (round % 2 == 0 ? 40 : 50'000)), 0);
      for (char& letter : words) letter = static_cast<char>(random() % 3);
      all += words;
      if (round % 7 == 0)
        SSL_key_update(talk.theirs.ssl(),
                       round % 2 == 0 ? SSL_KEY_UPDATE_REQUESTED : SSL_KEY_UPDATE_NOT_REQUESTED);
      ASSERT_GT(SSL_write(talk.theirs.ssl(), words.data(), static_cast<int>(words.size())), 0);
      ASSERT_TRUE(talk.ours.encrypt(bytes_of(words), talk.to_them));
      ASSERT_TRUE(talk.pass(1 + (random() % (round % 3 == 0 ? 7 : 30'000))));
    }
    EXPECT_TRUE(talk.theirs.heard == all);
    EXPECT_TRUE(text_of(talk.heard.view()) == all);
  }
}

TEST(Tls, AKeyUpdateMaySpanRecords) {
  const ByteView update = bytes_of({"\x18\0\0\1\0", 5});
  for (std::size_t cut = 1; cut < update.size(); ++cut) {
    Conversation talk(Side::server);
    Records client(clients_secret, 0);
    Bytes records;
    client.seal(Records::Type::handshake, update.first(cut), records);
    client.seal(Records::Type::handshake, update.subspan(cut), records);
    client.update_key();
    client.seal(Records::Type::data, bytes_of("hello"), records);
    EXPECT_TRUE(talk.ours.decrypt(records.view(), talk.heard, talk.to_them)) << cut;
    EXPECT_EQ(text_of(talk.heard.view()), "hello");
  }
}

TEST(Tls, AnIllegalRecordEndsTheConnectionWithTheAlertThatOpenSslKnowsForIt) {
  using namespace std::string_literals;
  using enum Records::Type;
  const std::vector<std::pair<std::vector<std::pair<Records::Type, std::string>>, int>> cases{
      {{{handshake, "\x18\0\0\1\2"s}}, SSL_AD_ILLEGAL_PARAMETER},
      {{{handshake, "\x18\0\0\2\0"s}}, SSL_AD_DECODE_ERROR},
      {{{handshake, "\x18\0\0\1\0\x18"s}}, SSL_AD_UNEXPECTED_MESSAGE},
      {{{handshake, "\x18\0"s}, {data, "between"}}, SSL_AD_UNEXPECTED_MESSAGE},
      {{{handshake, ""}}, SSL_AD_UNEXPECTED_MESSAGE},
      {{{handshake, "\4\0\0\0"s}}, SSL_AD_UNEXPECTED_MESSAGE},
      {{{alert, "\1"}}, SSL_AD_DECODE_ERROR}};
  for (const auto& [contents, expected] : cases) {
    Conversation talk(Side::server);
    Records client(clients_secret, 0);
    Bytes records;
    for (const auto& [type, content] : contents) client.seal(type, bytes_of(content), records);
    EXPECT_FALSE(talk.ours.decrypt(records.view(), talk.heard, talk.to_them));
    EXPECT_TRUE(talk.heard.empty());
    talk.ours.close(talk.to_them);
    ERR_clear_error();
    talk.theirs.exchange(talk.to_them.view());
    EXPECT_EQ(ERR_GET_REASON(ERR_get_error()), SSL_AD_REASON_OFFSET + expected);
  }
}

TEST(Tls, ARecordTooShortForItsTagIsRefused) {
  for (std::uint8_t length = 0; length <= AesGcm::kTagBytes + 1; ++length) {
    Conversation talk(Side::server);
    const std::string record = std::string{23, 3, 3, 0, static_cast<char>(length)} + std::string(length, 0);
    EXPECT_FALSE(talk.ours.decrypt(bytes_of(record), talk.heard, talk.to_them)) << int{length};
    EXPECT_TRUE(talk.heard.empty());
  }
}

TEST(Tls, ARecordThatIsChangedOrRepeatedGivesNothing) {
  for (std::size_t place = 0; place <= 85; ++place) {
    Conversation talk(Side::server);
    SSL_write(talk.theirs.ssl(), "hello", 5);
    std::string record = talk.theirs.exchange({});
    ASSERT_EQ(record.size(), 85);
    if (place == record.size()) {
      ASSERT_TRUE(talk.ours.decrypt(bytes_of(record), talk.heard, talk.to_them));
      talk.heard.clear();
    } else {
      record[place] = static_cast<char>(record[place] ^ 0x10);
    }
    record.resize(8192);  // A longer length must not be left waiting.
    EXPECT_FALSE(talk.ours.decrypt(bytes_of(record), talk.heard, talk.to_them)) << place;
    EXPECT_TRUE(talk.heard.empty()) << place;
  }
}

TEST(AesGcm, BothLibrariesAgree) {
  const AesGcm::Key key{std::byte{7}};
  const std::array ciphers{AesGcm::make(key), AesGcm::make_portable(key)};
  for (std::size_t size = 0; size < 1100; ++size) {
    const AesGcm::Nonce nonce{static_cast<std::byte>(size), static_cast<std::byte>(size >> 8)};
    const std::string plain(size, 'x');
    Bytes sealed(size + 1 + AesGcm::kTagBytes);
    Bytes opened(size + 1);
    ciphers[size % 2]->seal(nonce, bytes_of("head"), bytes_of(plain), std::byte{'y'}, sealed.data());
    AesGcm& other = *ciphers[1 - (size % 2)];
    ASSERT_FALSE(other.open(nonce, bytes_of("tail"), sealed.view(), opened.data()));
    ASSERT_TRUE(other.open(nonce, bytes_of("head"), sealed.view(), opened.data()));
    ASSERT_EQ(text_of(opened.view()), plain + 'y');
  }
}

}  // namespace
}  // namespace microtome::wire
