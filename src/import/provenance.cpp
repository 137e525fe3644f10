#include "import/provenance.h"

#include <zlib.h>

#include "base/attributes.h"
#include "base/json.h"
#include "base/suv.h"
#include "catalog/edits.h"
#include "catalog/likeness.h"
#include "formats/text.h"
#include "import/slice_sum.h"

namespace microtome::import {
namespace {

constexpr const char* kSource = catalog::Trace::kSource;  // PLACE.FIRST.LAST
constexpr const char* kStamp = "import_stamp";            // STAMP.DESCRIPTION.VOXELS_CRC32
constexpr const char* kFacts = "import_facts";  // FRAME.ATTRIBUTES.SLICES.HAD_PATIENT.SPACING.ARRANGEMENT
constexpr const char* kHome = catalog::Trace::kHome;  // FILE.ROOT.FIRST_NAME.LAST_NAME.PLACE
constexpr const char* kSlices = "import_slices";
constexpr const char* kChunks = catalog::Trace::kChunks;
constexpr const char* kSigns = catalog::kImportSigns;  // SIGN.SECOND_SIGN.NAMED.COPY
constexpr std::string_view kNone = "-";                // Stands for an empty part.

std::string description_of(const Volume& volume) {
  Json facts = Json::array({volume.dims, volume.type, volume.slope, volume.intercept, volume.affine,
                            volume.spacing_mm, volume.labels, volume.inverted});
  if (volume.frames() > 1) facts.push_back({volume.time_points, volume.channels});
  return mark_of(dump(facts));
}

std::string frame_of(const Volume& volume) {
  return mark_of(dump(Json::array({volume.origin_mm, volume.space, volume.unit})));
}

std::string_view value_of(const Attributes& attributes, const std::string& key) {
  const auto found = attributes.find(key);
  return found == attributes.end() ? std::string_view() : found->second;
}

z_off_t plane_bytes(const Volume& volume) {
  return static_cast<z_off_t>(voxel_bytes(volume.type) * volume.dims[0] * volume.dims[1]);
}

// The CRC of a plane whose bytes are all `byte`.
std::uint32_t crc_of_flat_plane(const Volume& volume, Bytef byte) {
  const std::vector<Bytef> bytes(plane_bytes(volume), byte);
  return crc32_z(0, bytes.data(), bytes.size());
}

// Entry n is the CRC of the first n planes.
std::vector<std::uint32_t> running_crcs(const Candidate& candidate) {
  std::vector<std::uint32_t> crcs{0};
  for (const std::uint32_t plane : candidate.plane_crcs)
    crcs.push_back(crc32_combine(crcs.back(), plane, plane_bytes(candidate.volume)));
  return crcs;
}

// A scan's provenance, with the marks that its end slices have where the candidate is, if that is its own
// file.
Provenance as_seen_by(const Candidate& candidate, const ScanInfo& scan) {
  Provenance was = Provenance::of(scan);
  const Provenance& now = candidate.provenance;
  if (was.place == now.place) return was;
  if (now.slices == 0 && was.home.place == now.place) was.first = was.last = now.place;
  if (!was.is_same_file(now)) return was;
  for (std::size_t z = 0; z < candidate.names.size(); ++z) {
    if (candidate.names[z] == was.home.first_name) was.first = candidate.marks[z];
    if (candidate.names[z] == was.home.last_name) was.last = candidate.marks[z];
  }
  return was;
}

class Comparison {
 public:
  Comparison(const Candidate& candidate, const ScanInfo& scan, Patient patient, bool strict)
      : candidate_(candidate),
        scan_(scan),
        now_(candidate.provenance),
        was_(as_seen_by(candidate, scan)),
        patient_(patient),
        strict_(strict) {}

