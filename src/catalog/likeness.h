// What a name remembers of a DICOM scan that it has lost, so that an importer can tell other series with the
// same UIDs from it. That is one word, which precedes the hash of the scan's import_id in `former_imports`.
// Earlier releases take it for one more hash, and it is too short to name a patient.
#pragma once

#include "catalog/record.h"

namespace microtome::catalog {

class Likeness {
 public:
  explicit Likeness(std::uint64_t word) : word_(word) {}
  Likeness(std::uint64_t import_hash, const ScanInfo& scan)
      : word_(kTag.with(version_id("likeness", import_hash)) | patient_of(scan.attributes, import_hash) |
              kDepth.with(scan.volume.dims[2] <= kDepth.most() ? scan.volume.dims[2] : 0) |
              kCrc.with(scan.voxels_crc32)) {}

  [[nodiscard]] std::uint64_t word() const { return word_; }
  [[nodiscard]] bool belongs_to(std::uint64_t import_hash) const {
    return kTag.of(word_) == kTag.cut(version_id("likeness", import_hash));
  }
  // The scan's planes, or 0 if they were too many to record.
  [[nodiscard]] std::size_t depth() const { return kDepth.of(word_); }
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
  struct Field {
    unsigned shift;
    unsigned bits;

    [[nodiscard]] std::uint64_t most() const { return (std::uint64_t{1} << bits) - 1; }
    [[nodiscard]] std::uint64_t cut(std::uint64_t value) const { return value & most(); }
    [[nodiscard]] std::uint64_t with(std::uint64_t value) const { return cut(value) << shift; }
    [[nodiscard]] std::uint64_t of(std::uint64_t word) const { return cut(word >> shift); }
  };
  static constexpr Field kTag{44, 20};
  static constexpr Field kPatient{28, 16};
  static constexpr Field kDepth{16, 12};
  static constexpr Field kCrc{0, 16};

  static std::uint64_t patient_of(const Attributes& attributes, std::uint64_t import_hash) {
    const auto found = attributes.find("pseudonym");
    if (found == attributes.end() || !is_generated(found->second)) return 0;
    return kPatient.with(version_id(found->second, import_hash));
  }

  std::uint64_t word_;
};

}  // namespace microtome::catalog
