// A cluster of production agents on a simulated network, catalog and disks.
#pragma once

#include <deque>
#include <set>

#include "catalog/directory.h"
#include "control/agent.h"
#include "control/kv/schema.h"
#include "sim/scheduler.h"

namespace microtome::sim {

using control::NodeSet;

// What survives a node's death.
struct Disks {
  std::map<VersionId, std::set<ExtentId>> extents;
  std::map<std::string, std::string> notes;
  std::map<std::pair<VersionId, std::string /*tag*/>, std::string> records{};
  std::set<std::pair<VersionId, ExtentId>>
      rotten{};  // Among `extents`, until a read shows that they are bad.

  std::map<std::string, std::string> frozen_notes{};  // On a further disk, which is read-only.
  bool labelled = false;
};

struct Catalog {
  std::map<std::string, catalog::Entry> entries;
  catalog::Revision revision = 1;
};

// A member of the catalog that makes something else of the log than the other two.
struct Dissenter {
  NodeId node = 0;
  Catalog state;
  bool believed = false;  // Its run was compared with another's before it came to differ.
};

// How badly the network and the catalog behave just now. The numbers are chances for each call.
struct Weather {
  double late_request = 0;  // It arrives seconds after its caller gave up.
  double lost_reply = 0;
  double late_commit = 0;
  double lost_commit_reply = 0;
  double stale_peek = 0;
  double slow_free = 0;                      // A trim or a discard is held up, on the way or on the disk.
  std::set<std::pair<NodeId, NodeId>> cuts;  // From, to. Clients are kAnyNode.
  bool cuts_refuse = false;                  // As a firewall may.
  NodeSet without_quorum;
  Time tie_seen_at{};          // When a roll call last found that a majority had voted, and elected nobody.
  Time catalog_replaced_at{};  // As the running nodes have been told.
  Duration read_delay{};
};

// Sees every durable step, to check it.
class Witness {
 public:
  virtual ~Witness() = default;
  virtual void wrote(const std::string& /*key*/, const std::string& /*value*/) {}
  // A transaction that ends an ingest has written this over the name's entry.
  virtual void overwrote(const std::string& /*before*/, const std::string& /*after*/) {}
  virtual void freed(NodeId /*node*/, VersionId /*id*/, ExtentId /*extent*/) {}
};

class World;

// A process's end of the network.
std::unique_ptr<wire::Rpc> make_rpc(World& world, Process& process, NodeId from);
// A process's client of the catalog.
std::unique_ptr<catalog::Kv> make_kv(World& world, Process& process, NodeId node);
// Serves version.fill too, as the transfer service would.
std::unique_ptr<store::Store> make_store(World& world, Process& process, NodeId node, wire::Router& router);

// One run of a node's program.
struct Incarnation final : wire::Router {
  struct Method {
    wire::Role role;
    Handler handler;
  };

  explicit Incarnation(Scheduler& scheduler) : process(scheduler) {}
  void on(const std::string& method, wire::Role role, wire::Lane /*lane*/, Handler handler) override {
    methods[method] = {role, std::move(handler)};
  }

  Process process;
  std::map<std::string, Method> methods;
  int running_handlers = 0;
  std::unique_ptr<wire::Rpc> rpc;
  std::unique_ptr<catalog::Kv> kv;
  std::unique_ptr<store::Store> store;
  std::unique_ptr<control::Agent> agent;
};

// What is wrong with a node's disks just now.
struct Ailments {
  bool full = false;
  int absent_disks = 0;         // Besides the one that works.
  bool unmounted = false;       // That one has failed too.
  bool refuses_writes = false;  // Though it reports room.
  double read_errors = 0;       // The chance for each read. The copy stays good.
  Duration write_time{};        // For each extent.
  bool read_only = false;
  std::size_t capacity = 1 << 20;  // The extents at which it is full.
  Duration listing_time{};         // For each version, to tell what it holds.
  Duration send_time{};            // For each extent that repair reads from it.
  int disks = 1;                   // In all. Those that are not absent count as one.
  Duration trim_time{};            // To rewrite what stays.
  bool unreadable = false;         // It takes writes, and all that it is given goes bad.
  bool shortage = false;           // Of descriptors or memory. It has room, and takes no write.
};

struct Machine {
  void set_clock(Duration ahead);  // Now, and at its later starts.

