// Finding the scan that holds one volume of an archive, or storing the volume if none does or did.
#pragma once

#include "catalog/likeness.h"
#include "import/importer.h"
#include "import/origin.h"

namespace microtome::import {

// For one attempt. `opened` holds a source, which was opened with `options`.
class Filing {
 public:
  // `path` is the item's, as the user knows it. A new scan is named by `own_path`, which differs if the
  // item's first zip file has none of this volume. `taken` names the scans that hold the item's other
  // volumes. For `strict`, see `compare`.
  Filing(const Cluster& cluster, const Settings& settings, const std::string& path, std::string own_path,
         const Item& item, const formats::OpenOptions& options, formats::Opened& opened,
         const std::set<std::string>& taken, bool strict);

  // Call these in turn, until one gives an outcome. The first reads no voxels, and only the last stores any.
  Result<std::optional<Outcome>> find_unchanged();
  Result<std::optional<Outcome>> find_copy();
  // With `beside_removed`, another volume of the series is known to be the one that was once alone in it.
  Result<Outcome> store(const TransferOptions& transfer, bool beside_removed);

  // After find_copy: whether there are scans of its DICOM series, and it has nothing of theirs.
  [[nodiscard]] bool is_apart_from_its_series() const {
    return candidate_.is_dicom() && !kin_.empty() && kin_[0].relation == Relation::other;
  }
  // Its id, if it may be where the files of the only scan with its bytes have gone.
  [[nodiscard]] const std::string& stray_id() const { return stray_id_; }
  // The id of the scan that it would replace with other voxels, unless it is that scan's very file.
  [[nodiscard]] std::string displaced_id() const;
  void spare_displaced();

 private:
  static constexpr std::size_t kIdInName = 8;

  // A scan that may have come from the volume.
  struct Kin {
    ScanInfo scan;
    Relation relation = Relation::other;
  };

  // A scan that had some id, and was removed or replaced.
  struct Former {
    std::string name;
    std::optional<catalog::Likeness> likeness;
    bool other_patient = false;
    std::optional<catalog::Likeness> ends{};
    bool maybe_twin = false;  // It had these bytes, but from another file and path, under another name.
  };

  static Outcome held_by(const ScanInfo& scan, Outcome::Kind kind, bool verified);
  Result<std::optional<ScanInfo>> find_scan(const std::string& name);
  Result<> add_kin(const std::string& filter);
  Result<> note_if_stray(const ScanInfo& twin);
  Result<> drop_twins();
  [[nodiscard]] bool has_moved(const Provenance& was) const;
  [[nodiscard]] bool is_in_place(const Provenance& was) const;
  [[nodiscard]] bool is_in_survey(const Provenance& was) const;
  [[nodiscard]] bool may_continue(const ScanInfo& scan) const;
  Result<> add_shorter_copy();
  void note_if_stranded(const ScanInfo& scan);
  [[nodiscard]] std::optional<std::string> note_on_other_file() const;
  Result<> complete_record(const ScanInfo& scan);
  // These two are for the volume as it is, or else as it was when it gave the `earlier` scan.
  [[nodiscard]] std::string name_below(const Path& root, const ScanInfo* earlier) const;
  [[nodiscard]] std::string plain_name(const ScanInfo* earlier = nullptr) const {
    return name_below(settings_.root, earlier);
  }
  [[nodiscard]] std::set<std::string> names_below_any_root() const;
  Result<Patient> patient_of(const ScanInfo& scan);
  Result<Relation> relation_to(const ScanInfo& scan);
  Result<> read();
  Result<Outcome> adopt(const ScanInfo& scan);
  Result<> choose_id();
  Result<std::vector<std::string>> plane_ids(const ScanInfo* beyond = nullptr);
  Result<Outcome> skip_removed(const std::string& name);
  Result<> check_sole_heir();
  Result<std::optional<Former>> find_former(const std::string& id);
  Result<bool> is_lost(const std::string& id, const std::string& name);
  Result<std::optional<Former>> nearest_former(const std::string& id, const Json& traces);
  Result<Outcome> skip_as_sibling(const Former& former);
  Result<bool> resembles(const Former& former);
  Result<bool> is_anothers(const Former& former);
  Result<bool> may_share_images(const Former& former);
  Result<bool> has_an_end_of(const Former& former);
  Result<> check_revives_nothing(const ScanInfo& heir);
  Result<> check_has_no_former_slices(const std::string& new_name);
  Result<bool> has_slices_of(const std::string& former, catalog::Likeness likeness, const std::string& sign);
  [[nodiscard]] Attributes end_images() const;
  Result<std::optional<std::string>> former_name(const std::string& id);
  Result<std::optional<std::string>> former_name();
  [[nodiscard]] bool is_another_zip(const ScanInfo& scan) const;
  [[nodiscard]] bool replaces(const Kin& kin) const;
  [[nodiscard]] Result<> check_no_conflict(const Kin& kin) const;
  Result<Outcome> store_anew(const TransferOptions& transfer, const std::optional<Former>& twin);
  Result<Outcome> ingest(const std::string& name, const ScanInfo* earlier, const TransferOptions& transfer);

  const Cluster& cluster_;
  const Settings& settings_;
  const std::string own_path_;
  const Item& item_;
  const formats::OpenOptions& options_;
  formats::Opened& opened_;
  const std::set<std::string>& taken_;
  const bool strict_;
  Candidate candidate_;
  LastingIds ids_;
  bool beside_removed_ = false;
  std::string stray_id_;
  std::vector<std::string> notes_on_copies_;  // For a new scan, which may be a changed copy of others.
  std::vector<Kin> kin_;                      // The nearest comes first, once all have been compared.
  std::set<std::string> live_ids_;            // Of all the scans that were listed.
};

}  // namespace microtome::import
