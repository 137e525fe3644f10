// Kills a rack under the real controller, on a simulated clock, with the true extents of a whole archive.
// The nodes' stores and links are a model: a taker, a source and each pair of them have a rate, and a
// shifting tenth of the machines is slow. The controller's own processor time does not move the clock, so it
// is printed beside the result.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <list>
#include <numeric>

#include "archive.h"
#include "control/repair/holdings.h"
#include "sim/world.h"

namespace microtome {
namespace {

constexpr double kExtentMb = 0.031;
constexpr Duration kTick = 100ms;
constexpr Duration kFillTime = 2s;
constexpr Duration kSealTime = 30ms;

struct Options {
  NodeId nodes = 240;
  std::uint32_t racks = 12;
  std::uint32_t scans = 6000;
  std::uint32_t viewed = 0;
  std::uint64_t seed = 1;
  double taker_mb_s = 40;
  double source_mb_s = 125;
  double pair_mb_s = 125;
  double slow_pace = 1;
  double slow_spell_s = 10;
  double machine_mb_s = 1000;
  bool shuffled = false;
  bool verbose = false;
};

using Extents = std::vector<ExtentId>;

double seconds(Duration duration) { return to_ms(duration) / 1000; }

// What all the nodes hold: their shares under each version's layout, and what they have copied since.
class Stores {
 public:
  void add(const catalog::ScanRecord& record) { versions_[record.id()] = {catalog::Placed::of(record)}; }

  // A switch must find every node with just its new share.
  void follow(VersionId id, const catalog::Layout& layout) {
    Version& version = versions_.at(id);
    if (layout.steps.size() <= version.placed.layout.steps.size()) return;
    const auto before = version.placed.placement();
    version.placed.layout = layout;
    const auto after = version.placed.placement();
    std::map<NodeId, Extents> gained;
    for (const ExtentId extent : before->moved_in(*after)) {
      const Holders old = before->holders(extent);
      for (const NodeId node : after->holders(extent)) {
        if (!old.contains(node)) gained[node].push_back(extent);
      }
    }
    for (const auto& [node, extents] : gained) serving += static_cast<double>(extents.size());
    std::erase_if(version.copied, [](const auto& node) { return node.second.empty(); });
    inexact += gained != std::exchange(version.copied, {}) ? 1 : 0;
    ++switched;
  }
  Extents& copied(VersionId id, NodeId node) { return versions_.at(id).copied[node]; }

  std::size_t switched = 0;
  std::size_t inexact = 0;
  double serving = 0;  // New copies of extents, in layouts that have been switched to.

 private:
  struct Version {
    catalog::Placed placed;
    std::map<NodeId, Extents> copied{};
  };

  std::map<VersionId, Version> versions_;
};

// Shares the rates among all the fills that run, a tick at a time.
class Links {
 public:
  // What one fill wants from one source, in extents.
  struct Strand {
    NodeId taker = 0;
    NodeId source = 0;
    double wanted = 0;
    double got = 0;
    double rate = 0;
  };
  using Fill = std::map<NodeId, Strand>;

  Links(sim::Scheduler& clock, const Options& options)
      : clock_(clock), options_(options), pace_(options.nodes, 1) {}

  void carry(Fill& fill) {
    const auto place = fills_.insert(fills_.end(), &fill);
    const Time end = clock_.now() + kFillTime;
    const auto unfinished = [](const auto& strand) { return strand.second.got < strand.second.wanted; };
    while (clock_.now() < end && std::ranges::any_of(fill, unfinished)) clock_.sleep(kTick);
    fills_.erase(place);
  }

