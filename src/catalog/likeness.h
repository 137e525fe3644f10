// What a name remembers of an imported scan that it has lost, so that an importer can tell other volumes with
// the same import_id from it. That is one word, which precedes the hash of that id in `former_imports`.
// Another may precede that, for a DICOM scan's end images. Earlier releases take them for more hashes, and
// they are too short to name a patient or a path.
#pragma once

#include <charconv>

#include "base/frame_info.h"
#include "catalog/record.h"

namespace microtome::catalog {

// An attribute that holds the CRCs of a DICOM scan's first and last images, as 16 hex digits.
inline constexpr const char* kImportEnds = "import_ends";

// An attribute whose first two parts each stand for a slice of a folder of pictures, or are "-". A name
// remembers those too, so that a folder which has grown or shrunk can be traced to the scan that it once
// gave.
inline constexpr const char* kImportSigns = "import_signs";

struct WordField {
  unsigned shift;
  unsigned bits;

  [[nodiscard]] std::uint64_t most() const { return (std::uint64_t{1} << bits) - 1; }
  [[nodiscard]] std::uint64_t cut(std::uint64_t value) const { return value & most(); }
  [[nodiscard]] std::uint64_t with(std::uint64_t value) const { return cut(value) << shift; }
  [[nodiscard]] std::uint64_t of(std::uint64_t word) const { return cut(word >> shift); }
};

// The word of a DICOM scan.
class Likeness {
 public:
  explicit Likeness(std::uint64_t word) : word_(word) {}
  Likeness(std::uint64_t import_hash, const ScanInfo& scan)
      : word_(kTag.with(version_id("likeness", import_hash)) | patient_of(scan.attributes, import_hash) |
              kDepth.with(planes_in(scan.volume) <= kDepth.most() ? planes_in(scan.volume) : 0) |
              kCrc.with(scan.voxels_crc32)) {}

  // The word for the end images, which belongs to this word as this one does to the hash.
  [[nodiscard]] std::optional<Likeness> ends_of(const ScanInfo& scan) const {
    const auto found = scan.attributes.find(kImportEnds);
    if (found == scan.attributes.end()) return std::nullopt;
    std::uint64_t crcs = 0;
    if (const std::string& text = found->second;
        std::from_chars(text.data(), text.data() + text.size(), crcs, 16).ec != std::errc())
      return std::nullopt;
    return Likeness(kTag.with(version_id("likeness", word_)) | kFirst.with(crcs >> 32) | kLast.with(crcs));
  }
  // For such a word.
  [[nodiscard]] bool has_end(std::uint32_t crc) const {
    return kFirst.of(word_) == kFirst.cut(crc) || kLast.of(word_) == kLast.cut(crc);
  }

  [[nodiscard]] std::uint64_t word() const { return word_; }
  [[nodiscard]] bool belongs_to(std::uint64_t import_hash) const {
    return kTag.of(word_) == kTag.cut(version_id("likeness", import_hash));
  }
  // The scan's planes, or 0 if they were too many to record.
  [[nodiscard]] std::size_t depth() const { return kDepth.of(word_); }
  static std::size_t most_depth() { return kDepth.most(); }
  [[nodiscard]] bool has_voxels(std::uint32_t crc) const { return kCrc.of(word_) == kCrc.cut(crc); }
  // Whether both have a pseudonym that the catalog made, and those differ.
  [[nodiscard]] bool is_of_other_patient(const Attributes& attributes, std::uint64_t import_hash) const {
    const std::uint64_t other = kPatient.of(patient_of(attributes, import_hash));
    return kPatient.of(word_) != 0 && other != 0 && kPatient.of(word_) != other;
  }

  // Whether the catalog could have made it, and it is no user's own word.
  static bool is_generated(std::string_view pseudonym) {
    return pseudonym.size() == 20 &&
           pseudonym.find_first_not_of("0123456789abcdef") == std::string_view::npos;
  }

 private:
  using Field = WordField;
  static constexpr Field kTag{44, 20};
  static constexpr Field kPatient{28, 16};
  static constexpr Field kDepth{16, 12};
  static constexpr Field kCrc{0, 16};
  static constexpr Field kFirst{22, 22};
  static constexpr Field kLast{0, 22};

  static std::uint64_t patient_of(const Attributes& attributes, std::uint64_t import_hash) {
    const auto found = attributes.find("pseudonym");
    if (found == attributes.end() || !is_generated(found->second)) return 0;
    return kPatient.with(version_id(found->second, import_hash));
  }

  std::uint64_t word_;
};

// The word of any other scan. It tells where the files were, from the first part of three of its attributes.
class Trace {
 public:
  static constexpr const char* kSource = "import_source";
  static constexpr const char* kHome = "import_home";
  static constexpr const char* kChunks = "import_chunks";

  explicit Trace(std::uint64_t word) : word_(word) {}
  Trace(std::uint64_t import_hash, const Attributes& attributes)
      : word_(kTag.with(version_id("trace", import_hash))) {
    for (const auto& [key, field] : {std::pair(kSource, kPlace), {kHome, kFile}, {kChunks, kNames}}) {
      const auto found = attributes.find(key);
      if (found == attributes.end() || found->second.starts_with('-')) continue;  // The field stays 0.
      const std::string part = found->second.substr(0, found->second.find('.'));
      word_ |= field.with((version_id(part, import_hash) % field.most()) + 1);
    }
  }

  [[nodiscard]] std::uint64_t word() const { return word_; }
  [[nodiscard]] bool belongs_to(std::uint64_t import_hash) const {
    return kTag.of(word_) == kTag.cut(version_id("trace", import_hash));
  }
  // Whether the scan is known to be from another path, and not known to be from the same file.
  [[nodiscard]] bool is_from_elsewhere(const Trace& now) const {
    return differs(kPlace, now) && (kFile.of(word_) == 0 || differs(kFile, now));
  }
  [[nodiscard]] bool has_other_chunks(const Trace& now) const {
    return differs(kNames, now) && kNames.of(now.word_) != 0;
  }

 private:
  static constexpr WordField kTag{44, 20};
  static constexpr WordField kPlace{30, 14};
  static constexpr WordField kFile{16, 14};
  static constexpr WordField kNames{0, 16};

  [[nodiscard]] bool differs(const WordField& field, const Trace& now) const {
    return field.of(word_) != 0 && field.of(word_) != field.of(now.word_);
  }

  std::uint64_t word_;
};

// Whether the hash is of a slice, as in kImportSigns, and the word is the likeness of that slice's scan.
inline bool describes_slice(std::uint64_t word, std::uint64_t slice_hash) {
  return Likeness(word).belongs_to(~slice_hash);
}

// Whether the word is the likeness or the trace that goes with the hash.
inline bool describes_import(std::uint64_t word, std::uint64_t import_hash) {
  return Likeness(word).belongs_to(import_hash) || Trace(word).belongs_to(import_hash) ||
         describes_slice(word, import_hash);
}

// Takes a hash out of a list of former imports, with the words that belong to it.
inline void forget_import(std::vector<std::uint64_t>& list, std::uint64_t hash) {
  const auto last = std::ranges::find(list, hash);
  if (last == list.end()) return;
  auto first = last;
  while (first != list.begin() && describes_import(first[-1], *first)) --first;
  list.erase(first, last + 1);
}

}  // namespace microtome::catalog
