#include "bench/chaos.h"

#include <array>
#include <numeric>

namespace microtome::bench {
namespace {

constexpr NodeId kCatalogNodes = 3;
constexpr int kManyScans = 64;  // More than the controller has movers for.
constexpr Dims kSmallScan{120, 120, 60};
constexpr double kCheckPatienceMs = 120'000;

// Writes episodes one after another. Each leaves every node running and in reach.
class Script {
 public:
  Script(Scenario& scenario, const Recipe& recipe, std::uint32_t viewers, Random& random)
      : scenario_(scenario), recipe_(recipe), viewers_(viewers), random_(random) {}

  double write() {
    using Episode = void (Script::*)();
    std::vector<Episode> deck;
    std::size_t ordinary = 0;
    while (faults_ < recipe_.faults) {
      if (deck.empty()) {
        deck = {&Script::one_outage,  &Script::one_outage,     &Script::one_outage,   &Script::two_outages,
                &Script::two_outages, &Script::slow_parts,     &Script::change_scans, &Script::change_scans,
                &Script::damage_node, &Script::roll_back_node, &Script::restart_all,  &Script::lose_member};
        ordinary = deck.size();
        if (recipe_.disk_faults) {
          deck.insert(deck.end(), {&Script::many_damaged_scans, &Script::read_errors, &Script::latent_errors,
                                   &Script::full_node});
        }
      }
      // The disks' episodes lie on top, so that a short run has them all.
      if (deck.size() <= ordinary) std::swap(deck[random_.below(deck.size())], deck.back());
      (this->*deck.back())();
      deck.pop_back();
      wait(200, 1000);
    }
    audit_all();
    return now_ms_ + held_ms_ + 1000;
  }

 private:
  void add(Event event) {
    event.t_ms = now_ms_;
    // Generous guesses, so that the viewers outlast the faults.
    if (event.hold) held_ms_ += event.action == Action::await_repair ? 4200 : 200;
    if (event.action == Action::restart_all) held_ms_ += 2000;
    scenario_.events.push_back(event);
  }
  void fault(const Event& event) {
    add(event);
    ++faults_;
  }
  void wait(double least_ms, double most_ms) { now_ms_ += std::round(random_.between(least_ms, most_ms)); }
  NodeId any_node() { return random_.below(scenario_.nodes); }
  NodeId node_other_than(NodeId node) {
    return (node + 1 + random_.below(scenario_.nodes - 1)) % scenario_.nodes;
  }
  const Phantom& any_scan() { return scenario_.scans[random_.below(scenario_.scans.size())]; }

  void ingest(Phantom scan, bool hold = false, double killed_after_ms = 0) {
    scan.seed = random_.below(1U << 31);
    add({.action = Action::ingest, .scan = scan, .for_ms = killed_after_ms, .hold = hold});
  }
  void audit_all() {
    for (const Phantom& scan : scenario_.scans) add({.action = Action::audit, .scan = scan, .hold = true});
  }
  void await_repair() { add({.action = Action::await_repair, .hold = true}); }

  // Returns the event that ends it.
  Event begin_outage(NodeId node) {
    constexpr std::array<std::array<Action, 2>, 3> kKinds{
        {{Action::kill, Action::restart}, {Action::pause, Action::resume}, {Action::cut, Action::heal}}};
    const auto [begin, end] = kKinds.at(random_.below(recipe_.cuts ? 3 : 2));
    fault({.action = begin, .node = node, .one_way = begin == Action::cut && random_.chance(0.5)});
    return {.action = end, .node = node, .hold = true};
  }

  // The node goes in the middle of an ingest, or just after its acknowledgement.
  void one_outage() {
    const Phantom& scan = any_scan();
    const bool after_acknowledgement = random_.chance(0.4);
    ingest(scan, after_acknowledgement);
    if (!after_acknowledgement) wait(0, 150);
    const Event end = begin_outage(any_node());
    add({.action = Action::audit, .scan = scan});
    wait(100, 3500);
    add(end);
  }

