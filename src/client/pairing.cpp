#include "client/pairing.h"

#include <algorithm>
#include <cctype>
#include <set>
#include <utility>

#include "base/fold_case.h"
#include "geometry/lattice.h"

namespace microtome::client {
namespace {

using geometry::Lattice;

// The lattice of `volume`, without what `other` does not state.
Lattice comparable(const Volume& volume, const Volume& other) {
  if (volume.affine && other.affine) return Lattice::of(volume);
  Lattice lattice = Lattice{}.scaled(Lattice::of(volume).spacing());
  if (volume.origin_mm && other.origin_mm) lattice.origin = *volume.origin_mm;
  return lattice;
}

// Of the inputs that have an affine, only these say that it is in the scanner's space.
bool names_its_space(const Volume& volume) {
  return volume.space || volume.source.starts_with("DICOM") || volume.source.starts_with("NIfTI");
}

// Absent unless both have the key.
std::optional<bool> differ(const Attributes& a, const Attributes& b, const char* key) {
  return a.contains(key) && b.contains(key) ? std::optional(a.at(key) != b.at(key)) : std::nullopt;
}

std::set<std::string> name_words(const Attributes& attributes) {
  if (!attributes.contains("patient_name")) return {};
  std::set<std::string> words;
  std::string word;
  for (const unsigned char c : fold_case_and_accents(attributes.at("patient_name")) + ' ') {
    if (c > 0x7F || std::isalnum(c) != 0) {
      word += static_cast<char>(c);
    } else if (!word.empty()) {
      words.insert(std::exchange(word, {}));
    }
  }
  return words;
}

// Ids decide. Without them, a name agrees with one that has all its words, as "Ann Lee" does with
// "LEE^ANN^M".
bool other_patients(const Attributes& a, const Attributes& b) {
  const auto pseudonyms = differ(a, b, "pseudonym");
  const auto ids = differ(a, b, "patient_id");
  if (pseudonyms.has_value() || ids.has_value()) return pseudonyms == true || ids == true;
  const auto first = name_words(a);
  const auto second = name_words(b);
  return !std::ranges::includes(first, second) && !std::ranges::includes(second, first);
}

}  // namespace

bool share_grid(const Volume& a, const Volume& b) {
  if (a.dims != b.dims) return false;
  if (!(a.affine || a.spacing_mm) || !(b.affine || b.spacing_mm)) return true;
  const Lattice first = comparable(a, b);
  const Lattice second = comparable(b, a);
  for (std::size_t row = 0; row < 3; ++row) {
    double apart = std::abs(first.origin[row] - second.origin[row]);
    for (std::size_t axis = 0; axis < 3; ++axis)
      apart += std::abs(first.steps[axis][row] - second.steps[axis][row]) * (a.dims[axis] - 1);
    if (apart > std::ranges::min(first.spacing()) / 10) return false;
  }
  return true;
}

std::optional<std::string> pairing_doubt(const ScanInfo& a, const ScanInfo& b) {
  if (other_patients(a.attributes, b.attributes)) return "the two scans are of different patients";
  if (differ(a.attributes, b.attributes, "frame_of_reference_uid") == true)
    return "the two scans have different frames of reference";
  const std::string first = a.volume.space.value_or("scanner");
  const std::string second = b.volume.space.value_or("scanner");
  // NIfTI's "aligned" does not say to what.
  if (!a.volume.affine || !b.volume.affine || first == second || first == "aligned" || second == "aligned")
    return std::nullopt;
  // A mask that was given its scan's affine is in that scan's space.
  if (!(names_its_space(a.volume) && names_its_space(b.volume)) && share_grid(a.volume, b.volume))
    return std::nullopt;
  return "the two scans' coordinates are in different spaces";
}

}  // namespace microtome::client