  [[nodiscard]] Relation relation() const {
    const bool related = same_files() || has(was_.first) || has(was_.last) || lies_inside() || extends_it();
    const bool same_shape =
        same_size(candidate_.volume, scan_.volume) && candidate_.volume.type == scan_.volume.type;
    if (!related && !(same_shape && agree_on("study_uid") && agree_on("series_uid"))) return Relation::other;
    const bool same_options = was_.description == now_.description && was_.arrangement == now_.arrangement;
    // Ids and stamps are the same for the first time point or channel as for all.
    const bool more_frames = candidate_.volume.frames() > scan_.volume.frames();
    if (!strict_ && same_files() && !more_frames && (candidate_.plain || same_options)) return Relation::same;
    if (candidate_.plane_crcs.empty()) return Relation::unread;

    const bool same_voxels = same_shape && candidate_.crc() == scan_.voxels_crc32;
    if (same_voxels && is_anothers()) return Relation::other_patient;
    if (same_voxels && same_geometry())
      return same_attributes() && same_suv() ? Relation::same : Relation::redescribed;
    if (!related) return Relation::other;
    if (same_files() && !(more_frames && has_its_planes())) return Relation::read_otherwise;
    if (same_voxels) return unless_corrected(Relation::redescribed);
    return of_other_voxels();
  }

 private:
  [[nodiscard]] Relation of_other_voxels() const {
    const bool in_planes = has_its_planes();
    const bool in_voxels = in_planes || has_its_planes_apart();
    if (!in_voxels && is_derived(candidate_, scan_)) return Relation::other;
    if (in_voxels || has_its_files()) {
      if (is_anothers()) return Relation::other_patient;
      if (was_corrected()) return Relation::corrected;
      if (!is_read_alike(in_planes)) return Relation::read_otherwise;
      // If the earlier files state what they did, any difference comes from the new ones or from a user.
      return same_attributes() || (has_its_files() && !candidate_.restated) ? Relation::grown
                                                                            : Relation::redescribed;
    }
    if (patient_ == Patient::other) return Relation::other;
    if (lies_inside()) return Relation::lacking;
    if (!has(was_.first)) return now_.last == was_.last ? Relation::lacking : Relation::overlapping;
    if (!has(was_.last)) return now_.first == was_.first ? Relation::lacking : Relation::overlapping;
    if (candidate_.volume.frames() < scan_.volume.frames()) return Relation::lacking;
    if (now_.slices > 0 && (now_.slices < was_.slices || candidate_.volume.dims[2] < scan_.volume.dims[2]))
      return Relation::lacking;
    return Relation::changed;
  }

  [[nodiscard]] bool has(const std::string& mark) const {
    return std::ranges::count(candidate_.marks, mark) > 0;
  }

  [[nodiscard]] bool agree_on(const std::string& key) const {
    return value_of(candidate_.attributes, key) == value_of(scan_.attributes, key);
  }

  [[nodiscard]] bool same_id() const {
    return !candidate_.id.empty() && candidate_.id == value_of(scan_.attributes, catalog::kImportId);
  }

  [[nodiscard]] bool same_files() const {
    // Where some chunks are absent, the same bytes may lie in other places.
    const bool same_chunks =
        was_.chunks == now_.chunks ||
        (was_.chunks.empty() && !candidate_.plane_crcs.empty() && candidate_.crc() == scan_.voxels_crc32);
    return was_.stamp == now_.stamp || (candidate_.id_is_of_bytes && same_id() && same_chunks);
  }

  // A folder on another disk shares no mark with the scan, but may have its slices and more.
  [[nodiscard]] bool extends_it() const {
    return std::ranges::count(candidate_.signs, was_.sign) > 0 &&
           planes_in(candidate_.volume) > planes_in(scan_.volume) &&
           (candidate_.plane_crcs.empty() || has_its_planes());
  }

  // Whether it has one of the scan's two remembered pictures. A scan with only one may have none but blank
  // ones. Even one of two may be black or white, as anybody's may, so a volume with such a plane needs both.
  [[nodiscard]] bool has_a_sign() const {
    const auto shared = std::ranges::count_if(candidate_.signs, [&](const std::string& sign) {
      return sign == was_.sign || sign == was_.second_sign;
    });
    const auto has_plane_of = [&](Bytef byte) {
      return std::ranges::count(candidate_.plane_crcs, crc_of_flat_plane(candidate_.volume, byte)) > 0;
    };
    return !was_.second_sign.empty() &&
           (shared > 1 || (shared == 1 && !has_plane_of(0) && !has_plane_of(0xff)));
  }

