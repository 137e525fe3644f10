#include "gateway/gateway.h"

#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/url/url_view.hpp>

#include <deque>
#include <thread>

#include "base/heap.h"
#include "base/parallel.h"
#include "gateway/certificate.h"
#include "gateway/http.h"
#include "gateway/meters.h"
#include "gateway/origins.h"
#include "gateway/presentations.h"
#include "gateway/shared_cuts.h"
#include "gateway/sign_on.h"
#include "gateway/websocket.h"
#include "ops/image_pool.h"
#include "wire/socket.h"

namespace microtome::gateway {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

// One part in this many of the memory keeps images for reuse, and as much is left for connections.
constexpr std::size_t kSpareShare = 16;
constexpr Duration kClosePatience = 1s;  // At a stop, for the readers of WebSockets.

unsigned network_threads() { return std::min(usable_cores(), 16U); }

// Each connection stays on one thread, so its state needs no lock. The threads never end.
void start_network_threads(std::deque<asio::io_context>& loops) {
  while (loops.size() < network_threads()) {
    std::thread([&loop = loops.emplace_back(1)] {
      const auto work = asio::make_work_guard(loop);
      loop.run();
    }).detach();
  }
}

Result<Origins> origins_of(const GatewayOptions& options) {
  Origins origins;
  for (const std::string& origin : options.allowed_origins)
    origins.allowed.push_back(MT_TRY(parse_origin(origin)));
  if (options.neuroglancer == kNoNeuroglancer) return origins;
  MT_TRY(check_site("Neuroglancer", options.neuroglancer));
  const boost::urls::url_view page(options.neuroglancer);
  origins.neuroglancer = MT_TRY(parse_origin(std::string(page.encoded_origin())));
  return origins;
}

Turns::Turn find_place(Commons& commons) {
  Turns::Turn place = commons.connections.take("");
  return place ? std::move(place) : commons.idlers.evict();
}

Async<> accept_until_closed(tcp::acceptor* acceptor, std::deque<asio::io_context>* loops, Certificate* tls,
                            Commons* commons) {
  for (std::size_t turn = 0;; ++turn) {
    tcp::socket socket(loops->at(turn % loops->size()));
    const auto [error] = co_await acceptor->async_accept(socket, asio::as_tuple(asio::use_awaitable));
    if (!acceptor->is_open()) co_return;
    if (error) {  // Usually for want of descriptors.
      spdlog::warn("cannot accept a connection: {}", error.message());
      std::this_thread::sleep_for(100ms);
    } else if (Turns::Turn place = find_place(*commons)) {
      start_http(std::move(socket), tls != nullptr ? tls->context() : nullptr, *commons, std::move(place));
    } else {
      meters().count_error(Code::overloaded);
    }
  }
}

}  // namespace

Result<> serve(const GatewayOptions& options, const std::function<void(const std::string&)>& listening) {
  limit_arenas(network_threads());
  limit_arena_slack();  // Otherwise the heap keeps the memory of slices that have left the budget.
  Origins origins = MT_TRY(origins_of(options));
  std::unique_ptr<SignOn> sign_on;
  if (!options.provider_file.empty()) sign_on = MT_TRY(SignOn::load(options.provider_file, options.cluster));
  std::optional<Certificate> tls;
  if (!options.cert_file.empty()) MT_TRY(tls.emplace(options.cert_file, options.key_file).load());
  auto listener = wire::listen_on(options.listen, tls.has_value());
  if (!listener) {
    const bool hint = !tls && listener.error().code == Code::invalid;
    return fail(listener.error().code, "{}{}", listener.error().message,
                hint ? " (--listen, --tls-cert, --tls-key)" : "");
  }
  asio::io_context io;
  tcp::acceptor acceptor(io, tcp::v4(), ::dup(listener->get()));  // Accepting ignores the family.
  const auto cluster = MT_TRY(Cluster::start(options.cluster));
  const std::size_t spare_bytes = options.memory_bytes / kSpareShare;
  const auto images = ops::ImagePool::join();
  images->limit_spare(spare_bytes);
  Commons commons{*cluster, Budget(options.memory_bytes - (2 * spare_bytes)), std::move(origins),
                  options.neuroglancer, sign_on.get()};
  Presentations presentations;
  SharedCuts shared_cuts(commons.budget);
  commons.presentations = &presentations;
  commons.shared_cuts = &shared_cuts;
  asio::signal_set stops(io, SIGINT, SIGTERM);
  stops.async_wait([&](boost::system::error_code /*error*/, int /*signal*/) { acceptor.close(); });
  const std::string host = options.listen.substr(0, options.listen.rfind(':'));
  listening(fmt::format("{}://{}:{}/", tls ? "https" : "http", host, wire::local_port(*listener)));
  *listener = Fd();  // So that closing the acceptor frees the port.
  std::deque<asio::io_context> loops;
  start_network_threads(loops);
  std::thread([&commons] {
    for (;; std::this_thread::sleep_for(tidy_heap())) {
      commons.visitors.trim();
      commons.shared_cuts->trim(Clock::now());
    }
  }).detach();
  asio::co_spawn(io, accept_until_closed(&acceptor, &loops, tls ? &*tls : nullptr, &commons),
                 [](const std::exception_ptr& error) {
                   if (error) std::rethrow_exception(error);
                 });
  io.run();
  close_websockets(kClosePatience);
  std::_Exit(0);
}

}  // namespace microtome::gateway
