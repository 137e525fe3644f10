#include "sim/mistakes.h"

#include <spdlog/spdlog.h>

#include "geometry/grid.h"
#include "sim/workload.h"

namespace microtome::sim {
namespace {

constexpr NodeId kSeeds = 3;
constexpr NodeId kSpareMachine = 100;
constexpr int kRounds = 2;
constexpr Duration kHealTime = 185s;  // From the end of a round.

// Only the seeds are in the nodes' configuration. No mistake takes both copies of an extent, so every
// invariant must hold, and no command is needed to recover.
class Mistakes {
 public:
  explicit Mistakes(Scheduler& scheduler)
      : scheduler_(scheduler),
        world_(scheduler, kSeeds),
        oracle_(world_),
        admin_(world_, {"admin", wire::Role::admin}),
        racks_(2 + scheduler.below(2)) {
    const NodeId count = 6 + scheduler.below(4);
    const bool seeds_together = scheduler.chance(0.5);
    for (NodeId node = 0; node < count; ++node) {
      nodes_.insert(node);
      world_.machines[node].rack = 1 + (seeds_together ? node * racks_ / count : node % racks_);
    }
  }

  Outcome run() {
    for (const NodeId node : nodes_) world_.start(node);
    scheduler_.sleep(10s);
    if (!admin_.directory->call("cluster.settings", {{"lost_after_s", 6},
                                                     {"abandon_after_s", 6},
                                                     {"grace_s", 2},
                                                     {"keep_deleted_s", 20 * scheduler_.below(3)}}))
      oracle_.violate("cluster_heals", "it does not start");
    for (int round = 0; round < kRounds && !oracle_.violation; ++round) {
      play_round();
      rest();
    }
    if (!oracle_.violation) check_space(world_, oracle_, *admin_.directory);
    world_.counts["events"] = scheduler_.events();
    return {oracle_.violation, world_.counts};
  }

 private:
  void note(const std::string& mistake) {
    ++world_.counts["mistake: " + mistake];
    spdlog::debug("{:.3f} MISTAKE {}", to_ms(scheduler_.now().time_since_epoch()) / 1000, mistake);
  }

  void play_round() {
    world_.weather = {.late_commit = 0.01, .lost_commit_reply = 0.01, .stale_peek = 0.2, .slow_free = 0.1};
    std::optional<Workload> workload(std::in_place, world_, oracle_, false);
    scheduler_.sleep(scheduler_.between(0s, 6s));
    backup_ = world_.catalog;
    scheduler_.sleep(scheduler_.between(1s, 8s));
    const auto kind = scheduler_.below(9);
    if (kind == 0) reinstall();
    if (kind == 1) lose_rack();
    if (kind == 2) restore_backup();
    if (kind == 3) {  // A change that has reached only its metadata replicas cannot outlast them all.
      workload.reset();
      rest();
      lose_commits();
      workload.emplace(world_, oracle_, false);
    }
    if (kind == 4) drain_at_once();
    if (kind == 5) forget();
    if (kind == 6) change_racks();
    if (kind == 7) swap_disks();
    if (kind == 8) copy_controller();
    scheduler_.sleep(scheduler_.between(0s, 20s));
    start(nodes_);
    scheduler_.sleep(10s);
  }

  NodeId any_node() { return *std::next(nodes_.begin(), static_cast<int>(scheduler_.below(nodes_.size()))); }

  void start(const NodeSet& nodes) {
    for (const NodeId node : nodes)
      scheduler_.after(scheduler_.between(10ms, 1s), [this, node] { world_.start(node); });
  }

  NodeSet seeds_and_some() {
    NodeSet some = nodes_;
    const double share = scheduler_.chance(0.5) ? 0 : 0.5;
    std::erase_if(some, [&](NodeId node) { return node >= kSeeds && !scheduler_.chance(share); });
    return some;
  }

  void stop_all() {
    for (const NodeId node : nodes_) world_.kill(node);
  }