  // A series that has lost both of its ends has neither mark, but lies between them. Pictures have no
  // positions, so their path and their bytes must show that.
  [[nodiscard]] bool lies_inside() const {
    if (now_.place == was_.place && now_.slices < was_.slices && !has(was_.first) && !has(was_.last) &&
        has_a_sign())
      return true;
    const std::optional<Affine>& own = candidate_.volume.affine;
    const std::optional<Affine>& whole = scan_.volume.affine;
    if (!same_id() || !own || !whole) return false;
    const auto depth_in_scan = [&own = *own, &whole = *whole](double z) {
      double along = 0;
      double step = 0;
      for (std::size_t row = 0; row < 3; ++row) {
        along += (own[row][3] + (z * own[row][2]) - whole[row][3]) * whole[row][2];
        step += whole[row][2] * whole[row][2];
      }
      return along / step;
    };
    return depth_in_scan(0) > 0.5 &&
           depth_in_scan(candidate_.volume.dims[2] - 1) < scan_.volume.dims[2] - 1.5;
  }

  [[nodiscard]] bool was_corrected() const { return import::was_corrected(scan_); }

  [[nodiscard]] Relation unless_corrected(Relation relation) const {
    return was_corrected() ? Relation::corrected : relation;
  }

  // If the files are as they were, a user has named another patient. But release 0.6 could itself store files
  // under another patient.
  [[nodiscard]] bool is_anothers() const {
    if (same_files() && was_.had_patient.has_value()) return false;
    return patient_ == Patient::other || (strict_ && patient_ == Patient::unknown);
  }

  // The scan may have been corrected since, so what its files gave counts as well as what it has.
  [[nodiscard]] bool same_geometry() const {
    const std::string frame = frame_of(scan_.volume);
    return (was_.description == now_.description &&
            (was_.frame.empty() ? frame : was_.frame) == now_.frame) ||
           (description_of(scan_.volume) == now_.description && frame == now_.frame);
  }

  // The same for attributes. Where those of the files were not recorded, a difference may be a user's tag.
  [[nodiscard]] bool same_attributes() const {
    if (same_files()) return true;
    const bool as_they_were = was_.attributes.empty() ? !strict_ : was_.attributes == now_.attributes;
    return std::ranges::all_of(candidate_.attributes, [&](const auto& attribute) {
      const std::string& key = attribute.first;
      if (agree_on(key) || is_suv_key(key)) return true;
      if (key.starts_with("patient")) return !scan_.attributes.contains(key);
      return as_they_were || candidate_.tags.contains(key);
    });
  }

  // A series is sent again when its weight or dose has been corrected.
  [[nodiscard]] bool same_suv() const {
    return same_files() || agree_on(kSuvFactor) || without_suv(scan_.attributes) == scan_.attributes;
  }

  // Whether a run of the planes has the scan's checksum. Blank planes say nothing of whose they are.
  [[nodiscard]] bool has_its_planes() const {
    const Volume& volume = candidate_.volume;
    const std::uint32_t width = scan_.volume.dims[0];
    const std::uint32_t height = scan_.volume.dims[1];
    const std::uint64_t depth = planes_in(scan_.volume);
    if (volume.type != scan_.volume.type || volume.dims[0] != width || volume.dims[1] != height) return false;
    const std::vector<std::uint32_t> crcs = candidate_.crcs_of_runs(depth);
    for (std::size_t z = 0; z < crcs.size(); ++z) {
      if (crcs[z] != scan_.voxels_crc32) continue;
      return candidate_.varies(z, depth) || (candidate_.is_dicom() && has(was_.first) && has(was_.last));
    }
    return false;
  }

  // The first pass of an interleaved series has every second or third slice of the whole.
  [[nodiscard]] bool has_its_planes_apart() const {
    const auto& [now, marks] = std::tie(candidate_.volume, candidate_.marks);
    const Volume& was = scan_.volume;
    const std::size_t first = std::ranges::find(marks, was_.first) - marks.begin();
    const std::size_t last = std::ranges::find(marks, was_.last) - marks.begin();
    const std::size_t steps = was.dims[2] - 1;
    if (marks.size() != now.dims[2] || first >= last || last == marks.size() || steps == 0 ||
        (last - first) % steps != 0)
      return false;
    std::uint32_t crc = 0;
    for (std::size_t z = first; z <= last; z += (last - first) / steps)
      crc = crc32_combine(crc, candidate_.plane_crcs[z], plane_bytes(now));
    return crc == scan_.voxels_crc32 && last - first > steps && now.slope == was.slope &&
           now.intercept == was.intercept && candidate_.is_dicom();
  }

