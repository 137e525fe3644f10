// A client's tile connection to one node. It lives on the engine's thread.
#pragma once

#include <functional>
#include <memory>

#include "flow/gather.h"
#include "wire/connection.h"

namespace microtome::client {

// What an engine's links share.
struct LinkContext {
  wire::Loop& loop;
  flow::Gather& gather;
  wire::TlsContext tls;
  std::string token;
  std::function<void(std::size_t bytes)> on_activity;  // The gather has news, after reading this much.
  std::size_t read_limit = std::numeric_limits<std::size_t>::max();
};

class Link : public wire::Connection::Owner {
 public:
  Link(LinkContext& context, NodeId node) : context_(context), peer_{node, ""} {}

  void set_address(const std::string& address) { peer_.address = address; }
  [[nodiscard]] bool connected() const { return connection_ != nullptr; }

  // Frames gather here until `flush`, so that one pump costs one system call for each node.
  Bytes& outbox() { return outbox_; }
  void flush();
  void hang_up();
  void apply_read_limit();
  // The node's spans for a traced job count from now.
  void mark_asked(flow::JobId job);

  void on_dialled() override { context_.gather.on_dialled(Clock::now() - dialled_at_, Clock::now()); }
  void on_heard(std::size_t bytes) override;
  Result<> on_frame(wire::Kind kind, ByteView body) override;
  void on_closed(const Error& reason) override;

 private:
  Result<> on_tiles(ByteView body);
  void on_spans(ByteView body);

  LinkContext& context_;
  wire::Peer peer_;
  std::unique_ptr<wire::Connection> connection_;
  Bytes outbox_;
  Time dialled_at_;
  bool greeted_ = false;
  flow::JobId traced_job_ = 0;
  double asked_us_ = 0;
  TraceSpan last_cut_;
};

// Microseconds on the client's clock, as a trace holds them until the slice is done.
inline double trace_now_us() { return to_ms(Clock::now().time_since_epoch()) * 1000; }

}  // namespace microtome::client
