#include "client/read_watch.h"

#include <fmt/ranges.h>

#include "base/json.h"
#include "ops/lacks.h"

namespace microtome::client {
namespace {

bool among(const Holders& holders, const std::vector<NodeId>& sorted) {
  return std::ranges::all_of(holders, [&](NodeId node) { return std::ranges::binary_search(sorted, node); });
}

}  // namespace

ReadWatch::ReadWatch(ReadHost host, ops::Version version, Time asked_at)
    : host_(std::move(host)),
      shape_(geometry::shape_of(version->record.info)),
      deadline_{asked_at},
      version_(std::move(version)) {}

ReadWatch::Pass& ReadWatch::plan(std::uint32_t frame, std::uint32_t level, const Blocks& blocks) {
  return passes_.emplace_back(frame, level, blocks, std::vector<std::atomic<bool>>(blocks.size()));
}

Result<> ReadWatch::look_ahead() {
  ops::Version used = version();
  // A read by an outdated layout does not fail, since it searches, but it costs much more.
  if (const auto now = host_.newest(used, false); now && move_on(used, *now)) used = *now;
  MT_TRY(look_for_lacks(used));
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

Result<> ReadWatch::look_for_lacks(const ops::Version& used) {
  if (survey_) {
    const std::optional<Result<>> outcome = survey_->poll();
    if (!outcome) return {};
    const ops::Version surveyed = survey_->version();
    const std::vector<ExtentId> doubted = survey_->doubted();
    survey_.reset();
    if (!*outcome && outcome->error().code == Code::unavailable) {
      MT_TRY(recover(surveyed, doubted, outcome->error()));
      for (Pass& pass : passes_) pass.surveyed = 0;
    }
  }
  if (will_end_soon()) return {};
  if (const auto extents = next_to_survey(used); !extents.empty())
    survey_.emplace(host_, used, deadline_, extents, std::bind_front(&ReadWatch::sources_of, this));
  return {};
}

// Such a read meets any loss in time by itself.
bool ReadWatch::will_end_soon() const {
  constexpr Duration kSoon = 1s;
  const Duration spent = Clock::now() - deadline_.asked_at;
  if (spent >= kSoon) return false;
  std::ptrdiff_t planned = 0;
  std::ptrdiff_t fetched = 0;
  for (const Pass& pass : passes_) {
    planned += std::ssize(pass.fetched);
    fetched += std::ranges::count_if(pass.fetched, [](const auto& done) { return done.load(); });
  }
  return spent * planned <= kSoon * fetched;
}

// The extents of the next blocks, in rising order.
std::vector<ExtentId> ReadWatch::next_to_survey(const ops::Version& used) {
  const std::size_t enough = std::clamp(used->nodes.size(), 16UZ, 64UZ) * ops::AskLacks::kMostExtents / 2;
  std::vector<ExtentId> extents;
  for (Pass& pass : passes_) {
    for (; pass.surveyed < pass.blocks.size() && extents.size() < enough; ++pass.surveyed) {
      if (!pass.fetched[pass.surveyed])
        std::ranges::copy(extents_of(pass.frame, pass.level, pass.blocks[pass.surveyed]),
                          std::back_inserter(extents));
    }
  }
  std::ranges::sort(extents);
  return extents;
}

// Only the part of the extent that the read wants is made again, so only that part's sources count.
std::vector<ExtentId> ReadWatch::sources_of(ExtentId extent) const {
  for (const Pass& pass : passes_) {
    if (!pass.rebuilds) continue;
    Box wanted = pass.blocks.whole();
    for (std::uint32_t level = pass.level; level > 0; wanted = source_of(level--, wanted)) {
      const geometry::Grid grid = geometry::grid_of(shape_.at_frame(pass.frame), level);
      if (!grid.holds(extent)) continue;
      const Dims cell = grid.cell(extent);
      Box part;
      for (std::size_t axis = 0; axis < 3; ++axis) {
        const std::uint32_t start = cell[axis] * geometry::kExtentStep;
        const bool last = cell[axis] + 1 == grid.counts[axis];
        const std::uint32_t end =
            std::min(end_of(wanted, axis), last ? UINT32_MAX : start + geometry::kExtentStep);
        part.start[axis] = std::max(start, wanted.start[axis]);
        part.size[axis] = end - std::min(end, part.start[axis]);
      }
      if (part.voxels() > 0) return extents_of(pass.frame, level - 1, source_of(level, part));
    }
  }
  return {};
}

ops::Version ReadWatch::version() {
  const std::scoped_lock lock(mutex_);
  return version_;
}

std::vector<ExtentId> ReadWatch::extents_of(std::uint32_t frame, std::uint32_t level, const Box& box) const {
  const geometry::Grid grid = geometry::grid_of(shape_.at_frame(frame), level);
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

Box ReadWatch::source_of(std::uint32_t level, const Box& box) const {
  const Dims dims = geometry::grid_of(shape_, level - 1).dims;
  const geometry::Halvings step = shape_.step_to(level);
  Box finer;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    finer.start[axis] = box.start[axis] << step[axis];
    finer.size[axis] = std::min(end_of(box, axis) << step[axis], dims[axis]) - finer.start[axis];
  }
  return finer;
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
  const ops::Version now = MT_TRY(host_.newest(used, !outage));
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
  return host_.engine.loop().run([&] { return host_.engine.watch(used->nodes, deadline_); });
}

// Those of the `nodes`, which are in rising order, that are the holders of an extent yet to be fetched.
std::optional<Holders> ReadWatch::find_pair(const ops::Version& used,
                                            const std::vector<NodeId>& nodes) const {
  for (const Pass& pass : passes_) {
    for (std::size_t number = 0; number < pass.blocks.size(); ++number) {
      if (pass.fetched[number]) continue;
      if (auto pair = find_pair(used, nodes, pass.frame, pass.level, pass.blocks[number], pass.rebuilds))
        return pair;
    }
  }
  return std::nullopt;
}

// An extent that can be made again counts only if one that it is made from does.
std::optional<Holders> ReadWatch::find_pair(const ops::Version& used, const std::vector<NodeId>& nodes,
                                            std::uint32_t frame, std::uint32_t level, const Box& box,
                                            bool rebuilds) const {
  constexpr std::uint32_t kStep = geometry::kExtentStep;
  if (!rebuilds || level == 0) {
    for (const ExtentId extent : extents_of(frame, level, box)) {
      if (const Holders holders = used->placement->holders(extent); among(holders, nodes)) return holders;
    }
    return std::nullopt;
  }
  const Blocks parts(box, {}, {kStep, kStep, kStep}, 0);
  for (std::size_t number = 0; number < parts.size(); ++number) {
    if (!find_pair(used, nodes, frame, level, parts[number], false)) continue;
    if (auto pair = find_pair(used, nodes, frame, level - 1, source_of(level, parts[number]), true))
      return pair;
  }
  return std::nullopt;
}

}  // namespace microtome::client