  void reinstall() {
    note("reinstall");
    stop_all();
    const NodeSet first = seeds_and_some();
    for (const NodeId node : first) world_.reinstall(node);
    world_.replace_catalog({});
    start(first);
  }

  void lose_rack() {
    note("lose a rack");
    const auto rack = 1 + scheduler_.below(racks_);
    NodeSet lost = nodes_;
    std::erase_if(lost, [&](NodeId node) { return world_.machines[node].rack != rack; });
    for (const NodeId node : lost) world_.replace_disks(node, {});
    oracle_.damaged = lost;
    if (std::ranges::count_if(lost, [](NodeId node) { return node < kSeeds; }) < 2) return;
    // The catalog has lost its quorum. An empty or old one takes its place when the machines are replaced.
    world_.weather.without_quorum = nodes_;
    scheduler_.sleep(scheduler_.between(4s, 15s));
    for (const NodeId node : lost) world_.start(node);
    world_.replace_catalog(scheduler_.chance(0.7) ? Catalog{} : backup_);
    scheduler_.after(scheduler_.between(0s, 5s), [this] { world_.weather.without_quorum.clear(); });
    std::erase_if(world_.weather.without_quorum, [&](NodeId node) { return lost.contains(node); });
  }

  void restore_backup() {
    note("restore a backup");
    stop_all();
    world_.replace_catalog(backup_);
    start(seeds_and_some());
  }

  void lose_commits() {
    note("lose every commit record");
    stop_all();
    for (const NodeId node : nodes_) world_.machines[node].disks.notes.clear();
    oracle_.forget_abandonments();
    world_.replace_catalog(scheduler_.chance(0.5) ? Catalog{} : backup_);
    start(seeds_and_some());
    // Disks that hold nothing else are now blank, and on those the cluster waits for an operator.
    const auto blank = [](const auto& machine) {
      return machine.second.disks.extents.empty() && machine.second.disks.records.empty();
    };
    if (!std::ranges::all_of(world_.machines, blank)) return;
    scheduler_.sleep(2s);  // Until those nodes run.
    world_.found();
  }

  bool set_duty(catalog::Directory& directory, NodeId node, control::Duty duty) {
    confirmed_.erase(node);  // A change that fails may still have been made.
    if (!directory.call("cluster.drain", {{"node", node}, {"duty", duty}})) return false;
    confirmed_[node] = duty;
    return true;
  }

  void insist_on(NodeId node, control::Duty duty) {
    for (int attempt = 0; !set_duty(*admin_.directory, node, duty); ++attempt) {
      if (attempt == 30) return oracle_.violate("cluster_heals", fmt::format("node {} keeps its duty", node));
      scheduler_.sleep(1s);
    }
  }

  void perhaps_lose_catalog() {
    scheduler_.sleep(scheduler_.between(0s, 3s));
    const auto kind = scheduler_.below(3);
    if (kind == 0) reinstall();
    if (kind == 1) restore_backup();
    scheduler_.sleep(scheduler_.between(0s, 5s));
    start(nodes_);
    scheduler_.sleep(20s);
  }

  void drain_at_once() {
    note("drain at once");
    {
      std::deque<Client> admins;
      std::vector<std::unique_ptr<Thread>> threads;
      const double share = scheduler_.chance(0.3) ? 1 : 0.4;
      for (const NodeId node : nodes_) {
        if (!scheduler_.chance(share)) continue;
        Client& admin = admins.emplace_back(world_, wire::Principal{"admin", wire::Role::admin});
        threads.push_back(admin.process.spawn(
            [this, &admin, node] { set_duty(*admin.directory, node, control::Duty::draining); }));
      }
    }
    const auto drained = [](const auto& node) { return node.second == control::Duty::draining; };
    if (std::ranges::count_if(confirmed_, drained) + 2 > std::ssize(nodes_))
      oracle_.violate("two_nodes_remain", "too many drains were confirmed");
    perhaps_lose_catalog();
    check_duties();
    backup_ = world_.catalog;
    for (const NodeId node : nodes_) insist_on(node, control::Duty::active);
    perhaps_lose_catalog();
  }

