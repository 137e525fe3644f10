// Calculates the yearly odds of losing an extent, from where the real placement puts an archive.
//
// A *unit* is a disk or a node, and units fail independently. A set of units fails together if the others
// fail before the first has been repaired. The program lists every set that holds all copies of some extent,
// and every set that holds all but one. A repair takes as long as its busiest taker needs, under the layout
// that the controller would choose.
#include <CLI/CLI.hpp>
#include <map>
#include <numeric>
#include <set>

#include "archive.h"
#include "catalog/layout_changes.h"
#include "catalog/placement.h"
#include "store/writer.h"

namespace microtome {
namespace {

constexpr double kYearS = 365.25 * 24 * 3600;
constexpr std::uint32_t kDisks = 8;
constexpr std::uint32_t kWholeNode = kDisks;  // In place of a disk's number.
constexpr ExtentId kMostSampled = 8192;       // Of a scan's extents.
constexpr std::uint32_t kFailuresTried = 6;   // Of each kind.

struct Options {
  NodeId nodes = 240;
  std::uint32_t racks = 12;
  std::uint32_t shuffle = 0;
  std::uint32_t copies = 2;
  std::uint32_t scans = 6000;
  std::uint32_t series = 0;
  double extent_kb = 31;
  double disks_percent = 2;
  double nodes_percent = 5;
  double taker_mb_s = 56;
  double scans_s = 130;
  double slack = 1.2;
};

using Unit = std::pair<NodeId, std::uint32_t>;
using Units = std::vector<Unit>;  // In rising order.

// One disk, node or rack that is lost, and what its repair copies.
struct Failure {
  std::vector<NodeId> nodes;
  std::uint32_t disk = kWholeNode;
  std::map<NodeId, double> taken_bytes{};
  double scans = 0;

  [[nodiscard]] bool takes(const Unit& unit) const {
    return std::ranges::binary_search(nodes, unit.first) && (disk == kWholeNode || disk == unit.second);
  }
};

class Odds {
 public:
  explicit Odds(const Options& options) : options_(options) {
    std::vector<catalog::Layout::Member> members;
    std::vector<std::uint32_t> racks(options.nodes);
    for (NodeId node = 0; node < options.nodes; ++node)
      racks[node] = 1 + (node * options.racks / options.nodes);
    if (options.shuffle != 0) std::ranges::shuffle(racks, std::mt19937_64(options.shuffle));
    for (NodeId node = 0; node < options.nodes; ++node) members.push_back({node, racks[node]});
    fresh_ = catalog::founded_on(members, options.copies, true);
    for (std::uint32_t k = 0; k < kFailuresTried; ++k) {
      const NodeId node = k * options.nodes / kFailuresTried;
      disks_.push_back({{node}, k});
      nodes_.push_back({{node}});
      Failure& rack = racks_.emplace_back();
      for (const auto& member : members) {
        if (member.rack == 1 + (k * options.racks / kFailuresTried)) rack.nodes.push_back(member.node);
      }
    }
  }

