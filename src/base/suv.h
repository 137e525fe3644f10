// The attributes that turn a PET's real values into standardised uptake values, by body weight.
#pragma once

#include <array>
#include <optional>

#include "microtome/attributes.h"

namespace microtome {

inline constexpr const char* kSuvFactor = "suv_factor";    // SUV = real value * factor
inline constexpr const char* kSuvBasis = "suv_basis";      // What the factor was computed from.
inline constexpr const char* kSuvMissing = "suv_missing";  // Why the files give no factor.
inline constexpr std::array<std::string_view, 3> kSuvKeys{kSuvFactor, kSuvBasis, kSuvMissing};

// These attributes hold only for the voxels that they came with, so other voxels never inherit them.
bool is_suv_key(std::string_view key);
Attributes without_suv(Attributes attributes);

// Nothing unless it is a positive number, since a tag may have put any text there.
std::optional<double> suv_factor(const Attributes& attributes);

// The factor, or why there is none. Empty for a scan that is no PET and has no factor.
std::string describe_suv(const Attributes& attributes);

}  // namespace microtome
