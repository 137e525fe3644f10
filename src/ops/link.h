// A client's connection to one node, for asks. It lives on the engine's thread.
#pragma once

#include <functional>
#include <list>
#include <memory>

#include "flow/gather.h"
#include "wire/connection.h"
#include "wire/knock.h"

namespace microtome::ops {

// What an engine's links share.
struct LinkContext {
  wire::Loop& loop;
  flow::Gather& gather;
  wire::TlsContext tls;
  wire::Hello hello;                                   // For any node.
  std::function<void(std::size_t bytes)> on_activity;  // The gather has news, after reading this much.
  std::size_t read_limit = std::numeric_limits<std::size_t>::max();
};

class Link {
 public:
  Link(LinkContext& context, NodeId node) : context_(context), peer_{node, ""} {}

  void set_address(const std::string& address) { peer_.address = address; }
  [[nodiscard]] const wire::Peer& peer() const { return peer_; }
  [[nodiscard]] bool connected() const { return !attempts_.empty() && attempts_.front().greeted; }

  // Frames gather here until `flush`, so that one pump costs one system call for each node.
  Bytes& outbox() { return outbox_; }
  void flush();
  // Opens one more connection.
  void dial(flow::Dial purpose);
  void hang_up();
  void apply_read_limit();

 private:
  struct Attempt : wire::Connection::Owner {
    explicit Attempt(Link& owner) : link(owner) {}
    void on_connected() override { prompted_at = Clock::now(); }
    void on_queued() override { link.context_.gather.on_queued(link.peer_.id, Clock::now()); }
    void on_heard(std::size_t bytes) override { link.on_heard(*this, bytes); }
    Result<> on_frame(wire::Kind kind, ByteView body) override { return link.on_frame(*this, kind, body); }
    void on_closed(const Error& reason) override { link.on_closed(*this, reason); }

    Link& link;
    std::unique_ptr<wire::Connection> connection;
    Time prompted_at;  // Until it is greeted: when it last sent the node something to answer.
    bool greeted = false;
  };

  void on_heard(Attempt& attempt, std::size_t bytes);
  Result<> on_frame(Attempt& attempt, wire::Kind kind, ByteView body);
  void on_closed(Attempt& attempt, const Error& reason);
  void prefer(Attempt& attempt);
  void knock();

  LinkContext& context_;
  wire::Peer peer_;
  std::list<Attempt> attempts_;  // The first carries the asks.
  std::list<wire::Knocker> knockers_;
  Bytes outbox_;
};

}  // namespace microtome::ops
