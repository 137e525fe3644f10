#include "backup/folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <regex>

#include "base/checksum.h"
#include "catalog/record.h"

namespace microtome::backup {
namespace {

namespace fs = std::filesystem;

constexpr int kFormat = 1;
// Keeps out release 0.7, which takes a record with frames for a damaged one, and with `--verify` empties it.
// It would also restore no marks, and prune them.
constexpr int kFormatOfLevel2 = 2;
constexpr const char* kLabel = "microtome-backup.json";
constexpr const char* kOrigin = "cluster.json";
constexpr const char* kRecord = "scan.json";
constexpr std::size_t kReadableBytes = 64;

Result<std::vector<Path>> entries_like(const Path& folder, const std::regex& pattern) try {
  std::vector<Path> found;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (std::regex_match(entry.path().filename().native(), pattern)) found.push_back(entry);
  }
  std::ranges::sort(found);
  return found;
} catch (const fs::filesystem_error& error) {
  return fail(Code::invalid, "{}: {}", folder.string(), error.code().message());
}

// Makes a folder for its owner alone. Its name is synced, since all that is put in it later relies on that.
Result<> make_folder(const Path& path) {
  if (::mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) return fail_errno(Code::invalid, path.string());
  return sync_folder(path / "..");
}

std::uint32_t checksum(const Json& record) { return crc32(bytes_of(dump(record))); }

template <class T>
Result<T> read_checked(const Path& file) {
  Json stored = parse_json(MT_TRY(read_file(file))).value_or(Json());
  const Json stated = stored.contains("crc32") ? stored["crc32"] : Json();
  if (stored.is_object()) stored.erase("crc32");
  Result<T> value = decode<T>(stored);
  if (value && stated == checksum(stored)) return value;
  return fail(Code::damaged, "{} fails its checksum", file.string());
}

Result<> write_checked(const Path& file, Json stored) {
  stored["crc32"] = checksum(stored);
  const std::string text = stored.dump(1) + '\n';
  if (read_file(file).value_or("") == text) return {};
  MT_TRY(make_folder(file.parent_path()));
  return write_file_durably(file, text);
}

// In place, since a new file would not have the lock.
Result<> raise_format(const Path& label, const Fd& lock) {
  const std::string text = dump({{"format", kFormatOfLevel2}});
  if (read_file(label).value_or("") == text) return {};
  const ssize_t size = std::ssize(text);
  if (::pwrite(lock.get(), text.data(), text.size(), 0) != size || ::ftruncate(lock.get(), size) != 0 ||
      ::fsync(lock.get()) != 0)
    return fail_errno(Code::internal, label.string());
  return {};
}

}  // namespace

Result<Folder> Folder::for_writing(const Path& path) {
  std::error_code ignored;
  if (!exists(path, ignored)) MT_TRY(make_folder(path));
  if (!exists(path / kLabel, ignored)) {
    const std::regex strange(R"((?!\.|lost\+found$|microtome-backup\.json).*)");
    if (!MT_TRY(entries_like(path, strange)).empty())
      return fail(Code::invalid, "{}: holds other files and is not a backup; name a new folder",
                  path.string());
    MT_TRY(write_file_durably(path / kLabel, dump({{"format", kFormat}})));
  }
  Folder folder = MT_TRY(open(path, true));
  std::error_code error;
  const fs::perms others = fs::perms::group_all | fs::perms::others_all;
  if ((fs::status(path, error).permissions() & others) != fs::perms::none)
    fs::permissions(path, others, fs::perm_options::remove, error);
  folder.private_ = (fs::status(path, error).permissions() & others) == fs::perms::none;
  return folder;
}

Result<Folder> Folder::for_reading(const Path& path) { return open(path, false); }

Result<Folder> Folder::open(const Path& path, bool writing) {
  const Path label = path / kLabel;
  Fd lock(::open(label.c_str(), (writing ? O_RDWR : O_RDONLY) | O_CLOEXEC));
  if (!lock) return fail_errno(Code::invalid, fmt::format("{} is not a backup: {}", path.string(), kLabel));
  if (::flock(lock.get(), (writing ? LOCK_EX : LOCK_SH) | LOCK_NB) != 0 && errno == EWOULDBLOCK)
    return fail(Code::conflict, "{}: another backup or restore is using it", path.string());
  // Each record has its own checksum, so a label that has rotted does not stand in the way.
  const Json stated = parse_json(read_file(label).value_or("")).value_or(Json());
  if (stated.contains("format") && stated["format"] != kFormat && stated["format"] != kFormatOfLevel2) {
    return fail(Code::invalid, "{}: has format {}, and this release knows formats up to {}", label.string(),
                dump(stated["format"]), kFormatOfLevel2);
  }
  return Folder(path, std::move(lock));
}

