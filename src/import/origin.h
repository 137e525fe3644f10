// Learning from a volume's files what it takes to know it again.
#pragma once

#include <mutex>

#include "formats/open.h"
#include "import/archive.h"
#include "import/provenance.h"

namespace microtome::import {

// What names a volume wherever its files are, and when its scan is gone.
struct LastingIds {
  std::string own;                   // A digest of its DICOM UIDs, or else of all its files' bytes.
  std::vector<std::string> earlier;  // Others that a scan of it may have had, as in release 0.6.
  std::string alone;                 // That of whichever volume was once alone in its series.
  std::string sampled;             // What release 0.6 made of a part of its bytes. Other files may share it.
  std::string chunks;              // As in Provenance.
  std::vector<std::string> signs;  // As in Candidate. The first is its own.
  std::vector<std::string> telling;  // Those of them that telling_signs_of gives.
  bool shared = false;               // Another volume of its series has the same `own`.

  void put_signs_in(Provenance& provenance) const {
    provenance.sign = signs.empty() ? "" : signs.front();
    provenance.second_sign = telling.size() < 2 ? "" : telling[1];
  }
};

// In all of these, `opened` holds a source, which was opened with `options`.
Result<LastingIds> lasting_ids(const Item& item, const formats::Opened& opened,
                               const formats::OpenOptions& options, const std::stop_token& stop);

// `path` is the item's, as the user knows it, and `root` is the folder that is imported.
Candidate candidate_of(const Path& root, const std::string& path, const Item& item,
                       const formats::Opened& opened, const formats::OpenOptions& options);

// These two use the source up.
Result<std::vector<std::uint32_t>> plane_crcs_of(Source& source, const std::stop_token& stop);
Result<> read_voxels(Candidate& candidate, const formats::Opened& opened, const formats::OpenOptions& options,
                     const std::stop_token& stop);

// The files of the volume's slices, in order. There are none if a file may hold several.
std::vector<Path> single_images(const Item& item, const formats::Opened& opened);

// Of the image's values when it is read by itself, so that no other slice and no option alters it.
std::optional<std::uint32_t> crc_of_image(const Path& file);

// The attributes that the files of just these slices state, if they give the scan's voxels when they are read
// by themselves.
Result<std::optional<Attributes>> slices_give(const ScanInfo& scan, const std::set<std::string>& marks,
                                              const Item& item, const formats::Opened& opened,
                                              formats::OpenOptions options, const std::stop_token& stop);

// The places of a survey's items, which tell a second file with the same bytes from one that has moved.
// Thread-safe.
class Places {
 public:
  explicit Places(const Contents& contents);

  // Whether some item would have that Provenance::place, if it were opened as this one was.
  bool contains(const std::string& place, const Item& item, const formats::Opened& opened,
                const formats::OpenOptions& options);
  // Whether some item would have that Home::file, for the same volume within it as the candidate's.
  bool has_file(const std::string& file, const Candidate& candidate);

 private:
  std::vector<std::string> paths_;
  std::vector<std::uint64_t> identities_;  // Of those, once they are needed.
  std::mutex mutex_;
  std::map<std::string, std::set<std::string>> by_choice_;
};

}  // namespace microtome::import
