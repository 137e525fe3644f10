// Walks a DICOM file's data elements (PS3.5, section 7), and keeps the few that describe its pixels.
//
// GDCM's own parser aborts on damaged files and pads truncated ones with zeros; see journal/dicom-parsing.md.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "formats/byte_stream.h"
#include "formats/dicom/tags.h"

namespace microtome::formats::dicom {

inline constexpr std::string_view kIndexClass = "1.2.840.10008.1.3.10";  // Of a DICOMDIR.

// Binary numbers are turned into text, as DICOM writes the others. A table's are little-endian words.
using Attributes = std::map<Tag, std::string>;

// A range in the data set, counted after any inflating.
struct Fragment {
  std::uint64_t offset = 0;
  std::uint64_t bytes = 0;
  bool starts_frame = false;
};

// Where the data set is, and how it is written.
struct Storage {
  Path path;
  std::uint64_t offset = 0;
  Encoding encoding = Encoding::plain;
  bool big_endian = false;
  bool pixels_in_words = false;  // The VR is OW, so big-endian files swap even 8-bit pixels in pairs.
  bool float_pixels = false;
  bool encapsulated = false;
};

struct Elements {
  Storage storage;
  Attributes top;
  std::map<Tag, std::vector<Attributes>> lists;
  Attributes shared;                  // The functional groups of enhanced files, flattened.
  std::vector<Attributes> per_frame;  // Likewise.
  std::vector<Fragment> pixels;       // Empty if the file holds no image.

  [[nodiscard]] std::span<const Attributes> list(Tag tag) const {
    const auto found = lists.find(tag);
    return found == lists.end() ? std::span<const Attributes>() : found->second;
  }
};

// Also accepts files with no preamble.
bool looks_like_dicom(const Path& path);

// Fails if the file is damaged, or ends before its pixels do.
Result<Elements> read_elements(const Path& path);
// The elements before any such fault.
Elements read_sound_elements(const Path& path);

}  // namespace microtome::formats::dicom