  void place(const Dims& dims, VersionId id) {
    const geometry::Shape shape = geometry::shape_of(geometry::with_levels({.dims = dims}));
    catalog::Layout layout = fresh_;
    layout.width = catalog::width_for(2 * Box{{}, dims}.voxels(), 8 * kMiB);
    const catalog::Placement placement(layout, id, shape);
    const ExtentId extents = geometry::extent_count(shape);
    const ExtentId sampled = std::min(extents, kMostSampled);
    const double bytes = 1000 * options_.extent_kb * extents / sampled;
    std::map<Units, std::vector<ExtentId>> by_disks;
    for (ExtentId k = 0; k < sampled; ++k) {
      const ExtentId extent = sampled == extents ? k : mix64(id + k) % extents;
      Units disks;
      for (const NodeId node : placement.holders(extent))
        disks.emplace_back(node, catalog::dealing_of(layout).disk(id, salt_of(node), extent, kDisks));
      std::ranges::sort(disks);
      by_disks[disks].push_back(extent);
    }
    for (const auto& [disks, some] : by_disks) {
      bytes_[disks] += bytes * static_cast<double>(some.size());
      ++scans_[disks];
    }
    for (auto* kind : {&disks_, &nodes_, &racks_}) {
      for (Failure& failure : *kind) {
        std::optional<catalog::Placement> next;
        for (const auto& [disks, some] : by_disks) {
          if (std::ranges::none_of(disks, std::bind_front(&Failure::takes, &failure))) continue;
          if (!next) next.emplace(repaired(layout, failure), id, shape);
          for (const ExtentId extent : some) {
            for (const NodeId taker : next->holders(extent)) {
              if (!placement.holders(extent).contains(taker)) failure.taken_bytes[taker] += bytes;
            }
          }
        }
        failure.scans += next ? 1 : 0;
      }
    }
  }

  void print() const {
    const double disk_s = repair_s(disks_, 2);
    const double node_s = repair_s(nodes_, 30);
    const double rack_s = repair_s(racks_, 30);
    fmt::print("A repair takes {:.1f} minutes for a disk, {:.1f} for a node and {:.1f} for a rack\n",
               disk_s / 60, node_s / 60, rack_s / 60);
    const auto per_year = [&](const Units& units) {
      double windows = 0;
      for (const Unit& first : units)
        windows += std::pow((first.second == kWholeNode ? node_s : disk_s) / kYearS, units.size() - 1);
      return rates_of(units) * windows;
    };
    double deaths = 0;
    double read_bits = 0;  // A year, from last copies.
    for (const auto& [units, bytes] : sets_within(nullptr)) {
      if (units.size() == options_.copies) deaths += per_year(units);
      if (units.size() + 1 == options_.copies) read_bits += per_year(units) * 8 * bytes;
    }
    print_odds("In a year", deaths, read_bits);

    deaths = read_bits = 0;
    for (const Failure& rack : racks_) {
      for (const auto& [units, bytes] : sets_within(&rack)) {
        const double chance = rates_of(units) * std::pow(rack_s / kYearS, units.size()) / kFailuresTried;
        if (units.size() + 1 == options_.copies) deaths += chance;
        if (units.size() + 2 == options_.copies) read_bits += chance * 8 * bytes;
      }
    }
    print_odds("For each rack that is destroyed", deaths, read_bits);

    const auto sets = static_cast<double>(bytes_.size());
    const auto mean = [&](const auto& values) {
      return std::accumulate(values.begin(), values.end(), 0.0,
                             [&](double sum, const auto& one) { return sum + (one.second / sets); });
    };
    fmt::print(
        "A disk is in {:.1f} sets of disks that have all copies of an extent. A set has {:.1f} GB of {:.0f} "
        "scans\n",
        sets * options_.copies / options_.nodes / kDisks, mean(bytes_) / 1e9, mean(scans_));
  }

 private:
  [[nodiscard]] std::uint32_t salt_of(NodeId node) const { return store::salt_of(node, {options_.nodes}); }

  [[nodiscard]] catalog::Layout repaired(catalog::Layout layout, const Failure& failure) const {
    const NodeId node = failure.nodes.front();
    if (failure.disk == kWholeNode) {
      catalog::remove_nodes(layout, failure.nodes, {});
    } else {
      catalog::hand_over(layout, node, {kDisks, std::uint64_t{1} << failure.disk, salt_of(node)},
                         failure.nodes);
    }
    return layout;
  }

  // The mean. Copying and the controller's work for each scan are added, though they mostly overlap.
  [[nodiscard]] double repair_s(const std::vector<Failure>& failures, double unnoticed_s) const {
    double sum = 0;
    for (const Failure& failure : failures) {
      double most = 0;
      for (const auto& [taker, bytes] : failure.taken_bytes) most = std::max(most, bytes);
      sum += (options_.slack * most / 1e6 / options_.taker_mb_s) + (failure.scans / options_.scans_s);
    }
    return unnoticed_s + (sum / kFailuresTried);
  }

