#include "bench/relay_client.h"

#include <boost/asio/connect.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/ssl.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <deque>
#include <future>
#include <thread>

#include "base/json.h"
#include "bench/timeline.h"
#include "geometry/cut_code.h"
#include "ops/image_pool.h"

namespace microtome::bench {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::ip::tcp;
using TlsSocket = asio::ssl::stream<tcp::socket>;

constexpr std::uint32_t kCredit = 8;            // Slices.
constexpr std::size_t kPartBytes = 256 * kKiB;  // As the viewer asks on a fast link.
constexpr std::size_t kSlackBytes = 64;

Json message_for(const SliceRequest& request) {
  constexpr std::array kInterps{"linear", "nearest", "auto"};
  constexpr std::array kSlabs{"", "max", "min", "mean"};
  Json message{{"type", "slice"},
               {"tiles", geometry::kTileFormat},
               {"origin", request.origin},
               {"u", request.u},
               {"v", request.v},
               {"viewport", {request.width, request.height}},
               {"interp", kInterps.at(std::to_underlying(request.interp))},
               {"fill", fmt::format("{}", request.fill)},
               {"level", request.level == kAutoLevel ? Json("auto") : Json(request.level)}};
  if (request.slab == SlabMode::none) return message;
  message["slab"] = kSlabs.at(std::to_underlying(request.slab));
  if (request.thickness == 0) {
    message.update({{"samples", request.samples}, {"w", request.w}});
  } else {
    message[request.thickness_unit == LengthUnit::voxels ? "thickness_voxels" : "thickness"] =
        request.thickness;
  }
  return message;
}

// One request, and its image while the tiles come.
struct Pending {
  std::string name;
  SliceRequest request;
  RelayClient::Done done;
  std::optional<geometry::Cut> cut{};
  std::optional<geometry::Canvas> canvas{};
  Slice slice{};

  Result<> take(const Json& fields, ByteView payload, ops::ImagePool& images) {
    ByteReader in(payload);
    if (fields.contains("cut_bytes")) {
      const geometry::Cut& made =
          cut.emplace(MT_TRY(geometry::decode_divided_cut(in.take(fields.at("cut_bytes")))));
      const auto image = MT_TRY(images.take(made.image_bytes()));
      slice = {.scan = std::make_shared<ScanInfo>(ScanInfo{.name = name, .version = fields.at("version")}),
               .width = fields.at("width"),
               .height = fields.at("height"),
               .level = made.level(),
               .pixels = {image.get(), made.image_bytes()},
               .storage = image,
.coarsening = fields.value("coarsening", 1U)};
      slice.stats.extents = made.plan().size();
      canvas.emplace(made, slice.pixels);
    }
    if (!canvas) return fail(Code::damaged, "tiles came before their cut");
    slice.stats.wire_bytes += payload.size();
    std::ignore = MT_TRY(geometry::merge_tiles(*canvas, in.rest()));
    if (!fields.at("last").get<bool>()) return {};
    MT_TRY(canvas->finish());
    slice.stats.inside_pixels = canvas->inside_pixels();
    return {};
  }
};

template <class Socket>
class SocketClient final : public RelayClient {
 public:
  template <class... Tls>
  explicit SocketClient(Tls&... tls) : socket_(io_, tls...) {}
  SocketClient(const SocketClient&) = delete;
  SocketClient& operator=(const SocketClient&) = delete;
  ~SocketClient() override {
    io_.stop();
    thread_ = {};
    close({Code::superseded, "the client is closing"});
    io_.restart();
    io_.poll();
  }

  // Throws if the gateway cannot be reached.
  Result<> start(const std::string& host, const std::string& port, const std::string& token) {
    tcp::socket::lowest_layer_type& lowest = socket_.next_layer().lowest_layer();
    asio::connect(lowest, tcp::resolver(io_).resolve(host, port));
    lowest.set_option(tcp::no_delay(true));
    if constexpr (std::is_same_v<Socket, TlsSocket>) {
      socket_.next_layer().set_verify_mode(asio::ssl::verify_peer);
      socket_.next_layer().set_verify_callback(asio::ssl::host_name_verification(host));
      socket_.next_layer().handshake(asio::ssl::stream_base::client);
    }
    socket_.handshake(host, "/v1/stream");
    socket_.write(asio::buffer(dump({{"type", "hello"}, {"token", token}, {"part_bytes", kPartBytes}})));
    socket_.read(incoming_);
    const Json greeting = Json::parse(text_of(received()));
    if (greeting.at("type") != "ready") return std::unexpected(error_in(greeting));
    send({{"type", "credit"}, {"slices", kCredit}});
    read();
    thread_ = std::jthread([this] {
      const auto work = asio::make_work_guard(io_);
      io_.run();
    });
    return {};
  }

  void slice_async(const std::string& name, const SliceRequest& request, WhenBusy when_busy, Done done) override {
    asio::post(io_, [this, name, request, when_busy, done = std::move(done)] {
      if (closed_) return done(std::unexpected(*closed_));
      pending_[++last_id_] = std::make_unique<Pending>(name, request, done);
      Json message = message_for(request);
      message.update({{"id", last_id_}, {"scan", name}, {"min_version", floors_[name]}});
      if (when_busy != WhenBusy::wait) message["when_busy"] = when_busy == WhenBusy::tell ? "tell" : "coarsen";
      send(message);
    });
  }

