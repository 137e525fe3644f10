// Random faults and commands against the rules for the catalog's members. MICROTOME_SEEDS=FIRST:COUNT picks
// the schedules.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "cluster/monitoring/problems.h"
#include "cluster/simulated_site.h"

namespace microtome::cluster::sim {
namespace {

using Counts = std::map<std::string, int>;

enum class Harm : std::uint8_t { stop, lose_member, reinstall, replace, restore };

class Schedule {
 public:
  Schedule(std::uint64_t seed, Counts& counts)
      : seed_(seed), counts_(counts), random_(seed), site_(3 + (seed % 5), seed % 3 == 0 ? 1 : 3) {
    site_.on_lead = [this](const Machine& leader) {
      check("OnlyACommandCreatesACatalog", committed_.contains(leader.generation()));
      std::uint64_t& committed = committed_[leader.generation()];
      // A restored folder whose witnesses are all away goes unnoticed. The commit records cover that.
      check("NoCommitIsForgotten", restored_ || leader.folder.log->index > committed);
      committed = leader.folder.log->index;
    };
    site_.on_give_up = [this](const Machine&, const std::string& reason) {
      if (reason.contains("older")) check("NoSoundFolderIsTakenForOld", restored_);
      ++counts_[reason.contains("older") ? "an old folder is set aside" : reason];
    };
    start_all();
    site_.run_for(10s);
    check("OnlyACommandCreatesACatalog", newest_view().generation == 0);
    command(site_.machines[0], {.may_be_new = true});
    check("OneCommandFoundsANewCluster", becomes_whole());
  }

  void play_single_faults() {
    const std::uint64_t generation = newest_view().generation;
    for (int fault = 0; fault < 8; ++fault) {
      Machine& machine = any_machine();
      harm(machine, draw_harm(false));
      site_.run_for(1s * (random_() % 20));
      start_all();
      check("AMinorityLossNeedsNoCommand", becomes_whole() && newest_view().generation == generation);
    }
  }

  // A set-up script replaces the first machines, and runs the command as soon as they have started.
  void play_hasty_command() {
    const std::set<std::string> first = first_nodes(site_.survey(site_.machines[0]).hosts);
    for (Machine& machine : site_.machines) {
      if (first.contains(machine.address)) harm(machine, Harm::replace);
    }
    start_all();
    changed_at_ = site_.now;
    command(site_.machines[0], {.may_be_new = true});
    mend();
  }

  // The voters go back to a backup from before one of them was replaced, and its successor loses its member.
  void play_restore() {
    const Membership early = newest_view();
    for (const Machine& machine : site_.machines) backups_[machine.id] = machine.folder;
    site_.run_for(300s);  // So the restored log does not soon reach the later view's index.
    harm(site_.machines[0], Harm::stop);
    site_.run_for(3 * Site::kReplaceAfter);
    for (Machine& machine : site_.machines)
      harm(machine, early.has(machine.address) ? Harm::restore : Harm::lose_member);
    mend();
  }

  void play_any_faults() {
    const bool with_backups = seed_ % 2 == 0;
    for (int event = 0; event < 40; ++event) {
      Machine& machine = any_machine();
      const auto kind = random_() % 20;
      if (kind < 5) {
        harm(machine, draw_harm(with_backups));
      } else if (kind < 7) {
        harm_most(with_backups);
      } else if (kind < 13) {
        kind < 10 ? site_.start(machine) : start_all();
      } else if (kind < 15) {
        for (Machine& each : site_.machines) each.side = kind == 13 && random_() % 2 == 0;
      } else if (kind == 15) {
        for (const Machine& each : site_.machines) backups_[each.id] = each.folder;
      } else if (machine.run) {
        command(machine, kind == 16 ? FoundingOrder{.force = true} : FoundingOrder{.may_be_new = true});
      }
      if (kind < 15) changed_at_ = site_.now;
      site_.run_for(Site::kTick * (1 + (random_() % 40)));
    }
    mend();
  }