  // The product of the units' failures a year.
  [[nodiscard]] double rates_of(const Units& units) const {
    double product = 1;
    for (const auto& [node, disk] : units)
      product *= (disk == kWholeNode ? options_.nodes_percent : options_.disks_percent) / 100;
    return product;
  }

  // Each set of units that has copies of some extent, with the bytes of those extents. With a failure, only
  // the extents that it has hit count, and only their other copies.
  [[nodiscard]] std::map<Units, double> sets_within(const Failure* failure) const {
    std::map<Units, double> sets;
    for (const auto& [disks, bytes] : bytes_) {
      Units left = disks;
      if (failure != nullptr && std::erase_if(left, std::bind_front(&Failure::takes, failure)) == 0) continue;
      std::vector<Units> choices(1);
      for (const Unit& disk : left) {
        for (const Units& before : std::vector(choices)) {
          for (const Unit& unit : {disk, Unit(disk.first, kWholeNode)})
            choices.emplace_back(before).push_back(unit);
        }
      }
      for (const Units& units : choices) sets[units] += bytes;
    }
    return sets;
  }

  static void print_odds(const char* when, double deaths, double read_bits) {
    const auto percent = [](double expected) { return -100 * std::expm1(-expected); };
    fmt::print("{}: more deaths {:.2g}%. An unreadable bit in 10^17 {:.2g}%, 10^16 {:.2g}%, 10^15 {:.2g}%\n",
               when, percent(deaths), percent(read_bits / 1e17), percent(read_bits / 1e16),
               percent(read_bits / 1e15));
  }

  const Options options_;
  catalog::Layout fresh_;
  std::vector<Failure> disks_;
  std::vector<Failure> nodes_;
  std::vector<Failure> racks_;
  std::map<Units, double> bytes_;  // By the disks that have all of an extent's copies, as is the next.
  std::map<Units, double> scans_;
};

}  // namespace
}  // namespace microtome

int main(int argc, char** argv) try {
  CLI::App app("Calculates the odds of losing an extent");
  app.option_defaults()->always_capture_default();
  microtome::Options options;
  app.add_option("--nodes", options.nodes, "Of eight disks each")->check(CLI::Range(6, 256));
  app.add_option("--racks", options.racks)->check(CLI::Range(4, 256));
  app.add_option("--shuffle", options.shuffle,
                 "A seed for the order in which machines join. 0 is rack by rack");
  app.add_option("--copies", options.copies)->check(CLI::Range(2, 3));
  app.add_option("--scans", options.scans, "Of 7.5 GB on average");
  app.add_option("--series", options.series, "Further scans of 5 MB");
  app.add_option("--extent-kb", options.extent_kb, "As stored. Noise takes 66");
  app.add_option("--disks-percent", options.disks_percent, "That fail in a year");
  app.add_option("--nodes-percent", options.nodes_percent, "That are destroyed in a year");
  app.add_option("--taker-mb-s", options.taker_mb_s, "What a node copies");
  app.add_option("--scans-s", options.scans_s, "The scans that the controller moves in a second");
  app.add_option("--slack", options.slack, "A repair's time over its busiest taker's");
  CLI11_PARSE(app, argc, argv);
  microtome::Odds odds(options);
  std::mt19937_64 random(options.scans);
  for (std::uint32_t scan = 0; scan < options.scans + options.series; ++scan) {
    const microtome::Dims dims =
        scan < options.scans ? microtome::draw_scan(random) : microtome::Dims{256, 256, 40};
    odds.place(dims, random());
  }
  odds.print();
} catch (const std::exception& error) {
  (void)std::fprintf(stderr, "odds_of_loss: %s\n", error.what());
  return 2;
}
