#include "client/ingest_passes.h"

#include <charconv>

#include "client/blocks.h"

namespace microtome::client {
namespace {

using geometry::kExtentStep;

constexpr std::uint32_t kLargestGroup = 16;
constexpr std::uint32_t kMostExcessPercent = 15;  // Of the largest share, over an even division.

std::uint32_t divide_up(std::uint32_t a, std::uint32_t b) { return (a + b - 1) / b; }

Ranges whole_layers(const geometry::Shape& shape, const Planes& planes) {
  const geometry::Grid grid = geometry::grid_of(shape, planes.level);
  return Ranges(divide_up(planes.first, kExtentStep),
                planes.end == grid.dims[2] ? grid.counts[2] : (planes.end - 1) / kExtentStep);
}

}  // namespace

std::string list_shares(const Ranges& shares) {
  std::string list;
  for (const auto& [first, end] : shares.runs()) {
    if (!list.empty()) list += ", ";
    list += end - first == 1 ? std::to_string(first) : fmt::format("{}-{}", first, end - 1);
  }
  return list;
}

Result<IngestShare> parse_share(std::string_view text) {
  IngestShare share;
  const auto read = [](std::string_view digits, std::uint32_t& number) {
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
    return error == std::errc() && end == digits.end();
  };
  const std::size_t slash = text.find('/');
  if (slash == std::string_view::npos || !read(text.substr(0, slash), share.index) ||
      !read(text.substr(slash + 1), share.count) || share.index >= share.count)
    return fail(Code::invalid, "a share is K/N, with K from 0 to N - 1, not {}", dump(text));
  return share;
}

std::vector<Planes> levels_of_pass(const geometry::Shape& shape, const Planes& read) {
  std::vector<Planes> levels{read};
  for (std::uint32_t level = read.level + 1; level < shape.levels; ++level) {
    const Planes finer = levels.back();
    const std::uint32_t factor = 1U << shape.step_to(level)[2];
    const bool to_the_face = finer.end == geometry::grid_of(shape, finer.level).dims[2];
    const Planes next{level, divide_up(finer.first, factor),
                      to_the_face ? divide_up(finer.end, factor) : finer.end / factor};
    if (next.first >= next.end) break;
    levels.push_back(next);
  }
  while (levels.size() > 1 && whole_layers(shape, levels.back()).empty()) levels.pop_back();
  return levels;
}

std::uint64_t owned_bytes(const geometry::Shape& shape, const Ranges::Run& layers) {
  const std::uint32_t count = geometry::grid_of(shape, 0).counts[2];
  const auto first_plane = [&](std::uint32_t layer) {
    return layer == count ? shape.dims[2] : (layer * kExtentStep) + (layer % 2);
  };
  const std::uint32_t planes = first_plane(layers[1]) - first_plane(layers[0]);
  return box_bytes(shape.type, {{}, {shape.dims[0], shape.dims[1], planes}});
}

// If shares meet at a multiple of 2^m layers, and each reads 2^m - 1 planes past its end, no layer of the
// first m coarse levels straddles two. Each such level quarters what the last share must read back.
PassPlanner::PassPlanner(const geometry::Shape& shape, std::uint32_t shares)
    : shape_(shape), shares_(shares), layers_(geometry::grid_of(shape, 0).counts[2]) {
  const auto largest_share = [&](std::uint32_t group) {
    return divide_up(divide_up(layers_, group), shares_) * group;
  };
  while (shares_ > 1 && group_ < kLargestGroup &&
         100 * largest_share(2 * group_) <= (100 + kMostExcessPercent) * largest_share(1))
    group_ *= 2;
}

Ranges PassPlanner::extents_of_share(std::uint32_t share) const {
  const auto first_layer = [&](std::uint32_t index) {
    return std::min(divide_up(divide_up(layers_, group_) * index, shares_) * group_, layers_);
  };
  const Ranges::Run layers{first_layer(share), first_layer(share + 1)};
  Ranges extents;
  if (layers[0] == layers[1]) return extents;
  for (const Planes& planes : levels_of_pass(shape_, planes_for(0, layers)))
    extents.add(extents_in(planes.level, whole_layers(shape_, planes)));
  return extents;
}

Ranges PassPlanner::layers_with(std::uint32_t level, const Ranges& extents) const {
  const geometry::Grid grid = geometry::grid_of(shape_, level);
  Ranges layers;
  for (const auto& [first, end] : extents.within(Ranges(grid.first, grid.first + grid.size())).runs())
    layers.add(grid.cell(first)[2], grid.cell(end - 1)[2] + 1);
  return layers;
}

Ranges PassPlanner::extents_in(std::uint32_t level, const Ranges& layers) const {
  const geometry::Grid grid = geometry::grid_of(shape_, level);
  Ranges extents;
  for (const auto& [first, end] : layers.runs()) extents.add(grid.id({0, 0, first}), grid.id({0, 0, end}));
  return extents;
}

// What a pass must read to make those layers of the level.
Planes PassPlanner::planes_for(std::uint32_t level, const Ranges::Run& layers) const {
  const std::uint32_t first = layers[0] * kExtentStep;
  const std::uint32_t end = (layers[1] * kExtentStep) + 1;
  if (level == 0) return {0, first, std::min(end + group_ - 1, shape_.dims[2])};
  const std::uint32_t step = shape_.step_to(level)[2];
  return {level - 1, first << step, std::min(end << step, geometry::grid_of(shape_, level - 1).dims[2])};
}

PassPlanner::Step PassPlanner::next_step(const Ranges& missing) const {
  Step step;
  while (layers_with(step.level, missing).empty()) {
    ++step.level;
    MT_CHECK(step.level < shape_.levels);
  }
  for (const Ranges::Run& layers : layers_with(step.level, missing).runs())
    step.passes.push_back(planes_for(step.level, layers));
  return step;
}

}  // namespace microtome::client