  void limit_reading(double bytes_per_s) override {
    asio::post(io_, [this, bytes_per_s] {
      bytes_per_s_ = bytes_per_s;
      pause_.cancel();
    });
  }

 private:
  static Error error_in(const Json& message) {
    return {parse_code(message.at("error").get<std::string>()), message.at("message")};
  }

  ByteView received() {
    incoming_.prepare(kSlackBytes);
    return {static_cast<const std::byte*>(incoming_.data().data()), incoming_.size()};
  }

  void send(const Json& message) {
    unsent_.push_back(dump(message));
    if (unsent_.size() == 1) write();
  }

  void write() {
    socket_.async_write(asio::buffer(unsent_.front()), [this](beast::error_code error, std::size_t) {
      unsent_.pop_front();
      if (!error && !unsent_.empty()) write();
    });
  }

  void read() {
    incoming_.clear();
    socket_.async_read(incoming_, [this](beast::error_code error, std::size_t bytes) {
      if (error) return close({Code::unavailable, "the gateway's socket closed: " + error.message()});
      if (closed_) return;
      on_message(received());
      read_after(bytes);
    });
  }

  void read_after(std::size_t bytes) {
    if (std::isinf(bytes_per_s_)) return read();
    pause_.expires_after(bytes_per_s_ > 0 ? from_ms(1000 * static_cast<double>(bytes) / bytes_per_s_) : 24h);
    pause_.async_wait([this](beast::error_code changed) { changed && !closed_ ? read_after(0) : read(); });
  }

  void on_message(ByteView message) {
    ByteReader in(message);
    const Json fields =
        Json::parse(text_of(socket_.got_binary() ? in.take(in.get<std::uint32_t>()) : message));
    const bool failed = fields.contains("error");
    if (!fields.contains("pane")) return failed ? close(error_in(fields)) : void();
    const auto asked = pending_.find(fields.at("id"));
    if (asked == pending_.end()) return close({Code::damaged, "a request that was not made was answered"});
    if (!failed) {
      if (const Result<> taken = asked->second->take(fields, in.rest(), *images_); !taken)
        return close(taken.error());
      if (!fields.at("last").get<bool>()) return;
      send({{"type", "credit"}, {"slices", 1}});
    }
    const std::unique_ptr<Pending> ended = std::move(pending_.extract(asked).mapped());
    if (failed) return ended->done(std::unexpected(error_in(fields)));
    floors_[ended->name] = ended->slice.scan->version;
    ended->done(std::move(ended->slice));
  }

  void close(const Error& reason) {
    if (!closed_) closed_ = reason;
    beast::error_code ignored;
    std::ignore = socket_.next_layer().lowest_layer().close(ignored);
    for (const auto& [id, pending] : std::exchange(pending_, {})) pending->done(std::unexpected(*closed_));
  }

  asio::io_context io_{1};
  beast::websocket::stream<Socket, /*deflateSupported=*/false> socket_;
  asio::steady_timer pause_{io_};
  beast::flat_buffer incoming_;
  std::deque<std::string> unsent_;
  std::shared_ptr<ops::ImagePool> images_ = ops::ImagePool::join();
  std::uint64_t last_id_ = 0;
  std::map<std::uint64_t, std::unique_ptr<Pending>> pending_;  // All are of one pane.
  std::map<std::string, std::uint64_t> floors_;
  double bytes_per_s_ = std::numeric_limits<double>::infinity();
  std::optional<Error> closed_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<RelayClient>> RelayClient::connect(const GatewayAddress& gateway,
                                                          const std::string& token) try {
  const std::string& url = gateway.url;
  const std::size_t start = url.find("://");
  const std::size_t colon = url.rfind(':');
  if (start == std::string::npos || colon == start)
    return fail(Code::invalid, "a gateway's address must be like https://HOST:PORT/");
  const auto started = [&](auto client) -> Result<std::unique_ptr<RelayClient>> {
    MT_TRY(client->start(url.substr(start + 3, colon - start - 3),
                         url.substr(colon + 1, url.find('/', colon) - colon - 1), token));
    return client;
  };
  if (!url.starts_with("https")) return started(std::make_unique<SocketClient<tcp::socket>>());
  asio::ssl::context tls(asio::ssl::context::tlsv13_client);
  SSL_CTX_set_ciphersuites(tls.native_handle(), "TLS_AES_128_GCM_SHA256");  // Browsers' first choice.
  gateway.ca_pem.empty() ? tls.set_default_verify_paths()
                         : tls.add_certificate_authority(asio::buffer(gateway.ca_pem));
  return started(std::make_unique<SocketClient<TlsSocket>>(tls));
} catch (const std::exception& error) {
  return fail(Code::unavailable, "cannot use the gateway {}: {}", gateway.url, error.what());
}

Result<Slice> RelayClient::slice(const std::string& name, const SliceRequest& request) {
  const auto promise = std::make_shared<std::promise<Result<Slice>>>();
  auto slice = promise->get_future();
  slice_async(name, request, WhenBusy::wait, [promise](Result<Slice> result) { promise->set_value(std::move(result)); });
  return slice.get();
}

}  // namespace microtome::bench