  // Returns how many nodes have copied something.
  std::size_t tick() {
    if (clock_.now() >= next_spell_) {
      next_spell_ = clock_.now() + std::chrono::duration_cast<Duration>(1.0s * options_.slow_spell_s);
      for (double& pace : pace_) pace = clock_.chance(0.1) ? options_.slow_pace : 1;
    }
    strands_.clear();
    for (Fill* fill : fills_) {
      for (auto& [source, strand] : *fill) {
        strand.rate = in_a_tick(options_.pair_mb_s);  // Strands take turns, however little is left of them.
        if (strand.got < strand.wanted) strands_.push_back(&strand);
      }
    }
    limit([&](const Strand& each) {
      return std::pair((each.taker * options_.nodes) + each.source,
                       options_.pair_mb_s * std::min(pace_[each.taker], pace_[each.source]));
    });
    limit([&](const Strand& each) {
      return std::pair(each.source, options_.source_mb_s * pace_[each.source]);
    });
    limit([&](const Strand& each) { return std::pair(each.taker, options_.taker_mb_s * pace_[each.taker]); });
    limit_machines();
    std::vector<bool> copying(options_.nodes);
    for (Strand* strand : strands_) {
      const bool ends = strand->rate >= strand->wanted - strand->got - 0.5;
      strand->got = ends ? strand->wanted : strand->got + strand->rate;
      copying[strand->taker] = true;
    }
    return std::ranges::count(copying, true);
  }

 private:
  static double in_a_tick(double mb_s) { return mb_s * seconds(kTick) / kExtentMb; }

  // `bottleneck` gives the number of what a strand shares with others, and its rate.
  void limit(const auto& bottleneck) {
    std::vector<double> sums(std::size_t{options_.nodes} * options_.nodes);
    for (const Strand* strand : strands_) sums[bottleneck(*strand).first] += strand->rate;
    for (Strand* strand : strands_) {
      const auto [shared, mb_s] = bottleneck(*strand);
      strand->rate *= std::min(1.0, in_a_tick(mb_s) / sums[shared]);
    }
  }

  // What a machine takes and what it gives need the same processors.
  void limit_machines() {
    std::vector<double> sums(options_.nodes);
    for (const Strand* strand : strands_) {
      for (const NodeId node : {strand->taker, strand->source}) sums[node] += strand->rate;
    }
    const auto share = [&](NodeId node) {
      return in_a_tick(options_.machine_mb_s * pace_[node]) / sums[node];
    };
    for (Strand* strand : strands_)
      strand->rate *= std::min({1.0, share(strand->taker), share(strand->source)});
  }

  sim::Scheduler& clock_;
  const Options& options_;
  std::list<Fill*> fills_;
  std::vector<Strand*> strands_;
  std::vector<double> pace_;
  Time next_spell_;
};

class Run {
 public:
  Run(sim::Scheduler& clock, const Options& options)
      : clock_(clock), options_(options), world_(clock, options.nodes), links_(clock, options) {
    world_.keeps_records = false;
    std::vector<NodeId> places(options.nodes);
    std::iota(places.begin(), places.end(), 0);
    if (options.shuffled) std::ranges::shuffle(places, std::mt19937_64(options.seed));
    for (NodeId node = 0; node < options.nodes; ++node) {
      sim::Machine& machine = world_.machines[node];
      machine.rack = 1 + (places[node] * options.racks / options.nodes);
      machine.ailments.capacity = 1U << 30;
      world_.start(node);
      replace_store(node, *machine.running);
    }
    clock.sleep(10s);
  }

  // Returns whether every switch was exact.
  bool play() {
    std::vector<std::string> names = load();
    const std::clock_t cpu = std::clock();
    world_.counts.clear();
    const Time killed = clock_.now();
    std::vector<std::pair<double, std::size_t>> progress;  // At each tick, all extents so far and the takers.
    for (std::size_t whole = 0; whole < names.size();) {
      clock_.sleep(kTick);
      const std::size_t takers = links_.tick();
      if (takers > 0 || !progress.empty())
        progress.emplace_back(std::reduce(taken_.begin(), taken_.end()), takers);
      while (progress.size() % 10 == 1 && whole < names.size() && is_whole(names[whole])) {
        if (++whole == options_.viewed)
          fmt::print("the viewed scans are whole {:.1f} min after the kill\n",
                     seconds(clock_.now() - killed) / 60);
      }
      if (progress.size() % 600 == 599) {
        fmt::print("minute {}: {:.0f} GB copied, of which {:.0f} serve reads\n", 1 + (progress.size() / 600),
                   progress.back().first * kExtentMb / 1000, stores_.serving * kExtentMb / 1000);
      }
    }
    fmt::print("whole {:.1f} min after the kill, with {} switches, of which {} were not exact\n",
               seconds(clock_.now() - killed) / 60, stores_.switched, stores_.inexact);
    describe(progress);
    fmt::print("processor time of the whole simulation meanwhile: {:.0f} s\ncalls:",
               static_cast<double>(std::clock() - cpu) / CLOCKS_PER_SEC);
    for (const auto& [method, count] : world_.counts) fmt::print(" {} {},", method, count);
    fmt::print("\n");
    return stores_.inexact == 0;
  }

