// A TCP link to a server on loopback. It can be slow to start or be held up, and breaks once between a large
// request and its reply.
#pragma once

#include <netinet/in.h>
#include <poll.h>

#include <array>
#include <atomic>
#include <list>
#include <thread>

#include "base/types.h"
#include "wire/socket.h"

namespace microtome::cluster {

class FaultyLink {
 public:
  static constexpr std::size_t kLargeRequest = 100'000;

  explicit FaultyLink(const std::string& server, Duration first_byte_after = 0s,
                      const std::string& own_address = "127.0.0.1:0")
      : server_(wire::parse_endpoint(server).value()),
        first_byte_after_(first_byte_after),
        listener_(wire::listen_on(own_address, false).value()) {}

  [[nodiscard]] std::string address() const {
    return "127.0.0.1:" + std::to_string(wire::local_port(listener_));
  }
  [[nodiscard]] bool broke() const { return broke_; }
  void hold(bool held) { held_ = held; }

 private:
  static constexpr int kPollMs = 20;

  void accept(const std::stop_token& stop) {
    std::list<std::jthread> carriers;
    while (!stop.stop_requested()) {
      pollfd waiting{listener_.get(), POLLIN, 0};
      if (::poll(&waiting, 1, kPollMs) <= 0) continue;
      Fd client(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
      carriers.emplace_back(
          [this, stop, client = std::move(client)]() mutable { carry(std::move(client), stop); });
    }
  }

  void carry(Fd client, const std::stop_token& stop) {
    std::this_thread::sleep_for(first_byte_after_);
    const Fd server(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (::connect(server.get(), reinterpret_cast<const sockaddr*>(&server_.address), server_.size) != 0)
      return;
    const auto pass_on = [](const Fd& from, const Fd& to) -> std::size_t {
      std::array<char, 16384> bytes{};
      const ssize_t size = ::recv(from.get(), bytes.data(), bytes.size(), 0);
      return size > 0 && ::send(to.get(), bytes.data(), size, MSG_NOSIGNAL) == size ? size : 0;
    };
    for (std::size_t asked = 0; !stop.stop_requested();) {
      std::array<pollfd, 2> ends{{{client.get(), POLLIN, 0}, {server.get(), POLLIN, 0}}};
      ::poll(ends.data(), ends.size(), kPollMs);
      while (held_ && !stop.stop_requested()) std::this_thread::sleep_for(1ms);
      if (ends[0].revents != 0) {
        const std::size_t size = pass_on(client, server);
        if (size == 0) return;
        asked += size;
      }
      if (ends[1].revents == 0) continue;
      if (asked >= kLargeRequest && !broke_.exchange(true)) return;
      if (pass_on(server, client) == 0) return;
    }
  }

  const wire::Endpoint server_;
  const Duration first_byte_after_;
  const Fd listener_;
  std::atomic<bool> held_ = false;
  std::atomic<bool> broke_ = false;
  std::jthread acceptor_{[this](const std::stop_token& stop) { accept(stop); }};
};

}  // namespace microtome::cluster
