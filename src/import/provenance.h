// How an import knows a volume again. All that it needs is in the `import_` attributes of the stored scan, so
// it keeps no state of its own that could be lost or fall out of step. Nothing here touches a file or a node.
#pragma once

#include <set>

#include "base/frame_info.h"
#include "microtome/scan.h"

namespace microtome::import {

// A digest in hex, and the same in every release.
std::string mark_of(std::string_view text, std::uint64_t seed = 0);

// Where a scan came from. A scan that `ingest` stored has none of this.
struct Provenance {
  std::string place{};  // Stands for the path and the choice of volume.
  std::string first{};  // These two are the marks of its end slices, or else the place.
  std::string last{};
  std::string stamp{};        // Of its files' paths, sizes and times.
  std::string description{};  // Of the shape, scaling, grid and flags that the files gave.

  // Release 0.6 did not record the rest.
  std::string frame{};        // Stands for the origin, space and unit.
  std::string attributes{};   // Stands for those of the files, without the patient's.
  std::string arrangement{};  // --order and --depth.
  std::uint32_t slices = 0;   // That the files held, before any gap was filled. 0 for a single file.
  std::optional<bool> had_patient{};
  bool spacing_given = false;  // With --spacing.

  // Releases up to 0.7.0 did not record the rest.
  std::string slice_sum{};                      // If it may have been resampled. See slice_sum.h.
  std::string chunks{};                         // Stands for the names of its chunks' files.
  std::optional<std::uint32_t> voxels_crc32{};  // Of what the import stored, unless it is DICOM.
  // What tells a file that has moved from a copy of it. DICOM has none of this.
  struct Home {
    std::string file{};        // Stands for the file or folder itself, and outlasts a move on its disk.
    std::string root{};        // The same for the folder that was imported.
    std::string first_name{};  // As `first` and `last`, but of the slices' names within that `file`.
    std::string last_name{};
    std::string place{};  // Where that file is, if Provenance::place is now that of what may be a copy.

    bool operator==(const Home&) const = default;
  } home{};

  // Releases up to 0.7.1 did not record the rest. A copy on another disk shares these three with its
  // original.
  std::string sign{};  // Stands for the bytes of one of a folder's slices. See signs.h.
  std::string second_sign{};
  std::string named{};  // Stands for the name that its files would have been given where they were last seen.
  std::string copy{};   // As Home::file, of what is at `place`, if that may be a copy.

  [[nodiscard]] bool is_same_file(const Provenance& other) const {
    return !home.file.empty() && home.file == other.home.file;
  }
  // Whether `now` is of the scan's own file, or of the copy that it has followed.
  [[nodiscard]] bool has_seen(const Provenance& now) const {
    return is_same_file(now) || (!copy.empty() && copy == now.home.file);
  }
  // The place whose changes are the scan's own.
  [[nodiscard]] const std::string& own_place() const { return home.place.empty() ? place : home.place; }

  static Provenance of(const ScanInfo& scan);
  // Sets the fields that follow from what the files state.
  void describe(const Volume& volume, const Attributes& stated);
  [[nodiscard]] Attributes tags() const;
};

Attributes without_provenance(Attributes attributes);

// Leaves out catalog::kImportSigns if a scan with these attributes has no room for it.
Attributes fitted(Attributes tags, const Attributes& attributes = {});

// A volume in the archive.
struct Candidate {
  Provenance provenance{};
  Volume volume{};
  Attributes attributes{};           // With the import's tags.
  Attributes tags{};                 // The import's.
  std::vector<std::string> marks{};  // One for each slice's DICOM image or file, or else only the place.
  std::vector<std::string> names{};  // The same as in Home::first_name, if there is a Home::file.
  bool plain = true;                 // No option overrules what its files state.
  std::string id{};                  // As LastingIds::own, once that is known.
  bool id_is_of_bytes = false;
  std::vector<std::string> signs{};  // Those that Provenance::sign may have been before it grew.
  std::string within_file{};         // What Home::file stands for beside the file itself.

  // These two are empty until its voxels have been read. The planes are in raw order, frame after frame.
  std::vector<std::uint32_t> plane_crcs{};
  std::set<std::string> earlier_stamps{};  // What Provenance::stamp was before its latest files arrived.
  bool restated = false;                   // Its earlier files may state other attributes now.

  [[nodiscard]] bool is_dicom() const { return attributes.contains("series_uid"); }
  // As ScanInfo::voxels_crc32.
  [[nodiscard]] std::uint32_t crc() const;
  // The same for every run of so many planes.
  [[nodiscard]] std::vector<std::uint32_t> crcs_of_runs(std::size_t depth) const;
  // Whether all its planes are alike. Such voxels say nothing of whose they are.
  [[nodiscard]] bool is_blank() const;
  // Whether so many planes from `z` on are not all alike.
  [[nodiscard]] bool varies(std::size_t z, std::size_t depth) const;
  [[nodiscard]] bool is_zero() const;
};

// Whose a scan is, compared with a candidate. Only the catalog can compare a Patient ID with a pseudonym.
enum class Patient : std::uint8_t { same, other, unknown };

// What a candidate is to a scan. Of several scans, the one whose relation comes first decides.
enum class Relation : std::uint8_t {
  other_patient,  // It has the scan's voxels, under another patient. No other scan makes up for that.
  same,
  unread,  // Only its voxels can tell.
  grown,   // It has all of the scan's slices, and more.
  // More conflicts.
  read_otherwise,  // It has the scan's files, and other options.
  corrected,       // It has changed, and so has the scan's geometry or labels flag.
  redescribed,     // It has the scan's voxels and perhaps more, with another geometry or other attributes.
  lacking,         // It has some of the scan's slices, and no others.
  overlapping,     // It has some of the scan's slices, and others beyond them.
  changed,         // It has the scan's path or UIDs, and other voxels.
  other,
};

// Whether an imported scan's geometry or labels flag is no longer the one that its files gave.
bool was_corrected(const ScanInfo& scan);

// Whether the scan cannot have been read from such files, whatever its attributes say. A program that makes
// one scan from another may pass those on.
bool is_derived(const Candidate& candidate, const ScanInfo& scan);

// Whether these are known to be the attributes that the scan's files stated.
bool states_the_same(const Attributes& stated, const ScanInfo& scan);

// Whether the candidate lacks an order, spacing or labels flag that options gave the scan.
bool drops_options(const Candidate& candidate, const ScanInfo& scan);

// The marks of the slices that the scan was probably made of, if the candidate has those and more.
std::optional<std::set<std::string>> earlier_slices(const Candidate& candidate, const ScanInfo& scan);

// With `strict` nothing is `same` on trust, since the files are to be deleted.
Relation compare(const Candidate& candidate, const ScanInfo& scan, Patient patient, bool strict);

}  // namespace microtome::import
