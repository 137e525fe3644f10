// Machines that follow cluster/etcd/decisions.h and run the real VoterReconciler, on a simulated clock,
// network and Raft.
#pragma once

#include <algorithm>
#include <memory>
#include <random>
#include <ranges>

#include "base/address.h"
#include "cluster/etcd/decisions.h"
#include "cluster/etcd/voter_reconciler.h"

namespace microtome::cluster::sim {

// An etcd member's log. An entry reaches a quorum in one step, so only committed ones exist.
struct Log {
  std::uint64_t term = 0;
  std::uint64_t index = 0;
  std::map<std::string, catalog::EtcdMember> members;
};

struct Folder {
  Membership view;
  std::optional<Seat> seat;
  std::optional<Log> log;
};

// What ends with a node's process.
struct Run {
  Time born;
  Time waiting_since;
  Time next_step;
  std::size_t turn = 0;
  MemberStatuses statuses;
  std::set<std::string> met;
  bool skipped = false;
  bool running = false;
  bool ready = false;
  std::uint64_t leader = 0;
  std::optional<Membership> rewound;
  std::unique_ptr<catalog::EtcdAdmin> etcd;
  std::unique_ptr<VoterReconciler> reconciler;
};

struct Machine {
  NodeId id = 0;
  std::string address;
  Folder folder;
  bool remembers = false;  // This and the roster are on the data disks.
  std::set<NodeId> roster;
  bool side = false;  // Of a split.
  std::optional<Run> run;

  [[nodiscard]] bool runs_member() const { return run && run->running; }
  [[nodiscard]] bool leads() const { return runs_member() && run->leader == member_id(); }
  [[nodiscard]] std::uint64_t generation() const { return folder.seat->mark.generation; }
  [[nodiscard]] std::uint64_t member_id() const {
    const Seat& seat = *folder.seat;
    return seat.member_id != 0 ? seat.member_id
                               : 1 + std::distance(seat.first_peers.begin(), seat.first_peers.find(address));
  }
  [[nodiscard]] MemberStatus own_status() const {
    return {.address = address,
            .id = id,
            .view = folder.view,
            .seat = folder.seat,
            .running = run->running,
            .ready = run->ready,
            .unborn = folder.seat && !folder.log,
            .recorded = run->ready,
            .remembers = remembers,
            .rewound = run->rewound == folder.view};
  }
  void drop_seat() {
    folder.seat.reset();
    folder.log.reset();
    if (run) run->running = run->ready = false;
  }
};

class Site {
 public:
  static constexpr Duration kTick = 250ms;
  static constexpr Duration kReplaceAfter = 10s;

  // Hooks for the invariants.
  std::function<void(const Machine&)> on_lead = [](const Machine&) {};
  std::function<void(const Machine&, const std::string&)> on_give_up = [](const Machine&,
                                                                          const std::string&) {};

  Time now = Time() + 24h;
  std::vector<Machine> machines;

  Site(NodeId nodes, NodeId first_nodes) : machines(nodes), first_nodes_(first_nodes) {
    for (NodeId id = 0; id < nodes; ++id)
      machines[id] = {.id = id, .address = fmt::format("node-{}:7000", id)};
  }

  void start(Machine& machine) {
    if (machine.run) return;
    Run& run = machine.run.emplace(Run{.born = now, .waiting_since = now, .turn = machine.id});
    run.etcd = std::make_unique<Etcd>(*this, machine);
    run.reconciler = std::make_unique<VoterReconciler>(
        *run.etcd, kReplaceAfter,
        VoterReconciler::Peers{
            .hosts = [&] { return hosts_of(machine); },
            .find_host =
                [&](const auto& ranked) {
                  return choose_host(ranked, exchange_status(machine, {ranked.begin(), ranked.end()}));
                },
            .invite = [&](const Membership& view, const Seat& seat) { return invite(view, seat); },
            .publish = [&](const Membership& view) { learn(machine, view); },
            .now = [this] { return now; }});
  }

  void run_for(Duration duration) {
    for (const Time end = now + duration; now < end; now += kTick) {
      hold_elections();
      spread_rosters();
      for (Machine& machine : machines) {
        if (machine.run && machine.run->next_step <= now) machine.run->next_step = now + step(machine);
      }
    }
  }

  static bool reaches(const Machine& one, const Machine& other) {
    return one.run && other.run && one.side == other.side;
  }

