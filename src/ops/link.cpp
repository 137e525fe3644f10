#include "ops/link.h"

#include <algorithm>

namespace microtome::ops {
namespace {
constexpr std::size_t kMostAttempts = 5;
constexpr std::size_t kMostKnockers = 4;
}  // namespace

void Link::flush() {
  if (!outbox_.empty() && attempts_.empty()) dial(flow::Dial::successor);
  if (!outbox_.empty()) attempts_.front().connection->send(outbox_.view());
  outbox_.clear();
}

// A connection that owes an answer may be backing off after lost packets, so another is opened beside it.
void Link::knock() {
  if (std::ranges::any_of(knockers_, &wire::Knocker::knock)) return;
  if (knockers_.size() == kMostKnockers) knockers_.pop_front();
  knockers_.emplace_back(context_.loop, peer_.address, context_.tls != nullptr,
                         [this](Time knocked_at) { context_.gather.on_alive(peer_.id, knocked_at); });
}

void Link::dial(flow::Dial purpose) {
  if (purpose == flow::Dial::probe) return knock();
  if (attempts_.size() == kMostAttempts) attempts_.erase(std::next(attempts_.begin()));
  Attempt& attempt = attempts_.emplace_back(*this);
  if (peer_.address.empty()) return on_closed(attempt, {Code::unavailable, "its address is unknown"});
  wire::Hello hello = context_.hello;
  hello.tests_path = purpose == flow::Dial::narrow;
  const auto packets = hello.tests_path ? wire::Packets::small : wire::Packets::full;
  attempt.connection = wire::Connection::open(context_.loop, peer_, context_.tls, hello, attempt, packets);
  attempt.connection->limit_reads(context_.read_limit);
}

void Link::hang_up() {
  outbox_.clear();
  attempts_.clear();
}

void Link::apply_read_limit() {
  for (Attempt& attempt : attempts_) attempt.connection->limit_reads(context_.read_limit);
}

void Link::prefer(Attempt& attempt) {
  if (&attempt != &attempts_.front()) {
    outbox_.clear();
    context_.gather.on_reconnected(peer_.id);
  }
  attempts_.remove_if([&](const Attempt& other) { return &other != &attempt; });
  context_.gather.on_heard(peer_.id, Clock::now());
}

void Link::on_heard(Attempt& attempt, std::size_t bytes) {
  if (attempt.greeted) {
    context_.gather.on_received(bytes, Clock::now());
    prefer(attempt);
  } else {
    const Time now = Clock::now();
    context_.gather.on_alive(peer_.id, std::exchange(attempt.prompted_at, now));
    context_.gather.on_handshake(peer_.id, now);
  }
  context_.on_activity(bytes);
}

Result<> Link::on_frame(Attempt& attempt, wire::Kind kind, ByteView body) {
  if (kind == wire::Kind::pong && !std::exchange(attempt.greeted, true)) prefer(attempt);
  return context_.gather.on_frame(peer_.id, kind, body, Clock::now());
}

// A refusal of a later attempt says that the node is gone, whatever has become of the first.
void Link::on_closed(Attempt& attempt, const Error& reason) {
  if (reason.code == Code::overloaded && &attempt != &attempts_.front()) {
    attempts_.remove_if([&](const Attempt& other) { return &other == &attempt; });
    return;
  }
  context_.gather.on_lost(peer_.id, reason, Clock::now());
  hang_up();
  context_.on_activity(0);
}

}  // namespace microtome::ops
