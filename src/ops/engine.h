// Runs gather graphs over real connections, on a thread of its own.
#pragma once

#include <functional>
#include <future>
#include <memory>
#include <stop_token>
#include <unordered_map>
#include <vector>

#include "catalog/record.h"
#include "microtome/client.h"
#include "ops/fetch.h"
#include "ops/link.h"
#include "wire/rpc.h"

namespace microtome::ops {

class Engine : private flow::Port {
 public:
  static Result<std::unique_ptr<Engine>> start(const wire::Credentials& credentials,
                                               const ClientOptions& options);
  Engine(const Engine&) = delete;
  Engine& operator=(const Engine&) = delete;
  ~Engine() override { stop(); }

  // These are thread-safe.

  void set_roster(const catalog::Roster& roster, Duration round_trip = {});
  void limit_reading(double bytes_per_s);
  // Ends every job as `superseded`, and then the thread.
  void stop();

  using OnBlob = FetchJob::OnBlob;  // Runs on the engine's thread.

  struct FetchOptions {
    bool salvage = false;  // Deliver all the other extents before failing.
    std::stop_token stop;
    std::optional<flow::Deadline> deadline;  // If the user asked before this call.
  };

  // The graph under export and repair: hands over each extent's stored blob once, from either of the
  // holders that `record` names, at bulk priority. Blocks until the end. If no copy of some extent is found,
  // it fails as `unavailable`.
  Result<> fetch(const catalog::ScanRecord& record, std::vector<ExtentId> extents, const OnBlob& on_blob,
                 const FetchOptions& options);

  // Runs a job whose end sets `outcome`, and blocks until then. `prepare` runs first, on the engine's thread.
  Result<> await(std::unique_ptr<flow::Job> job, std::future<Result<>> outcome, const std::stop_token& stop,
                 const std::function<void(flow::Job&)>& prepare = {});

  [[nodiscard]] wire::Loop& loop() const { return *loop_; }

  // These are for the engine's own thread.

  flow::JobId run(std::unique_ptr<flow::Job> job);
  void cancel(flow::JobId job, const Error& reason);
  // Finishes the jobs that have been cancelled, and sends what is due. Not for a job's own steps.
  void pump();
  // For shared connections: new ones are opened with this token, which a node has lately accepted.
  void vouch(const std::string& token) { context_.hello.token = token; }
  [[nodiscard]] const wire::Peer& peer(NodeId node) { return link(node).peer(); }
  [[nodiscard]] const catalog::Roster& roster() const { return roster_; }
  [[nodiscard]] bool has_tls() const { return context_.tls != nullptr; }
  // These three are as in flow::Gather.
  [[nodiscard]] bool in_reach(NodeId node) { return gather_.in_reach(node); }
  void connect(std::span<const NodeId> nodes);
  void greet(NodeId node);
  std::vector<NodeId> watch(std::span<const NodeId> nodes, const flow::Deadline& deadline);

 private:
  Engine(std::unique_ptr<wire::Loop> loop, wire::TlsContext tls, wire::Hello hello,
         const ClientOptions& options);

  Bytes& outbox(NodeId node) override;
  void redial(NodeId node, flow::Dial purpose) override { to_dial_.emplace_back(node, purpose); }

  void hang_up(NodeId node) override { link(node).hang_up(); }
  void on_timed(const Phases& phases) override;

  Link& link(NodeId node);
  void on_activity(std::size_t bytes);
  void pace_reading();

  std::unique_ptr<wire::Loop> loop_;
  flow::Gather gather_;
  LinkContext context_;
  catalog::Roster roster_;
  std::unordered_map<NodeId, Link> links_;
  std::vector<Link*> unflushed_;
  std::vector<std::pair<NodeId, flow::Dial>> to_dial_;
  wire::Event pump_;
  wire::Event tick_;
  wire::Event resume_reading_;
  double bytes_per_s_ = std::numeric_limits<double>::infinity();
  Time read_from_;  // With a limit, the time at which what has been read is paid for.
};

}  // namespace microtome::ops
