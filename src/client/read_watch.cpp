#include "client/read_watch.h"

#include <fmt/ranges.h>

#include "base/json.h"

namespace microtome::client {
namespace {

bool among(const Holders& holders, const std::vector<NodeId>& sorted) {
  return std::ranges::all_of(holders, [&](NodeId node) { return std::ranges::binary_search(sorted, node); });
}

}  // namespace

ReadWatch::ReadWatch(ops::Engine& engine, Newest newest, ops::Version version, Time asked_at)
    : engine_(engine),
      newest_(std::move(newest)),
      shape_(geometry::shape_of(version->record.info)),
      deadline_{asked_at},
      version_(std::move(version)) {}

ReadWatch::Pass& ReadWatch::plan(std::uint32_t level, const Blocks& blocks) {
  return passes_.emplace_back(level, blocks, std::vector<std::atomic<bool>>(blocks.size()));
}

Result<> ReadWatch::look_ahead() {
  ops::Version used = version();
  // A read by an outdated layout does not fail, since it searches, but it costs much more.
  if (const auto now = newest_(used, false); now && move_on(used, *now)) used = *now;
  const std::vector<NodeId> gone = silent_nodes(used);
  if (gone.size() < 2 || std::pair(gone, used) == harmless_) return {};
  const std::optional<Holders> pair = find_pair(used, gone);
  if (!pair) {
    harmless_ = {gone, used};
    return {};
  }
  return follow(
      used,
      {Code::unavailable, fmt::format("extents of {} are unavailable: nodes {} hold them, and do not answer",
                                      dump(used->record.info.name), fmt::join(*pair, " and "))},
      true);
}

ops::Version ReadWatch::version() {
  const std::scoped_lock lock(mutex_);
  return version_;
}

std::vector<ExtentId> ReadWatch::extents_of(std::uint32_t level, const Box& box) const {
  const geometry::Grid grid = geometry::grid_of(shape_, level);
  Box cells;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const auto cell = [&](std::uint32_t voxel) {
      return std::min(voxel / geometry::kExtentStep, grid.counts[axis] - 1);
    };
    cells.start[axis] = cell(box.start[axis]);
    cells.size[axis] = cell(end_of(box, axis) - 1) + 1 - cells.start[axis];
  }
  std::vector<ExtentId> extents;
  for_each_point(cells, [&](const Dims& cell) { extents.push_back(grid.id(cell)); });
  return extents;
}

Result<> ReadWatch::recover(const ops::Version& used, std::span<const ExtentId> extents,
                            const Error& unavailable) {
  const std::vector<NodeId> gone = silent_nodes(used);
  const bool outage = std::ranges::any_of(
      extents, [&](ExtentId extent) { return among(used->placement->holders(extent), gone); });
  return follow(used, unavailable, outage);
}

// An old version stays for a while, so its replacement is the cause only if its holders answer, and not in an
// `outage`. Asking the catalog in one would delay the error.
Result<> ReadWatch::follow(const ops::Version& used, const Error& unavailable, bool outage) {
  const ops::Version now = MT_TRY(newest_(used, !outage));
  if (move_on(used, now)) return {};
  if (now->record.id() != used->record.id() && !outage)
    return fail(Code::conflict, "{} was replaced while it was being read", used->record.info.name);
  return std::unexpected(unavailable);
}

// Whether `now` is a newer layout of the same version.
bool ReadWatch::move_on(const ops::Version& used, const ops::Version& now) {
  if (now->record.id() != used->record.id() || now->record.layout_epoch <= used->record.layout_epoch)
    return false;
  const std::scoped_lock lock(mutex_);
  version_ = now;
  return true;
}

// In rising order.
std::vector<NodeId> ReadWatch::silent_nodes(const ops::Version& used) {
  return engine_.loop().run([&] { return engine_.watch(used->nodes, deadline_); });
}

// Those of the `nodes`, which are in rising order, that are the holders of an extent yet to be fetched.
std::optional<Holders> ReadWatch::find_pair(const ops::Version& used,
                                            const std::vector<NodeId>& nodes) const {
  for (const Pass& pass : passes_) {
    if (pass.rebuilds) continue;
    for (std::size_t number = 0; number < pass.blocks.size(); ++number) {
      if (pass.fetched[number]) continue;
      for (const ExtentId extent : extents_of(pass.level, pass.blocks[number])) {
        if (const Holders holders = used->placement->holders(extent); among(holders, nodes)) return holders;
      }
    }
  }
  return std::nullopt;
}

}  // namespace microtome::client
