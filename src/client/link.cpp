#include "client/link.h"

namespace microtome::client {

using wire::Kind;

void Link::flush() {
  if (outbox_.empty()) return;
  if (!connection_) {
    auto opened = peer_.address.empty()
                      ? fail(Code::unavailable, "its address is unknown")
                      : wire::Connection::open(context_.loop, peer_, context_.tls, context_.token, *this);
    if (!opened) {
      on_closed(opened.error());
      return;
    }
    connection_ = std::move(*opened);
    dialled_at_ = Clock::now();
    apply_read_limit();
  }
  connection_->send(outbox_.view());
  outbox_.clear();
}

void Link::hang_up() {
  connection_.reset();
  outbox_.clear();
  greeted_ = false;
}

void Link::apply_read_limit() {
  if (connection_) connection_->limit_reads(context_.read_limit);
}

void Link::mark_asked(flow::JobId job) {
  if (std::exchange(traced_job_, job) != job) asked_us_ = trace_now_us();
}

void Link::on_heard(std::size_t bytes) {
  flow::Gather& gather = context_.gather;
  const Time now = Clock::now();
  greeted_ ? gather.on_heard(peer_.id, now) : gather.on_handshake(peer_.id, now - dialled_at_, now);
  context_.on_activity(bytes);
}

Result<> Link::on_frame(Kind kind, ByteView body) {
  flow::Gather& gather = context_.gather;
  switch (kind) {
    case Kind::tiles:
      return on_tiles(body);
    case Kind::pong:
      if (!std::exchange(greeted_, true)) gather.on_heard(peer_.id, Clock::now());
      gather.on_pong(peer_.id);
      return {};
    case Kind::declined:
      gather.on_declined(peer_.id, MT_TRY(wire::Declined::parse(body)));
      return {};
    case Kind::failure: {
      const wire::Failure failure = MT_TRY(wire::Failure::parse(body));
      gather.on_failure(peer_.id, failure.id, failure.error);
      return {};
    }
    case Kind::spans:
      on_spans(body);
      return {};
    case Kind::refused:
      return std::unexpected(MT_TRY(wire::Failure::parse(body)).error);
    default:
      return fail(Code::damaged, "unexpected frame");
  }
}

Result<> Link::on_tiles(ByteView body) {
  ByteReader in(body);
  const auto id = in.get<flow::JobId>();
  flow::Job* traced = id == traced_job_ ? context_.gather.find(id) : nullptr;
  if (traced == nullptr) return context_.gather.on_answers(peer_.id, id, in.rest());
  const double arrived_us = trace_now_us();
  MT_TRY(context_.gather.on_answers(peer_.id, id, in.rest()));
  traced->trace.push_back(
      {"transfer", peer_.id, std::min(last_cut_.end_us, arrived_us), arrived_us, last_cut_.extents});
  traced->trace.push_back({"merge", -1, arrived_us, trace_now_us(), last_cut_.extents});
  return {};
}

void Link::on_spans(ByteView body) {
  ByteReader in(body);
  flow::Job* traced = context_.gather.find(in.get<flow::JobId>());
  while (traced != nullptr && !in.done()) {
    const auto span = in.get<wire::Span>();
    traced->trace.push_back({span.is_read != 0 ? "read" : "extract", peer_.id, asked_us_ + span.start_us,
                             asked_us_ + span.end_us, span.extents});
    if (span.is_read == 0) last_cut_ = traced->trace.back();
  }
}

void Link::on_closed(const Error& reason) {
  context_.gather.on_lost(peer_.id, reason, Clock::now());
  hang_up();
  context_.on_activity(0);
}

}  // namespace microtome::client
