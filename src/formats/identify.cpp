#include "formats/identify.h"

#include <ranges>

#include "formats/archive.h"
#include "formats/dicom/description.h"
#include "formats/dicom/lookup.h"
#include "formats/reader.h"
#include "formats/tiff/page.h"

namespace microtome::formats {
namespace {

Identity identify_dicom(const Path& file) {
  using enum dicom::Tag;
  Result<dicom::Elements> read = dicom::read_elements(file);
  const bool whole = read.has_value();
  const dicom::Elements elements = whole ? *std::move(read) : dicom::read_sound_elements(file);
  const dicom::Lookup top(elements, elements.top);
  if (top.text(media_class) == dicom::kIndexClass) return {};
  return {.kind = FileKind::dicom,
          .study_uid = std::string(top.text(study_uid)),
          .series_uid = std::string(top.text(series_uid)),
          .instance_uid = std::string(top.text(instance_uid)),
          .several_frames = top.number(frames) > 1,
          .no_image = whole && elements.pixels.empty() && top.text(rows).empty(),
          .whole = whole && !elements.pixels.empty()};
}

}  // namespace

Identity identify(const Path& file) {
  // These hold the voxels of a header beside them.
  if (is_raw(file) || has_extension(file, ".img") || has_extension(file, ".img.gz"))
    return dicom::looks_like_dicom(file) ? identify_dicom(file) : Identity{};
  // These only list other files.
  if (lower(file.filename().native()) == "dicomdir" || has_extension(file, ".companion.ome")) return {};
  if (is_dicom(file)) return identify_dicom(file);
  if (is_tiff(file)) {
    if (is_tiff_stack(file)) return {FileKind::volume};
    return {.kind = FileKind::tiff_slice, .whole = tiff::read_contents(file).has_value()};
  }
  if (named_as_picture(file)) return {FileKind::picture};
  return {has_format(file) || enclosing_zip(file) || unread_format(file) ? FileKind::volume
                                                                         : FileKind::other};
}

bool is_volume_folder(const Path& folder) { return is_chunked(folder) || unread_format(folder); }

std::vector<std::string> attribute_keys() {
  Attributes all = dicom::attributes_of({}, true);
  all.erase("patient_key");
  const auto keys = std::views::keys(all);
  return {keys.begin(), keys.end()};
}

}  // namespace microtome::formats
