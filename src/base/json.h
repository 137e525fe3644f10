// JSON forms of the public types. Reading a missing or mistyped field throws Json::exception.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "base/result.h"
#include "microtome/scan.h"

template <class T>
struct nlohmann::adl_serializer<std::optional<T>> {
  static void to_json(json& out, const std::optional<T>& value) { out = value ? json(*value) : json(); }
  static void from_json(const json& in, std::optional<T>& value) {
    value = in.is_null() ? std::nullopt : std::optional<T>(in.get<T>());
  }
};

namespace microtome {

using Json = nlohmann::json;

void to_json(Json& out, const VoxelType& type);
void from_json(const Json& in, VoxelType& type);
void to_json(Json& out, const DisplayWindow& window);
void from_json(const Json& in, DisplayWindow& window);
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ChannelInfo, name, colour, window)
// A volume of one frame has none of the fields of frames.
void to_json(Json& out, const Volume& volume);
void from_json(const Json& in, Volume& volume);
// The volume's fields stand beside the scan's own, as `microtome info --json` prints them.
void to_json(Json& out, const ScanInfo& scan);
void from_json(const Json& in, ScanInfo& scan);

// One line of JSON. Bytes that are not UTF-8 are replaced.
inline std::string dump(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

// Whether it is UTF-8 with no control characters.
bool is_plain_text(std::string_view text);

// Parses untrusted text. Deep nesting is refused.
Result<Json> parse_json(std::string_view text);

template <class T>
Result<T> decode(const Json& json) {
  try {
    return json.get<T>();
  } catch (const Json::exception& error) {
    return fail(Code::invalid, "{}", error.what());
  }
}

// Whether it takes format level 2, because release 0.7 cannot read its voxels.
inline bool needs_level_2(const Volume& volume) {
  return volume.frames() > 1 || volume.type == VoxelType::uint64;
}

// A scan as records and commits spell it. Release 0.7 ignores the counts of frames, and would take the first
// frame for the whole scan. So a scan with several has a voxel type which that release refuses. Any other
// is spelt just as that release spells it.
Json stored_json(const ScanInfo& scan);

}  // namespace microtome
