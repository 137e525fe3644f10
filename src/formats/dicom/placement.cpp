// The geometry of a stack comes from its slices' positions, never from the tilt tag.
#include <numbers>

#include "formats/dicom/stack.h"
#include "formats/space.h"

namespace microtome::formats::dicom {
namespace {

using Frames = std::vector<Frame>;

// Resampling gives at most this many planes for each slice.
constexpr double kMaxRefinement = 8;
constexpr double kMaxPlanes = 1 << 20;

// The place of the last decimal that any slice has, since writers drop zeros at the end. Zero if none has
// any.
double finest_digit(const Frames& slices, double Frame::* digit) {
  double finest = 0;
  for (const Frame& slice : slices) {
    if (slice.*digit > 0 && (finest == 0 || slice.*digit < finest)) finest = slice.*digit;
  }
  return finest;
}

// How far rounding can move one position from another along one axis. Further digits are often just noise.
double rounding_mm(const Frames& slices) {
  return 1.1 * std::max(finest_digit(slices, &Frame::position_digit_mm), 0.01);
}

// How far a position may be from its place on the grid.
double tolerance_mm(double step_mm, double rounding = 0.011) {
  return std::min(rounding + 0.02 * step_mm, 0.2 * step_mm);
}

// Along the normal, from the first slice.
std::vector<double> depths_of(const Frames& slices) {
  std::vector<double> depths;
  for (const Frame& slice : slices)
    depths.push_back(depth_of(slice, slices[0]) - depth_of(slices[0], slices[0]));
  return depths;
}

bool is_even(const Frames& slices) {
  const std::vector<double> depths = depths_of(slices);
  const double mean = depths.back() / static_cast<double>(depths.size() - 1);
  const double tolerance = tolerance_mm(mean, rounding_mm(slices));
  for (std::size_t i = 1; i < depths.size(); ++i) {
    if (std::abs(depths[i] - mean * static_cast<double>(i)) > tolerance) return false;
  }
  return true;
}

std::vector<PlaneMix> one_plane_each(std::size_t count) {
  std::vector<PlaneMix> planes(count);
  for (std::size_t i = 0; i < count; ++i) planes[i].below = i;
  return planes;
}

Result<std::vector<PlaneMix>> place_by_number(const Opening& opening, const Frames& slices, Volume& volume) {
  const Frame& first = slices.front();
  if (std::ranges::any_of(slices, is_placed)) {
    return refuse(std::ranges::find_if_not(slices, is_placed)->path(),
                  "has no position or orientation, though other slices of its series do");
  }
  for (std::size_t i = 1; i < slices.size(); ++i) {
    if (std::abs(slices[i].rank - slices[i - 1].rank) == 1) continue;
    return refuse(opening.path, "the slices have no positions, and their numbers skip between {} and {}",
                  slices[i - 1].name(), slices[i].name());
  }
  if (slices.size() > 1 && first.image->segmentation) {
    return refuse(first.path(),
                  "is a segmentation whose frames have no positions, and empty ones may be left out");
  }
  if (slices.size() > 1)
    volume.doubts.emplace_back("the slices have no positions, and were ordered by number");
  if (first.pixel_steps && first.stated_gap) {
    set_spacing(volume, {(*first.pixel_steps)[0], (*first.pixel_steps)[1], *first.stated_gap});
  }
  return one_plane_each(slices.size());
}

std::unexpected<Error> refuse_gaps(const Opening& opening, const Frames& slices,
                                   const std::vector<double>& gaps) {
  std::vector<double> sorted = gaps;
  std::ranges::sort(sorted);
  const double usual = sorted[(sorted.size() - 1) / 2];
  const auto odd =
      std::ranges::max_element(gaps, {}, [&](double gap) { return std::abs(std::log(gap / usual)); });
  const std::size_t i = odd - gaps.begin();
  return refuse_incomplete(
      opening.path,
      "slices are missing or unevenly spaced: the gap between {} and {} is {:.4g} mm, where the usual "
      "gap is {:.4g} mm ({:.4g} to {:.4g} in all); pass --resample to interpolate an even grid",
      slices[i].name(), slices[i + 1].name(), *odd, usual, sorted.front(), sorted.back());
}

// Planes `step_mm` apart from the first slice to the last.
std::vector<PlaneMix> even_planes(const std::vector<double>& depths, double step_mm, bool labels) {
  std::vector<PlaneMix> planes(std::lround(depths.back() / step_mm) + 1);
  std::size_t below = 0;
  for (std::size_t i = 0; i < planes.size(); ++i) {
    const double depth = step_mm * static_cast<double>(i);
    while (below + 1 < depths.size() && depths[below + 1] < depth + tolerance_mm(step_mm)) ++below;
    planes[i].below = below;
    if (depth < depths[below] + tolerance_mm(step_mm)) continue;
    const double weight = (depth - depths[below]) / (depths[below + 1] - depths[below]);
    planes[i] = labels ? PlaneMix{below + (weight > 0.5 ? 1 : 0)} : PlaneMix{below, weight};
  }
  return planes;
}

// A segmentation leaves out frames that are empty, so its gaps are filled with zeros, never interpolated.
Result<std::vector<PlaneMix>> segment_planes(const Frames& slices, const std::vector<double>& depths,
                                             double least_gap, Volume& volume) {
  const Frame& first = slices.front();
  for (const double stated :
       {first.stated_gap.value_or(least_gap), first.thickness.value_or(least_gap), least_gap}) {
    const double steps = std::round(depths.back() / stated);
    if (!(steps + 1 >= static_cast<double>(depths.size()) && steps < kMaxPlanes)) continue;
    const double step = depths.back() / steps;
    const auto on_grid = [&, tolerance = tolerance_mm(step, rounding_mm(slices))](double depth) {
      return std::abs(std::remainder(depth, step)) <= tolerance;
    };
    if (std::abs(step - stated) > tolerance_mm(step) || least_gap < step / 2 ||
        !std::ranges::all_of(depths, on_grid))
      continue;
    std::vector<PlaneMix> planes(std::lround(steps) + 1, {.empty = true});
    for (std::size_t i = 0; i < depths.size(); ++i) planes[std::lround(depths[i] / step)] = {i};
    if (planes.size() > slices.size()) {
      volume.doubts.push_back(
          fmt::format("{} frames that the segmentation leaves out are empty", planes.size() - slices.size()));
    }
    return planes;
  }
  return refuse(first.path(), "is a segmentation whose frames do not lie on an even grid");
}

Result<std::vector<PlaneMix>> plan_planes(const Opening& opening, const Frames& slices,
                                          const std::vector<double>& depths, Volume& volume) {
  const double mean = depths.back() / static_cast<double>(depths.size() - 1);
  std::vector<double> gaps;
  for (std::size_t i = 1; i < depths.size(); ++i) gaps.push_back(depths[i] - depths[i - 1]);
  if (slices[0].image->segmentation) return segment_planes(slices, depths, std::ranges::min(gaps), volume);
  if (is_even(slices)) return one_plane_each(slices.size());
  if (!opening.options.resample) return refuse_gaps(opening, slices, gaps);

  const bool nearest = opening.options.labels || slices[0].image->photometric == "PALETTE COLOR";
  const auto [least, most] = std::ranges::minmax(gaps);
  const double step = depths.back() / std::round(depths.back() / std::max(least, mean / kMaxRefinement));
  std::vector<PlaneMix> planes = even_planes(depths, step, nearest);
  volume.doubts.push_back(fmt::format(
      "resampled {}: {} slices {:.4g} to {:.4g} mm apart became {} planes {:.4g} mm apart",
      nearest ? "to the nearest slice" : "linearly", slices.size(), least, most, planes.size(), step));
  return planes;
}

// A step that is off the normal by no more than rounding explains is no shear. The positions are at fault if
// they can be, and otherwise the directions. Either is mended only if that leaves the voxels in their places.
Lattice without_rounding(const Frames& slices, double steps, const Lattice& stated) {
  const Dims dims{slices[0].size[0], slices[0].size[1], static_cast<std::uint32_t>(steps)};
  const auto& [along, down, step] = stated.steps;
  const Vec3 normal = unit(cross(along, down));
  const Vec3 squared = unit(cross(normal, along)) * length(down);
  const Vec3 turned = unit(cross(down, step)) * slices[0].way;
  const double aside = length(step - normal * dot(step, normal)) * steps;
  const double of_positions = std::numbers::sqrt3 * rounding_mm(slices);
  const double digit = finest_digit(slices, &Frame::direction_digit);
  const double of_directions = (digit < 0.05 ? 1.5 * digit : 0) * length(step) * steps;
  const std::array<std::pair<bool, std::array<Vec3, 3>>, 3> mendings{{
      {aside <= of_positions, {along, squared, normal * dot(step, normal)}},
      {aside <= of_positions + of_directions && of_directions > 0,
       {turned * length(along), unit(cross(step, turned)) * length(down) * slices[0].way, step}},
      {true, {along, squared, step}},
  }};
  for (const auto& [explained, mended] : mendings) {
    if (explained && places_alike(stated, {mended, stated.origin}, dims)) return {mended, stated.origin};
  }
  return stated;
}

}  // namespace

bool is_even(const Stack& stack) {
  Frames slices;
  for (const Frames& moments : stack.positions) slices.push_back(moments.front());
  return is_even(slices);
}

Result<std::vector<PlaneMix>> place_slices(const Opening& opening, const Frames& slices, Volume& volume) {
  const Frame& first = slices.front();
  if (!std::ranges::all_of(slices, is_placed)) return place_by_number(opening, slices, volume);
  const auto position = [](const Frame& frame) { return frame.position.value_or(Vec3{}); };
  const auto [along, down] = first.directions.value_or(std::array<Vec3, 2>{});
  const auto set_geometry = [&](const Vec3& span, double steps) {
    if (!first.pixel_steps) return;
    const Lattice lattice = without_rounding(
        slices, steps,
        {{along * (*first.pixel_steps)[0], down * (*first.pixel_steps)[1], span * (1 / steps)},
         position(first)});
    if (std::abs(dot(unit(lattice.steps[0]), unit(lattice.steps[1]))) > 1e-9)
      volume.doubts.emplace_back("the rows and columns are not at right angles, and were placed as stated");
    if (first.in_patient) return set_lattice(volume, lattice);
    set_spacing(volume, lattice.spacing());
  };
  if (slices.size() == 1) {
    if (const auto gap = first.stated_gap ? first.stated_gap : first.thickness) {
      set_geometry(unit(cross(along, down)) * *gap, 1);
    }
    return one_plane_each(1);
  }

  const std::vector<double> depths = depths_of(slices);
  if (std::ranges::adjacent_find(depths, std::greater_equal()) != depths.end()) {
    return refuse(opening.path, "the slices are too close together to be put in order");
  }
  const Vec3 span = position(slices.back()) - position(first);
  const double rounding = std::numbers::sqrt3 * rounding_mm(slices);
  const double pixel_mm = first.pixel_steps ? std::ranges::min(*first.pixel_steps) : 1;
  for (std::size_t i = 0; i < slices.size(); ++i) {
    const double aside = length(position(slices[i]) - position(first) - span * (depths[i] / depths.back()));
    if (aside <= rounding + 0.25 * pixel_mm) continue;
    return refuse(slices[i].path(), "lies {:.3g} mm to the side of the line through the other slices", aside);
  }
  std::vector<PlaneMix> planes = MT_TRY(plan_planes(opening, slices, depths, volume));
  const auto steps = static_cast<double>(planes.size() - 1);
  set_geometry(span, steps);
  // Positions cannot show that every other slice is missing. With no stated spacing, the thickness shows it
  // if one slice for each skipped number just fills the gap.
  const double gap = depths.back() / steps;
  const double number_step = std::abs(slices[1].rank - first.rank);
  const double thickness = first.thickness.value_or(0);
  const auto fills_gap = [&](double mm) { return std::abs(mm - gap) < 0.02 * gap; };
  const double claimed = first.stated_gap.value_or(fills_gap(number_step * thickness) ? thickness : gap);
  if (planes.size() == slices.size() && gap > 1.5 * claimed) {
    const std::string cause = fmt::format("the slices are {:.4g} mm apart but claim {:.4g} mm", gap, claimed);
    // Some writers state the space between the slices' faces, and numbers also skip for other echoes.
    const bool between_faces = claimed < thickness / 2 && fills_gap(thickness + claimed);
    if (number_step > 1 && !between_faces && !opening.options.resample) {
      return refuse_incomplete(
          opening.path,
          "slices are missing: {}, and their numbers skip; copy the rest, or pass --resample to "
          "store what is here",
          cause);
    }
    volume.doubts.push_back(cause + "; some may be missing");
  }
  return planes;
}

}  // namespace microtome::formats::dicom
