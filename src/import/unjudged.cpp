#include "import/unjudged.h"

#include "base/types.h"

namespace microtome::import {
namespace {

// Some file systems keep times this coarsely, so a later change could leave a folder's time as it is.
constexpr Duration kTimeResolution = 2s;

}  // namespace

Result<std::vector<Path>> Unjudged::in(const Path& folder) {
  const std::scoped_lock lock(mutex_);
  std::error_code error;
  const auto changed = last_write_time(folder, error);
  const bool settled = !error && changed + kTimeResolution < std::chrono::file_clock::now();
  const auto known = listings_.find(folder);
  if (settled && known != listings_.end() && known->second.changed == changed) return known->second.files;
  std::vector<Path> files = MT_TRY(list_files(folder, formats::Depth::folder_only));
  std::erase_if(files, [&](const Path& path) {
    const File* file = find_file(*surveyed_, path);
    return file != nullptr && file->whole;
  });
  if (settled) listings_[folder] = {changed, files};
  return files;
}

}  // namespace microtome::import
