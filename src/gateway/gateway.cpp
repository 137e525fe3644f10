#include "gateway/gateway.h"

#include <spdlog/spdlog.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>

#include <deque>
#include <thread>

#include "base/heap.h"
#include "base/parallel.h"
#include "gateway/http.h"
#include "wire/socket.h"

namespace microtome::gateway {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

unsigned network_threads() { return std::min(usable_cores(), 16U); }

Result<asio::ssl::context> load_certificate(const GatewayOptions& options) {
  asio::ssl::context tls(asio::ssl::context::tlsv13_server);
  try {
    tls.use_certificate_chain(asio::buffer(options.cert_pem));
    tls.use_private_key(asio::buffer(options.key_pem), asio::ssl::context::pem);
  } catch (const boost::system::system_error& error) {
    return fail(Code::invalid, "the TLS certificate and key cannot be used: {}", error.code().message());
  }
  if (SSL_CTX_check_private_key(tls.native_handle()) != 1) {
    return fail(Code::invalid, "the TLS key does not belong to the certificate");
  }
  return tls;
}

// Each connection stays on one thread, so its state needs no lock. The threads never end.
void start_network_threads(std::deque<asio::io_context>& loops) {
  while (loops.size() < network_threads()) {
    std::thread([&loop = loops.emplace_back(1)] {
      const auto work = asio::make_work_guard(loop);
      loop.run();
    }).detach();
  }
}

[[noreturn]] void accept_forever(tcp::acceptor& acceptor, asio::ssl::context* tls, Commons& commons) {
  std::deque<asio::io_context> loops;
  start_network_threads(loops);
  std::thread([&commons] {
    for (;; std::this_thread::sleep_for(tidy_heap())) commons.clients.trim();
  }).detach();
  for (std::size_t turn = 0;; ++turn) {
    boost::system::error_code error;
    tcp::socket socket(loops[turn % loops.size()]);
    if (acceptor.accept(socket, error)) {  // Usually for want of descriptors.
      spdlog::warn("cannot accept a connection: {}", error.message());
      std::this_thread::sleep_for(100ms);
    } else if (Seats::Seat seat = commons.connections.take()) {
      start_http(std::move(socket), tls, commons, std::move(seat));
    }
  }
}

}  // namespace

Result<> serve(GatewayOptions options, const std::function<void(const std::string&)>& listening) {
  limit_arenas(network_threads());
  std::optional<asio::ssl::context> tls;
  if (!options.cert_pem.empty() || !options.key_pem.empty()) tls = MT_TRY(load_certificate(options));
  const auto listener = wire::listen_on(options.listen, tls.has_value());
  if (!listener) {
    const bool hint = !tls && listener.error().code == Code::invalid;
    return fail(listener.error().code, "{}{}", listener.error().message,
                hint ? " (--listen, --tls-cert, --tls-key)" : "");
  }
  asio::io_context io;
  tcp::acceptor acceptor(io, tcp::v4(), ::dup(listener->get()));  // Accepting ignores the family.
  options.cluster.token.clear();
  Commons commons{Budget(options.memory_bytes), ClientPool(std::move(options.cluster))};
  const std::string host = options.listen.substr(0, options.listen.rfind(':'));
  listening(fmt::format("{}://{}:{}/", tls ? "https" : "http", host, wire::local_port(*listener)));
  accept_forever(acceptor, tls ? &*tls : nullptr, commons);
}

}  // namespace microtome::gateway