  void two_outages() {
    const NodeId first = any_node();
    const Event end_first = begin_outage(first);
    wait(0, 800);
    ingest(any_scan());
    const Event end_second = begin_outage(node_other_than(first));
    wait(500, 4000);
    add(end_first);
    wait(0, 800);
    add(end_second);
  }

  void slow_parts() {
    Event disk{
        .action = Action::slow_disk, .node = any_node(), .disk = random_.below(scenario_.disks_per_node)};
    disk.speed = 0.002;
    fault(disk);
    fault({.action = Action::stall_viewer, .viewer = random_.below(viewers_), .for_ms = 3000});
    wait(1500, 3000);
    disk.speed = 1;
    add(disk);
  }

  // A delete, an ingest that is killed, and two that race for the name.
  void change_scans() {
    const Phantom& scan = any_scan();
    if (random_.chance(0.5)) add({.action = Action::rm, .scan = scan, .hold = true});
    ingest(scan, false, std::round(random_.between(20, 250)));
    wait(100, 1200);
    ingest(scan);
    ingest(scan, true);
  }

  // The wipe also removes flipped bits that nobody has read, so that they cannot add to a later loss.
  void damage_node() {
    const NodeId node = any_node();
    await_repair();
    fault({.action = Action::flip_bits, .node = node, .hold = true});
    audit_all();
    wait(1000, 2000);
    replace_folders(Action::wipe, node);
  }

  void roll_back_node() {
    const NodeId node = any_node();
    fault({.action = Action::kill, .node = node, .hold = true});
    add({.action = Action::snapshot, .node = node, .hold = true});
    add({.action = Action::restart, .node = node, .hold = true});
    wait(1000, 2000);
    ingest(any_scan(), true);
    await_repair();
    replace_folders(Action::roll_back, node);
  }

  void replace_folders(Action action, NodeId node) {
    add({.action = Action::kill, .node = node, .hold = true});
    fault({.action = action, .node = node, .hold = true});
    add({.action = Action::restart, .node = node, .hold = true});
    audit_all();
    if (random_.chance(0.5)) {  // A source of the repair goes away.
      const Event end = begin_outage(node_other_than(node));
      wait(300, 2500);
      add(end);
    }
    await_repair();
  }

  void restart_all() {
    ingest(any_scan(), random_.chance(0.5));
    wait(0, 150);
    fault({.action = Action::kill_all, .hold = true});
    wait(100, 2500);
    add({.action = Action::restart_all, .hold = true});
    audit_all();
    wait(1000, 2000);
  }

  // Everything stops just after an acknowledgement, and a node that held a catalog member never gets
  // its data back.
  void lose_member() {
    const NodeId node = random_.below(kCatalogNodes);
    await_repair();
    ingest(any_scan(), true);
    fault({.action = Action::kill_all, .hold = true});
    fault({.action = Action::wipe, .node = node, .hold = true});
    add({.action = Action::restart_all, .node = node, .hold = true});
    audit_all();
    wait(1000, 3000);
    add({.action = Action::restart, .node = node, .hold = true});
    await_repair();
  }

  // Three different nodes. Only the first may have a catalog member, so a quorum stays.
  std::array<NodeId, 3> victims() {
    std::vector<NodeId> rest(scenario_.nodes);
    std::iota(rest.begin(), rest.end(), 0);
    std::array<NodeId, 3> chosen{};
    for (std::size_t i = 3; i-- > 0;) {
      const std::size_t first = i == 0 ? 0 : kCatalogNodes;
      const auto at = rest.begin() + static_cast<std::ptrdiff_t>(first + random_.below(rest.size() - first));
      chosen.at(i) = *at;
      rest.erase(at);
    }
    return chosen;
  }
  void now(Action action, NodeId node) { add({.action = action, .node = node, .hold = true}); }
  void fault_now(Action action, NodeId node) { fault({.action = action, .node = node, .hold = true}); }
  void check(Action invariant) { add({.action = invariant, .for_ms = kCheckPatienceMs, .hold = true}); }
  void check_copies() {
    check(Action::check_repaired);
    check(Action::check_reachable);
    held_ms_ += 5000;
  }
  void replace_all_scans() {
    for (const Phantom& scan : scenario_.scans) ingest(scan, true);
    await_repair();
  }

