// Times one node's reads for slices of planted scans, which have their true indexes and no voxels.
//
//   index_bench FOLDER NODES SCANS SIDE
//
// The node has eight disks, and its share of SCANS cubes of SIDE voxels in a cluster of NODES. Slices of
// 2,048² go to the scans in turn. Each enters new extents: by a jump, or by scrubbing on from the last.
// The scans are planted if the folder is new.
#include <poll.h>
#include <sys/resource.h>

#include <random>

#include "planting.h"

namespace microtome {
namespace {

constexpr std::uint32_t kSliceExtents = 67;  // Along each side.
constexpr int kSlices = 600;

struct Cost {
  double wall_ms = 0;
  double cpu_ms = 0;
  std::size_t reads = 0;
};

double cpu_ms() { return 1000.0 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

// Reads the extents of the plane whose first holder is node 0.
void read_plane(store::ReadPort& port, const catalog::ScanRecord& scan, const catalog::Placement& placement,
                const Dims& corner, std::size_t normal, Cost& cost) {
  const geometry::Grid grid = geometry::grid_of(scan.shape(), 0);
  const VersionId id = scan.id();
  std::size_t left = 0;
  store::Reads reads{.version = id, .done = [&](std::span<const store::Found> found) {
                       for (const store::Found& each : found) MT_CHECK(each.outcome == store::Outcome::ok);
                       left -= found.size();
                     }};
  for (std::uint32_t k = 0; k < kSliceExtents * kSliceExtents; ++k) {
    Dims cell = corner;
    cell.at(normal == 0 ? 1 : 0) += k % kSliceExtents;
    cell.at(normal == 2 ? 1 : 2) += k / kSliceExtents;
    if (placement.holders(grid.id(cell))[0] == 0) reads.extents.push_back(grid.id(cell));
  }
  cost.reads += left = reads.extents.size();
  const Time start = Clock::now();
  cost.cpu_ms -= cpu_ms();
  port.read(std::move(reads));
  while (left > 0) {
    pollfd ready{port.descriptor(), POLLIN, 0};
    ::poll(&ready, 1, -1);
    port.complete();
  }
  cost.cpu_ms += cpu_ms();
  cost.wall_ms += to_ms(Clock::now() - start);
}

void print(const std::string& what, const Cost& cost, double slices) {
  fmt::print("{:16} {:7.3f} ms a slice, {:5.0f} reads a slice, {:6.2f} us of CPU a read\n", what,
             cost.wall_ms / slices, static_cast<double>(cost.reads) / slices,
             1000 * cost.cpu_ms / static_cast<double>(cost.reads));
}

void time_slices(store::Store& store, const std::vector<catalog::ScanRecord>& scans) {
  const auto port = store.open_port().value();
  const std::uint32_t extents = geometry::grid_of(scans[0].shape(), 0).counts[0];
  std::vector<std::shared_ptr<const catalog::Placement>> placements;
  Cost first;
  for (const auto& scan : scans) {
    const auto& placement = placements.emplace_back(scan.placement());
    for (std::uint32_t z = 0, before = first.reads; first.reads == before && z < extents; ++z)
      read_plane(*port, scan, *placement, {0, 0, z}, 2, first);
  }
  print("first", first, static_cast<double>(scans.size()));
  std::mt19937 random(std::random_device{}());
  for (const bool jumps : {true, false}) {
    for (std::size_t normal = 0; normal < 3; ++normal) {
      std::vector<Dims> corners(scans.size());
      Cost cost;
      for (std::size_t slice = 0; slice < kSlices; ++slice) {
        const std::size_t k = slice % scans.size();
        if (jumps || slice == k)
          std::ranges::generate(corners[k], [&] { return random() % (extents - kSliceExtents + 1); });
        corners[k].at(normal) = (jumps ? random() : corners[k].at(normal) + 1) % extents;
        read_plane(*port, scans[k], *placements[k], corners[k], normal, cost);
      }
      print(fmt::format("{} along {}", jumps ? "jumps" : "scrubs", "xyz"[normal]), cost, kSlices);
    }
  }
}

}  // namespace
}  // namespace microtome

int main(int argc, char** argv) try {
  using namespace microtome;
  const std::vector<std::string> words(argv + 1, argv + argc);
  store::StoreOptions options{.cluster_id = "bench", .scrub_mb_per_s = 0};
  for (int disk = 0; disk < 8; ++disk) options.disks.push_back(Path(words.at(0)) / std::to_string(disk));
  auto store = store::Store::open(options).value();
  const bool planted = !store->versions().empty();
  std::vector<catalog::ScanRecord> scans;
  while (scans.size() < std::stoul(words.at(2))) {
    scans.push_back(
        blank_cube(std::to_string(scans.size()), std::stoul(words.at(3)), std::stoul(words.at(1))));
    if (!planted) plant_extents(scans.back(), {&store, 1});
  }
  time_slices(*store, scans);
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  fmt::print("peak memory: {} MB\n", usage.ru_maxrss / 1000);
} catch (const std::exception& error) {
  (void)std::fprintf(stderr, "index_bench: %s\n", error.what());
  return 1;
}
