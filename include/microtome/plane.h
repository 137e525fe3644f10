// Every way in which a person may ask for a slice, as the command line, HTTP and Python take it.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "microtome/slice.h"

namespace microtome {

// A plane is given by `origin`, `u` and `v`, by a `normal`, or by a `view`, and a curved reformat by a
// `path`. With none of them it is the middle of the scan: axial if the orientation is known, and otherwise
// across z.
struct PlaneSpec {
  std::optional<Vec3> origin;
  std::optional<Vec3> u;
  std::optional<Vec3> v;
  std::optional<Vec3> centre;
  std::optional<Vec3> normal;
  std::optional<std::string> view;
  std::optional<double> position;  // Of a view, in millimetres.
  // Vectors and points are in millimetres: LPS, or along the scan's own axes if it has only a spacing.
  bool mm = false;
  std::optional<std::array<std::uint32_t, 2>> size;
  std::optional<double> pixel;

  std::optional<std::vector<Vec3>> path;  // With the rest of a Curve, and a `width` or a `size`.
  std::optional<double> width;            // In the unit of `pixel`.
  std::optional<double> angle;
  std::optional<double> start;
  std::optional<double> offset;

  std::string interp = "auto";
  std::optional<double> fill;
  bool for_display = false;           // With no `fill`, the space outside the scan is black, not 0.
  std::optional<std::int32_t> level;  // By default 0, or kFinestLevel for a slab through the whole scan.
  std::uint32_t in_level = 0;         // Cuts this level, and takes the plane in its voxels.

  std::optional<std::string>
      slab;  // With `samples` and `w`, with a thickness, or else through the whole scan.
  std::optional<std::uint32_t> samples;
  std::optional<Vec3> w;
  std::optional<double> thickness;  // In millimetres.
  std::optional<double> thickness_voxels;

  std::uint32_t time = 0;
  std::uint32_t channel = 0;

  // If not, `resolve` ignores its volume, and the request suits any version of the scan.
  [[nodiscard]] bool needs_volume() const {
    return in_level > 0 || !(origin || (path && size)) || mm || (for_display && !fill);
  }
  // Fails as `invalid` if the fields contradict each other or some are missing.
  [[nodiscard]] Result<> check() const;
  // The plane that this is in `other`, restated in millimetres, so that it cuts `volume` on the same grid.
  [[nodiscard]] Result<PlaneSpec> on_grid_of(const Volume& other, const Volume& volume) const;
  [[nodiscard]] Result<SliceRequest> resolve(const Volume& volume) const;
  // The same, heeding `in_level`.
  [[nodiscard]] Result<SliceRequest> resolve_in(const ScanInfo& scan) const;
};

// Points as x, y and z in turn, separated by commas, semicolons, brackets or white space.
Result<std::vector<Vec3>> parse_path(std::string_view text);

}  // namespace microtome
