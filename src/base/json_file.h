// Small private JSON files that carry a format version.
#pragma once

#include "base/files.h"
#include "base/json.h"

namespace microtome {

inline constexpr int kFileFormat = 1;
// Of node.json and cluster.json. Releases up to 0.4 refuse it, and so run no node on a catalog whose newer
// fields they would drop.
inline constexpr int kNodeFileFormat = 2;

inline std::string json_file_text(Json object, int format = kFileFormat) {
  object["format"] = format;
  return object.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

// Durable and atomic. A file that already says the same is left alone.
inline Result<> save_json(const Path& path, Json object, int format = kFileFormat) {
  const std::string text = json_file_text(std::move(object), format);
  if (read_file(path).value_or("") == text) return {};
  return write_file_durably(path, text);
}

// Fails as `not_found` if there is no such file.
template <class T>
Result<T> load_json(const Path& path) {
  const auto object = parse_json(MT_TRY(read_file(path)));
  const Json format = object && object->is_object() ? object->value("format", Json()) : Json();
  if (format != kFileFormat && format != kNodeFileFormat) {
    return fail(Code::invalid, "{} is not a Microtome file of format {} or {}", path.string(), kFileFormat,
                kNodeFileFormat);
  }
  auto value = decode<T>(*object);
  if (!value) return fail(Code::invalid, "{}: {}", path.string(), value.error().message);
  return value;
}

// Makes a folder that its owner alone may enter, unless it exists.
inline Result<> make_private_folder(const Path& folder) {
  namespace fs = std::filesystem;
  std::error_code error;
  if (fs::create_directories(folder, error)) {
    fs::permissions(folder, fs::perms::owner_all, error);
    if (!error) return sync_folder(folder / "..");
  }
  if (error) return fail(Code::invalid, "cannot make {}: {}", folder.string(), error.message());
  return {};
}

}  // namespace microtome
