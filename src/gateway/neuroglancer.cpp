#include "gateway/neuroglancer.h"

#include <numbers>

#include "formats/sample.h"
#include "formats/zarr/reorder.h"
#include "gateway/real_values.h"
#include "geometry/lattice.h"

namespace microtome::gateway {
namespace {

using geometry::Lattice;
using geometry::operator*;

constexpr double kPanePixels = 400;  // The scan's longest side starts at this size.

// Neuroglancer counts positions in a unit of the state's choosing, and scrolls by one at a time. The finest
// spacing lets it reach every slice.
double unit_of(const Volume& volume) { return std::ranges::min(Lattice::of(volume).spacing()); }

Json dimensions_of(const Volume& volume) {
  const bool measured = volume.affine || volume.spacing_mm;
  const Json unit = measured ? Json::array({unit_of(volume) / 1000, "m"}) : Json::array({1, ""});
  return {{"x", unit}, {"y", unit}, {"z", unit}};
}

// From the OME-Zarr's millimetres to the patient's. Only an oblique or sheared scan is not there already: it
// is served along its own axes, with its first voxel at 0.
Lattice zarr_to_patient(const Volume& volume) {
  if (formats::zarr::Reorder::upright(volume)) return {};
  Lattice lattice = Lattice::of(volume);
  for (Vec3& step : lattice.steps) step = geometry::unit(step);
  return lattice;
}

// The matrix's columns are the Zarr's axes (time and channel if it has them, z, y and x) and the translation.
// Its rows follow the keys of `outputDimensions`, which Json writes in alphabetical order.
Json transform_of(const Volume& volume) {
  const auto [steps, origin] = zarr_to_patient(volume);
  Json dimensions = dimensions_of(volume);
  std::vector<std::vector<double>> matrix;
  for (const std::size_t row : {0, 1, 2})
    matrix.push_back({steps[2][row], steps[1][row], steps[0][row], origin[row] / unit_of(volume)});
  const auto add_first_column = [&](const char* name, std::ptrdiff_t row) {
    for (auto& each : matrix) each.insert(each.begin(), 0);
    matrix.insert(matrix.begin() + row, std::vector<double>(matrix[0].size()))->front() = 1;
    dimensions[name] = Json::array({1, ""});
  };
  // A caret lets one shader read every channel. With a prime, the layer shows one at a time.
  if (volume.type == VoxelType::rgb8) add_first_column("c^", 0);
  if (volume.channels > 1) add_first_column("c'", 0);
  if (volume.time_points > 1) add_first_column("t", std::ssize(matrix) - 3);
  return {{"matrix", matrix}, {"outputDimensions", dimensions}};
}

// The values that are black and white. Neuroglancer refuses any that the voxels' type cannot hold.
Json range_of(const Volume& volume, const DisplayWindow& window) {
  auto [black, white] = formats::visit(formats::sample_of(volume.type), [&]<class Value>(Value) {
    const std::pair ends(window.centre - (window.width / 2), window.centre + (window.width / 2));
    if (std::is_floating_point_v<Value>) return ends;
    const auto least = static_cast<double>(std::numeric_limits<Value>::lowest());
    const auto most = static_cast<double>(std::numeric_limits<Value>::max());
    return std::pair(std::clamp(std::floor(ends.first), least, most - 1),
                     std::clamp(std::ceil(ends.second), least + 1, most));
  });
  if (volume.inverted) std::swap(black, white);
  return Json::array({black, white});
}

// The window's curve as a sum of ramps. It moves with the layer's control, which starts at `range`.
std::string curve_shader(const Volume& volume, const DisplayWindow& window, const Json& range) {
  const double low = range[volume.inverted ? 1 : 0];
  const double width = range[volume.inverted ? 0 : 1].get<double>() - low;
  std::string sum = fmt::format("{:e}", window.curve[0][1]);
  for (std::size_t i = 1; i < window.curve.size(); ++i) {
    const auto [from, dark] = window.curve[i - 1];
    const auto [to, bright] = window.curve[i];
    sum += fmt::format(" + {:e} * clamp((x - ({:e})) / {:e}, 0., 1.)", bright - dark, (from - low) / width,
                       std::max((to - from) / width, 1e-6));
  }
  return fmt::format(
      "#uicontrol invlerp normalized(clamp=false)\n"
      "void main() {{ float x = {0}normalized(); emitGrayscale({0}({1})); }}",
      volume.inverted ? "1. - " : "", sum);
}

Json layer_of(const ScanInfo& scan, const std::string& url) {
  const Volume real = with_real_values(scan.volume);
  const std::string source =
      stores_real_values(scan.volume) ? url : fmt::format("{}{}/", url, kRealValuesGroup);
  Json layer({{"name", scan.name},
              {"type", "image"},
              {"source", {{"url", "zarr3://" + source}, {"transform", transform_of(real)}}}});
  if (real.channels > 1) {
    layer["localDimensions"]["c'"] = Json::array({1, ""});
    layer["localPosition"] = Json::array({0});
  }
  if (real.type == VoxelType::rgb8) {
    layer["shader"] =
        "void main() { emitRGB(vec3(toNormalized(getDataValue(0)), toNormalized(getDataValue(1)), "
        "toNormalized(getDataValue(2)))); }";
  } else if (real.labels) {
    layer["type"] = "segmentation";
    for (const auto& [id, label] : real.label_table) {
      if (id > 0 && !label.colour.empty()) layer["segmentColors"][fmt::format("{}", id)] = label.colour;
    }
  } else if (real.window) {
    const Json range = range_of(real, *real.window);
    layer["shaderControls"]["normalized"]["range"] = range;
    if (!real.window->curve.empty()) layer["shader"] = curve_shader(real, *real.window, range);
  }
  return layer;
}

}  // namespace

Json neuroglancer_state(const ScanInfo& scan, const std::string& url) {
  const Volume& volume = scan.volume;
  const Lattice lattice = Lattice::of(volume);
  Vec3 middle_voxel{};
  double longest_side = 0;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    middle_voxel[axis] = std::floor(volume.dims[axis] / 2.0);
    longest_side = std::max(longest_side, volume.dims[axis] * lattice.spacing()[axis]);
  }
  Json state({{"dimensions", dimensions_of(volume)},
              {"position", lattice.point_mm(middle_voxel) * (1 / unit_of(volume))},
              {"crossSectionScale", longest_side / unit_of(volume) / kPanePixels},
              {"crossSectionBackgroundColor", "#000000"},
              {"projectionScale", 2 * longest_side / unit_of(volume)},
              {"layout", "4panel"},
              {"layers", Json::array({layer_of(scan, url)})}});
  if (volume.time_points > 1) {
    state["dimensions"]["t"] = Json::array({1, ""});
    state["position"].insert(state["position"].begin(), 0);
    state["displayDimensions"] = {"x", "y", "z"};
  }
  // A quarter turn about x makes the panes radiological. Without it, two of them have the head at the bottom.
  if (volume.affine)
    state["crossSectionOrientation"] = {-std::numbers::sqrt2 / 2, 0, 0, std::numbers::sqrt2 / 2};
  return state;
}

}  // namespace microtome::gateway
