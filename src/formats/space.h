// Geometry and units as files state them.
#pragma once

#include <algorithm>
#include <cmath>

#include "geometry/lattice.h"

namespace microtome::formats {

using geometry::operator+;
using geometry::operator-;
using geometry::operator*;
using geometry::cross;
using geometry::dot;
using geometry::finite;
using geometry::Lattice;
using geometry::length;
using geometry::main_axis;
using geometry::to_vec;
using geometry::unit;

inline constexpr Vec3 kSwapRasAndLps{-1, -1, 1};

// Whether each step runs forwards along its own axis, exactly.
inline bool is_upright(const Lattice& lattice) {
  return lattice.steps == Lattice{}.scaled(lattice.spacing()).steps;
}

// The farthest that two lattices put a corner of the volume apart, in millimetres.
double farthest_apart(const Lattice& a, const Lattice& b, const Dims& dims);
// Whether `other` moves no voxel by more than a quarter of the finest spacing. Only then may a reader mend
// what a file states, or take two statements for the same.
bool places_alike(const Lattice& stated, const Lattice& other, const Dims& dims);

// These set the geometry, or add a doubt and leave it unknown if the numbers cannot be a geometry.
void set_lattice(Volume& volume, const Lattice& lattice);
void set_spacing(Volume& volume, const Vec3& spacing_mm);
// For a space that is not the patient's: the spacing, and the origin if the steps run along the axes.
void set_unoriented(Volume& volume, const Lattice& lattice);

// Millimetres in a unit of length as files spell it. Nothing for "pixel" and the like.
std::optional<double> millimetres_in(std::string_view unit_name);

}  // namespace microtome::formats
