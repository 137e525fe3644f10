#include "client/replacement.h"

#include <fmt/ranges.h>

#include <cmath>
#include <ranges>

#include "base/attributes.h"
#include "base/suv.h"
#include "catalog/added_by.h"
#include "catalog/name_taken.h"
#include "client/parts.h"
#include "client/patience.h"
#include "geometry/grid.h"
#include "geometry/pyramid.h"

namespace microtome::client {
namespace {

using Losses = std::vector<std::string>;

bool is_dicom(const Volume& volume) { return volume.source.starts_with("DICOM"); }

// Each of these copies from `old` what `volume` does not state, and returns what would otherwise be lost.

Losses keep_scaling(const Volume& old, const StatedDefaults& stated, Volume& volume) {
  Losses losses;
  if (!stated.slope && volume.slope == 1 && old.slope != 1) {
    losses.push_back(fmt::format("slope of {}", old.slope));
    volume.slope = old.slope;
  }
  if (!stated.intercept && volume.intercept == 0 && old.intercept != 0) {
    losses.push_back(fmt::format("intercept of {}", old.intercept));
    volume.intercept = old.intercept;
  }
  return losses;
}

Affine with_spacing(Affine affine, const std::optional<Vec3>& old_spacing, const Vec3& spacing) {
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const double side =
        old_spacing ? (*old_spacing)[axis] : std::hypot(affine[0][axis], affine[1][axis], affine[2][axis]);
    for (std::size_t row = 0; row < 3; ++row) affine[row][axis] *= spacing[axis] / side;
  }
  return affine;
}

Losses keep_grid(const Volume& old, Volume& volume) {
  if (volume.affine) return {};
  Losses losses;
  if (old.spacing_mm && !volume.spacing_mm) {
    losses.emplace_back("spacing");
    volume.spacing_mm = old.spacing_mm;
  }
  if (old.affine) {
    losses.emplace_back("affine");
    volume.affine =
        volume.spacing_mm ? with_spacing(*old.affine, old.spacing_mm, *volume.spacing_mm) : old.affine;
    volume.origin_mm.reset();
  } else if (old.origin_mm && !volume.origin_mm) {
    losses.emplace_back("origin");
    volume.origin_mm = old.origin_mm;
  }
  return losses;
}

// An affine that is stated again still leads to the same space.
Losses keep_space(const Volume& old, Volume& volume) {
  if (!old.space || volume.space) return {};
  volume.space = old.space;
  return volume.affine == old.affine ? Losses() : Losses{fmt::format("space \"{}\"", *old.space)};
}

// A uint32 array is taken for labels without the caller's word, so there the flag can also be gained unasked.
Losses keep_labels(const Volume& old, const StatedDefaults& stated, Volume& volume) {
  const bool both_wide = old.type == VoxelType::uint32 && volume.type == VoxelType::uint32;
  if (stated.labels || volume.labels == old.labels || !(old.labels || both_wide)) return {};
  volume.labels = old.labels;
  return {fmt::format("labels flag of {}", old.labels)};
}

// Most formats cannot say that their values are shown inverted.
Losses lost_polarity(const Volume& old, const Volume& volume) {
  const bool lost = old.inverted && !volume.inverted && !is_dicom(volume) && !volume.labels &&
                    volume.type != VoxelType::rgb8;
  return lost ? Losses{"inverted display"} : Losses();
}

// Another file may give the same ids to other things, so only an array inherits their names unasked.
Losses lost_label_table(const Volume& old, const Volume& volume) {
  const bool lost = volume.labels && volume.label_table.empty() && !old.label_table.empty();
  return lost ? Losses{"labels' names and colours"} : Losses();
}

// Those attributes that neither a DICOM file nor an import gave the scan, and that are not stated again.
Losses lost_tags(const Attributes& old, const Attributes& given, const Attributes& tags) {
  constexpr std::array<std::string_view, 13> kOfFiles{
      "modality",           "body_part",     "study_date", "series_date", "study_description",
      "series_description", "series_number", "study_uid",  "series_uid",  "frame_of_reference_uid",
      "patient_name",       "patient_id",    "pseudonym"};
  Losses losses;
  for (const auto& [key, value] : without_suv(old)) {
    if (!key.starts_with("import_") && key != catalog::kAddedBy && std::ranges::count(kOfFiles, key) == 0 &&
        !given.contains(key) && !tags.contains(key))
      losses.push_back("tag " + key);
  }
  return losses;
}

// Whether the ingest gives the `patient_key` that the current version's pseudonym came from. Only a node can
// tell.
Result<bool> names_same_patient(catalog::Directory& directory, const ScanInfo& given,
                                const IngestOptions& options) {
  const Attributes stated = MT_TRY(with_tags(given.attributes, options.tags));
  if (!stated.contains("patient_key")) return false;
  const ListOptions search{
      .prefix = given.name, .limit = 1, .where = {"patient_key=" + stated.at("patient_key")}};
  const ScanPage page =
      MT_TRY(patiently(options.stop, [&] { return directory.within({options.stop})->list(search); }));
  return !page.scans.empty() && page.scans.front().name == given.name;
}

// A file states its slope and intercept together. Any writer but DICOM's may give 1 and 0 without knowing.
StatedDefaults stated_by(const Volume& volume, const IngestOptions& options) {
  StatedDefaults stated = options.stated;
  if (!stated.attributes) return stated;
  const bool dicom = is_dicom(volume);
  const bool scaled = dicom || volume.slope != 1 || volume.intercept != 0;
  stated.labels |= dicom && options.metadata != Metadata::keep;
  stated.slope |= scaled;
  stated.intercept |= scaled;
  return stated;
}

}  // namespace

