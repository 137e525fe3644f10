#include "sim/schedule.h"

#include <spdlog/spdlog.h>

#include "sim/draft_workload.h"
#include "sim/mark_workload.h"
#include "sim/workload.h"

namespace microtome::sim {
namespace {

constexpr int kRounds = 2;
constexpr Duration kRoundTime = 40s;
constexpr Duration kHealTime = 120s;

// Faults stay within what docs/guarantees.md assumes. Between two rests one node loses data.
// Anything else may happen to any number at once.
class Schedule {
 public:
  explicit Schedule(Scheduler& scheduler, bool drafts = false, ExtentId part_extents = control::kPartExtents,
                    NodeId voters = 3)
      : drafts_(drafts),
        scheduler_(scheduler),
        world_(scheduler, voters == 5 ? 6 : 4 + scheduler.below(3)),
        oracle_(world_),
        admin_(world_, {"admin", wire::Role::admin}) {
    world_.part_extents = part_extents;
    world_.voters = voters;
  }

  Outcome run_with_marks() {
    marks_.emplace();
    return run();
  }

  Outcome run() {
    for (NodeId node = 0; node < world_.initial_nodes; ++node) nodes_.push_back(node);
    wrong_clocks_ = scheduler_.chance(0.3);
    if (wrong_clocks_) {
      note("clocks differ", 0);
      for (const NodeId node : nodes_) world_.machines[node].clock_ahead = scheduler_.between(0s, 1h);
    }
    heal();
    insist("cluster.settings", {{"lost_after_s", 6},
                                {"abandon_after_s", 6},
                                {"keep_drafts_s", 25},
                                {"grace_s", 2},
                                {"keep_deleted_s", 20 * scheduler_.below(3)}});
    scheduler_.sleep(3s);
    for (int round = 0; round < kRounds && !oracle_.violation; ++round) {
      storm(scheduler_.chance(0.4));
      heal();
      rest();
    }
    if (!oracle_.violation) check_space(world_, oracle_, *admin_.directory);
    if (!oracle_.violation && marks_) check_marks(world_, oracle_, *marks_, *admin_.directory);
    world_.counts["events"] = scheduler_.events();
    return {oracle_.violation, world_.counts};
  }

 private:
  void note(const std::string& fault, NodeId node) {
    ++world_.counts["fault: " + fault];
    spdlog::debug("{:.3f} FAULT {} {}", to_ms(scheduler_.now().time_since_epoch()) / 1000, fault, node);
  }

  NodeId any_node() { return nodes_[scheduler_.below(nodes_.size())]; }

  // The controller is the most interesting victim.
  NodeId victim() {
    const auto term = world_.catalog.entries.find(control::key::kController);
    const bool aim = term != world_.catalog.entries.end() && scheduler_.chance(0.4);
    const NodeId node = aim ? static_cast<NodeId>(std::stoul(term->second.value)) : any_node();
    return std::ranges::count(nodes_, node) > 0 ? node : any_node();
  }

  void later(Duration longest, std::function<void()> undo) {
    scheduler_.after(scheduler_.between(100ms, longest), [this, round = round_, undo = std::move(undo)] {
      if (round == round_) undo();
    });
  }

  void start(NodeId node) {
    if (node != gone_) world_.start(node);
  }

  // As a node does after a purge.
  void replace_outdated(NodeId node) {
    const auto run = world_.machines[node].running;
    if (!run) return;
    ++run->running_handlers;
    run->process.launch([&world = world_, run] {
      if (!run->process.dead && run->agent->replace_outdated()) ++world.counts["replaced outdated records"];
      --run->running_handlers;
    });
  }

  void storm(bool loses_catalog) {
    const double level = scheduler_.chance(0.5) ? 0.03 : 0.003;
    world_.weather = {.late_commit = level, .lost_commit_reply = level, .stale_peek = 0.2, .slow_free = 0.2};
    if (!loses_catalog) world_.weather.late_request = world_.weather.lost_reply = level / 3;
    const bool restarts = scheduler_.chance(0.5);
    const Workload workload(world_, oracle_, !loses_catalog);
    const DraftWorkload sharers(world_, oracle_, drafts_ ? 3 : 0);
    std::optional<MarkWorkload> readers;
    if (marks_) readers.emplace(world_, oracle_, *marks_);
    for (const Time end = scheduler_.now() + kRoundTime; scheduler_.now() < end && !oracle_.violation;) {
      scheduler_.sleep(scheduler_.between(0s, 4s));
      const NodeId node = victim();
      old_catalogs_.push_back(world_.catalog);
      old_disks_.emplace(node, world_.machines[node].disks);
      if (world_.voters == 5) replace_outdated(any_node());
      const auto die = scheduler_.below(10);
      if (wrong_clocks_ && scheduler_.chance(0.3)) jump_clock(any_node());
      if (die < 4) disturb(node);
      if (die == 4) destroy(node);
      if (die == 5 && restarts) restart_all(loses_catalog && scheduler_.chance(0.7));
      if (die == 6 || die == 7) operate();
      if (die == 8) lose_quorum();
      if (die == 9 && loses_catalog) scheduler_.chance(0.75) ? lose_catalog() : rot_entry();
      if (loses_catalog && !world_.dissenter && scheduler_.chance(0.15)) diverge_member();
    }
    world_.weather = {};
    world_.replace_dissenter();
    ++round_;
  }