  // As EtcdSupervisor::found and EtcdSupervisor::health see the cluster.
  Situation survey(Machine& machine) {
    std::set<std::string> all = machine.run->met;
    for (const auto& [address, host] : hosts_of(machine)) all.insert(address);
    MemberStatuses statuses;
    for (int round = 0; round < 2; ++round) {
      all.merge(hubs_of(machine.folder.view, {}));
      statuses = exchange_status(machine, all);
    }
    return {machine.address, statuses, hosts_of(machine)};
  }

  Result<Founding> plan(Machine& machine, const FoundingOrder& order) {
    const Situation seen = survey(machine);
    const bool commits = std::ranges::any_of(machine.folder.view.voters, [&](const std::string& voter) {
      return reaches(machine, at(voter)) && at(voter).runs_member() && at(voter).run->leader != 0;
    });
    return plan_founding(order, seen, commits, now - machine.run->born, now.time_since_epoch() / 1ms);
  }

  void carry_out(Machine& machine, const Founding& plan) {
    machine.remembers |= plan.declares_new;
    if (!plan.created) return;
    for (const std::string& voter : plan.created->voters) {
      std::ignore =
          invite(*plan.created,
                 {.address = voter, .mark = {plan.created->generation}, .first_peers = plan.created->voters});
    }
  }

 private:
  struct Etcd final : catalog::EtcdAdmin {
    Etcd(Site& site, Machine& machine) : EtcdAdmin(site.http_, ""), site(site), machine(machine) {}

    Result<catalog::EtcdStatus> status() override {
      return catalog::EtcdStatus{machine.member_id(), machine.run->leader, log().index, log().index};
    }
    Result<std::vector<catalog::EtcdMember>> members() override {
      const auto all = log().members | std::views::values;
      return std::vector(all.begin(), all.end());
    }
    Result<std::uint64_t> add_learner(const std::string& url) override {
      log().members[MT_TRY(Address::of_peer_url(url)).text()] = {++site.last_member_id_, url, true};
      site.commit(machine);
      return site.last_member_id_;
    }
    Result<> promote(std::uint64_t id) override {
      for (auto& [address, member] : log().members) member.learner &= member.id != id;
      site.commit(machine);
      return {};
    }
    Result<> remove(std::uint64_t id) override {
      std::erase_if(log().members, [&](const auto& entry) { return entry.second.id == id; });
      site.commit(machine);
      return {};
    }
    Result<> hand_over(std::uint64_t id) override {
      for (Machine* follower : site.followers(machine)) follower->run->leader = id;
      return {};
    }
    [[nodiscard]] Log& log() const { return *machine.folder.log; }

    Site& site;
    Machine& machine;
  };

  Machine& at(const std::string& address) { return *std::ranges::find(machines, address, &Machine::address); }

  Hosts hosts_of(const Machine& machine) {
    Hosts hosts;
    for (const Machine& other : machines) {
      const bool first = other.id < first_nodes_;
      if (first || other.id == machine.id || machine.roster.contains(other.id))
        hosts[other.address] = {.id = other.id, .present = true, .seed = first};
    }
    return hosts;
  }

  // The members that hear this one, itself included.
  std::vector<Machine*> followers(const Machine& leader) {
    std::vector<Machine*> all;
    for (const auto& [address, member] : leader.folder.log->members) {
      Machine& other = at(address);
      if (reaches(leader, other) && other.runs_member() && other.generation() == leader.generation() &&
          other.member_id() == member.id)
        all.push_back(&other);
    }
    return all;
  }

  void commit(Machine& leader) {
    ++leader.folder.log->index;
    for (Machine* follower : followers(leader)) {
      if (follower != &leader) follower->folder.log = leader.folder.log;
      follower->run->leader = leader.member_id();
      follower->run->ready = true;
    }
  }

  void hold_elections() {
    std::vector<Machine*> candidates;
    for (Machine& machine : machines) {
      if (machine.runs_member()) candidates.push_back(&machine);
    }
    std::ranges::partition(candidates, &Machine::leads);
    for (Machine* candidate : candidates) candidate->run->leader = 0;
    for (Machine* candidate : candidates) {
      if (candidate->run->leader != 0) continue;
      Log& log = *candidate->folder.log;
      const auto votes = [&](const Machine* voter) {
        const Log& theirs = *voter->folder.log;
        return log.members.contains(voter->address) && !log.members.at(voter->address).learner &&
               voter->run->leader == 0 &&
               std::tie(theirs.term, theirs.index) <= std::tie(log.term, log.index);
      };
      const auto voters =
          std::ranges::count(log.members | std::views::values, false, &catalog::EtcdMember::learner);
      if (!votes(candidate) || 2 * std::ranges::count_if(followers(*candidate), votes) <= voters) continue;
      log.term = ++last_term_;
      commit(*candidate);
      on_lead(*candidate);
    }
  }

