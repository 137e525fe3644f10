#include "base/json.h"

#include <algorithm>

#include "base/label_table.h"

namespace microtome {
namespace {
constexpr std::string_view kFramesMark = " in frames (needs release 0.8)";
}  // namespace

void to_json(Json& out, const VoxelType& type) { out = type_name(type); }

void from_json(const Json& in, VoxelType& type) {
  std::string_view name = in.get_ref<const std::string&>();
  if (name.ends_with(kFramesMark)) name.remove_suffix(kFramesMark.size());
  const auto parsed = parse_type(name);
  if (!parsed) throw Json::other_error::create(501, parsed.error().message, &in);
  type = *parsed;
}

void to_json(Json& out, const DisplayWindow& window) {
  out = {{"centre", window.centre}, {"width", window.width}};
  if (!window.curve.empty()) out["curve"] = window.curve;
}

void from_json(const Json& in, DisplayWindow& window) {
  window = {in.at("centre"), in.at("width"), in.value("curve", decltype(window.curve)())};
}

#define MT_VOLUME_FIELDS \
  dims, type, slope, intercept, affine, spacing_mm, window, inverted, labels, source, doubts
// Older records lack these.
#define MT_OPTIONAL_VOLUME_FIELDS unit, origin_mm, space
#define MT_FRAME_FIELDS time_points, channels, times, time_step, time_unit, channel_info
#define MT_SCAN_FIELDS name, version, levels, voxels_crc32, created_unix_ms
#define MT_DELETED_FIELDS deleted_unix_ms, kept_until_unix_ms

namespace {
void add_frames(Json& nlohmann_json_j, const Volume& nlohmann_json_t) {
  NLOHMANN_JSON_PASTE(NLOHMANN_JSON_TO, MT_FRAME_FIELDS)
}
}  // namespace

void to_json(Json& nlohmann_json_j, const Volume& nlohmann_json_t) {
  NLOHMANN_JSON_PASTE(NLOHMANN_JSON_TO, MT_VOLUME_FIELDS, MT_OPTIONAL_VOLUME_FIELDS)
  if (!nlohmann_json_t.label_table.empty()) nlohmann_json_j["label_table"] = nlohmann_json_t.label_table;
  if (nlohmann_json_t.frames() != 1) add_frames(nlohmann_json_j, nlohmann_json_t);
}

void from_json(const Json& nlohmann_json_j, Volume& nlohmann_json_t) {
  NLOHMANN_JSON_PASTE(NLOHMANN_JSON_FROM, MT_VOLUME_FIELDS)
  const Volume nlohmann_json_default_obj;
  NLOHMANN_JSON_PASTE(NLOHMANN_JSON_FROM_WITH_DEFAULT, MT_OPTIONAL_VOLUME_FIELDS, MT_FRAME_FIELDS,
                      label_table)
}

void to_json(Json& nlohmann_json_j, const ScanInfo& nlohmann_json_t) {
  to_json(nlohmann_json_j, nlohmann_json_t.volume);
  NLOHMANN_JSON_PASTE(NLOHMANN_JSON_TO, MT_SCAN_FIELDS, attributes, voxels_hash)
  add_frames(nlohmann_json_j, nlohmann_json_t.volume);
  nlohmann_json_j["protected"] = nlohmann_json_t.is_protected;
  nlohmann_json_j["digest"] = scan_digest(nlohmann_json_t);
  if (nlohmann_json_t.deleted_unix_ms) {
    NLOHMANN_JSON_PASTE(NLOHMANN_JSON_TO, MT_DELETED_FIELDS)
  }
  if (!nlohmann_json_t.volume.halved_axes.empty())
    nlohmann_json_j["halved_axes"] = nlohmann_json_t.volume.halved_axes;
}

void from_json(const Json& nlohmann_json_j, ScanInfo& nlohmann_json_t) {
  from_json(nlohmann_json_j, nlohmann_json_t.volume);
  NLOHMANN_JSON_PASTE(NLOHMANN_JSON_FROM, MT_SCAN_FIELDS)
  nlohmann_json_t.volume.halved_axes = nlohmann_json_j.value("halved_axes", std::vector<std::string>{});
  nlohmann_json_t.attributes = nlohmann_json_j.value("attributes", Attributes());
  nlohmann_json_t.is_protected = nlohmann_json_j.value("protected", false);
  const ScanInfo nlohmann_json_default_obj;
  NLOHMANN_JSON_PASTE(NLOHMANN_JSON_FROM_WITH_DEFAULT, voxels_hash, layout_epoch, MT_DELETED_FIELDS)
}

Json stored_json(const ScanInfo& scan) {
  Json out = scan;
  if (scan.volume.frames() > 1) {
    out["type"] = std::string(type_name(scan.volume.type)).append(kFramesMark);
  } else {
#define MT_ERASE(field) out.erase(#field);
    NLOHMANN_JSON_PASTE(MT_ERASE, MT_FRAME_FIELDS)
  }
  return out;
}

bool is_plain_text(std::string_view text) {
  if (std::ranges::all_of(text, [](unsigned char c) { return c >= ' ' && c < 0x7F; })) return true;
  return std::ranges::none_of(text, [](unsigned char c) { return c < ' ' || c == 0x7F; }) &&
         Json::parse(dump(text)).get<std::string>() == text;
}

Result<Json> parse_json(std::string_view text) {
  // The library's own way to watch the depth, a callback, takes quadratic time over a list of objects.
  constexpr int kMaxDepth = 64;
  int depth = 0;
  bool in_string = false;
  for (std::size_t i = 0; i < text.size(); ++i) {
    const char c = text[i];
    if (in_string && c == '\\') ++i;
    if (c == '"') in_string = !in_string;
    if (in_string) continue;
    if (c == ']' || c == '}') --depth;
    if ((c == '[' || c == '{') && ++depth > kMaxDepth)
      return fail(Code::invalid, "JSON is nested too deeply");
  }
  try {
    return Json::parse(text);
  } catch (const Json::exception& error) {
    return fail(Code::invalid, "{}", error.what());
  }
}

}  // namespace microtome
