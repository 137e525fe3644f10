#include "wire/socket.h"

#include <linux/pkt_sched.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <sys/socket.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstring>
#include <functional>
#include <mutex>
#include <thread>

namespace microtome::wire {
namespace {

constexpr int kTcpRtoMinUs = 45;          // TCP_RTO_MIN_US, from Linux 6.15.
constexpr int kSmallSegmentBytes = 1024;  // With its headers, well under the least MTU that IPv6 allows.

const sockaddr* address_of(const Endpoint& endpoint) {
  return reinterpret_cast<const sockaddr*>(&endpoint.address);
}

bool is_loopback(const Endpoint& endpoint) {
  const sockaddr* address = address_of(endpoint);
  if (address->sa_family == AF_INET6)
    return IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6*>(address)->sin6_addr);
  return ntohl(reinterpret_cast<const sockaddr_in*>(address)->sin_addr.s_addr) >> 24 == IN_LOOPBACKNET;
}

Result<Endpoints> get_addresses(const std::string& address, int flags) {
  const std::size_t colon = address.rfind(':');
  if (colon == std::string::npos) return fail(Code::invalid, "the address {} has no port", address);
  std::string host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | flags, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), address.c_str() + colon + 1, &hints, &found)) {
    return fail(Code::unavailable, "{}: {}", address, ::gai_strerror(error));
  }
  Endpoints endpoints;
  for (const addrinfo* each = found; each != nullptr; each = each->ai_next) {
    Endpoint& endpoint = endpoints.emplace_back();
    endpoint.size = each->ai_addrlen;
    std::memcpy(&endpoint.address, each->ai_addr, each->ai_addrlen);
  }
  ::freeaddrinfo(found);
  return endpoints;
}

// glibc takes locks of the process to look up a name, and a child that inherits one can never look up
// another. So `fork` waits for the look-ups under way. Unlike a SharedStateUse, one can last for many
// seconds. It is then waiting for a name server, with no lock held, and neither a fork nor an exit waits for
// that.
constexpr Duration kSlowLookUp = 1s;
constinit std::mutex look_up_gate;  // Held to begin one, and throughout a fork.
constinit Time last_look_up_at;
constinit std::atomic<int> look_ups = 0;

[[gnu::constructor]] void make_forks_await_look_ups() {
  ::pthread_atfork(
      [] {
        look_up_gate.lock();
        while (look_ups > 0 && Clock::now() < last_look_up_at + kSlowLookUp)
          std::this_thread::sleep_for(100us);
      },
      [] { look_up_gate.unlock(); },
      [] {
        look_ups = 0;
        look_up_gate.unlock();
      });
}

bool set(const Fd& socket, int level, int option, int value) {
  return ::setsockopt(socket.get(), level, option, &value, sizeof value) == 0;
}

