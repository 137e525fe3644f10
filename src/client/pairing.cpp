#include "client/pairing.h"

#include <algorithm>
#include <cctype>
#include <set>
#include <span>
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

using Words = std::vector<std::string>;

Words name_words(const Attributes& attributes) {
  if (!attributes.contains("patient_name")) return {};
  Words words;
  std::string word;
  for (const unsigned char c : fold_case_and_accents(attributes.at("patient_name")) + ' ') {
    if (c > 0x7F || std::isalnum(c) != 0) {
      word += static_cast<char>(c);
    } else if (!word.empty()) {
      words.push_back(std::exchange(word, {}));
    }
  }
  return words;
}

// A few words in a row, written as one, as in "VANDERBERG". Numbers stay apart.
struct Run {
  std::string text;
  std::size_t first = 0;
  std::size_t count = 0;
};

std::vector<Run> runs_of(const Words& words) {
  constexpr std::size_t kLongestRun = 4;
  std::vector<Run> runs;
  for (std::size_t first = 0; first < words.size(); ++first) {
    std::string text;
    for (std::size_t at = first; at < std::min(words.size(), first + kLongestRun); ++at) {
      if (at > first && std::isdigit(static_cast<unsigned char>(words[at][0])) != 0) break;
      runs.push_back({text += words[at], first, at - first + 1});
    }
  }
  return runs;
}

// The words that `other` lacks, however it divides its own.
Words unshared(Words words, const Words& other) {
  std::set<std::string> known;
  for (const Run& run : runs_of(other)) known.insert(run.text);
  for (const Run& run : runs_of(words)) {
    if (known.contains(run.text)) std::ranges::fill(std::span(words).subspan(run.first, run.count), "");
  }
  std::erase(words, "");
  return words;
}

bool are_initials(const Words& words, const Words& of) {
  return std::ranges::all_of(words, [&](const std::string& word) {
    return word.size() == 1 && std::isalpha(static_cast<unsigned char>(word[0])) != 0 &&
           std::ranges::any_of(of, [&](const std::string& whole) { return whole.starts_with(word); });
  });
}

// Ids decide. Without them, a name agrees with one that has all its words, as "Ann M. O'Lee" does with
// "OLEE^ANN^MARIE^DR".
bool other_patients(const Attributes& a, const Attributes& b) {
  const auto pseudonyms = differ(a, b, "pseudonym");
  const auto ids = differ(a, b, "patient_id");
  if (pseudonyms.has_value() || ids.has_value()) return pseudonyms == true || ids == true;
  const Words first = unshared(name_words(a), name_words(b));
  const Words second = unshared(name_words(b), name_words(a));
  return !are_initials(first, second) && !are_initials(second, first);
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