 private:
  [[nodiscard]] bool is_doomed(NodeId node) const {
    return world_.machines.at(node).rack == options_.racks - 1;
  }

  // Stores the archive, and then kills the rack. Returns the names.
  std::vector<std::string> load() {
    const sim::Client admin(world_, {"admin", wire::Role::admin});
    std::mt19937_64 random(options_.seed);
    std::vector<std::string> names;
    std::vector<VersionId> viewed;
    double bytes = 0;
    for (std::uint32_t scan = 0; scan < options_.scans; ++scan) {
      const ScanInfo info = geometry::with_levels({.dims = draw_scan(random)});
      const auto pending =
          admin.directory->begin_ingest(names.emplace_back(std::to_string(scan)), true).value();
      catalog::ScanRecord record{info, pending.nonce, pending.layout};
      record.info.name = pending.name;
      stores_.add(record);
      if (scan < options_.viewed) viewed.push_back(record.id());
      MT_CHECK(admin.directory->commit_ingest(pending, info).has_value());
      bytes += 2 * static_cast<double>(Box{{}, info.volume.dims}.voxels());
    }
    clock_.sleep(10s);
    fmt::print("{} scans of {:.1f} TB on {} nodes\n", names.size(), bytes / 1e12, options_.nodes);
    for (NodeId node = 0; node < options_.nodes; ++node) {
      if (is_doomed(node)) world_.kill(node);
    }
    world_.machines[is_doomed(0) ? options_.nodes - 1 : 0].viewed = viewed;
    return names;
  }

  bool is_whole(const std::string& name) {
    const catalog::ScanRecord record = world_.entry(name).value().commit.record.value();
    stores_.follow(record.id(), record.layout);
    return std::ranges::none_of(record.placement()->nodes(), [&](NodeId node) { return is_doomed(node); });
  }

  void describe(const std::vector<std::pair<double, std::size_t>>& progress) const {
    const double all = progress.back().first;
    const double most = std::ranges::max(taken_);
    const auto survivors = options_.nodes * (1 - (1.0 / options_.racks));
    fmt::print("{:.2f} TB; the busiest taker has {:.2f} times the mean, and alone needs {:.1f} min\n",
               all * kExtentMb / 1e6, most * survivors / all, most * kExtentMb / options_.taker_mb_s / 60);
    for (const double part : {0.5, 0.9, 1.0}) {
      const auto end = std::ranges::find_if(progress, [&](const auto& at) { return at.first >= part * all; });
      const auto ticks = static_cast<double>(end - progress.begin() + 1);
      const auto add = [](double sum, const auto& at) { return sum + static_cast<double>(at.second); };
      fmt::print(
          "{:3.0f}% after {:.1f} min of copying, at {:.2f} GB/s, with {:.0f} nodes copying at a time\n",
          100 * part, ticks * seconds(kTick) / 60, part * all * kExtentMb / 1000 / ticks / seconds(kTick),
          std::accumulate(progress.begin(), end, 0.0, add) / ticks);
    }
    fmt::print("a node had at most {} fills at once\n", most_fills_);
  }

  void replace_store(NodeId node, sim::Incarnation& run) {
    const auto serve = [&](const char* method, auto answer) {
      run.methods.at(method).handler = [this, node, answer](const wire::Principal&, const wire::Message& in) {
        return Result<wire::Message>({std::invoke(answer, this, node, in.fields)});
      };
    };
    serve("holdings.audit", &Run::audit);
    serve("holdings.locate", &Run::locate);
    serve("version.fill", &Run::fill);
  }

  Json audit(NodeId node, const control::AuditRequest& request) {
    control::AuditReply reply{world_.machines.at(node).loss_stamp};
    for (const auto& version : request.versions) {
      if (version.layout != control::AuditRequest::kNoShare)
        stores_.follow(version.id, request.layouts.at(version.layout));
      reply.missing.push_back(0);
      reply.spares.push_back(0);
    }
    return reply;
  }

