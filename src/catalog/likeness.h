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
      : word_((tag_of(import_hash) << (2 * kBits)) | (patient_of(scan.attributes, import_hash) << kBits) |
              (scan.voxels_crc32 & kMask)) {}

  [[nodiscard]] std::uint64_t word() const { return word_; }
  [[nodiscard]] bool belongs_to(std::uint64_t import_hash) const {
    return word_ >> (2 * kBits) == tag_of(import_hash);
  }
  [[nodiscard]] bool has_voxels(std::uint32_t crc) const { return (word_ & kMask) == (crc & kMask); }
  // Whether both have a pseudonym that the catalog made, and those differ.
  [[nodiscard]] bool is_of_other_patient(const Attributes& attributes, std::uint64_t import_hash) const {
    const std::uint64_t own = (word_ >> kBits) & kMask;
    const std::uint64_t other = patient_of(attributes, import_hash);
    return own != 0 && other != 0 && own != other;
  }

  // Whether the catalog could have made it, and it is no user's own word.
  static bool is_generated(std::string_view pseudonym) {
    return pseudonym.size() == 20 &&
           pseudonym.find_first_not_of("0123456789abcdef") == std::string_view::npos;
  }

 private:
  static constexpr unsigned kBits = 20;
  static constexpr std::uint64_t kMask = (1U << kBits) - 1;

  static std::uint64_t tag_of(std::uint64_t import_hash) {
    return version_id("likeness", import_hash) >> (2 * kBits);
  }
  static std::uint64_t patient_of(const Attributes& attributes, std::uint64_t import_hash) {
    const auto found = attributes.find("pseudonym");
    if (found == attributes.end() || !is_generated(found->second)) return 0;
    return version_id(found->second, import_hash) & kMask;
  }

  std::uint64_t word_;
};

}  // namespace microtome::catalog