Result<ScanInfo> in_place_of(const ScanInfo& current, ScanInfo given, const IngestOptions& options,
                             bool same_patient) {
  if (options.metadata == Metadata::drop) return given;
  const bool keep = options.metadata == Metadata::keep;
  const Volume& old = current.volume;
  Volume& volume = given.volume;

  const StatedDefaults stated = stated_by(volume, options);
  const Losses scaling = keep_scaling(old, stated, volume);
  const Losses grid = keep_grid(old, volume);
  Losses all = scaling;
  const bool inherits = keep || !options.stated.attributes;
  for (const Losses& more :
       {grid, keep_space(old, volume), keep_labels(old, stated, volume),
        inherits ? Losses() : lost_polarity(old, volume), inherits ? Losses() : lost_label_table(old, volume),
        inherits ? Losses() : lost_tags(current.attributes, given.attributes, options.tags)})
    all.insert(all.end(), more.begin(), more.end());

  if (!keep && !all.empty()) {
    // Nothing in a file shows which kind of values it holds, and `keep` would scale real ones twice.
    const std::string_view caution =
        scaling.empty() ? ""
                        : ". Keep the scaling only for stored values, not for real ones as in a NRRD export";
    return fail(Code::invalid, "replacing {} would lose its {}; give --metadata keep or --metadata drop{}",
                dump(current.name), fmt::join(all, ", its "), caution);
  }
  if (!inherits) return given;
  // They may be real values already, which the old scaling would scale a second time.
  if (!scaling.empty() && volume.type != old.type) {
    return fail(Code::invalid,
                "{} holds {}, so its {} may not suit {}; state the scaling, or give --metadata drop",
                dump(current.name), type_name(old.type), fmt::join(scaling, " and "), type_name(volume.type));
  }
  // A crop moves the origin, and resampling changes the spacing.
  if (!grid.empty() && volume.dims != old.dims) {
    return fail(Code::invalid,
                "{} has {} voxels, so its {} may not suit {}; state the new {}, or give --metadata drop",
                dump(current.name), fmt::join(old.dims, " x "), fmt::join(grid, " and "),
                fmt::join(volume.dims, " x "), old.affine || old.origin_mm ? "affine" : "spacing");
  }

  const bool same_scaling = volume.slope == old.slope && volume.intercept == old.intercept;
  if (volume.labels == old.labels &&
      (keep ? volume.type != VoxelType::rgb8 : same_scaling && volume.type == old.type)) {
    if (!volume.unit) volume.unit = old.unit;
    if (!is_dicom(volume)) volume.inverted |= old.inverted;
    if (keep && same_scaling && !volume.window) volume.window = old.window;
  }
  if (volume.labels && volume.label_table.empty()) volume.label_table = old.label_table;
  Attributes inherited = without_suv(current.attributes);
  if (given.attributes.contains("patient_key") || options.tags.contains("patient_key")) {
    if (!same_patient) inherited = without_patient(std::move(inherited));
    inherited.erase("pseudonym");
  }
  // With its own attributes, `import` would take the new voxels for those of its files.
  for (const auto& attribute : inherited) {
    if (!attribute.first.starts_with("import_")) given.attributes.insert(attribute);
  }
  return given;
}

