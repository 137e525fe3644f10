// How an import knows a volume again. All that it needs is in three attributes of the stored scan, so it
// keeps no state of its own that could be lost or fall out of step.
#pragma once

#include "formats/open.h"
#include "import/archive.h"

namespace microtome::import {

// What names a volume wherever its files are, and when its scan is gone: a digest of its DICOM UIDs, or else
// of its files' bytes. The first is the one to store. A second is what it had while it was alone in its
// series.
Result<std::vector<std::string>> lasting_ids(const formats::Opened& opened,
                                             const formats::OpenOptions& options);

// Whether an imported scan's geometry or labels flag is no longer the one that its files gave.
bool was_corrected(const ScanInfo& scan);

class Origin {
 public:
  // `opened` holds a source, which was opened with `options`. `path` is the item's, as the user knows it.
  Origin(const std::string& path, const Item& item, const formats::Opened& opened,
         const formats::OpenOptions& options);

  // The attributes to store with it, besides its id.
  [[nodiscard]] Attributes tags() const;
  // A filter that finds every scan that may have come from it.
  [[nodiscard]] std::string filter(const Attributes& attributes) const;

  // The scan was read from these very files.
  [[nodiscard]] bool unchanged_since(const ScanInfo& scan) const;
  // The scan was read from files with the same shape, scaling and geometry.
  [[nodiscard]] bool described_like(const ScanInfo& scan) const;

  enum class Overlap : std::uint8_t {
    none,
    part,  // The scan came from here, and has slices that the files now lack.
    all,   // The files are a later state of the scan.
  };
  [[nodiscard]] Overlap overlap(const ScanInfo& scan) const;

 private:
  std::string place_;               // Stands for the path and the choice of volume.
  std::vector<std::string> marks_;  // One for each slice's DICOM image, or else only the place.
  std::string stamp_;
  std::string description_;
  std::uint32_t frames_ = 1;
  std::uint32_t depth_ = UINT32_MAX;  // A deeper scan has slices that are not here.
};

}  // namespace microtome::import