 private:
  void check(const char* invariant, bool holds) {
    if (!holds && !std::exchange(broken_, true))
      ADD_FAILURE() << "MICROTOME_SEEDS=" << seed_ << ":1 breaks " << invariant;
  }

  Machine& any_machine() { return site_.machines[random_() % site_.machines.size()]; }

  void start_all() {
    for (Machine& machine : site_.machines) site_.start(machine);
  }

  void harm(Machine& machine, Harm kind) {
    machine.run.reset();
    if (kind == Harm::lose_member) machine.drop_seat();
    if (kind == Harm::reinstall || kind == Harm::replace) machine.folder = {};
    if (kind == Harm::replace) {
      machine.remembers = false;
      machine.roster.clear();
    }
    if (kind == Harm::restore && backups_.contains(machine.id)) {
      machine.folder = backups_.at(machine.id);
      restored_ = true;
    }
  }
  void harm_most(bool with_backups) {
    const Harm kind = draw_harm(with_backups);
    for (Machine& machine : site_.machines) {
      if (random_() % 4 != 0) harm(machine, kind);
    }
  }
  Harm draw_harm(bool with_backups) {
    using enum Harm;
    return std::array{stop, stop, lose_member, reinstall, replace, restore, restore, restore}.at(
        random_() % (with_backups ? 8 : 5));
  }

  void command(Machine& machine, const FoundingOrder& order) {
    const auto plan = site_.plan(machine, order);
    if (!plan) return void(++counts_["a command waits or is refused"]);
    // A node cannot be expected to know of one that has only just come within reach.
    const bool informed = site_.now - changed_at_ > kPeerPatience;
    for (const Machine& other : site_.machines) {
      if (!Site::reaches(machine, other) || order.force) continue;
      const bool known =
          informed || (other.run->born < machine.run->born && machine.run->born == changed_at_);
      check("NoRememberedClusterIsDeclaredNew", !(known && other.remembers && plan->declares_new));
      const bool works =
          other.leads() && !other.own_status().rewound && other.generation() == newest_view().generation;
      if (plan->created && works && informed && !restored_)
        check("FoundSparesAWorkingCatalog", plan->created->generation < other.generation());
    }
    const Membership& last = machine.folder.view;
    const auto keeps_seat = [&](const Machine& other) {
      return last.voters.contains(other.address) && other.folder.seat &&
             other.generation() == last.generation;
    };
    if (plan->created && !order.force && !restored_)
      check("FoundWaitsForSilentVoters",
            std::cmp_less(std::ranges::count_if(site_.machines, keeps_seat), last.quorum()));
    if (plan->created) committed_[plan->created->generation] = 0;
    ++counts_[plan->declares_new ? "declared new" : plan->created ? "founded again" : "nothing to found"];
    site_.carry_out(machine, *plan);
  }

  Membership newest_view() {
    Membership view;
    for (const Machine& machine : site_.machines) {
      if (machine.folder.view.newer_than(view)) view = machine.folder.view;
    }
    return view;
  }

  // Three or five voters follow one leader, no other member runs, and every node knows it.
  bool is_whole() {
    const Membership view = newest_view();
    const auto leads_view = [&](const Machine& machine) {
      return machine.leads() && !machine.own_status().rewound &&
             std::ranges::equal(machine.folder.log->members | std::views::keys, view.voters);
    };
    const auto plays_its_part = [&](const Machine& machine) {
      const bool votes = machine.runs_member() && machine.run->leader != 0;
      return machine.folder.view == view && machine.remembers &&
             (view.voters.contains(machine.address) ? votes : !machine.runs_member());
    };
    return view.voters.size() == (site_.machines.size() < 6 ? 3U : 5U) &&
           std::ranges::count_if(site_.machines, leads_view) == 1 &&
           std::ranges::all_of(site_.machines, plays_its_part);
  }

  bool becomes_whole() {
    int whole_s = 0;
    for (int second = 0; second < 200 && whole_s < 3; ++second) {
      site_.run_for(1s);
      whole_s = is_whole() ? whole_s + 1 : 0;
    }
    return whole_s == 3;
  }