  Json locate(NodeId node, const control::LocateRequest& request) {
    stores_.follow(request.version.id, request.version.layout);
    clock_.sleep(clock_.between(1ms, 20ms));
    control::LocateReply reply{.end = std::min(request.end, request.version.extents())};
    reply.holding.spares.ids = stores_.copied(request.version.id, node);
    return reply;
  }

  Json fill(NodeId node, const catalog::FillOrder& order) {
    most_fills_ = std::max(most_fills_, ++fills_[node]);
    const auto placement = order.record.placement();
    const Extents held = stores_.copied(order.record.id(), node);
    const Extents& wanted = order.pulls.at(0).extents.ids;
    Links::Fill fill;
    std::vector<Links::Strand*> strands;  // For each extent, unless it is held.
    for (const ExtentId extent : wanted) {
      Links::Strand*& strand = strands.emplace_back();
      if (std::ranges::binary_search(held, extent)) continue;
      const Holders holders = placement->holders(extent);
      const NodeId source = holders[is_doomed(holders[0]) ? 1 : 0];
      strand = &fill.try_emplace(source, node, source).first->second;
      ++strand->wanted;
    }
    links_.carry(fill);
    clock_.sleep(kSealTime);
    catalog::FillReply reply;
    Extents& copied = stores_.copied(order.record.id(), node);
    const auto before = std::ssize(copied);
    for (std::size_t k = 0; k < wanted.size(); ++k) {
      const bool read = strands[k] != nullptr && --strands[k]->got >= 0;
      if (read) copied.push_back(wanted[k]);
      if (reply.tried == k && (read || strands[k] == nullptr)) {
        reply.copied = ++reply.tried;
      } else if (read) {
        ++reply.ahead;
      }
    }
    taken_[node] += static_cast<double>(std::ssize(copied) - before);
    std::ranges::sort(copied);
    copied.erase(std::ranges::unique(copied).begin(), copied.end());
    --fills_[node];
    return reply;
  }

  sim::Scheduler& clock_;
  const Options& options_;
  Stores stores_;
  std::vector<double> taken_ = std::vector<double>(options_.nodes);
  std::vector<int> fills_ = std::vector<int>(options_.nodes);
  int most_fills_ = 0;
  sim::World world_;
  Links links_;
};

}  // namespace
}  // namespace microtome

int main(int argc, char** argv) try {
  microtome::Options options;
  CLI::App app("Simulates the repair of a rack");
  app.option_defaults()->always_capture_default();
  app.add_option("--nodes", options.nodes);
  app.add_option("--racks", options.racks);
  app.add_option("--scans", options.scans, "Of 7.5 GB on average");
  app.add_option("--viewed", options.viewed, "So many of the scans have viewers");
  app.add_option("--seed", options.seed);
  app.add_option("--taker-mb-s", options.taker_mb_s, "What a node copies");
  app.add_option("--source-mb-s", options.source_mb_s, "What a node gives");
  app.add_option("--pair-mb-s", options.pair_mb_s, "What one node gets from one other");
  app.add_option("--slow-pace", options.slow_pace, "The part of those rates that a slow machine keeps");
  app.add_option("--slow-spell-s", options.slow_spell_s, "Then another tenth of the machines is slow");
  app.add_option("--machine-mb-s", options.machine_mb_s, "What a node copies and gives together");
  app.add_flag("--shuffled", options.shuffled, "The machines joined in no order, and not rack by rack");
  app.add_flag("--verbose", options.verbose, "Show the nodes' logs");
  CLI11_PARSE(app, argc, argv);
  std::ignore = std::setvbuf(stdout, nullptr, _IOLBF, 0);
  spdlog::set_level(options.verbose ? spdlog::level::info : spdlog::level::off);
  bool exact = false;
  microtome::sim::Scheduler clock(options.seed);
  clock.run([&] { exact = microtome::Run(clock, options).play(); });
  return exact ? 0 : 1;
} catch (const std::exception& error) {
  std::ignore = std::fputs(error.what(), stderr);
  return 1;
}
