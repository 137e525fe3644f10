#include "cluster/monitoring/metrics_server.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <thread>

#include "base/metrics.h"
#include "wire/socket.h"

namespace microtome::cluster {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::use_awaitable;
using asio::ip::tcp;

constexpr Duration kTimeout = 5s;  // For a whole connection.
constexpr Duration kAfterFailedAccept = 100ms;
constexpr std::size_t kMaxHeaderBytes = 8192;
constexpr int kMaxConnections = 256;  // Strangers must not use up the node's descriptors.

Result<> admit(access::TokenBook& book, const std::string& token) {
  const wire::Principal who = MT_TRY(book.authenticate(token));
  MT_TRY(who.may_call("token.scrape", wire::Role::metrics));
  return {};
}

http::response<http::string_body> answer(const http::request<http::empty_body>& request,
                                         access::TokenBook& book, Health& health) {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string_view target = request.target();
  const std::string given(request[http::field::authorization]);
  http::response<http::string_body> response(http::status::ok, request.version());
  if (target.substr(0, target.find('?')) != "/metrics") {
    response.result(http::status::not_found);
  } else if (request.method() != http::verb::get) {
    response.result(http::status::method_not_allowed);
    response.set(http::field::allow, "GET");
  } else if (!given.starts_with(kScheme) || !admit(book, given.substr(kScheme.size()))) {
    response.result(http::status::unauthorized);
    response.set(http::field::www_authenticate, "Bearer");
  } else {
    response.set(http::field::content_type, metrics::kContentType);
    response.body() = health.page();
  }
  response.keep_alive(false);
  response.prepare_payload();
  return response;
}

template <class Stream>
asio::awaitable<void> exchange(Stream* stream, access::TokenBook* book, Health* health) {
  beast::flat_buffer buffer(kMaxHeaderBytes);
  http::request<http::empty_body> request;
  co_await http::async_read(*stream, buffer, request, use_awaitable);
  auto response = answer(request, *book, *health);
  co_await http::async_write(*stream, response, use_awaitable);
}

class BeastServer final : public MetricsServer {
 public:
  BeastServer(access::TokenBook& book, Health& health) : book_(book), health_(health) {}
  BeastServer(const BeastServer&) = delete;
  BeastServer& operator=(const BeastServer&) = delete;
  ~BeastServer() override { io_.stop(); }

  Result<> listen(const Address& address, const Path& node_dir) {
    const auto listener = wire::listen_on(address.text(Service::metrics), true);
    if (!listener) return fail(Code::internal, "cannot serve metrics: {}", listener.error().message);
    try {
      if (!address.is_loopback()) {
        asio::ssl::context& tls = tls_.emplace(asio::ssl::context::tlsv13_server);
        tls.use_certificate_chain_file(node_dir / kCertFile);
        tls.use_private_key_file(node_dir / kKeyFile, asio::ssl::context::pem);
      }
      acceptor_.assign(tcp::v4(), ::dup(listener->get()));  // Accepting ignores the family.
    } catch (const boost::system::system_error& error) {
      return fail(Code::internal, "cannot serve metrics: {}", error.what());
    }
    asio::co_spawn(io_, accept(), asio::detached);
    thread_ = std::jthread([this] { io_.run(); });
    return {};
  }

 private:
  asio::awaitable<void> accept() {
    for (asio::steady_timer pause(io_);;) {
      boost::system::error_code error;
      tcp::socket socket = co_await acceptor_.async_accept(asio::redirect_error(use_awaitable, error));
      if (error) {
        pause.expires_after(kAfterFailedAccept);
        co_await pause.async_wait(use_awaitable);
      } else if (connections_ < kMaxConnections) {
        ++connections_;
        asio::co_spawn(io_, serve(beast::tcp_stream(std::move(socket))),
                       [this](const std::exception_ptr&) { --connections_; });
      }
    }
  }

  // Any failure ends the connection.
  asio::awaitable<void> serve(beast::tcp_stream plain) {
    plain.expires_after(kTimeout);
    if (!tls_) co_return co_await exchange(&plain, &book_, &health_);
    beast::ssl_stream<beast::tcp_stream> stream(std::move(plain), *tls_);
    co_await stream.async_handshake(asio::ssl::stream_base::server, use_awaitable);
    co_await exchange(&stream, &book_, &health_);
    co_await stream.async_shutdown(use_awaitable);
  }

  access::TokenBook& book_;
  Health& health_;
  std::optional<asio::ssl::context> tls_;
  int connections_ = 0;
  asio::io_context io_{1};
  tcp::acceptor acceptor_{io_};
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<MetricsServer>> MetricsServer::start(const Address& listen, const Path& node_dir,
                                                            access::TokenBook& book, Health& health) {
  auto server = std::make_unique<BeastServer>(book, health);
  MT_TRY(server->listen(listen, node_dir));
  return server;
}

}  // namespace microtome::cluster