  // The node is forgotten with its data on it, and is taken back later.
  void forget() {
    note("forget");
    const NodeId node = any_node();
    world_.kill(node);
    nodes_.erase(node);
    oracle_.damaged = {node};
    insist_on(node, control::Duty::forgotten);
    perhaps_lose_catalog();
    check_duties();
    backup_ = world_.catalog;
    nodes_.insert(node);
    world_.start(node);
    insist_on(node, control::Duty::active);
    perhaps_lose_catalog();
  }

  void change_racks() {
    note("change racks");
    const std::array pair{any_node(), any_node()};
    for (const NodeId node : pair) world_.kill(node);
    std::swap(world_.machines[pair[0]].rack, world_.machines[pair[1]].rack);
    start(nodes_);
    perhaps_lose_catalog();
  }

  void swap_disks() {
    note("swap disks");
    const std::array pair{any_node(), any_node()};
    for (const NodeId node : pair) world_.kill(node);
    std::swap(world_.machines[pair[0]].disks, world_.machines[pair[1]].disks);
    oracle_.damaged = {pair[0], pair[1]};
  }

  // The guard against clones is outside the simulation, so the copy runs on as it would if that missed it.
  void copy_controller() {
    note("copy the controller");
    const NodeId id = std::stoul(world_.catalog.entries.at(control::key::kController).value);
    world_.machines[kSpareMachine].rack = world_.machines[id].rack;
    world_.replace_disks(kSpareMachine, world_.machines[id].disks);
    world_.start(kSpareMachine, id);
    scheduler_.sleep(scheduler_.between(5s, 25s));
    world_.replace_disks(kSpareMachine, {});
  }

  void check_duties() {
    for (const auto& [node, duty] : confirmed_) {
      const auto row = world_.catalog.entries.find(control::key::member(node));
      if (row == world_.catalog.entries.end() || Json::parse(row->second.value).at("duty") != Json(duty))
        oracle_.violate("confirmed_duty_is_kept", fmt::format("node {} is not {}", node, dump(duty)));
    }
  }

  [[nodiscard]] std::optional<std::string> unrest() const {
    if (auto reason = oracle_.unrest(nodes_)) return reason;
    for (const auto& [key, row] : world_.catalog.entries) {
      if (!key.starts_with(control::key::kScans)) continue;
      const auto record = Json::parse(row.value).get<control::ScanEntry>().commit.record;
      if (!record) continue;
      const auto placement = record->placement();
      for (ExtentId extent = 0; extent < geometry::extent_count(geometry::shape_of(record->info)); ++extent) {
        const auto holders = placement->holders(extent);
        if (world_.machines.at(holders[0]).rack == world_.machines.at(holders[1]).rack)
          return key + " has both copies of an extent in one rack";
      }
    }
    return std::nullopt;
  }

  void rest() {
    world_.weather = {};
    const Time end = scheduler_.now() + kHealTime;
    scheduler_.sleep(16s);  // Until the last late commit or slow free has ended.
    for (; const auto reason = unrest(); scheduler_.sleep(1s)) {
      if (scheduler_.now() > end || oracle_.violation) return oracle_.violate("cluster_heals", *reason);
    }
    check_duties();
    oracle_.damaged.clear();
  }

  Scheduler& scheduler_;
  World world_;
  Oracle oracle_;
  Client admin_;
  const std::uint32_t racks_;
  NodeSet nodes_;
  Catalog backup_;
  std::map<NodeId, control::Duty> confirmed_;
};

}  // namespace

Outcome run_mistakes(std::uint64_t seed) {
  Scheduler scheduler(seed);
  Outcome outcome;
  scheduler.run([&] { outcome = Mistakes(scheduler).run(); });
  return outcome;
}

}  // namespace microtome::sim