Result<std::vector<Path>> Folder::homes() const { return entries_like(path_, std::regex(".*-[0-9a-f]{16}")); }

Result<std::vector<Path>> Folder::copies() const {
  std::vector<Path> copies;
  for (const Path& home : MT_TRY(homes()))
    std::ranges::copy_if(copies_in(home).value_or(std::vector<Path>()), std::back_inserter(copies),
                         is_finished);
  return copies;
}

Path Folder::origin_file() const { return path_ / kOrigin; }

// The hash tells names apart, on file systems that ignore case or forbid some characters too.
Path Folder::home_of(const std::string& name) const {
  std::string readable = name.substr(0, kReadableBytes);
  std::ranges::replace_if(readable, [](unsigned char c) { return std::isalnum(c) == 0 && c != '-'; }, '_');
  return path_ / fmt::format("{}-{:016x}", readable, catalog::version_id(name, 0));
}

Path Folder::copy_of(const ScanInfo& scan) const {
  Json voxels{scan.volume.dims, scan.volume.type, scan.voxels_crc32};
  if (scan.volume.frames() > 1) voxels.push_back({scan.volume.time_points, scan.volume.channels});
  return home_of(scan.name) / fmt::format("v{}-{:08x}.zarr", scan.version, checksum(voxels));
}

Result<Record> Folder::read(const Path& home) {
  Result<Record> record = read_checked<Record>(home / kRecord);
  std::error_code ignored;
  if (record || record.error().code != Code::not_found || !exists(home, ignored)) return record;
  if (MT_TRY(copies_in(home)).empty()) return record;
  return fail(Code::damaged, "{} is missing", (home / kRecord).string());
}

Result<> Folder::write(const Record& record) const {
  if (record.scan && needs_level_2(record.scan->volume)) MT_TRY(raise_format(path_ / kLabel, lock_));
  Json stored = record;
  stored["scan"] = record.scan.transform(stored_json);
  std::ranges::transform(record.displaced, stored["displaced"].begin(), stored_json);
  return write_checked(home_of(record.name) / kRecord, stored);
}

Result<Origin> Folder::origin() const {
  Result<Origin> origin = read_checked<Origin>(path_ / kOrigin);
  if (origin || origin.error().code != Code::not_found || MT_TRY(homes()).empty()) return origin;
  return fail(Code::damaged, "{} is missing", (path_ / kOrigin).string());
}

Result<> Folder::write(const Origin& origin) const { return write_checked(path_ / kOrigin, origin); }

Result<SavedMarks> Folder::marks_of(const Path& copy) {
  return has_marks(copy) ? read_checked<SavedMarks>(marks_in(copy)) : SavedMarks();
}

Result<> Folder::write(const Path& copy, const SavedMarks& marks) const {
  MT_TRY(raise_format(path_ / kLabel, lock_));
  return write_checked(marks_in(copy), marks);
}

bool has_marks(const Path& copy) {
  std::error_code error;
  return exists(marks_in(copy), error) || error;
}

Result<std::vector<Path>> copies_in(const Path& home) {
  static const std::regex kCopy(R"(v[0-9]{1,19}-[0-9a-f]{8}\.zarr(\.new)?(\.part|\.planes.*)?)");
  return entries_like(home, kCopy);
}

std::uint64_t version_of_copy(const Path& copy) { return std::stoull(copy.filename().native().substr(1)); }

std::string voxels_of_copy(const Path& copy) {
  const std::string name = copy.filename();
  return name.substr(name.find('-') + 1, 8);
}

Result<> uncache(const Path& path) try {
  const auto drop = [](const Path& file) -> Result<> {
    const Fd handle(::open(file.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    if (!handle && errno == ENOENT) return {};
    if (!handle) return fail_errno(Code::internal, file.string());
    if (::fsync(handle.get()) != 0) return fail_errno(Code::damaged, file.string());
    errno = ::posix_fadvise(handle.get(), 0, 0, POSIX_FADV_DONTNEED);
    return errno == 0 ? Result<>() : fail_errno(Code::internal, file.string());
  };
  if (!is_directory(path)) return drop(path);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(path)) {
    if (entry.is_regular_file()) MT_TRY(drop(entry));
  }
  return {};
} catch (const fs::filesystem_error& error) {
  return fail(Code::internal, "{}: {}", path.string(), error.code().message());
}

Path record_in(const Path& home) { return home / kRecord; }

Result<> delete_copies(const Path& home, const std::function<bool(const Path&)>& doomed) {
  for (const Path& copy : MT_TRY(copies_in(home))) {
    if (!doomed(copy)) continue;
    // A run that was killed may have replaced the record without syncing its name.
    MT_TRY(sync_folder(home));
    std::error_code error;
    fs::remove_all(copy, error);
    if (error) return fail(Code::internal, "{}: {}", copy.string(), error.message());
  }
  return {};
}

}  // namespace microtome::backup
