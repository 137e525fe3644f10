// 3-D views, for Client::render. docs/render-definition.md defines their bytes.
#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "microtome/slice.h"

namespace microtome::render {

// How values appear.
struct Look {
  struct Point {
    double value = 0;    // A real value.
    double opacity = 0;  // From 0 to 1, as is each of red, green and blue.
    Vec3 colour{1, 1, 1};
  };

  // Straight lines join the points, and go on level at both ends. The values never fall.
  std::vector<Point> curve{};
  std::optional<double> depth{};  // The thickness that has the curve's opacity, in millimetres.
  bool lit = true;
  // A maximum goes from black at the first point's value to white at the last's, and ignores the rest.
  bool maximum = false;
};

// Directions are in LPS millimetres, or along the scan's own axes if its orientation is unknown.
struct View {
  Look look{};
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

// Where a picture's rays lie, in full-resolution voxels. Pixel (i, j) looks through origin + i * u + j * v.
struct Sight {
  Vec3 origin{};
  Vec3 u{};
  Vec3 v{};
  Vec3 ahead{};      // One millimetre along a ray, away from the eye.
  double pixel = 0;  // In millimetres.
};

}  // namespace microtome::render

namespace microtome {

struct RenderOptions {
  // `bone`, `skin`, `translucent` or `maximum`: in Hounsfield units for a CT, and otherwise across the scan's
  // display window. It gives the curve and the depth, unless the view's look has them.
  std::string preset = "bone";
  render::View view{};
  bool coarse = false;  // For a view that moves: half the width and height, and whole steps.
  FrameIndex frame{};
  // These are as in SliceOptions.
  std::uint64_t min_version = 0;
  std::uint64_t expected_version = 0;
  std::stop_token stop{};
  std::optional<std::chrono::steady_clock::time_point> asked_at{};
};

// A whole 3-D view of one version. A pixel is red, green and blue as seen against black, and then opacity.
struct Rendering {
  std::shared_ptr<const ScanInfo> scan;
  std::uint32_t width = 0;
  std::uint32_t height = 0;
  std::uint32_t level = 0;
  bool coarse = false;  // That was asked for, or its level is coarser than its pixels call for.
  render::Look look;
  render::Sight sight;
  std::span<std::byte> pixels;
  std::shared_ptr<void> storage;  // Keeps `pixels` alive, even after the client is gone.
  SliceStats stats;
};

// What one pixel of a 3-D view shows.
struct Pick {
  std::shared_ptr<const ScanInfo> scan;
  // In full-resolution voxels: where its ray turns opaque, or is brightest. Absent if the ray meets nothing.
  std::optional<Vec3> point;
};

// As .png, against black, or as .npy or .raw, with the opacity.
Result<> save_rendering(const std::filesystem::path& path, const Rendering& rendering);

}  // namespace microtome
