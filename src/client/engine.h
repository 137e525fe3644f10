// Runs gather graphs over real connections, on a thread of its own.
#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <unordered_map>
#include <vector>

#include "catalog/record.h"
#include "client/link.h"
#include "microtome/client.h"
#include "wire/rpc.h"

namespace microtome::client {

class Engine : private flow::Gather::Port {
 public:
  static Result<std::unique_ptr<Engine>> start(const wire::Credentials& credentials,
                                               const ClientOptions& options);
  Engine(const Engine&) = delete;
  Engine& operator=(const Engine&) = delete;
  ~Engine() override { stop(); }

  // These are thread-safe.

  void set_roster(const catalog::Roster& roster);
  void limit_reading(double bytes_per_s);
  // Ends every job as `superseded`, and then the thread.
  void stop();

  // Runs on the engine's thread. At least 64 readable bytes follow the blob. An error ends the fetch.
  using OnBlob = std::function<Result<>(ExtentId, ByteView blob)>;

  struct FetchOptions {
    bool salvage = false;  // Deliver all the other extents before failing.
    std::stop_token stop;
    Duration spent{};  // Of the request's 2 s.
  };

  // The graph under export and repair: hands over each extent's stored blob once, from either of the
  // holders that `record` names, at bulk priority. Blocks until the end. If some extents are on neither,
  // it fails as `unavailable`.
  Result<> fetch(const catalog::ScanRecord& record, std::vector<ExtentId> extents, const OnBlob& on_blob,
                 const FetchOptions& options);

  [[nodiscard]] wire::Loop& loop() const { return *loop_; }

  // These are for the engine's own thread.

  flow::JobId run(std::unique_ptr<flow::Job> job);
  void cancel(flow::JobId job, const Error& reason);
  // False while the node is known to be down or silent.
  [[nodiscard]] bool answers(NodeId node) { return gather_.answers(node); }
  [[nodiscard]] bool gave_up(NodeId node, Time asked_at) { return gather_.gave_up(node, asked_at); }
  // Connects to the nodes ahead of the first job.
  void connect(const catalog::Layout& layout);

 private:
  Engine(std::unique_ptr<wire::Loop> loop, wire::TlsContext tls, const std::string& token,
         const ClientOptions& options);

  void ask(NodeId node, flow::JobId job, bool insist, const wire::Order& order,
           std::span<const ExtentId> extents) override;
  void withdraw(NodeId node, flow::JobId job) override;
  void ping(NodeId node) override;
  void hang_up(NodeId node) override;

  Link& link(NodeId node);
  Bytes& outbox(NodeId node);
  void pump();
  void on_activity(std::size_t bytes);
  void pace_reading();

  std::unique_ptr<wire::Loop> loop_;
  flow::Gather gather_;
  LinkContext context_;
  std::unordered_map<NodeId, Link> links_;
  std::vector<Link*> unflushed_;
  wire::Event pump_;
  wire::Event tick_;
  wire::Event resume_reading_;
  double bytes_per_s_ = std::numeric_limits<double>::infinity();
  Time read_from_;  // With a limit, the time at which what has been read is paid for.
};

// The order for one of the record's extents' leaves.
wire::Order order_for(const catalog::ScanRecord& record, wire::Leaf leaf);

}  // namespace microtome::client
