// The server's end of a TLS connection, as a stream for Beast. Asio's own sends each record of 16 KiB by
// itself and never changes its key. This one uses the nodes' records, and sends many at once.
#pragma once

#include <boost/asio/compose.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/buffers_range.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/websocket/teardown.hpp>

#include "gateway/future.h"
#include "wire/tls.h"

namespace microtome::gateway {

using PlainStream = boost::beast::tcp_stream;

// One read and one write may be pending at a time. It must not be moved while either is.
class TlsStream {
 public:
  using executor_type = PlainStream::executor_type;
  using Done = void(boost::system::error_code, std::size_t);

  TlsStream(boost::asio::ip::tcp::socket socket, const wire::TlsContext& context)
      : next_(std::move(socket)), tls_(std::make_unique<wire::Tls>(context, wire::Side::server)) {}

  executor_type get_executor() { return next_.get_executor(); }
  PlainStream& next_layer() { return next_; }

  // Throws if it fails.
  Async<> handshake();
  // At least this many bytes are about to be written, so a write that ends before them may wait for the next.
  void expect(std::size_t bytes) { expected_ = bytes; }

  template <class Buffers, class Token>
  auto async_read_some(const Buffers& buffers, Token&& token) {
    const auto step = [this, buffers, waited = false, reading = false](
                          auto& self, boost::system::error_code error = {}, std::size_t bytes = 0) mutable {
      if (std::exchange(reading, false) && !error) take_in(bytes);
      if (error) return self.complete(error, 0);
      const bool first = !std::exchange(waited, true);
      if (unread_.empty() && !ended_ && boost::asio::buffer_size(buffers) > 0) {
        reading = true;
        return next_.async_read_some(room_to_read(), std::move(self));
      }
      if (first) return boost::asio::post(get_executor(), std::move(self));
      if (unread_.empty() && ended_) return self.complete(boost::asio::error::eof, 0);
      bytes = boost::asio::buffer_copy(buffers, boost::asio::buffer(unread_.data(), unread_.size()));
      unread_ = unread_.subspan(bytes);
      self.complete({}, bytes);
    };
    return boost::asio::async_compose<Token, Done>(auto(step), token, next_);
  }

  template <class Buffers, class Token>
  auto async_write_some(const Buffers& buffers, Token&& token) {
    const auto step = [this, buffers, taken = std::optional<std::size_t>()](
                          auto& self, boost::system::error_code error = {}, std::size_t sent = 0) mutable {
      if (taken) {
        if (sent > 0) sealed_ = {};
        return self.complete(error, error ? 0 : *taken);
      }
      taken = 0;
      for (const boost::asio::const_buffer each : boost::beast::buffers_range_ref(buffers))
        *taken += seal(each, kWriteBytes - *taken);
      if (expected_ > 0 && sealed_.size() < kWriteBytes * 3 / 2)
        return boost::asio::post(get_executor(), std::move(self));
      send_sealed(std::move(self));
    };
    return boost::asio::async_compose<Token, Done>(auto(step), token, next_);
  }

  // Says that nothing more will be written.
  template <class Token>
  auto async_shutdown(Token&& token) {
    tls_->close(sealed_);
    return send_sealed(std::forward<Token>(token));
  }

 private:
  static constexpr std::size_t kWriteBytes = 192 * kKiB;

  boost::asio::mutable_buffer room_to_read();
  void take_in(std::size_t bytes);
  std::size_t seal(boost::asio::const_buffer plain, std::size_t most);

  template <class Token>
  auto send_sealed(Token&& token) {
    const auto all_at_once = [](boost::system::error_code error, std::size_t) {
      return error ? 0 : SIZE_MAX;
    };
    return boost::asio::async_write(next_, boost::asio::buffer(sealed_.data(), sealed_.size()), all_at_once,
                                    std::forward<Token>(token));
  }

  PlainStream next_;
  std::unique_ptr<wire::Tls> tls_;
  Bytes received_;
  Bytes opened_;
  ByteView unread_;  // The end of `opened_`.
  Bytes sealed_;     // Holds no memory between writes.
  std::size_t expected_ = 0;
  bool ended_ = false;  // Nothing follows `unread_`.
};

// How Beast ends a WebSocket.
template <class Handler>
void async_teardown(boost::beast::role_type role, TlsStream& stream, Handler&& handler) {
  const auto step = [role, &stream, steps = 0](auto& self, boost::system::error_code error = {},
                                               std::size_t /*sent*/ = 0) mutable {
    if (error || ++steps == 3) return self.complete(error);
    if (steps == 1) return stream.async_shutdown(std::move(self));
    boost::beast::websocket::async_teardown(role, stream.next_layer().socket(), std::move(self));
  };
  boost::asio::async_compose<Handler, void(boost::system::error_code)>(auto(step), handler,
                                                                       stream.next_layer());
}

}  // namespace microtome::gateway
