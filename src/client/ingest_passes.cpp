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
  const std::uint32_t before = planes.frame * grid.counts[2];
  return Ranges(before + divide_up(planes.first, kExtentStep),
                before + (planes.end == grid.dims[2] ? grid.counts[2] : (planes.end - 1) / kExtentStep));
}

// Splits a run of numbers, of which each frame has `per_frame`. Calls visit(frame, first, end), with the
// numbers counted from that frame's first.
void for_each_frame(const Ranges::Run& run, std::uint32_t per_frame, const auto& visit) {
  for (std::uint32_t frame = run[0] / per_frame; frame * per_frame < run[1]; ++frame) {
    const std::uint32_t start = frame * per_frame;
    visit(frame, std::max(run[0], start) - start, std::min(run[1] - start, per_frame));
  }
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
                      to_the_face ? divide_up(finer.end, factor) : finer.end / factor, read.frame};
    if (next.first >= next.end) break;
    levels.push_back(next);
  }
  while (levels.size() > 1 && whole_layers(shape, levels.back()).empty()) levels.pop_back();
  return levels;
}

std::uint64_t owned_bytes(const geometry::Shape& shape, const Ranges::Run& layers) {
  const std::uint32_t count = geometry::grid_of(shape, 0).counts[2];
  const auto first_plane = [&](std::uint32_t layer) {
    const std::uint32_t within = layer % count;
    return (std::uint64_t{layer / count} * shape.dims[2]) + (within * kExtentStep) + (within % 2);
  };
  const std::uint64_t planes = first_plane(layers[1]) - first_plane(layers[0]);
  return planes * box_bytes(shape.type, {{}, {shape.dims[0], shape.dims[1], 1}});
}

// If shares meet at a multiple of 2^m layers, and each reads 2^m - 1 planes past its end, no layer of the
// first m coarse levels straddles two. Each such level quarters what the last share must read back.
PassPlanner::PassPlanner(const geometry::Shape& shape, std::uint32_t shares)
    : shape_(shape), shares_(shares), layers_(geometry::grid_of(shape, 0).counts[2]) {
  const auto largest_share = [&](std::uint32_t group) {
    return divide_up(divide_up(layers_, group) * shape.frames(), shares_) * group;
  };
  while (shares_ > 1 && group_ < kLargestGroup &&
         100 * largest_share(2 * group_) <= (100 + kMostExcessPercent) * largest_share(1))
    group_ *= 2;
}

Ranges PassPlanner::extents_of_share(std::uint32_t share) const {
  const auto first_layer = [&](std::uint32_t index) {
    const std::uint32_t per_frame = divide_up(layers_, group_);
    const auto groups = static_cast<std::uint32_t>(
        ((std::uint64_t{per_frame} * shape_.frames() * index) + shares_ - 1) / shares_);
    return (groups / per_frame * layers_) + (groups % per_frame * group_);
  };
  const Ranges::Run layers{first_layer(share), first_layer(share + 1)};
  Ranges extents;
  if (layers[0] == layers[1]) return extents;
  for (const Planes& pass : passes_for(0, layers)) {
    for (const Planes& planes : levels_of_pass(shape_, pass))
      extents.add(extents_in(planes.level, whole_layers(shape_, planes)));
  }
  return extents;
}

Ranges PassPlanner::layers_with(std::uint32_t level, const Ranges& extents) const {
  const geometry::Grid grid = geometry::grid_of(shape_, level);
  Ranges layers;
  const std::uint32_t per_frame = geometry::extent_count(shape_) / shape_.frames();
  for (const Ranges::Run& run : extents.runs()) {
    for_each_frame(run, per_frame, [&](std::uint32_t frame, ExtentId first, ExtentId end) {
      first = std::max(first, grid.first);
      end = std::min(end, grid.first + grid.size());
      const std::uint32_t before = frame * grid.counts[2];
      if (first < end) layers.add(before + grid.cell(first)[2], before + grid.cell(end - 1)[2] + 1);
    });
  }
  return layers;
}

Ranges PassPlanner::extents_in(std::uint32_t level, const Ranges& layers) const {
  const std::uint32_t per_frame = geometry::grid_of(shape_, level).counts[2];
  Ranges extents;
  for (const Ranges::Run& run : layers.runs()) {
    for_each_frame(run, per_frame, [&](std::uint32_t frame, std::uint32_t first, std::uint32_t end) {
      const geometry::Grid grid = geometry::grid_of(shape_.at_frame(frame), level);
      extents.add(grid.id({0, 0, first}), grid.id({0, 0, end}));
    });
  }
  return extents;
}

// What passes must read to make those layers of the level.
std::vector<Planes> PassPlanner::passes_for(std::uint32_t level, const Ranges::Run& layers) const {
  const auto pass_for = [&](std::uint32_t frame, std::uint32_t first, std::uint32_t end) -> Planes {
    if (level == 0) return {0, first, std::min(end + group_ - 1, shape_.dims[2]), frame};
    const std::uint32_t step = shape_.step_to(level)[2];
    return {level - 1, first << step, std::min(end << step, geometry::grid_of(shape_, level - 1).dims[2]),
            frame};
  };
  std::vector<Planes> passes;
  const std::uint32_t per_frame = geometry::grid_of(shape_, level).counts[2];
  for_each_frame(layers, per_frame, [&](std::uint32_t frame, std::uint32_t first, std::uint32_t end) {
    passes.push_back(pass_for(frame, first * kExtentStep, (end * kExtentStep) + 1));
  });
  return passes;
}

PassPlanner::Step PassPlanner::next_step(const Ranges& missing) const {
  Step step;
  while (layers_with(step.level, missing).empty()) {
    ++step.level;
    MT_CHECK(step.level < shape_.levels);
  }
  for (const Ranges::Run& layers : layers_with(step.level, missing).runs())
    std::ranges::copy(passes_for(step.level, layers), std::back_inserter(step.passes));
  return step;
}

}  // namespace microtome::client
