// Planes as people give them, turned into requests in voxel coordinates.
//
// Each function fails as `invalid` if it needs geometry that the volume lacks. The caller sets the
// request's interpolation, fill and level afterwards.
#pragma once

#include <optional>
#include <string_view>

#include "microtome/slice.h"

namespace microtome::formats {

enum class Space : std::uint8_t {
  voxels,   // Voxel indices.
  patient,  // LPS millimetres: x to the patient's left, y to the back, z to the head. For a scan with only
  // a spacing, millimetres along its own axes.
};

// Radiological orientation: the patient's left is on the right of axial and coronal views, and the
// front is on the left of sagittal ones. The front is up in axial views, and the head in the others.
enum class View : std::uint8_t { axial, coronal, sagittal };
Result<View> parse_view(std::string_view name);

// Zero means "choose". With nothing given, the image covers the scan at its finest spacing, coarsened
// to stay within 4096 pixels a side. With only a size, the scan is fitted into it.
struct Framing {
  std::uint32_t width = 0;
  std::uint32_t height = 0;
  double pixel = 0;  // A pixel's side, in millimetres; in voxels if the spacing is unknown.
};

// The plane with `normal` whose middle is `centre` (by default, the scan's). Pixels are square in
// millimetres if the spacing is known, and the image is turned to look like the nearest View.
Result<SliceRequest> plane_from_normal(const Volume& volume, Space space, const std::optional<Vec3>& centre,
                                       const Vec3& normal, const Framing& framing = {});

// `position_mm` is the LPS coordinate along the view's axis: z for axial, y for coronal and x for
// sagittal. By default it is that of the scan's middle voxel.
Result<SliceRequest> plane_from_view(const Volume& volume, View view, std::optional<double> position_mm = {},
                                     const Framing& framing = {});

// The view whose middle is that point in LPS millimetres.
Result<SliceRequest> view_through(const Volume& volume, View view, const Vec3& centre_mm,
                                  const Framing& framing = {});

// Converts a request whose `origin`, `u`, `v` and `w` are in millimetres. Keeps its other fields.
Result<SliceRequest> plane_from_patient(const Volume& volume, const SliceRequest& request_mm);

Result<std::vector<Vec3>> path_from_patient(const Volume& volume, std::vector<Vec3> path_mm);

// The reformat of the whole path that covers `width`, in the unit of its pixel size.
Result<SliceRequest> reformat_of_width(const Volume& volume, Curve curve, double width);

}  // namespace microtome::formats