void note_what_file_states(const Volume& volume, IngestOptions& options) {
  options.stated.attributes = volume.source != "raw file";
}

Result<ScanInfo> Replacement::describe() {
  ScanInfo scan = given_;
  if (options_.replace && options_.metadata != Metadata::drop) {
    const auto current =
        patiently(options_.stop, [&] { return directory_.within({options_.stop})->open(given_.name); });
    if (!current && current.error().code != Code::not_found) return std::unexpected(current.error());
    seen_version_ = current ? current->info.version : 0;
    seen_attributes_ = current ? current->info.attributes : Attributes();
    if (current) {
      MT_TRY(check_version(current->info, options_.only_replace_version));
      const bool identified = without_patient(current->info.attributes) != current->info.attributes;
      const bool same_patient = identified && MT_TRY(names_same_patient(directory_, given_, options_));
      scan = MT_TRY(in_place_of(current->info, given_, options_, same_patient));
    }
  }
  MT_TRY(check_numbers(scan.volume));
  ScanInfo blank = geometry::with_levels(scan.volume);
  blank.name = given_.name;
  if (options_.copy_of) {
    blank.levels = options_.copy_of->levels;
    blank.volume.halved_axes = options_.copy_of->volume.halved_axes;
  }
  MT_TRY(geometry::check_shape(geometry::shape_of(blank)));
  blank.attributes = MT_TRY(with_tags(scan.attributes, options_.tags));
  described_ = blank.volume;
  return blank;
}

std::optional<std::uint64_t> Replacement::required_version() const {
  return options_.only_replace_version != 0 ? options_.only_replace_version : seen_version_;
}

std::optional<std::set<std::string>> Replacement::stated_keys(const Attributes& stored) const {
  const auto& seen = options_.tags_from ? options_.tags_from : seen_attributes_;
  if (!seen) return std::nullopt;
  Attributes stated;
  if (options_.tags_from || options_.metadata != Metadata::keep)
    std::ranges::set_symmetric_difference(stored, *seen, std::inserter(stated, stated.end()));
  if (options_.tags_from) {
    stated.erase("patient_key");  // It is never stored, so it always differs.
  } else {
    stated.insert(given_.attributes.begin(), given_.attributes.end());
    stated.insert(options_.tags.begin(), options_.tags.end());
  }
  if (!options_.copy_of)  // A mend keeps the scan's own SUV.
    for (const std::string_view key : kSuvKeys) stated.emplace(key, "");
  const auto keys = stated | std::views::keys;
  return std::set<std::string>(keys.begin(), keys.end());
}

Result<> Replacement::follow_rival(const Error& conflict, ScanInfo& stored) {
  if (!seen_version_ || options_.only_replace_version != 0) return std::unexpected(conflict);
  const auto version_before = seen_version_;
  const Json volume_before = described_;
  const ScanInfo now = MT_TRY(describe());
  // A name that was free may have been taken, and be free again.
  const bool was_taken = conflict.message == catalog::name_taken(given_.name).error().message;
  if (seen_version_ == version_before && !was_taken) return std::unexpected(conflict);
  // The levels that are stored depend on the spacing and the labels flag.
  if (Json(described_) != volume_before)
    return fail(Code::conflict, "{} got a version with other metadata during the ingest", dump(given_.name));
  stored.attributes = now.attributes;
  return {};
}

}  // namespace microtome::client