  // Most clocks come to be right in some schedules, so that there is an agreed time.
  void jump_clock(NodeId node) {
    note("a clock jumps", node);
    world_.machines[node].set_clock(scheduler_.chance(0.7) ? 0s : scheduler_.between(0s, 2h) - 1h);
  }

  void disturb(NodeId node) {
    const auto kind = scheduler_.below(3);
    note(std::array{"kill", "pause", "cut"}.at(kind), node);
    if (kind == 0) {
      world_.kill(node);
      later(15s, [this, node] { start(node); });
    } else if (kind == 1) {
      if (const auto run = world_.machines[node].running) run->process.pause(scheduler_.between(100ms, 15s));
    } else {
      std::vector<std::pair<NodeId, NodeId>> cuts{{kAnyNode, node}};
      const auto way = scheduler_.below(3);
      for (const NodeId other : nodes_) {
        if (other == node || scheduler_.chance(0.2)) continue;
        if (way != 0) cuts.emplace_back(node, other);
        if (way != 1) cuts.emplace_back(other, node);
      }
      world_.weather.cuts.insert(cuts.begin(), cuts.end());
      later(15s, [this, cuts] {
        for (const auto& cut : cuts) world_.weather.cuts.erase(cut);
      });
    }
  }

  void destroy(NodeId node) {
    if (!oracle_.damaged.empty() && !oracle_.damaged.contains(node)) return;
    const auto kind = scheduler_.below(nodes_.size() > 4 && gone_ == kAnyNode ? 4 : 3);
    note(std::array{"wipe", "roll back", "rot", "lose for good"}.at(kind), node);
    oracle_.damaged.insert(node);
    Machine& machine = world_.machines[node];
    if (kind == 2) {
      for (auto& [id, extents] : machine.disks.extents)
        std::erase_if(extents, [&](auto) { return scheduler_.chance(0.3); });
      std::erase_if(machine.disks.notes, [&](const auto&) { return scheduler_.chance(0.3); });
      ++machine.loss_stamp;
      return;
    }
    world_.replace_disks(node, kind == 1 ? old_disks_.find(node)->second : Disks{});
    if (kind == 3) gone_ = node;
    later(10s, [this, node] { start(node); });
  }

  void restart_all(bool loses_catalog) {
    note("restart all", 0);
    for (const NodeId node : nodes_) world_.kill(node);
    if (loses_catalog) lose_catalog();
    for (const NodeId node : nodes_)
      scheduler_.after(scheduler_.between(100ms, 2s), [this, node] { start(node); });
    scheduler_.sleep(2s);
  }

  void lose_quorum() {
    note("lose quorum", 0);
    const bool everyone = scheduler_.chance(0.5);
    for (const NodeId node : nodes_) {
      if (everyone || scheduler_.chance(0.4)) world_.weather.without_quorum.insert(node);
    }
    later(6s, [this] { world_.weather.without_quorum.clear(); });
  }

  void lose_catalog() {
    const bool empty = scheduler_.chance(0.4);
    note(empty ? "empty catalog" : "old catalog", 0);
    const std::size_t age = scheduler_.below(std::min<std::size_t>(old_catalogs_.size(), 8));
    world_.replace_catalog(empty ? Catalog{} : old_catalogs_[old_catalogs_.size() - 1 - age]);
  }

  // The last digit of some number, so that the oracle can still read the entry.
  bool rot(Catalog& catalog) {
    const auto found = catalog.entries.find(
        control::key::scan(std::string(1, static_cast<char>('a' + scheduler_.below(4)))));
    if (found == catalog.entries.end()) return false;
    std::string& text = found->second.value;
    const std::size_t field = text.find(scheduler_.chance(0.5) ? R"("nonce":)" : R"("version":)");
    if (field == std::string::npos) return false;
    text[text.find_first_of(",}", field) - 1] ^= 1;
    return true;
  }

  void rot_entry() {
    if (rot(world_.catalog)) note("rot an entry", 0);
  }