  std::string advice_of_status(const Situation& seen) {
    Json status = Json::parse(R"({"controller": 0, "lost": 0, "one_copy": 0, "unassessed_scans": 0,
      "unreachable": 0, "nodes": [], "repair": null})");
    status["catalog"] = std::ranges::any_of(site_.machines, &Machine::leads) ? "ok" : "no quorum";
    std::string text;
    for (const Problem& problem :
         find_problems(status, Json(catalog_health(seen.own().view, seen.hosts, seen.statuses))))
      text += problem.text;
    return text;
  }

  // With every node running, the operator does only what `status` says.
  void mend() {
    for (Machine& machine : site_.machines) machine.side = false;
    start_all();
    if (becomes_whole()) return void(++counts_["mended itself"]);
    const Situation seen = site_.survey(site_.machines[0]);
    if (is_rewound(seen.own().view, seen.statuses)) ++counts_["a rewound log is reported"];
    const std::string advice = advice_of_status(seen);
    const bool blank = std::ranges::none_of(seen.statuses | std::views::values, &MemberStatus::remembers);
    const bool resets = !blank && advice.contains("catalog reset");
    if (resets) ++counts_["a reset is advised"];
    check("StatusNamesTheCommand", blank || resets || advice.contains("catalog found"));
    command(site_.machines[0], {.may_be_new = !resets, .force = resets});
    check("OneCommandMendsAnyLoss", becomes_whole());
    ++counts_["mended by one command"];
    if (broken_) fmt::print("{}\n", dump(seen.statuses));
  }

  const std::uint64_t seed_;
  Counts& counts_;
  std::mt19937_64 random_;
  Site site_;
  std::map<std::uint64_t, std::uint64_t>
      committed_;  // The last index of each generation that a command made.
  std::map<NodeId, Folder> backups_;
  Time changed_at_;
  bool restored_ = false;
  bool broken_ = false;
};

void play_seeds(void (Schedule::*play)(), const char* usual, const std::vector<std::string>& rare) {
  const char* chosen = std::getenv("MICROTOME_SEEDS");  // NOLINT(concurrency-mt-unsafe): one thread.
  const std::string text = chosen != nullptr ? chosen : usual;
  const std::uint64_t first = std::stoull(text);
  const std::uint64_t count = std::stoull(text.substr(text.find(':') + 1));
  spdlog::set_level(spdlog::level::off);
  Counts counts;
  for (std::uint64_t seed = first; seed < first + count; ++seed) (Schedule(seed, counts).*play)();
  for (const auto& [what, times] : counts) fmt::print("{:>12} {}\n", times, what);
  if (chosen != nullptr) return;
  for (const std::string& event : rare) EXPECT_GT(counts[event], 0) << "no schedule reached: " << event;
}

TEST(MemberSimulation, OneFaultAtATimeNeedsNoCommand) {
  play_seeds(&Schedule::play_single_faults, "1:40", {"it has been replaced"});
}

TEST(MemberSimulation, RandomFaultsAndCommandsKeepEveryInvariant) {
  play_seeds(&Schedule::play_any_faults, "1:200",
             {"an old folder is set aside", "founded again", "nothing to found",
              "a command waits or is refused", "mended itself", "mended by one command"});
}

TEST(MemberSimulation, ACommandRightAfterTheFirstMachinesAreReplacedDeclaresNothingNew) {
  play_seeds(&Schedule::play_hasty_command, "1:15", {"mended itself", "mended by one command"});
}

TEST(MemberSimulation, OneCommandMendsMembersThatWereRestoredFromBeforeAChange) {
  play_seeds(&Schedule::play_restore, "1:15", {"a rewound log is reported"});
}

// In these rare schedules a quorum of members keep their seats and run, and yet elect no leader.
TEST(MemberSimulation, StatusNamesACommandForMembersThatRaftCannotJoin) {
  for (const char* seed : {"362:1", "497:1"})
    play_seeds(&Schedule::play_any_faults, seed, {"a reset is advised", "mended by one command"});
}

}  // namespace
}  // namespace microtome::cluster::sim
