// DICOM's window functions and tables as one kind of curve.
#include <algorithm>

#include "formats/dicom/frame.h"

namespace microtome::formats::dicom {
namespace {

using Curve = decltype(DisplayWindow::curve);

constexpr double kGreyLevel = 1.0 / 255;

// Adds the points after `all`'s first that keep the curve within 0.6 grey levels, or more than are allowed.
void simplify(std::span<const Curve::value_type> all, Curve& kept, std::size_t pending = 0) {
  const auto error = [&](const Curve::value_type& point) {
    const double share = (point[0] - all.front()[0]) / (all.back()[0] - all.front()[0]);
    return std::abs(point[1] - std::lerp(all.front()[1], all.back()[1], share));
  };
  const auto worst = std::ranges::max_element(all, {}, error);
  if (all.size() > 2 && error(*worst) > 0.6 * kGreyLevel && kept.size() + pending <= kMostCurvePoints) {
    simplify({all.begin(), worst + 1}, kept, pending + 1);
    simplify({worst, all.end()}, kept, pending);
  } else {
    kept.push_back({all.back()[0], std::round(all.back()[1] * 1e4) / 1e4});
  }
}

Curve simplified(const Curve& all) {
  Curve kept{all.front()};
  simplify(all, kept);
  return kept;
}

DisplayWindow of_table(const ValueTable& table, int stated_bits) {
  const std::vector<double>& entries = *table.entries;
  // Some writers state fewer bits than their entries have.
  const int bits = std::max<int>(std::clamp(stated_bits, 8, 16),
                                 std::bit_width(static_cast<std::uint16_t>(std::ranges::max(entries))));
  Curve all;
  for (const double entry : entries)
    all.push_back({table.first + static_cast<double>(all.size()), entry / (std::exp2(bits) - 1)});
  // The range leaves out the level ends, so that a reader who adjusts it starts from a like picture.
  const auto differs = [](const auto& a, const auto& b) { return a[1] != b[1]; };
  const auto rise = std::ranges::adjacent_find(all, differs);
  if (rise == all.end()) return {all[0][0], 1, {all[0]}};
  const double low = (*rise)[0];
  const double high = (*std::adjacent_find(all.rbegin(), all.rend(), differs))[0];
  return {(low + high) / 2, high - low, simplified(all)};
}

DisplayWindow of_function(const Frame& frame) {
  const double centre = frame.voi.centre;
  const double width = frame.voi.width;
  if (frame.voi.function == Voi::Function::sigmoid) {
    constexpr int kSteps = 128;  // To a width. Two widths from the centre it is black or white.
    Curve all;
    for (int i = -2 * kSteps; i <= 2 * kSteps; ++i)
      all.push_back({centre + (width * i / kSteps), 1 / (1 + std::exp(-4.0 * i / kSteps))});
    return {centre, width, simplified(all)};
  }
  // LINEAR is white one value sooner. It is defined for whole values, and writers of fractions overlook it.
  const bool fractions = frame.image->storage.float_pixels || std::abs(frame.scaling.slope) < 1;
  const bool narrower = frame.voi.function == Voi::Function::linear && (fractions ? width > 1 : width >= 1);
  if (!narrower || 1 / width <= kGreyLevel) return {centre, width};
  return {centre, width, {{centre - (width / 2), 0}, {centre + (width / 2) - 1, 1}}};
}

DisplayWindow mapped(DisplayWindow window, const Scaling& mapping) {
  if (mapping.slope < 0 && window.curve.empty())
    window.curve = {{window.centre - (window.width / 2), 0}, {window.centre + (window.width / 2), 1}};
  for (auto& point : window.curve) point[0] = mapping(point[0]);
  if (mapping.slope < 0) std::ranges::reverse(window.curve);
  return {mapping(window.centre), window.width * std::abs(mapping.slope), std::move(window.curve)};
}

}  // namespace

std::optional<DisplayWindow> window_of(const Frame& frame, Doubts& doubts) {
  const Voi& voi = frame.voi;
  if (frame.scaling.mapped && frame.scaling.table) return std::nullopt;
  std::optional<DisplayWindow> window;
  if (voi.table) window = of_table(*voi.table, voi.table_bits);
  if (window && window->curve.size() > kMostCurvePoints) {
    doubts.insert(fmt::format("the VOI LUT has over {} bends, and was not applied", kMostCurvePoints));
    window.reset();
  }
  if (!window && voi.width > 0) window = of_function(frame);
  return window && frame.scaling.mapped ? mapped(*std::move(window), frame.scaling) : window;
}

}  // namespace microtome::formats::dicom
