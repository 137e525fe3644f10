#include "wire/connection.h"

#include <sys/socket.h>

#include <cerrno>

#include "base/parallel.h"
#include "wire/knock.h"
#include "wire/socket.h"

namespace microtome::wire {
namespace {

constexpr std::size_t kReadBytes = 256 * kKiB;
constexpr std::size_t kSlackBytes = 64;
constexpr Duration kLongestQueue =
    60s;  // Anyone can answer a knock, so that must not keep a caller for ever.

// Reused, so that they stay in the CPU's cache however many connections there are.
struct Buffers {
  Bytes plain_in;
  Bytes cipher_in;
  Bytes cipher_out;
};
thread_local Buffers buffers;

// This thread's connections whose steps have not been run.
thread_local std::vector<Connection*> queued_steps;
constexpr std::size_t kStepsForAThread = 4;
constexpr std::size_t kMostStepThreads = 8;

}  // namespace

Connection::Connection(Loop& loop, Fd socket, std::unique_ptr<Tls> tls, Owner& owner)
    : loop_(loop),
      owner_(owner),
      tls_(std::move(tls)),
      closing_(loop, [this] { owner_.on_closed(Error(closed_.value_or(Error{}))); }),
      stepping_(loop, [this] {
        if (const Result<> result = finish_step(); !result) close(result.error());
      }) {
  if (socket) adopt(std::move(socket));
}

Connection::~Connection() {
  if (step_ && loop_.on_own_thread()) std::erase(queued_steps, this);
}

void Connection::adopt(Fd socket) {
  socket_ = std::move(socket);
  readable_ = std::make_unique<Event>(loop_, socket_.get(), Event::On::readable, [this] {
    if (const Result<> result = receive(); !result) close(result.error());
  });
  writable_ = std::make_unique<Event>(loop_, socket_.get(), Event::On::writable, [this] { drain(); });
  readable_->enable(read_limit_ != 0);
}

// TLS has waited for this, since its first message costs a key pair.
void Connection::on_dialled(Result<Fd> socket) {
  if (!socket) close(socket.error());
  if (closed_) return;
  adopt(*std::move(socket));
  owner_.on_connected();
  if (!tls_) return write(std::exchange(early_, {}).view());
  queue_step({});
}

void Connection::queue_step(ByteView from_peer) {
  step_ = std::make_unique<Step>(Bytes(from_peer));
  queued_steps.push_back(this);
  stepping_.after(0s);
}

// A new client's first slice needs dozens of key exchanges, of up to 3 ms each, so those that are due
// together share the cores. The loop waits for them, so their time is never taken for a node's silence.
void Connection::run_queued_steps() {
  const std::vector<Connection*> batch = std::exchange(queued_steps, {});
  const auto run = [&](std::size_t index) {
    Tls& tls = *batch[index]->tls_;
    Step& step = *batch[index]->step_;
    step.outcome = step.from_peer.empty() ? tls.encrypt({}, step.to_peer)
                                          : tls.decrypt(step.from_peer.view(), step.plain, step.to_peer);
  };
  const std::size_t threads = std::min(batch.size() / kStepsForAThread, kMostStepThreads);
  if (threads > 1) return parallel_each(batch.size(), std::min<std::size_t>(threads, usable_cores()), run);
  for (std::size_t index = 0; index < batch.size(); ++index) run(index);
}

Result<> Connection::finish_step() {
  if (!step_->outcome) run_queued_steps();
  const std::unique_ptr<Step> step = std::move(step_);
  if (closed_) return {};
  const bool first = step->from_peer.empty();
  if (first) step->to_peer.append(bytes_of(kKnock));
  write(step->to_peer.view());
  MT_TRY(step->outcome.value_or(Result<>()));
  return first ? Result<>() : on_decrypted(step->from_peer.size(), step->plain);
}

std::unique_ptr<Connection> Connection::open(Loop& loop, const Peer& peer, const TlsContext& tls, Hello hello,
                                             Owner& owner, Packets packets) {
  auto connection = std::make_unique<Connection>(
      loop, Fd(), tls ? std::make_unique<Tls>(tls, Side::client) : nullptr, owner);
  connection->dialler_ = std::make_unique<Dialler>(
      loop, peer.address, tls != nullptr, packets,
      [self = connection.get()](Result<Fd> socket) { self->on_dialled(std::move(socket)); });
  hello.node = peer.id;
  Bytes frame;
  hello.append_to(frame);
  connection->send(frame.view());
  return connection;
}

void Connection::close(Error reason) {
  if (closed_) return;
  closed_ = std::move(reason);
  if (socket_) {
    readable_->enable(false);
    writable_->enable(false);
  }
  closing_.after(0s);
}

Connection::Parcel Connection::pack() {
  MT_CHECK(closed_ && !dialler_);
  readable_.reset();
  writable_.reset();
  return {std::move(socket_), std::move(tls_), std::move(partial_), Bytes(unsent_.view().subspan(sent_))};
}

void Connection::resume(Bytes undelivered, ByteView unsent) {
  write(unsent);
  if (undelivered.empty()) return;
  owner_.on_heard(undelivered.size());
  if (const Result<> result = deliver(undelivered); !result) close(result.error());
}

void Connection::yield_link(bool yields) { wire::yield_link(socket_, yields); }

void Connection::limit_reads(std::size_t bytes) {
  if (socket_ && !closed_ && (bytes == 0) != (read_limit_ == 0)) readable_->enable(bytes != 0);
  read_limit_ = bytes;
}

Result<> Connection::receive() {
  if (step_) return {};
  // A long frame gathers in place. A short remainder is cheaper to copy to the warm buffer.
  const bool in_place = partial_.size() > kReadBytes / 2;
  Bytes& plain = in_place ? partial_ : buffers.plain_in;
  if (!in_place) {
    plain.clear();
    plain.append(partial_.view());
  }
  buffers.cipher_in.clear();
  Bytes& raw = tls_ ? buffers.cipher_in : plain;
  const ssize_t count =
      receive_dated(socket_, {raw.spare(kReadBytes), std::min(kReadBytes, read_limit_)}, unread_for_);
  if (count == 0) return fail(Code::unavailable, "the connection was closed");
  if (count < 0)
    return errno == EAGAIN || errno == EINTR ? Result<>() : fail_errno(Code::unavailable, "cannot connect");
  raw.resize(raw.size() + count);
  if (!tls_) return on_decrypted(count, plain);
  if (dialler_ && !tls_->ready()) {
    queue_step(raw.view());
    return {};
  }
  buffers.cipher_out.clear();
  const Result<> decrypted = tls_->decrypt(raw.view(), plain, buffers.cipher_out);
  write(buffers.cipher_out.view());
  MT_TRY(decrypted);
  return on_decrypted(count, plain);
}

// `count` bytes came, and what they held is at the end of `plain`.
Result<> Connection::on_decrypted(std::size_t count, Bytes& plain) {
  if (tls_ && tls_->queued()) {
    if (Clock::now() - opened_at_ > kLongestQueue)
      return fail(Code::overloaded, "a node has too many new connections waiting");
    owner_.on_queued();
    return {};
  }
  if (tls_ && !early_.empty() && tls_->ready()) encrypt(std::exchange(early_, {}).view());
  owner_.on_heard(count);
  return deliver(plain);
}

Result<> Connection::deliver(Bytes& plain) {
  plain.spare(kSlackBytes);
  ByteView rest = plain.view();
  while (!closed_ && rest.size() >= kHeaderBytes) {
    const auto header = ByteReader(rest).get<std::uint32_t>();
    const std::size_t length = header & 0xFFFFFF;
    if (length > max_frame_bytes_) return fail(Code::damaged, "a frame of {} bytes is too long", length);
    if (rest.size() < kHeaderBytes + length) break;
    if (const auto kind = static_cast<Kind>(header >> 24); !is_unknown_notice(kind))
      MT_TRY(owner_.on_frame(kind, rest.subspan(kHeaderBytes, length)));
    rest = rest.subspan(kHeaderBytes + length);
  }
  if (rest.data() != partial_.data()) partial_ = Bytes(rest);
  return {};
}

void Connection::send(ByteView frames) {
  if (closed_) return;
  if (!socket_) return early_.append(frames);
  if (!tls_) return write(frames);
  tls_->ready() && !step_ ? encrypt(frames) : early_.append(frames);
}

void Connection::encrypt(ByteView frames) {
  buffers.cipher_out.clear();
  if (const Result<> result = tls_->encrypt(frames, buffers.cipher_out); !result) close(result.error());
  write(buffers.cipher_out.view());
}

void Connection::write(ByteView bytes) {
  if (backlog() == 0 && !bytes.empty()) bytes = bytes.subspan(write_some(bytes));
  if (bytes.empty() || closed_) return;
  if (sent_ > backlog()) unsent_ = Bytes(unsent_.view().subspan(std::exchange(sent_, 0)));
  unsent_.append(bytes);
  writable_->enable(true);
}

std::size_t Connection::write_some(ByteView bytes) {
  const ssize_t count = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (count < 0 && errno != EAGAIN && errno != EINTR)
    close(fail_errno(Code::unavailable, "cannot connect").error());
  return std::max<ssize_t>(count, 0);
}

void Connection::drain() {
  sent_ += write_some(unsent_.view().subspan(sent_));
  if (backlog() > 0) return;
  unsent_ = {};
  sent_ = 0;
  writable_->enable(false);
  owner_.on_drained();
}

}  // namespace microtome::wire
