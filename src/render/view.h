// A 3-D view as a person describes it, and its conversion to the numbers that fix its bytes.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/render_request.h"
#include "base/result.h"

namespace microtome::render {

// How values appear.
struct Look {
  struct Point {
    double value = 0;    // A real value.
    double opacity = 0;  // From 0 to 1, as is each of red, green and blue.
    Vec3 colour{1, 1, 1};
  };

  // Straight lines join the points, and go on level at both ends. The values never fall.
  std::vector<Point> curve;
  double depth = 1;  // The thickness that has the curve's opacity, in millimetres.
  bool lit = true;
  // A maximum goes from black at the first point's value to white at the last's, and ignores the rest.
  bool maximum = false;
};

// `bone`, `skin`, `translucent` or `maximum`: in Hounsfield units for a CT, and otherwise across the scan's
// display window.
Result<Look> preset(std::string_view name, const Volume& volume);

// Directions are in LPS millimetres, or along the scan's own axes if its orientation is unknown.
struct View {
  Look look;
  Vec3 from{0, -1, 0};  // Towards the eye.
  Vec3 up{0, 0, 1};     // If it is parallel to `from`, the top of the picture is the patient's front.
  std::uint32_t width = 512;
  std::uint32_t height = 512;
  std::optional<Vec3> centre{};   // In full-resolution voxels. By default the scan's middle.
  std::optional<double> pixel{};  // In millimetres. By default the scan fits from every side.
  std::optional<Box> clip{};      // In full-resolution voxels.
  double step = 0.5;              // Between samples, in voxels of the level: 1/8 to 1.
  std::optional<std::uint32_t> level{};
};

// Fails as `invalid`, with the reason. Scene::make then checks the limits.
Result<RenderRequest> resolve(const ScanInfo& scan, const View& view);

}  // namespace microtome::render