  // Nodes announce themselves to the first ones. Beside a catalog, the controller tells every node
  // everything.
  void spread_rosters() {
    for (const Machine& teller : machines) {
      if (!teller.remembers) continue;
      const bool led = std::ranges::any_of(
          machines, [&](const Machine& other) { return reaches(teller, other) && other.leads(); });
      for (Machine& other : machines) {
        if (!reaches(teller, other)) continue;
        if (led || other.id < first_nodes_) other.roster.insert(teller.id);
        if (led && &other != &teller) other.roster.insert(teller.roster.begin(), teller.roster.end());
        other.remembers |= led;
      }
    }
  }

  void learn(Machine& machine, const Membership& view) const {
    if (!view.newer_than(machine.folder.view)) return;
    machine.folder.view = view;
    machine.run->next_step = now;
  }

  void receive(Machine& machine, const Machine& from) const {
    learn(machine, from.folder.view);
    machine.run->met.insert(from.address);
    if (machine.folder.seat && from.folder.seat) machine.folder.seat->witness(*from.folder.seat);
  }

  MemberStatuses exchange_status(Machine& machine, const std::set<std::string>& addresses) {
    MemberStatuses statuses;
    for (const std::string& address : addresses) {
      if (address == machine.address || !reaches(machine, at(address))) continue;
      receive(at(address), machine);
      statuses[address] = at(address).own_status();
    }
    for (const auto& [address, member_status] : statuses) receive(machine, at(address));
    statuses[machine.address] = machine.own_status();
    return statuses;
  }

  Result<> invite(const Membership& view, const Seat& seat) {
    Machine& machine = at(seat.address);
    if (!accepts(machine.own_status(), seat)) return fail(Code::conflict, "out of date");
    machine.drop_seat();
    machine.folder.seat = seat;
    learn(machine, view);
    machine.run->next_step = machine.run->waiting_since = now;
    return {};
  }

  void beat(Machine& machine) {
    if (!std::exchange(machine.run->skipped, true)) machine.folder.seat->skip(random_());
    ++machine.folder.seat->mark.beat;
  }

  // As EtcdSupervisor::step. The sample of a site this small is its whole roster.
  Duration step(Machine& machine) {
    Run& run = *machine.run;
    if (run.running || !machine.folder.seat) run.waiting_since = now;
    Situation seen{machine.address, std::move(run.statuses), hosts_of(machine)};
    seen.statuses[machine.address] = machine.own_status();
    Contacts contacts = choose_contacts(seen, run.turn);
    const NodeId looked_at = random_() % (3 * machines.size());
    for (const auto& [address, host] : seen.hosts) {
      if (contacts.sample || (run.running && host.id == looked_at)) contacts.asked.insert(address);
    }
    run.statuses = seen.statuses = exchange_status(machine, contacts.asked);
    const auto [act, reason] = choose_step(seen, now - run.waiting_since);
    if (act == Act::rest) return 3s;
    if (act == Act::tend_member) return tend_member(machine);
    if (act == Act::search) ++run.turn;
    if (act == Act::start_member) start_member(machine);
    if (act == Act::give_up_seat) {
      on_give_up(machine, reason);
      machine.drop_seat();
    }
    return kTick;
  }

  void start_member(Machine& machine) {
    beat(machine);
    const MemberStatuses witnesses = exchange_status(machine, hubs_of(machine.folder.view, {}));
    if (!may_start(machine.folder.view, witnesses, true)) return;
    machine.run->running = true;
    machine.run->leader = 0;
    if (machine.folder.log) return;
    Log& log = machine.folder.log.emplace();
    if (machine.folder.seat->member_id != 0) return;
    for (const std::string& peer : machine.folder.seat->first_peers)
      log.members[peer] = {++log.index, Address::parse(peer).value().url(Service::catalog_peer)};
  }

  Duration tend_member(Machine& machine) {
    beat(machine);
    Run& run = *machine.run;
    const Membership view = machine.folder.view;
    if (!machine.leads())
      return 1s;  // A follower acts only if a node freezes beside its etcd, which none does here.
    if (view.index > machine.folder.log->index) run.rewound = view;
    const auto busy =
        run.reconciler->step(run.etcd->status().value(), machine.generation(), view, run.statuses);
    return busy.value_or(true) ? kTick : 1s;
  }

  const NodeId first_nodes_;
  catalog::EtcdHttp http_{{}};  // Never called.
  std::mt19937_64 random_{machines.size()};
  std::uint64_t last_term_ = 0;
  std::uint64_t last_member_id_ = 100;
};

}  // namespace microtome::cluster::sim
