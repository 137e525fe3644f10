#include "wire/lobby.h"

#include <unistd.h>

#include <array>
#include <cerrno>

#include "base/priority.h"
#include "wire/knock.h"
#include "wire/socket.h"

namespace microtome::wire {
namespace {

constexpr Duration kTick = 25ms;  // A handshake that waits less than this is told nothing.
constexpr std::size_t kMaxQueued = 4096;
constexpr std::size_t kMaxHelloBytes = 8 * kKiB;

}  // namespace

Lobby::Lobby(std::unique_ptr<Loop> loop, Fd listener, Options options)
    : options_(std::move(options)),
      loop_(std::move(loop)),
      listener_(std::move(listener)),
      waiting_(*loop_, listener_.get(), Event::On::readable, [this] { accept(); }),
      resume_(*loop_, [this] { waiting_.enable(true); }),
      ticker_(*loop_, [this] { tick(); }),
      exchanges_(options_.exchanges) {}

void Lobby::start() {
  loop_->post([this] { waiting_.enable(true); });
}

void Lobby::stop() {
  loop_->stop();
  exchanges_.stop();
  waiting_.enable(false);
  listener_ = Fd();
  visitors_.clear();
}

std::uint16_t Lobby::port() const { return local_port(listener_); }

void Lobby::accept() {
  // A flood of connections must leave time to read those that have come.
  for (int count = 0; count < 64; ++count) {
    Fd socket = accept_from(listener_);
    if (!socket && (errno == EMFILE || errno == ENFILE)) {
      waiting_.enable(false);
      resume_.after(100ms);
    }
    if (!socket) return;
    const Id id = next_id_++;
    Visitor& visitor = visitors_[id] = {.socket = std::move(socket), .came_at = Clock::now()};
    visitor.readable = std::make_unique<Event>(*loop_, visitor.socket.get(), Event::On::readable,
                                               [this, id] { receive(id); });
    visitor.readable->enable(true);
    if (const auto old = visitors_.find(id - kMaxStrangers); old != visitors_.end() && !old->second.queued)
      visitors_.erase(old);
    if (!ticker_.pending()) ticker_.after(kTick);
  }
}

void Lobby::receive(Id id) {
  Visitor& visitor = visitors_.at(id);
  std::array<char, kMaxHelloBytes> buffer{};
  const ssize_t count = ::recv(visitor.socket.get(), buffer.data(), buffer.size(), MSG_PEEK);
  if (count < 0 && (errno == EAGAIN || errno == EINTR)) return;
  const std::string_view bytes(buffer.data(), std::max<ssize_t>(count, 0));
  const bool only_knocks = bytes == kKnock && !visitor.queued && !visitor.tls;
  if (count > 0 && !only_knocks && !options_.tls) return admit(id, nullptr);

  const bool fits = visitor.unread.size() + bytes.size() <= kMaxHelloBytes &&
                    (visitor.queued || queue_.size() < kMaxQueued);
  if (count <= 0 || ::recv(visitor.socket.get(), buffer.data(), bytes.size(), 0) != count ||
      !(only_knocks ? send_knock(visitor.socket) : fits)) {
    visitors_.erase(id);
    return;
  }
  if (only_knocks) return;
  visitor.unread.append(bytes_of(bytes));
  visitor.knocked |= text_of(visitor.unread.view()).ends_with(kKnock);
  if (std::exchange(visitor.queued, true)) return;
  visitor.queued_at = Clock::now();
  visitor.answer_at = visitor.queued_at + kTick;
  queue_.push_back(id);
  start_exchanges();
}

void Lobby::start_exchanges() {
  for (; exchanging_ < options_.exchanges && !queue_.empty(); queue_.pop_front()) {
    const auto found = visitors_.find(queue_.front());
    if (found == visitors_.end()) continue;
    Visitor& visitor = found->second;
    visitor.readable->enable(false);
    ++exchanging_;
    exchanges_.submit(
        [this, id = found->first, tls = std::move(visitor.tls), hello = std::move(visitor.unread)]() mutable {
          lower_priority(Priority::control);
          if (!tls) tls = std::make_unique<Tls>(options_.tls, Side::server);
          Bytes none;
          Bytes reply;
          if (!tls->decrypt(hello.view(), none, reply)) tls.reset();
          loop_->post([this, id, tls = std::move(tls), reply = std::move(reply)]() mutable {
            end_exchange(id, std::move(tls), reply);
            start_exchanges();
          });
        });
  }
}

// `tls` is null if the handshake has failed. A new socket has room for the whole reply.
void Lobby::end_exchange(Id id, std::unique_ptr<Tls> tls, const Bytes& reply) {
  --exchanging_;
  Visitor& visitor = visitors_.at(id);
  const ssize_t sent = ::send(visitor.socket.get(), reply.data(), reply.size(), MSG_NOSIGNAL);
  if (!tls || std::cmp_not_equal(sent, reply.size())) {
    visitors_.erase(id);
  } else if (tls->has_keys()) {
    admit(id, std::move(tls));
  } else {
    visitor.tls = std::move(tls);
    visitor.queued = false;
    visitor.readable->enable(true);
  }
}

void Lobby::admit(Id id, std::unique_ptr<Tls> tls) {
  Visitor visitor = std::move(visitors_.extract(id).mapped());
  visitor.readable.reset();
  options_.admit(std::move(visitor.socket), std::move(tls), visitor.came_at);
}

void Lobby::tick() {
  const Time now = Clock::now();
  const Time overdue = now - options_.patience();
  std::erase_if(visitors_,
                [&](const auto& entry) { return !entry.second.queued && entry.second.came_at < overdue; });
  for (auto& [id, visitor] : visitors_) {
    if (!visitor.queued || !visitor.knocked || now < visitor.answer_at) continue;
    visitor.answer_at = now + kKnockInterval;
    send_knock(visitor.socket);
    if (now - visitor.queued_at > kKnockInterval) note_rush();
  }
  if (!visitors_.empty()) ticker_.after(kTick);
}

}  // namespace microtome::wire