// Accepted sockets inherit all of this from their listener. A refused option costs only speed.
Fd tuned_socket(const Endpoint& endpoint) {
  Fd socket(::socket(endpoint.address.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) return socket;
  set(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // Bounds what a stalled reader leaves in the kernel.
  set(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, 256 * 1024);
  // The usual minimum retransmission timeout is a slice's whole allowance.
  set(socket, IPPROTO_TCP, kTcpRtoMinUs, 50'000);
  // BBR paces a burst at the low average rate that it has seen. Unprivileged users may only have reno.
  for (const std::string_view name : {"cubic", "reno"}) {
    if (::setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0) break;
  }
  set(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set(socket, IPPROTO_TCP, TCP_KEEPIDLE, 60);
  set(socket, IPPROTO_TCP, TCP_KEEPINTVL, 10);
  return socket;
}

}  // namespace

std::string Endpoint::host() const {
  std::array<char, NI_MAXHOST> text{};
  ::getnameinfo(address_of(*this), size, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
  return address.ss_family == AF_INET6 ? fmt::format("[{}]", text.data()) : text.data();
}

Result<Endpoints> look_up(const std::string& address) {
  {
    const std::scoped_lock gate(look_up_gate);
    last_look_up_at = Clock::now();
    ++look_ups;
  }
  Result<Endpoints> found = get_addresses(address, 0);
  --look_ups;
  return found;
}

std::optional<Endpoint> parse_endpoint(const std::string& address) {
  const auto found = get_addresses(address, AI_NUMERICHOST);
  return found ? std::optional(found->front()) : std::nullopt;
}

Result<Endpoints> allowed(const std::string& address, Endpoints endpoints, bool tls) {
  if (!tls) std::erase_if(endpoints, std::not_fn(is_loopback));
  if (endpoints.empty())
    return fail(Code::invalid, "{} is not on loopback, so it needs the cluster's certificate", address);
  return endpoints;
}

Result<Fd> start_connecting(const Endpoint& endpoint, Packets packets) {
  Fd socket = tuned_socket(endpoint);
  if (!socket && (errno == EMFILE || errno == ENFILE))
    return fail_errno(Code::overloaded, "this process cannot open another connection");
  if (socket && packets == Packets::small) set(socket, IPPROTO_TCP, TCP_MAXSEG, kSmallSegmentBytes);
  if (!socket ||
      (::connect(socket.get(), address_of(endpoint), endpoint.size) != 0 && errno != EINPROGRESS)) {
    return fail_errno(Code::unavailable, "cannot connect");
  }
  return socket;
}

Result<> finish_connecting(const Fd& socket) {
  int error = 0;
  socklen_t size = sizeof error;
  if (::getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size) == 0) errno = error;
  if (errno != 0) return fail_errno(Code::unavailable, "cannot connect");
  return {};
}

Result<Fd> listen_on(const std::string& address, bool tls) {
  for (const Endpoint& each : MT_TRY(allowed(address, MT_TRY(look_up(address)), tls))) {
    Fd socket = tuned_socket(each);
    if (!socket && errno == EAFNOSUPPORT && address.starts_with("[::]:"))
      return listen_on("0.0.0.0" + address.substr(address.rfind(':')), tls);
    if (socket && each.address.ss_family == AF_INET6) set(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0);
    if (socket) set(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1);
    if (socket && set(socket, SOL_SOCKET, SO_REUSEADDR, 1) &&
        ::bind(socket.get(), address_of(each), each.size) == 0 && ::listen(socket.get(), SOMAXCONN) == 0) {
      return socket;
    }
    if (errno != EADDRNOTAVAIL && errno != EAFNOSUPPORT) break;  // Only another machine's address is skipped.
  }
  return fail_errno(Code::internal, "cannot listen on " + address);
}

Fd accept_from(const Fd& listener) {
  return Fd(::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

ssize_t receive_dated(const Fd& socket, std::span<std::byte> buffer, Duration& age) {
  iovec part{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  const ssize_t count = ::recvmsg(socket.get(), &message, 0);
  age = {};
  if (const cmsghdr* stamp = count > 0 ? CMSG_FIRSTHDR(&message) : nullptr) {
    timespec at{};
    std::memcpy(&at, CMSG_DATA(stamp), sizeof at);
    // The kernel stamps by the calendar's clock, which can jump.
    const auto now = std::chrono::system_clock::now().time_since_epoch();
    age = std::clamp<Duration>(now - (at.tv_sec * 1s) - (at.tv_nsec * 1ns), 0s, 1s);
  }
  return count;
}

std::string remote_host(int socket) {
  Endpoint remote{.size = sizeof(sockaddr_storage)};
  if (::getpeername(socket, reinterpret_cast<sockaddr*>(&remote.address), &remote.size) != 0) return {};
  const std::string host = remote.host();
  constexpr std::string_view kMapped = "[::ffff:";  // IPv4, on a socket of both families.
  return host.starts_with(kMapped) ? host.substr(kMapped.size(), host.size() - kMapped.size() - 1) : host;
}

void yield_link(const Fd& socket, bool yields) {
  set(socket, SOL_SOCKET, SO_PRIORITY, yields ? TC_PRIO_BULK : TC_PRIO_BESTEFFORT);
}

std::uint16_t local_port(const Fd& socket) {
  sockaddr_in6 address{};  // The port is at the same place in both families.
  socklen_t size = sizeof address;
  ::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size);
  return ntohs(address.sin6_port);
}

}  // namespace microtome::wire
