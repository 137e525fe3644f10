// What a graph gives the runtime: plain sequential steps, with no sockets, threads or clock in them.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "flow/deadline.h"
#include "flow/pacer.h"
#include "flow/strain.h"
#include "microtome/phases.h"
#include "wire/frames.h"

namespace microtome::flow {

using JobId = std::uint64_t;

// Where an extent can be had, or a cube of them.
struct Route {
  Holders holders{};
  std::uint32_t unit = 0;  // When load is steered to second holders, the extents of one unit move together.
  std::uint16_t cube_extents = 0;  // About how many it stands for, if it is a cube.
  bool striped = false;            // Only the first holder has all of that cube.
};

struct Stats {
  std::uint32_t extents = 0;
  std::uint32_t moved_extents = 0;  // Asked for more than once.
  std::uint32_t nodes = 0;          // That were asked.
  std::uint64_t wire_bytes = 0;
  std::optional<Duration>
      longest_transit{};  // Of an answer: its wait, less the time that its node kept the ask.
  Phases phases;
};

// One stage of a traced job, for some of its extents. A node's times are estimates, on the client's clock.
struct Span {
  const char* stage = "";
  NodeId node = kAnyNode;  // The client itself.
  Time start;
  Time end;
  std::uint32_t extents = 0;
};

class Job {
 public:
  virtual ~Job() = default;

  // The extents to visit, each once, or cubes that stand for them. Called once, after `plan`, and early if
  // the job has to wait.
  virtual std::vector<ExtentId> split() = 0;
  [[nodiscard]] virtual std::vector<Route> route(std::span<const ExtentId> extents) const = 0;
  // Those of a cube's extents that no piece has brought yet.
  virtual std::vector<ExtentId> extents_of(ExtentId /*cube*/) { return {}; }
  // At most once for each extent, and for each piece of a cube. A piece may overlap others, and tiles. At
  // least 64 readable bytes follow the answer.
  virtual Result<> merge(ExtentId extent, ByteView answer) = 0;
  // Exactly once. Success means that every needed extent was merged.
  virtual void finish(Result<> outcome) = 0;

  // One thread runs many jobs, so a job does long work in steps of a few milliseconds, and the others go on
  // between them. `plan` prepares `split`, and `complete` prepares `finish` once all is merged. Each is
  // called until it returns true. `catch_up` does what `merge` has put off, for as long as the job is
  // `behind`.
  virtual bool plan() { return true; }
  virtual void catch_up() {}
  virtual bool complete() { return true; }

  // Every node that `route` may name, in rising order.
  [[nodiscard]] virtual std::span<const NodeId> nodes() const = 0;
  // A number that is the same in all jobs, and by which the extents of any one job are spread evenly.
  [[nodiscard]] virtual std::uint32_t lot_of(ExtentId extent) const { return mix64(extent) >> 32; }
  // The caching nodes of which one is asked before the holders, the best first. Either may be kAnyNode.
  [[nodiscard]] virtual std::array<NodeId, 2> relays_of(ExtentId /*extent*/) const { return {kAnyNode, kAnyNode}; }
  // False if the job can do without an extent that `split` listed.
  [[nodiscard]] virtual bool needs(ExtentId /*extent*/) const { return true; }
  // Nodes are about to be asked for the first time. Returns extents to read ahead for later jobs.
  virtual std::vector<ExtentId> begin(std::span<const ExtentId> /*listed*/) { return {}; }
  // No holder can give some extent. The job fails at its deadline, unless that changes or it is cancelled.
  virtual void on_stuck() {}

  wire::Order order;
  // What an ask that names cubes has in place of the order's own.
  struct {
    std::string operation;
    std::string parameters;
  } for_cubes;
  std::string user;  // Users get equal shares of the runtime. Only a gateway has more than one.
  Deadline deadline;
  std::shared_ptr<Pacer> pacer;  // Its viewer's. The jobs that have none share one.
  std::uint8_t view = 0;         // A viewer's views take turns.
  std::uint32_t audience = 1;    // So many clients ask for about the same extents, if this one is right.
  bool watched = false;          // A person waits for it, and prefers fewer slices to late ones.
  std::shared_ptr<Turn> turn;    // Its viewer's, if that takes turns.
  bool in_turn = false;          // It was asked for in that viewer's turn.
  // Whether its viewer has asked for a newer one. If so, it is dropped unless it can begin in time.
  std::function<bool()> replaced;
  std::size_t answer_cost = 0;   // The credit that an extent takes, in bytes. `split` may still change it.
  std::size_t memory_bytes = 0;  // What the job holds while it runs.
  std::size_t loan_cost = 0;     // The credit of a whole extent. With 0, only holders are asked.
  bool striped = false;          // Only the first holders have whole units.
  bool salvages = false;         // If it cannot be whole, it still wants all that can be had.
  bool borrows = false;          // A whole crowd waits for it.
  bool takes_asides = false;     // See wire::kAside.
  bool costly_in_parts =
      false;  // A cube's extents take far more bytes than it does, so it stays whole on any link.
  // Its asks take very different times by their nature, so those times tell nothing of their nodes. Only an
  // ask that stalls, or whose node is silent, is hedged.
  bool uneven = false;
  bool traced = false;
  bool behind = false;  // Meanwhile it gets no credit.

  // The runtime fills these.
  Stats stats;
  std::vector<Span> trace;
};

}  // namespace microtome::flow
