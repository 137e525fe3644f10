#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "microtome/phases.h"
#include "microtome/scan.h"

namespace microtome {

// `automatic` is `nearest` for a scan of labels. For any other it is `linear`, except that a NaN or an
// infinity does not spread to the voxels beside it.
enum class Interp : std::uint8_t { linear, nearest, automatic };
enum class SlabMode : std::uint8_t { none, max, min, mean };  // Of real values, whatever the slope's sign.
// `voxels` are those of the full resolution, and `level_voxels` those of the level that is cut.
enum class LengthUnit : std::uint8_t { millimetres, voxels, level_voxels };

// What a viewer does while the cluster is past its capacity.
enum class WhenBusy : std::uint8_t {
  wait,     // It takes no turns. Its slices are as it asked for them, and come as they can.
  coarsen,  // Out of its turn, it gets coarse pictures. See Slice::coarsening.
  tell,     // Its slices are as it asked for them. While they say `out_of_turn`, it asks for cheaper ones.
};

inline constexpr std::int32_t kAutoLevel = -1;  // The level that suits the pixels' size.
// Level 0, unless a slab that is given by its thickness would skip layers there. Then it is the first level
// at which the slab skips none.
inline constexpr std::int32_t kFinestLevel = INT32_MIN;

// A curved reformat: the image is straightened along a smooth line through the path's points, which runs
// down its middle. Lengths are in millimetres, or in voxels if the scan's spacing is unknown.
struct Curve {
  std::vector<Vec3> path;  // 2 to 2,048 points, in full-resolution voxels.
  double pixel = 0;        // A pixel's side. 0 is the scan's finest spacing.
  double angle = 0;        // Turns the image round the path, in degrees.
  double start = 0;        // How far along the line the first row is. Past its ends, it goes straight on.
  double offset = 0;       // How far to the right of the line the image's middle is.
};

// A plane to cut, as docs/slice-definition.md defines it. Vectors are in full-resolution voxels
// whatever the level. Pixel (i, j) samples origin + i * u + j * v.
struct SliceRequest {
  Vec3 origin{};
  Vec3 u{1, 0, 0};
  Vec3 v{0, 1, 0};
  std::uint32_t width = 0;
  std::uint32_t height = 0;
  Interp interp = Interp::automatic;
  double fill = 0;  // The stored value of pixels outside the scan; of each channel for rgb8.
  std::int32_t level = 0;
  SlabMode slab = SlabMode::none;
  std::uint32_t samples = 1;  // A slab reduces this many planes, `w` apart and centred on the plane.
  Vec3 w{};
  double shift = 0;          // Moves those planes by this many `w`.
  bool with_centre = false;  // The slab takes in the plane itself too.
  // If not 0, the slab's full thickness, from which `samples`, `w` and `shift` are worked out.
  // Infinity goes through the whole scan.
  double thickness = 0;
  LengthUnit thickness_unit = LengthUnit::millimetres;
  // Takes the place of `origin`, `u` and `v`. A `height` of 0 then reaches to the path's end.
  std::optional<Curve> curve;
  FrameIndex frame{};
};

// One step in the life of a slice, on the client's clock, from the start of the request.
struct TraceSpan {
  std::string stage;       // plan, read, extract, transfer or merge
  std::int64_t node = -1;  // -1 is the client.
  double start_us = 0;
  double end_us = 0;
  std::uint32_t extents = 0;
};

struct SliceStats {
  std::uint32_t extents = 0;
  std::uint32_t moved_extents = 0;  // Asked again of the other replica.
  std::uint64_t inside_pixels = 0;
  std::uint64_t wire_bytes = 0;
  std::uint32_t nodes = 0;  // Those that were asked.
  Phases phases;
};

// A whole slice of one version: `height` rows of `width` pixels, little-endian, unpadded.
struct Slice {
  std::shared_ptr<const ScanInfo> scan;  // The version that it was cut from.
  std::uint32_t width = 0;
  std::uint32_t height = 0;
  std::uint32_t level = 0;
  std::span<std::byte> pixels;
  std::shared_ptr<void> storage;  // Keeps `pixels` alive, even after the client is gone.
  SliceStats stats;
  std::vector<TraceSpan> trace;  // Empty unless asked for.
  // What was cut: the request with its level chosen, and its thickness turned into samples.
  SliceRequest request;
  // A slab given by thickness does not take in every stored layer: it is of a reduced level, or has more
  // layers than a slab may have samples.
  bool coarse = false;
  bool cluster_busy = false;  // The cluster is past its capacity, so this client's slices are being rationed.
  bool out_of_turn = false;   // It is other viewers' turn for exact slices. Never with WhenBusy::wait.
  // Over 1, this is a coarse picture in place of the slice: each pixel covers so many by so many of those that
  // were asked for. `width`, `height`, `level` and `request` are its own. Only with WhenBusy::coarsen.
  std::uint32_t coarsening = 1;
};

// Maps (column, row, 0) of a slice to LPS millimetres, if its version has an affine. The third column is
// one millimetre along the plane's normal. A curved reformat has none.
std::optional<Affine> pixel_affine(const Slice& slice);
// The same for any plane of any scan, in the coordinates that `coordinates_of` names.
std::optional<Affine> pixel_grid(const Slice& slice);
// "lps_mm" with an affine, "scan_mm" with only a spacing, and otherwise "voxels". The last two run along the
// scan's own axes.
std::string_view coordinates_of(const Volume& volume);

// Pixel i of a row samples origin + i * u, in full-resolution voxels.
struct Row {
  Vec3 origin{};
  Vec3 u{};
};

// Where each row of a curved reformat lies. Empty for a plane.
std::vector<Row> reformat_rows(const Slice& slice);

}  // namespace microtome
