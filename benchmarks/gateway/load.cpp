// Viewers who scrub a phantom at 15 slices a second, through the C++ client or a gateway. run.py drives it.
// Reads one JSON object from stdin, and prints the times of each way in. Every slice is checked afterwards.
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/websocket.hpp>
#include <iostream>
#include <thread>

#include "base/checksum.h"
#include "base/json.h"
#include "base/types.h"
#include "bench/relay_client.h"
#include "microtome/client.h"
#include "reference/reference.h"

namespace microtome::load {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;

constexpr Duration kPeriod = 66667us;
constexpr int kWarmUpSlices = 15;
constexpr int kPlanes = 40;  // A viewer scrubs to and fro over this many.

struct Setup {
  std::vector<std::string> seeds;
  std::string token;
  std::uint16_t port = 0;
  std::uint32_t seed = 0;
  Dims dims{};
  std::array<std::uint32_t, 2> size{};
  int slices = 0;
  std::vector<std::string>
      viewers;  // Each one's way in: client, http, http_floor, websocket, stalled or tiles.
  std::string url;
  std::string ca_pem;  // The gateway's authority. Only `tiles` speaks TLS.

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Setup, seeds, token, port, seed, dims, size, slices, viewers, url, ca_pem)
};

SliceRequest plane(const Setup& setup, int index) {
  return {{20.3, 40.6, 4.2 + index}, {0.999, 0.01, 0.04}, {-0.01, 0.999, 0.04}, setup.size[0], setup.size[1]};
}

Json plane_json(const SliceRequest& r) {
  return {{"origin", r.origin}, {"u", r.u}, {"v", r.v}, {"viewport", {r.width, r.height}}};
}

// Returns the slice's pixels, which last until the next call.
using Way = std::move_only_function<ByteView(const SliceRequest&)>;

Way by_client(const Setup& setup) {
  return [client = Client::connect({setup.seeds, setup.token}).value(),
          slice = Slice()](const SliceRequest& r) mutable {
    slice = {};
    slice = client->slice("phantom", r).value();
    return ByteView(slice.pixels);
  };
}

Way by_tiles(const Setup& setup) {
  return [client = bench::RelayClient::connect({setup.url, setup.ca_pem}, setup.token).value(),
          slice = Slice()](const SliceRequest& r) mutable {
    slice = {};
    slice = client->slice("phantom", r).value();
    return ByteView(slice.pixels);
  };
}

tcp::socket dial(asio::io_context& io, const Setup& setup) {
  tcp::socket socket(io);
  socket.connect({asio::ip::address_v4::loopback(), setup.port});
  socket.set_option(tcp::no_delay(true));
  return socket;
}

Way by_http(asio::io_context& io, const Setup& setup, int floor) {
  return [&setup, floor, socket = dial(io, setup), body = Bytes()](const SliceRequest& r) mutable {
    std::string target = fmt::format("/v1/scans/phantom/slice?min_version={}", floor);
    for (const Json params = plane_json(r); const auto& [name, list] : params.items()) {
      target += fmt::format("&{}={}", name, dump(list).substr(1, dump(list).size() - 2));
    }
    http::request<http::empty_body> request(http::verb::get, target, 11);
    request.set(http::field::authorization, "Bearer " + setup.token);
    http::write(socket, request);
    boost::beast::flat_buffer early;
    http::response_parser<http::empty_body> head;
    head.skip(true);
    http::read(socket, early, head);
    MT_CHECK(head.get().result_int() == 200);
    body.resize(std::stoul(head.get()[http::field::content_length]));
    std::size_t have = asio::buffer_copy(asio::buffer(body.data(), body.size()), early.data());
    while (have < body.size()) have += socket.read_some(asio::buffer(body.data(), body.size()) + have);
    return body.view();
  };
}

// A stalled viewer grants plenty of credit and keeps asking, but never reads.
Way by_websocket(asio::io_context& io, const Setup& setup, bool stalled) {
  boost::beast::websocket::stream<tcp::socket, false> socket(dial(io, setup));
  socket.read_message_max(0);
  socket.handshake("localhost", "/v1/stream");
  socket.write(asio::buffer(dump({{"type", "hello"}, {"token", setup.token}})));
  socket.write(asio::buffer(dump({{"type", "credit"}, {"slices", 65535}})));
  return [stalled, socket = std::move(socket),
          data = boost::beast::flat_buffer()](const SliceRequest& r) mutable {
    Json message = plane_json(r);
    message.update({{"type", "slice"}, {"scan", "phantom"}});
    boost::system::error_code evicted;
    socket.write(asio::buffer(dump(message)), evicted);
    if (stalled) return ByteView();
    for (;;) {
      data.clear();
      socket.read(data);
      const ByteView bytes(static_cast<const std::byte*>(data.data().data()), data.size());
      if (socket.got_binary()) return bytes.subspan(4 + ByteReader(bytes).get<std::uint32_t>());
      MT_CHECK(Json::parse(text_of(bytes)).at("type") != "error");
    }
  };
}

Way open_way(asio::io_context& io, const Setup& setup, const std::string& name) {
  if (name == "client") return by_client(setup);
  if (name == "tiles") return by_tiles(setup);
  if (name.starts_with("http")) return by_http(io, setup, name == "http_floor" ? 1 : 0);
  return by_websocket(io, setup, name == "stalled");
}

struct Sample {
  int plane = 0;
  std::uint32_t crc = 0;
  double ms = 0;
};

// Open loop: a slice is timed from when it was due.
std::vector<Sample> scrub(const Setup& setup, Way& way, int viewer, Time start) {
  std::vector<Sample> samples;
  for (int i = -kWarmUpSlices; i < setup.slices; ++i) {
    const Time due = start + ((i + kWarmUpSlices) * kPeriod);
    std::this_thread::sleep_until(due);
    const int index = std::abs(((i + kWarmUpSlices + (7 * viewer)) % (2 * kPlanes)) - kPlanes);
    const ByteView pixels = way(plane(setup, index));
    const double ms = to_ms(Clock::now() - due);
    if (i >= 0 && !pixels.empty()) samples.push_back({index, crc32(pixels), ms});
  }
  return samples;
}

Json run(const Setup& setup) {
  asio::io_context io;
  const int count = static_cast<int>(setup.viewers.size());
  std::vector<Way> ways;
  for (const std::string& name : setup.viewers) ways.push_back(open_way(io, setup, name));
  std::vector<std::vector<Sample>> samples(count);
  std::vector<std::jthread> threads;
  const Time start = Clock::now() + 50ms;
  for (int v = 0; v < count; ++v) {
    threads.emplace_back([&, v] { samples[v] = scrub(setup, ways[v], v, start + (kPeriod * v / count)); });
  }
  threads.clear();
  std::array<std::uint32_t, kPlanes + 1> expected{};
  for (int i = 0; i <= kPlanes; ++i) {
    threads.emplace_back(
        [&, i] { expected.at(i) = reference::phantom_slice_crc32(setup.seed, setup.dims, plane(setup, i)); });
  }
  threads.clear();
  Json times = Json::object();
  for (int v = 0; v < count; ++v) {
    for (const Sample& sample : samples[v]) {
      MT_CHECK(sample.crc == expected.at(sample.plane));
      times[setup.viewers[v]].push_back(sample.ms);
    }
  }
  return times;
}

}  // namespace microtome::load

int main() try {
  std::cout << microtome::load::run(microtome::Json::parse(std::cin).get<microtome::load::Setup>()) << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
