#include "gateway/dicomweb/series.h"

#include "base/suv.h"
#include "formats/text.h"
#include "geometry/lattice.h"

namespace microtome::gateway::dicomweb {
namespace {

using geometry::Lattice;
using geometry::unit;

constexpr std::uint64_t kMostPixels = 1 << 26;
constexpr std::string_view kCtImage = "1.2.840.10008.5.1.4.1.1.2";
constexpr std::string_view kMrImage = "1.2.840.10008.5.1.4.1.1.4";
constexpr std::string_view kSecondaryCapture = "1.2.840.10008.5.1.4.1.1.7";
constexpr std::string_view kBeforeFrame = ".0.";  // In a UID. Images count from 1.

std::string attribute(const ScanInfo& scan, const std::string& key, const std::string& otherwise = "") {
  const auto found = scan.attributes.find(key);
  return found == scan.attributes.end() ? otherwise : found->second;
}

// A user's tag may have put any text there.
std::string date(const ScanInfo& scan, const std::string& key) {
  std::string digits = attribute(scan, key);
  std::erase(digits, '-');
  return digits.size() == 8 && formats::trim(digits, "0123456789").empty() ? digits : "";
}

// DICOM cannot say that rows and columns are askew, and a viewer would then measure wrongly. The slack is for
// directions that a header has rounded to three decimals.
bool has_right_angles(const Volume& volume) {
  const Lattice lattice = Lattice::of(volume);
  return std::abs(geometry::dot(unit(lattice.steps[0]), unit(lattice.steps[1]))) < 3e-3;
}

bool is_placed(const Volume& volume) { return volume.affine && has_right_angles(volume); }

std::string_view class_of(const ScanInfo& scan) {
  if (voxel_bytes(scan.volume.type) != 2 || !is_placed(scan.volume)) return kSecondaryCapture;
  const std::string modality = attribute(scan, "modality");
  return modality == "CT" ? kCtImage : modality == "MR" ? kMrImage : kSecondaryCapture;
}

// What a class requires of the acquisition, of which nothing is stored.
void put_class(DataSet& image, std::string_view sop_class) {
  image.put(kSopClassUid, sop_class);
  image.put_texts({"00080008", "CS"}, {"DERIVED", "SECONDARY", sop_class == kCtImage ? "AXIAL" : "OTHER"});
  if (sop_class == kCtImage) {
    image.put({"00180060", "DS"}, "");  // KVP
    image.put({"00200012", "IS"}, "");  // Acquisition Number
  } else if (sop_class == kMrImage) {
    image.put({"00180020", "CS"}, "RM");    // Scanning Sequence
    image.put({"00180021", "CS"}, "NONE");  // Sequence Variant
    image.put({"00180022", "CS"}, "");      // Scan Options
    image.put({"00180023", "CS"}, "");      // MR Acquisition Type
    image.put({"00180080", "DS"}, "");      // Repetition Time
    image.put({"00180081", "DS"}, "");      // Echo Time
    image.put({"00180091", "IS"}, "");      // Echo Train Length
  }
  if (sop_class == kSecondaryCapture) {
    image.put({"00080064", "CS"}, "WSD");  // Conversion Type
  } else {
    image.put({"00185100", "CS"}, "");  // Patient Position
  }
}

void put_pixel_form(DataSet& image, const Volume& volume) {
  const bool colour = volume.type == VoxelType::rgb8;
  const double bits = colour ? 8 : 8.0 * static_cast<double>(voxel_bytes(volume.type));
  image.put_number({"00280002", "US"}, colour ? 3 : 1);  // Samples per Pixel
  image.put({"00280004", "CS"}, colour ? "RGB" : volume.inverted ? "MONOCHROME1" : "MONOCHROME2");
  if (colour) image.put_number({"00280006", "US"}, 0);   // Planar Configuration
  image.put_number({"00280010", "US"}, volume.dims[1]);  // Rows
  image.put_number({"00280011", "US"}, volume.dims[0]);  // Columns
  image.put_number({"00280100", "US"}, bits);            // Bits Allocated
  if (volume.type == VoxelType::float32) return;
  image.put_number({"00280101", "US"}, bits);                                     // Bits Stored
  image.put_number({"00280102", "US"}, bits - 1);                                 // High Bit
  image.put_number({"00280103", "US"}, volume.type == VoxelType::int16 ? 1 : 0);  // Pixel Representation
}

void put_scaling(DataSet& image, const Volume& volume, std::string_view sop_class) {
  image.put_number({"00281052", "DS"}, volume.intercept);
  image.put_number({"00281053", "DS"}, volume.slope);
  image.put({"00281054", "LO"}, volume.unit.value_or(sop_class == kCtImage ? "HU" : "US"));  // Rescale Type
  if (!volume.window) return;
  // DICOM's usual function needs a width of at least 1.
  if (volume.window->width < 1) image.put({"00281056", "CS"}, "LINEAR_EXACT");
  image.put_number({"00281050", "DS"}, volume.window->centre);
  image.put_number({"00281051", "DS"}, volume.window->width);
}

// The times from which a viewer would work out the SUV are not stored, so the rescaling leads to it.
Volume in_suv(DataSet& image, Volume volume, double factor) {
  image.put({"00541001", "CS"}, "GML");  // Units
  image.put({"00541006", "CS"}, "BW");   // SUV Type
  volume.unit = "g/ml{SUVbw}";
  volume.slope *= factor;
  volume.intercept *= factor;
  if (volume.window) volume.window = {volume.window->centre * factor, volume.window->width * factor};
  return volume;
}

void put_geometry(DataSet& image, const ScanInfo& scan, const std::string& series_uid) {
  const Volume& volume = scan.volume;
  const Lattice lattice = Lattice::of(volume);
  if (volume.spacing_mm && has_right_angles(volume))
    image.put_numbers({"00280030", "DS"}, std::array{lattice.spacing()[1], lattice.spacing()[0]});
  if (!is_placed(volume)) {
    image.put({"00200020", "CS"}, "");  // Patient Orientation
    return;
  }
  const Vec3 x = unit(lattice.steps[0]);
  const Vec3 y = unit(lattice.steps[1]);
  image.put_numbers({"00200037", "DS"}, std::array{x[0], x[1], x[2], y[0], y[1], y[2]});  // Orientation
  const double gap = std::abs(geometry::dot(unit(geometry::cross(x, y)), lattice.steps[2]));
  image.put_number({"00180050", "DS"}, gap);  // Slice Thickness
  image.put_number({"00180088", "DS"}, gap);  // Spacing Between Slices
  const std::string of_source = attribute(scan, "frame_of_reference_uid");
  image.put({"00200052", "UI"},
            is_uid(of_source) && !volume.space ? of_source : uid_for("space " + series_uid));
  image.put({"00201040", "LO"}, "");  // Position Reference Indicator
}

// What a series' UIDs follow from. All of it outlasts a rename, and a restore into another cluster.
std::string identity_of(const ScanInfo& scan) {
  return dump(Json::array({scan_digest(scan), attribute(scan, "study_uid"), attribute(scan, "series_uid"),
                           attribute(scan, "pseudonym", attribute(scan, "patient_id"))}));
}

}  // namespace

std::string study_uid_of(const ScanInfo& scan) {
  return names_its_study(scan) ? attribute(scan, "study_uid") : uid_for("study " + identity_of(scan)) + ".0";
}

bool names_its_study(const ScanInfo& scan) { return is_uid(attribute(scan, "study_uid")); }

bool may_be_own_study(std::string_view study_uid) {
  return study_uid.starts_with(kUuidRoot) && study_uid.ends_with(".0");
}

std::vector<Series> Series::of(ScanInfo scan, std::string_view uid) {
  const auto shared = std::make_shared<const ScanInfo>(std::move(scan));
  const std::size_t mark = uid.rfind(kBeforeFrame);
  const auto named = mark == std::string_view::npos
                         ? 0
                         : formats::parse_number<std::uint32_t>(uid.substr(mark + kBeforeFrame.size()));
  const std::string study = study_uid_of(*shared);
  const std::string first = uid_for("series " + identity_of(*shared));
  std::vector<Series> all;
  for (std::uint32_t frame = 0; frame < shared->volume.frames(); ++frame) {
    if (!uid.empty() && frame != named) continue;
    all.push_back(
        {shared, frame, study, frame == 0 ? first : fmt::format("{}{}{}", first, kBeforeFrame, frame)});
  }
  return all;
}

Series::Series(std::shared_ptr<const ScanInfo> scan, std::uint32_t frame, std::string study_uid,
               std::string uid)
    : scan_(std::move(scan)),
      frame_(scan_->volume.frame_at(frame)),
      study_uid_(std::move(study_uid)),
      uid_(std::move(uid)) {}

std::size_t Series::plane_bytes() const {
  const Volume& volume = scan_->volume;
  return voxel_bytes(volume.type) * volume.dims[0] * volume.dims[1];
}

std::string Series::instance_uid(std::uint32_t plane) const { return fmt::format("{}.{}", uid_, plane + 1); }

std::optional<std::uint32_t> Series::plane_of(std::string_view instance_uid) const {
  const auto number = formats::parse_number<std::uint32_t>(instance_uid.substr(instance_uid.rfind('.') + 1));
  const std::uint32_t plane = number.value_or(0) - 1;
  return plane < planes() && this->instance_uid(plane) == instance_uid ? std::optional(plane) : std::nullopt;
}

std::string Series::study_url(std::string_view site) const {
  return fmt::format("{}/dicom-web/studies/{}", site, study_uid_);
}

Result<> Series::check_size() const {
  if (scan_->volume.type == VoxelType::uint64)
    return fail(Code::invalid,
                "{} has labels of 64 bits, which DICOM cannot hold; use the viewer, or OME-Zarr",
                dump(scan_->name));
  const Dims& dims = scan_->volume.dims;
  if (std::ranges::max(dims) <= UINT16_MAX && std::uint64_t{dims[0]} * dims[1] <= kMostPixels) return {};
  return fail(
      Code::invalid,
      "{} is too large for DICOMweb, which gives {} voxels a side and {} in a plane; use the viewer, or "
      "OME-Zarr",
      dump(scan_->name), UINT16_MAX, kMostPixels);
}

DataSet Series::study_attributes() const {
  const ScanInfo& scan = *scan_;
  const std::string pseudonym = attribute(scan, "pseudonym");
  DataSet study;
  study.put({"00080005", "CS"}, "ISO_IR 192");  // Text is UTF-8.
  study.put(kStudyInstanceUid, study_uid_);
  study.put(kStudyDate, date(scan, "study_date"));
  const bool own_study = study_uid_ != attribute(scan, "study_uid");
  study.put(kStudyDescription, attribute(scan, "study_description", own_study ? scan.name : ""));
  study.put(kPatientName, attribute(scan, "patient_name", pseudonym));
  study.put(kPatientId, attribute(scan, "patient_id", pseudonym));
  for (const Tag& unknown :
       {kStudyTime, kStudyId, kAccessionNumber, kReferringPhysicianName, kPatientBirthDate, kPatientSex})
    study.put(unknown, "");
  return study;
}

DataSet Series::series_attributes() const {
  const ScanInfo& scan = *scan_;
  DataSet series;
  series.put(kSeriesInstanceUid, uid_);
  series.put(kModality, attribute(scan, "modality", "OT"));
  series.put(kSeriesDate, date(scan, "series_date"));
  std::string frame;  // It comes first, since a long description is cut.
  if (scan.volume.time_points > 1) frame += fmt::format("time {}, ", frame_.time);
  if (scan.volume.channels > 1) frame += fmt::format("channel {}, ", frame_.channel);
  series.put(kSeriesDescription, frame + attribute(scan, "series_description", scan.name));
  series.put(kBodyPartExamined, attribute(scan, "body_part"));
  series.put(kSeriesNumber, "");
  if (const auto number = formats::parse_number<std::int32_t>(attribute(scan, "series_number")))
    series.put_number(kSeriesNumber, *number);
  return series;
}

DataSet Series::image_attributes() const {
  const ScanInfo& scan = *scan_;
  DataSet image = study_attributes();
  image.add(series_attributes());
  // Some body parts need a side and others must have none, and no side is stored.
  image.put(kBodyPartExamined, "");
  image.put({"00200060", "CS"}, "");           // Laterality
  image.put({"00080070", "LO"}, "Microtome");  // Manufacturer
  image.put({"00082111", "ST"}, "A plane of a stored volume");
  put_class(image, class_of(scan));
  put_pixel_form(image, scan.volume);
  if (scan.volume.type != VoxelType::rgb8) {
    const Volume own = picked_volume(scan.volume, {frame_.time, frame_.channel}).value();
    const std::optional<double> factor = own.labels ? std::nullopt : suv_factor(scan.attributes);
    put_scaling(image, factor ? in_suv(image, own, *factor) : own, class_of(scan));
  }
  put_geometry(image, scan, uid_.substr(0, uid_.rfind(kBeforeFrame)));
  return image;
}

void Series::place(DataSet& image, std::uint32_t plane) const {
  image.put(kSopInstanceUid, instance_uid(plane));
  image.put_number(kInstanceNumber, plane + 1);
  if (is_placed(scan_->volume))
    image.put_numbers({"00200032", "DS"}, Lattice::of(scan_->volume).point_mm({0, 0, 1.0 * plane}));
}

Tag Series::pixel_tag() const {
  const VoxelType type = scan_->volume.type;
  if (type == VoxelType::float32) return {"7FE00008", "OF"};
  return {"7FE00010", type == VoxelType::uint8 || type == VoxelType::rgb8 ? "OB" : "OW"};
}

}  // namespace microtome::gateway::dicomweb