  // New slices change the earlier planes if they fill a gap, or bring another scaling. Without an affine or a
  // record of the options, the slices might now be in reverse.
  [[nodiscard]] bool has_its_files() const {
    return candidate_.earlier_stamps.contains(was_.stamp) &&
           (was_.frame.empty() ? scan_.volume.affine.has_value() : was_.arrangement == now_.arrangement);
  }

  [[nodiscard]] bool is_read_alike(bool same_planes) const {
    constexpr double kSlack = 0.02;  // A spacing is a mean of rounded positions.
    const Volume& now = candidate_.volume;
    const Volume& was = scan_.volume;
    for (std::size_t axis = 0; was.spacing_mm && axis < (same_planes ? 3U : 2U); ++axis) {
      if (!now.spacing_mm || std::abs(((*now.spacing_mm)[axis] / (*was.spacing_mm)[axis]) - 1) > kSlack)
        return false;
    }
    return now.labels == was.labels && (now.affine || !was.affine) &&
           (!same_planes || (now.slope == was.slope && now.intercept == was.intercept));
  }

  const Candidate& candidate_;
  const ScanInfo& scan_;
  const Provenance& now_;
  const Provenance was_;
  const Patient patient_;
  const bool strict_;
};

}  // namespace

std::string mark_of(std::string_view text, std::uint64_t seed) {
  return fmt::format("{:016x}", catalog::version_id(text, seed));
}

Provenance Provenance::of(const ScanInfo& scan) {
  const auto part = [&](const char* key, std::size_t index) {
    const std::vector<std::string_view> parts = formats::split(value_of(scan.attributes, key), ".");
    return std::string(index < parts.size() && parts[index] != kNone ? parts[index] : "");
  };
  return {.place = part(kSource, 0),
          .first = part(kSource, 1),
          .last = part(kSource, 2),
          .stamp = part(kStamp, 0),
          .description = part(kStamp, 1),
          .frame = part(kFacts, 0),
          .attributes = part(kFacts, 1),
          .arrangement = part(kFacts, 5),
          .slices = formats::parse_number<std::uint32_t>(part(kFacts, 2)).value_or(0),
          .had_patient = part(kFacts, 3).empty() ? std::nullopt : std::optional(part(kFacts, 3) == "1"),
          .spacing_given = part(kFacts, 4) == "1",
          .slice_sum = part(kSlices, 0),
          .chunks = part(kChunks, 0),
          .voxels_crc32 = formats::parse_number<std::uint32_t>(part(kStamp, 2)),
          .home = {part(kHome, 0), part(kHome, 1), part(kHome, 2), part(kHome, 3), part(kHome, 4)},
          .sign = part(kSigns, 0),
          .second_sign = part(kSigns, 1),
          .named = part(kSigns, 2),
          .copy = part(kSigns, 3)};
}

// No digest covers the patient, since anyone who guessed an id could check it against that. Nor does
// one cover the SUV, which releases up to 0.7.2 did not read.
void Provenance::describe(const Volume& volume, const Attributes& stated) {
  description = description_of(volume);
  frame = frame_of(volume);
  attributes = mark_of(dump(Json(without_suv(without_patient(stated))))).substr(0, 8);
  had_patient = stated.contains("patient_key");
}

Attributes Provenance::tags() const {
  Attributes all{{kSource, fmt::format("{}.{}.{}", place, first, last)},
                 {kStamp, fmt::format("{}.{}", stamp, description)}};
  if (voxels_crc32) all[kStamp] += fmt::format(".{}", *voxels_crc32);
  if (had_patient)
    all[kFacts] = fmt::format("{}.{}.{}.{:d}.{:d}.{}", frame, attributes, slices, *had_patient, spacing_given,
                              arrangement);
  if (!slice_sum.empty()) all[kSlices] = slice_sum;
  if (!chunks.empty()) all[kChunks] = chunks;
  const auto add_any = [&](const char* key, std::initializer_list<std::string_view> parts) {
    if (std::ranges::all_of(parts, &std::string_view::empty)) return;
    for (const std::string_view part : parts)
      all[key] += fmt::format("{}{}", all[key].empty() ? "" : ".", part.empty() ? kNone : part);
  };
  add_any(kHome, {home.file, home.root, home.first_name, home.last_name, home.place});
  add_any(kSigns, {sign, second_sign, named, copy});
  return all;
}

Attributes without_provenance(Attributes attributes) {
  for (const char* key : {kSource, kStamp, kFacts, kHome, kSlices, kChunks, kSigns, catalog::kImportEnds})
    attributes.erase(key);
  return attributes;
}

Attributes fitted(Attributes tags, const Attributes& attributes) {
  if (!with_tags(attributes, tags)) tags.erase(kSigns);
  return tags;
}

std::uint32_t Candidate::crc() const { return running_crcs(*this).back(); }

// Combining with the CRC of the planes before a run takes those off again.
std::vector<std::uint32_t> Candidate::crcs_of_runs(std::size_t depth) const {
  const std::vector<std::uint32_t> running = running_crcs(*this);
  std::vector<std::uint32_t> crcs;
  for (std::size_t z = 0; z + depth < running.size(); ++z)
    crcs.push_back(
        crc32_combine(running[z], running[z + depth], plane_bytes(volume) * static_cast<z_off_t>(depth)));
  return crcs;
}

bool Candidate::is_blank() const { return !varies(0, plane_crcs.size()); }

bool Candidate::varies(std::size_t z, std::size_t depth) const {
  const auto run = std::span(plane_crcs).subspan(z, depth);
  return std::ranges::adjacent_find(run, std::not_equal_to()) != run.end();
}

bool Candidate::is_zero() const { return is_blank() && plane_crcs.front() == crc_of_flat_plane(volume, 0); }

bool was_corrected(const ScanInfo& scan) {
  const Provenance was = Provenance::of(scan);
  return was.description != description_of(scan.volume) ||
         (!was.frame.empty() && was.frame != frame_of(scan.volume));
}

bool is_derived(const Candidate& candidate, const ScanInfo& scan) {
  if (const std::optional<std::uint32_t> stored = Provenance::of(scan).voxels_crc32)
    return *stored != scan.voxels_crc32;
  const std::string& source = scan.volume.source;
  return candidate.volume.source.starts_with("DICOM") ? !source.starts_with("DICOM")
                                                      : source == "Python array";
}

bool states_the_same(const Attributes& stated, const ScanInfo& scan) {
  Provenance now;
  now.describe(scan.volume, stated);
  return now.attributes == Provenance::of(scan).attributes &&
         std::ranges::all_of(stated, [&](const auto& one) {
           return !one.first.starts_with("patient") || !scan.attributes.contains(one.first) ||
                  scan.attributes.at(one.first) == one.second;
         });
}

bool drops_options(const Candidate& candidate, const ScanInfo& scan) {
  const Provenance was = Provenance::of(scan);
  const Provenance& now = candidate.provenance;
  return (!was.frame.empty() && was.arrangement != now.arrangement) ||
         (was.spacing_given && !now.spacing_given) ||
         (scan.volume.spacing_mm && !candidate.volume.spacing_mm) ||
         (scan.volume.labels && !candidate.volume.labels);
}

// Slices that were not resampled were evenly spaced.
std::optional<std::set<std::string>> earlier_slices(const Candidate& candidate, const ScanInfo& scan) {
  const Provenance was = as_seen_by(candidate, scan);
  const std::vector<std::string>& marks = candidate.marks;
  const std::size_t first = std::ranges::find(marks, was.first) - marks.begin();
  const std::size_t last = std::ranges::find(marks, was.last) - marks.begin();
  if (was.slices < 2 || marks.size() <= was.slices || first >= last || last == marks.size())
    return std::nullopt;
  const auto span = std::span(marks).subspan(first, last - first + 1);
  if (auto summed = summed_slices(was.slice_sum, {span.begin(), span.end()})) return summed;
  if ((last - first) % (was.slices - 1) != 0) return std::nullopt;
  std::set<std::string> even;
  for (std::size_t z = first; z <= last; z += (last - first) / (was.slices - 1)) even.insert(marks[z]);
  return even;
}

Relation compare(const Candidate& candidate, const ScanInfo& scan, Patient patient, bool strict) {
  return Comparison(candidate, scan, patient, strict).relation();
}

}  // namespace microtome::import
