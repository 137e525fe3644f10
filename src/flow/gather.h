// The split-merge runtime:
//
//   split -> window -> route -> one batch for each node -> (leaf, on the node) -> merge
//
// A graph supplies the sequential operations as a Job. This supplies credits, batching, the choice of
// replica, retries, duplicate removal and cancellation. It has no sockets, threads or clock of its own.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_set.hpp>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "flow/health.h"
#include "flow/hedge.h"
#include "flow/lane.h"
#include "flow/pace.h"
#include "flow/relief.h"
#include "flow/verdict.h"
#include "wire/frames.h"

namespace microtome::flow {

using JobId = std::uint32_t;

class Job {
 public:
  virtual ~Job() = default;

  // The extents to visit, each once. Called once, and early if the job has to wait.
  virtual std::vector<ExtentId> split() = 0;
  // Nodes are about to be asked for the first time.
  virtual void on_begin() {}
  // Extents to read ahead for later jobs, given those that `split` listed.
  virtual std::vector<ExtentId> foresee(std::span<const ExtentId> /*listed*/) { return {}; }
  // Each extent's two holders, the preferred one first.
  [[nodiscard]] virtual std::vector<Holders> route(std::span<const ExtentId> extents) const = 0;
  // False if the job can do without an extent that `split` listed.
  [[nodiscard]] virtual bool needs(ExtentId /*extent*/) const { return true; }
  // At most once for each extent.
  virtual Result<> merge(ExtentId extent, ByteView answer) = 0;
  // No holder can give some extent. The job fails within a second, unless that changes or it is cancelled.
  virtual void on_stuck() {}
  // Exactly once. Success means that every needed extent was merged.
  virtual void finish(Result<> outcome) = 0;

  wire::Order order;             // What each node is to do.
  std::size_t answer_bytes = 0;  // The credit that one extent takes.
  Duration spent{};              // What the request has already used of its 2 s, as in opening the scan.
  bool salvages = false;         // If it cannot be whole, it still wants all that can be had.
  SliceStats stats;              // The runtime counts extents, moves and bytes here.
  std::vector<TraceSpan> trace;
};

class Gather {
 public:
  class Port : public Health::Port {
   public:
    virtual void ask(NodeId node, JobId job, bool insist, const wire::Order& order,
                     std::span<const ExtentId> extents) = 0;
    virtual void withdraw(NodeId node, JobId job) = 0;
  };

  static constexpr std::size_t kMaxJobs = 1024;  // Waiting and running. More fail as `overloaded`.
  static constexpr Duration kTick = 4ms;

  Gather(Port& port, std::size_t window_bytes, bool shift_replicas);
  ~Gather();

  // These only take note. Neither the port nor a job's `finish` is called before `pump`.
  JobId start(std::unique_ptr<Job> job, Time now);
  void cancel(JobId job, const Error& reason);
  void cancel_all(const Error& reason);
  void on_heard(NodeId node, Time now);
  // Steps of a new connection, `took` after it was begun.
  void on_dialled(Duration took, Time now);
  void on_handshake(NodeId node, Duration took, Time now) { health_.stirred(health_.node(node), took, now); }
  void on_pong(NodeId node) { Health::ponged(health_.node(node)); }
  void on_lost(NodeId node, const Error& reason, Time now);
  void on_failure(NodeId node, JobId job, const Error& reason);
  void on_declined(NodeId node, const wire::Declined& declined);
  // The body of a `tiles` frame, after the job's number. An error means that the node misbehaves.
  Result<> on_answers(NodeId node, JobId job, ByteView answers);

  // Finishes jobs and sends what the window allows. Call it after any of the above, and every kTick
  // while not idle. Unless the client is `listening` to its sockets, no silence is held against a node.
  void pump(Time now, bool listening = true);

  [[nodiscard]] bool idle() const { return runs_.empty(); }
  [[nodiscard]] bool answers(NodeId node) {
    return health_.absent() == 0 || health_.node(node).state == Health::State::up;
  }
  // Whether a request of that time must no longer wait for the node. For those that are not yet jobs.
  [[nodiscard]] bool gave_up(NodeId node, Time asked_at);
  // Null once the job has ended.
  [[nodiscard]] Job* find(JobId job) const;

 private:
  struct Run;

  [[nodiscard]] Run* running(JobId job) const;
  static void list(Run& run);
  void screen(Run& run);
  void begin(JobId id, Run& run);
  void release(JobId id, Run& run);
  void route(Run& run, Token token, const Holders& holders);
  [[nodiscard]] bool usable(const Token& token, const Holders& holders, int side);
  [[nodiscard]] std::uint32_t share(NodeId node);
  [[nodiscard]] int prefer(const Run& run, const Token& token, const Holders& holders);
  [[nodiscard]] std::optional<int> choose(const Run& run, const Token& token, const Holders& holders);
  void assign(Run& run, const Token& token, NodeId node);
  void send(JobId id, Run& run);
  void hedge(JobId id, Run& run);
  void drop_twin(Run& run, const Token& token);
  static void take_back(Run& run, const Token& token);
  void read_ahead(Run& run);
  void refund(Run& run, Lane& lane, std::size_t tokens);
  void recall(Run& run, Lane& lane, bool avoid);
  void leave(const Health::Node& node);
  void tick(Time now, bool listening);
  [[nodiscard]] bool hopeless(const Run& run, const Token& token);
  void watch_stuck(Run& run, Duration passed);
  void watch_tail(JobId id, Run& run, Duration listened);
  void watch_stalled(Run& run, Duration listened);
  void end(JobId id, std::unique_ptr<Run> run);
  [[nodiscard]] Error unavailable(const Run& run, const Token& token);

  Port& port_;
  Health health_;
  Pace pace_;
  Verdict verdict_;
  const bool shift_replicas_;
  JobId next_id_ = 1;
  std::map<JobId, std::unique_ptr<Run>> runs_;
  HedgeRation ration_;
  Relief relief_;
  Time ticked_at_;
  bool any_returned_ = false;                                  // A node, since the last pump.
  JobId oldest_answered_ = std::numeric_limits<JobId>::max();  // Since the last tick.
  // Extents that a slow disk turned away. They stay with their other holder, which now has them cached.
  std::array<boost::unordered_flat_set<std::uint64_t>, 2> moved_;
  Time moved_since_;
};

}  // namespace microtome::flow