  Ailments ailments;
  std::optional<Time> harmed;     // When its copies last changed behind the controller's back.
  std::optional<Time> seen_full;  // When it last had no room, and said so.
  std::set<std::pair<VersionId, ExtentId>> confirmed;  // The good copies that it has listed and not freed.
  Disks disks;
  std::uint32_t rack = 0;
  Duration clock_ahead{};    // From its next start.
  bool has_catalog = false;  // At its next start.
  std::uint64_t loss_stamp = 0;
  std::vector<VersionId> viewed;         // What it says that viewers are reading.
  std::function<void()> on_full;         // See Store::on_full. Valid while it runs.
  std::shared_ptr<Incarnation> running;  // Null while it is down.
};

struct Client {
  Client(World& world, wire::Principal who);

  Process process;
  wire::Principal principal;
  std::unique_ptr<wire::Rpc> rpc;
  std::unique_ptr<catalog::Directory> directory;
};

// Make it, use it and destroy it inside a fiber.
class World {
 public:
  // The first `founders` nodes are in every node's configuration. Nothing is started.
  World(Scheduler& clock, NodeId initial_nodes);
  ~World();
  World(const World&) = delete;
  World& operator=(const World&) = delete;

  void start(NodeId node) { start(node, node); }
  // Runs node `id` on the machine `node`. Calls to that id still go to the machine of the same number.
  void start(NodeId node, NodeId id);
  void kill(NodeId node);
  // As `catalog found` does on the first running node. Returns whether it declared the cluster new.
  bool found();
  // Kills it, and puts `disks` in place of all that it had.
  void replace_disks(NodeId node, Disks disks);
  // Kills it, and takes its folder but not its disks.
  void reinstall(NodeId node) { replace_disks(node, machines[node].disks); }
  // Writes that were still on their way to the old catalog are lost with it.
  void replace_catalog(Catalog next);
  // As after it has been compared with the others.
  void replace_dissenter();

  [[nodiscard]] Path dir(NodeId node) const { return dir_ / std::to_string(node); }
  [[nodiscard]] bool reaches(NodeId from, NodeId to) const;
  [[nodiscard]] bool holds(NodeId node, VersionId id, ExtentId extent) const;
  [[nodiscard]] bool has_good_copy(NodeId node, VersionId id, ExtentId extent) const {
    return holds(node, id, extent) && !machines.at(node).disks.rotten.contains({id, extent});
  }
  [[nodiscard]] std::size_t count_keys(const std::string& prefix) const;
  [[nodiscard]] std::optional<control::ScanEntry> entry(const std::string& name) const;

  // Writes an ingest's extents to each of its nodes. False if one is out of reach.
  bool upload(const catalog::PendingIngest& ingest, const ScanInfo& info);

  Scheduler& scheduler;
  const NodeId initial_nodes;
  std::map<NodeId, Machine> machines;
  Catalog catalog;
  std::uint64_t catalog_life = 0;
  std::uint64_t catalog_term = 0;  // Raft's. A copy from an earlier term can reach the same one again.
  Catalog stale_catalog;           // What a member that lags would answer.
  std::optional<Dissenter> dissenter;
  std::map<NodeId, std::uint64_t> seats;  // How often each node's member has been replaced.
  Weather weather;
  bool keeps_records = true;
  ExtentId part_extents = control::kPartExtents;
  NodeId voters = 3;  // The first so many nodes run the catalog's members.
  control::Settings first_settings{.keep_deleted_s = 0};  // Most stories wait for data to be freed.
  Witness nobody;
  Witness* witness = &nobody;
  std::map<const Process*, wire::Principal> principals;  // Of the clients. All others are nodes.
  std::map<std::string, std::uint64_t> counts;           // Of calls by method, and of other events.

 private:
  [[nodiscard]] std::uint64_t catalog_run(NodeId node, std::uint64_t start) {
    const bool counts = node < voters && (!dissenter || dissenter->node != node || dissenter->believed);
    return counts ? start + catalog_life + seats[node] : 0;
  }

  Path dir_;
  int unreaped_ = 0;
};

// A scan of a few dozen extents.
ScanInfo small_scan();
std::vector<ExtentId> share_of(const catalog::ScanRecord& record, const catalog::Layout& layout, NodeId node);

}  // namespace microtome::sim
