// Places an archive by cubes, and prints how evenly it lies and how many partners a node has.
// Usage: cubes_balance [NODES [RACKS [ORDER [SCANS [STRIPED]]]]]
// ORDER says how ids fall in racks: 0 rack by rack, 1 in turn, and any other number at random, with that
// seed.
#include <algorithm>
#include <numeric>
#include <random>

#include "archive.h"
#include "catalog/placement.h"
#include "geometry/pyramid.h"

namespace microtome {
namespace {

constexpr std::size_t kDisks = 8;

void describe(const char* what, const std::vector<double>& values, double scale) {
  const double mean = std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
  const auto [least, most] = std::ranges::minmax(values);
  fmt::print("{:<34} mean {:8.1f}, least {:.3f} and most {:.3f} times that\n", what, mean * scale,
             least / mean, most / mean);
}

void run(NodeId nodes, std::uint32_t racks, std::uint32_t order, std::uint32_t scans, bool whole) {
  std::vector<std::uint32_t> rack_of(nodes);
  for (NodeId node = 0; node < nodes && racks > 0; ++node)
    rack_of[node] = 1 + (order == 1 ? node % racks : node * racks / nodes);
  if (order > 1) std::ranges::shuffle(rack_of, std::mt19937_64(order));
  std::vector<catalog::Layout::Member> members;
  for (NodeId node = 0; node < nodes; ++node) members.push_back({node, rack_of[node]});
  const catalog::Layout layout = catalog::founded_on(members, 2, whole);
  std::mt19937_64 random(scans);
  std::vector<double> on_node(nodes);
  std::vector<double> on_disk(nodes * kDisks);
  std::vector<double> scans_on_node(nodes);
  std::vector<std::uint8_t> share(std::size_t{nodes} * nodes);
  double voxels = 0;
  for (std::uint32_t scan = 0; scan < scans; ++scan) {
    const geometry::Shape shape = geometry::shape_of(geometry::with_levels({.dims = draw_scan(random)}));
    const VersionId id = random();
    const catalog::Placement placement(layout, id, shape);
    voxels += static_cast<double>(Box{{}, shape.dims}.voxels());
    for (const NodeId node : placement.nodes()) ++scans_on_node[node];
    for (ExtentId extent = 0, end = geometry::extent_count(shape); extent < end; ++extent) {
      const Holders holders = placement.holders(extent);
      const std::size_t disk = mix64(mix64(id) ^ extent) % kDisks;  // As store/writer.cpp chooses it.
      for (const std::size_t k : {0, 1}) {
        ++on_node[holders[k]];
        ++on_disk[(holders[k] * kDisks) + disk];
        share[(holders[k] * nodes) + holders[1 - k]] = 1;
      }
    }
  }
  std::vector<double> partners(nodes);
  for (std::size_t node = 0; node < nodes; ++node)
    partners[node] =
        static_cast<double>(std::ranges::count(std::span(share).subspan(node * nodes, nodes), 1));
  const double gigabytes = static_cast<double>(geometry::extent_bytes(VoxelType::uint16)) / 1e9;
  fmt::print("{} scans of {:.1f} TB on {} nodes in {} racks\n", scans, voxels * 2 / 1e12, nodes, racks);
  describe("GB on a node, uncompressed", on_node, gigabytes);
  describe("GB on a disk", on_disk, gigabytes);
  describe("Scans on a node", scans_on_node, 1);
  describe("Nodes that a node shares with", partners, 1);
}

}  // namespace
}  // namespace microtome

int main(int argc, char** argv) try {
  const auto number = [&](int index, std::uint32_t otherwise) {
    return index < argc ? static_cast<std::uint32_t>(std::stoul(argv[index])) : otherwise;
  };
  microtome::run(number(1, 240), number(2, 0), number(3, 0), number(4, 6000), number(5, 0) == 0);
} catch (const std::exception&) {
  return 2;
}
