#include "wire/knock.h"

#include <array>
#include <cerrno>

namespace microtome::wire {

namespace {
std::atomic<Time> rush_until{};
}  // namespace

void note_rush() { rush_until = Clock::now() + 1s; }

bool in_rush() { return Clock::now() < rush_until.load(); }

bool send_knock(const Fd& socket) {
  return ::send(socket.get(), kKnock.data(), kKnock.size(), MSG_NOSIGNAL) == std::ssize(kKnock);
}

Knocker::Knocker(Loop& loop, const std::string& address, bool tls, std::function<void(Time)> on_answer)
    : on_answer_(std::move(on_answer)),
      dialler_(loop, address, tls, Packets::full, [this, &loop](Result<Fd> socket) {
        if (!socket) return;
        socket_ = *std::move(socket);
        readable_.emplace(loop, socket_.get(), Event::On::readable, [this] { receive(); }).enable(true);
        knock();
      }) {}

bool Knocker::knock() {
  if (!socket_ || knocked_at_) return false;
  knocked_at_ = Clock::now();
  return send_knock(socket_);
}

void Knocker::receive() {
  std::array<char, kKnock.size()> answer{};
  const ssize_t count = ::recv(socket_.get(), answer.data(), answer.size(), 0);
  if (count < 0 && (errno == EAGAIN || errno == EINTR)) return;
  const std::optional<Time> knocked_at = std::exchange(knocked_at_, {});
  if (knocked_at && std::ranges::equal(answer, kKnock)) return on_answer_(*knocked_at);
  if (readable_) readable_->enable(false);
  socket_ = Fd();
}

}  // namespace microtome::wire