  // One that rots as it runs is believed until the next comparison. One that starts from a copy never is.
  void diverge_member() {
    Dissenter member{static_cast<NodeId>(scheduler_.below(3)), world_.catalog, scheduler_.chance(0.6)};
    if (!member.believed) member.state = old_catalogs_[scheduler_.below(old_catalogs_.size())];
    if (member.believed && !rot(member.state)) return;
    note(member.believed ? "rot one member" : "restore one member", member.node);
    world_.dissenter = std::move(member);
    later(10s, [this] { world_.replace_dissenter(); });
  }

  void operate() {
    if (scheduler_.chance(0.2) && nodes_.size() < 7) {
      note("add", world_.machines.size());
      nodes_.push_back(world_.machines.size());
      return world_.start(nodes_.back());
    }
    if (scheduler_.chance(0.15)) {
      note("change the copies", 0);
      std::ignore = admin_.directory->call("cluster.settings", {{"copies", 2 + scheduler_.below(2)}});
      return;
    }
    const bool drains = !draining_;
    const NodeId node = draining_.value_or(any_node());
    note(drains ? "drain" : "undrain", node);
    draining_ = drains ? std::optional(node) : std::nullopt;
    std::ignore =
        admin_.directory->call("cluster.drain", {{"node", node}, {"duty", drains ? "draining" : "active"}});
  }

  void heal() {
    for (const NodeId node : nodes_) start(node);
  }

  void insist(const std::string& method, const Json& fields) {
    Result<Json> reply;
    for (int attempt = 0; attempt < 30; ++attempt) {
      if (reply = admin_.directory->call(method, fields); reply) return;
      scheduler_.sleep(1s);
    }
    oracle_.violate("cluster_heals", fmt::format("{} fails: {}", method, reply.error().message));
  }

  void rest() {
    scheduler_.sleep(21s);  // Until the last late request has arrived.
    if (std::erase(nodes_, gone_) > 0 && world_.catalog.entries.contains(control::key::member(gone_))) {
      insist("cluster.drain", {{"node", gone_}, {"duty", "forgotten"}});
    }
    for (const NodeId node : nodes_) insist("cluster.drain", {{"node", node}, {"duty", "active"}});
    draining_.reset();
    if (world_.counts.contains("fault: rot an entry"))  // Rot is found when it is read.
      insist("scan.list", {{"prefix", ""}, {"contains", ""}, {"after", ""}, {"limit", 10}});
    wait_for_rest();
    oracle_.damaged.clear();
    oracle_.given_up.clear();
    old_catalogs_.clear();
  }

  void wait_for_rest() {
    const NodeSet serving(nodes_.begin(), nodes_.end());
    for (const Time end = scheduler_.now() + kHealTime; const auto unrest = oracle_.unrest(serving);
         scheduler_.sleep(1s)) {
      if (scheduler_.now() > end || oracle_.violation) return oracle_.violate("cluster_heals", *unrest);
    }
    const auto status = admin_.directory->call("cluster.status", Json::object());
    if (!status || status->at("under_replicated") != 0) {
      oracle_.violate("status_is_zero_at_rest", status ? dump(*status) : status.error().message);
    }
  }

  const bool drafts_;
  std::optional<MarkLedger> marks_;
  bool wrong_clocks_ = false;
  Scheduler& scheduler_;
  World world_;
  Oracle oracle_;
  Client admin_;
  std::vector<NodeId> nodes_;
  int round_ = 0;
  NodeId gone_ = kAnyNode;
  std::optional<NodeId> draining_;
  std::vector<Catalog> old_catalogs_;
  std::map<NodeId, Disks> old_disks_;
};

}  // namespace

Outcome run_schedule(std::uint64_t seed) {
  Scheduler scheduler(seed);
  Outcome outcome;
  scheduler.run([&] { outcome = Schedule(scheduler).run(); });
  return outcome;
}

Outcome run_schedule_with_drafts(std::uint64_t seed) {
  Scheduler scheduler(seed);
  Outcome outcome;
  scheduler.run([&] { outcome = Schedule(scheduler, true).run(); });
  return outcome;
}

Outcome run_schedule_with_marks(std::uint64_t seed) {
  Scheduler scheduler(seed);
  Outcome outcome;
  scheduler.run([&] { outcome = Schedule(scheduler).run_with_marks(); });
  return outcome;
}

Outcome run_schedule_in_parts(std::uint64_t seed) {
  Scheduler scheduler(seed);
  Outcome outcome;
  scheduler.run([&] { outcome = Schedule(scheduler, false, 7).run(); });
  return outcome;
}

Outcome run_schedule_with_five_voters(std::uint64_t seed) {
  Scheduler scheduler(seed);
  Outcome outcome;
  scheduler.run([&] { outcome = Schedule(scheduler, false, control::kPartExtents, 5).run(); });
  return outcome;
}

}  // namespace microtome::sim
