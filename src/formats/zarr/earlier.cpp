#include "formats/zarr/earlier.h"

#include <set>

#include "base/checksum.h"
#include "base/parallel.h"
#include "formats/input.h"
#include "formats/reader.h"

namespace microtome::formats::zarr {
namespace {

namespace fs = std::filesystem;

constexpr const char* kAttributes = ".zattrs";

std::string sum_with(const Json& attributes, std::uint64_t of_other_files) {
  return fmt::format("{:016x}", of_other_files + digest_of(kAttributes, bytes_of(dump(attributes))));
}

bool is_number(const Path& name) {
  return name.native().find_first_not_of("0123456789") == std::string::npos;
}

// Whether an export with these levels, and with a digest or without, could have written such a name.
bool is_own_name(const Path& key, const std::set<Path>& levels, bool has_digest) {
  if (key == kAttributes || key == ".zgroup") return true;
  if (!levels.contains(*key.begin())) return false;
  const Path rest = key.lexically_relative(*key.begin());
  return rest == "." || rest == ".zarray" || (rest == kAttributes && has_digest) ||
         std::ranges::all_of(rest, is_number);
}

Result<std::uint64_t> digest_of_files(const Path& folder, const std::vector<Path>& keys) {
  std::atomic<std::uint64_t> sum = 0;
  MT_TRY(parallel_for(keys.size(), usable_cores(), [&](std::size_t i) -> Result<> {
    sum += digest_of(keys[i], bytes_of(MT_TRY(read_file(folder / keys[i]))));
    return {};
  }));
  return sum.load();
}

// What stands in the way, if anything. It throws if the folder cannot be listed or its metadata is strange.
Result<std::string> obstacle(const Path& folder, bool read_all) {
  Json attributes = parse_json(first_bytes(folder / kAttributes, kMiB)).value_or(Json::object());
  if (!attributes.contains("microtome")) return "exists and is not an earlier export";
  const std::string digest = attributes["microtome"].value("digest", "");
  attributes["microtome"].erase("digest");
  std::set<Path> levels;
  for (const Json& level : attributes.at("multiscales").at(0).at("datasets")) {
    levels.insert(level.at("path").get<std::string>());
  }

  std::vector<Path> files;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder)) {
    const Path key = entry.path().lexically_relative(folder);
    if (entry.is_symlink() || !is_own_name(key, levels, !digest.empty()) ||
        !(entry.is_regular_file() || entry.is_directory())) {
      return fmt::format("holds {}, which the earlier export did not write", dump(key.string()));
    }
    if (entry.is_regular_file() && key != kAttributes) files.push_back(key);
  }
  const bool changed =
      attributes.size() !=
          2 + (digest.empty() ? 0 : attributes.count("image-label") + attributes.count("omero")) ||
      (read_all && !digest.empty() && digest != sum_with(attributes, MT_TRY(digest_of_files(folder, files))));
  return changed ? "has been changed since it was exported" : "";
}

}  // namespace

std::uint64_t digest_of(const Path& key, ByteView content) {
  return mix64((std::uint64_t{crc32(bytes_of(key.native()))} << 32) | crc32(content));
}

void add_digest(Json& attributes, std::uint64_t of_other_files) {
  const std::string digest = sum_with(attributes, of_other_files);
  attributes["microtome"]["digest"] = digest;
}

Result<> check_replaceable(const Path& folder, bool read_all) try {
  if (!exists(folder) || (is_directory(folder) && is_empty(folder))) return {};
  const std::string why = MT_TRY(obstacle(folder, read_all));
  if (why.empty()) return {};
  return refuse(folder, "{}: move it away, or choose another name", why);
} catch (const std::exception& error) {
  return refuse(folder, "exists, and could not be checked for other work: {}", error.what());
}

}  // namespace microtome::formats::zarr