  // A dead node's extents must get their copies beside a full node, and so outlive the next death.
  void full_node() {
    const auto [first, second, full] = victims();
    await_repair();
    fault_now(Action::fill_disks, full);
    fault_now(Action::kill, first);
    check_copies();
    now(Action::kill, second);
    check(Action::check_reachable);
    now(Action::restart, first);
    now(Action::restart, second);
    now(Action::free_disks, full);
    await_repair();
  }

  // A node is lost while some of its partner's copies are rotten. That must cost those extents and no others.
  void latent_errors() {
    const auto [lost, rotten, unused] = victims();
    await_repair();
    fault_now(Action::rot_blobs, rotten);
    now(Action::kill, lost);
    fault_now(Action::wipe, lost);
    check_copies();
    now(Action::kill, rotten);
    check(Action::check_reachable);
    now(Action::restart, lost);
    now(Action::restart, rotten);
    check_copies();
    replace_all_scans();
  }

  // The only live copies of some extents cannot be read for a while, perhaps while repair needs them.
  void read_errors() {
    const auto [dead, failing, unused] = victims();
    await_repair();
    fault_now(Action::kill, dead);
    fault_now(Action::fail_reads, failing);
    wait(1000, 7000);
    now(Action::mend_reads, failing);
    check_copies();
    now(Action::restart, dead);
    await_repair();
  }

  // Two nodes lose their data at once, which damages most scans. Later scans must still be repaired.
  void many_damaged_scans() {
    const auto [later, first, second] = victims();
    const auto small_scan = [](int i) { return Phantom{fmt::format("small-{}", i), kSmallScan}; };
    for (int i = 0; i < kManyScans; ++i) ingest(small_scan(i), true);
    await_repair();
    for (const Action action : {Action::kill, Action::wipe, Action::restart}) {
      for (const NodeId node : {first, second}) now(action, node);
    }
    ++faults_;
    for (const Phantom& scan : scenario_.scans) ingest(scan, true);
    check_copies();
    now(Action::kill, later);
    fault_now(Action::wipe, later);
    now(Action::restart, later);
    check_copies();
    for (int i = 0; i < kManyScans; ++i) add({.action = Action::rm, .scan = small_scan(i), .hold = true});
    await_repair();
    audit_all();
  }

  Scenario& scenario_;
  const Recipe& recipe_;
  std::uint32_t viewers_;
  Random& random_;
  double now_ms_ = 1000;
  double held_ms_ = 0;
  std::uint32_t faults_ = 0;
};

}  // namespace

Result<double> add_chaos(Scenario& scenario, const Recipe& recipe, std::uint32_t viewers, Random& random) {
  if (scenario.nodes < 4) return fail(Code::invalid, "chaos needs at least 4 nodes");
  if (!recipe.variants.empty()) return fail(Code::invalid, "chaos has no variants");
  if (recipe.disk_faults) {
    if (scenario.nodes < 6) return fail(Code::invalid, "disk faults need at least 6 nodes");
    scenario.settings = {{"lost_after_s", 3},
                         {"keep_deleted_s", 3},
                         {"grace_s", 3}};  // So that data moves, and is freed, within an episode.
  }
  return Script(scenario, recipe, viewers, random).write();
}

void vary_requests(std::vector<Request>& trace, Random& random) {
  for (Request& request : trace) {
    SliceRequest& plane = request.plane;
    if (random.chance(0.15)) plane.interp = Interp::nearest;
    if (random.chance(0.1)) plane.level = 1;
    if (random.chance(0.1)) plane.fill = random.below(1000);
    if (random.chance(0.1)) {
      plane.slab = static_cast<SlabMode>(1 + random.below(3));
      plane.samples = 2 + random.below(6);
      plane.w = {0.25, -0.5, 1};
    }
  }
}

}  // namespace microtome::bench
