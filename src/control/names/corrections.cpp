#include "control/names/corrections.h"

#include <algorithm>

#include "geometry/affine_check.h"
#include "geometry/lattice.h"

namespace microtome::control {
namespace {

using geometry::Lattice;

Result<> set_affine(Volume& volume, const Affine& affine, const std::optional<std::string>& space) {
  MT_TRY(geometry::check_affine(affine, space));
  volume.affine = affine;
  volume.spacing_mm = Lattice::of(affine).spacing();
  volume.origin_mm.reset();
  volume.space = space;
  return {};
}

Result<> set_spacing(Volume& volume, const Vec3& spacing_mm) {
  using geometry::operator*;
  if (!Lattice{}.scaled(spacing_mm).usable() || std::ranges::min(spacing_mm) <= 0)
    return fail(Code::invalid, "the spacing must be three positive numbers of millimetres");
  if (volume.affine && volume.spacing_mm != spacing_mm) {
    Lattice lattice = Lattice::of(*volume.affine);
    for (std::size_t axis = 0; axis < 3; ++axis)
      lattice.steps.at(axis) = geometry::unit(lattice.steps.at(axis)) * spacing_mm.at(axis);
    volume.affine = lattice.affine();
  }
  volume.spacing_mm = spacing_mm;
  return {};
}

}  // namespace

Result<catalog::ScanRecord> corrected(catalog::ScanRecord record, const ScanChanges& changes) {
  ScanInfo& info = record.info;
  if (changes.affine && changes.spacing_mm)
    return fail(Code::invalid, "give an affine or a spacing, since the affine states the spacing too");
  if (changes.space && !changes.affine)
    return fail(Code::invalid, "a space needs an affine that leads to it");
  if (changes.affine) MT_TRY(set_affine(info.volume, *changes.affine, changes.space));
  if (changes.spacing_mm) MT_TRY(set_spacing(info.volume, *changes.spacing_mm));
  if (changes.labels && *changes.labels != info.volume.labels) {
    if (*changes.labels && info.volume.type == VoxelType::rgb8)
      return fail(Code::invalid, "a colour scan cannot hold labels");
    // Reduced levels average values but pick labels, so they are right only for the flag of their ingest.
    info.volume.labels = *changes.labels;
    info.volume.label_table.clear();
    const std::uint32_t withheld = std::exchange(record.withheld_levels, info.levels - 1);
    info.levels = 1 + withheld;
  }
  if (changes.label_table) info.volume.label_table = *changes.label_table;
  info.attributes = MT_TRY(with_tags(std::move(info.attributes), changes.tags));
  return record;
}

}  // namespace microtome::control
