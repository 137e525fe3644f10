// The two ways in which a NIfTI header places its voxels. Both give RAS, in the header's own unit.
#pragma once

#include <nifti2_io.h>

#include "formats/space.h"

namespace microtome::formats {

template <class Header>
Lattice sform_of(const Header& header) {
  Affine affine{};
  for (std::size_t i = 0; i < 4; ++i) {
    affine[0][i] = header.srow_x[i];
    affine[1][i] = header.srow_y[i];
    affine[2][i] = header.srow_z[i];
  }
  return Lattice::of(affine);
}

template <class Header>
Lattice qform_of(const Header& h) {
  const nifti_dmat44 matrix = nifti_quatern_to_dmat44(
      h.quatern_b, h.quatern_c, h.quatern_d, h.qoffset_x, h.qoffset_y, h.qoffset_z, std::abs(h.pixdim[1]),
      std::abs(h.pixdim[2]), std::abs(h.pixdim[3]), h.pixdim[0] < 0 ? -1 : 1);
  return Lattice::of(std::bit_cast<Affine>(matrix));
}

}  // namespace microtome::formats
