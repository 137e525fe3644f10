#include "formats/watch.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <thread>

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/types.h"

namespace microtome::formats {
namespace {

// A file system that keeps whole seconds (FAT keeps even ones) gives a second write the same times as one
// just before it. Once those seconds have passed, every write shows.
void outlast_coarse_time(const timespec& changed) {
  using Clock = std::chrono::system_clock;
  constexpr std::chrono::seconds kCoarsest(2);
  if (changed.tv_nsec != 0 || changed.tv_sec > Clock::to_time_t(Clock::now()) + 1) return;
  std::this_thread::sleep_until(Clock::from_time_t(changed.tv_sec) + kCoarsest);
}

// A lease is granted only while nobody has the file open or mapped for writing, and only to its owner.
bool has_no_writer(const Fd& file) {
  // A writer that came before the lease's end would raise SIGIO, which ends a process. SIGURG is ignored.
  return ::fcntl(file.get(), F_SETSIG, SIGURG) == 0 && ::fcntl(file.get(), F_SETLEASE, F_RDLCK) == 0 &&
         ::fcntl(file.get(), F_SETLEASE, F_UNLCK) == 0;
}

// A write through a memory map moves a file's times only if its page was clean, so this cleans the pages. A
// file system in memory never cleans any, and there it returns a checksum of the file.
std::uint32_t expose_mapped_writes(const Path& path, const timespec& changed) {
  const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct statfs system{};
  if (!file || has_no_writer(file) || ::fstatfs(file.get(), &system) != 0) return 0;
  std::uint32_t crc = 0;
  if (system.f_type == TMPFS_MAGIC) {
    Bytes block(std::size_t{1} << 16);
    for (ssize_t count = 0; (count = ::read(file.get(), block.data(), block.size())) > 0;)
      crc = crc32(block.view().first(count), crc);
    return crc;
  }
  // File times move in ticks of up to 10 ms, and the next write must fall in a later one.
  constexpr std::chrono::milliseconds kTicks(20);
  const auto since = std::chrono::system_clock::now().time_since_epoch() -
                     std::chrono::seconds(changed.tv_sec) - std::chrono::nanoseconds(changed.tv_nsec);
  if (std::chrono::abs(since) < kTicks) std::this_thread::sleep_for(kTicks);
  ::fdatasync(file.get());
  return 0;
}

Stamp stamp_as(const Path& file, const Path& name) {
  struct stat status{};
  if (::stat(file.c_str(), &status) != 0) return 0;
  outlast_coarse_time(status.st_ctim);
  Bytes facts(bytes_of(name.native()));
  facts.put(status.st_size);
  facts.put(status.st_mtim);
  facts.put(status.st_ctim);
  if (S_ISREG(status.st_mode)) facts.put(expose_mapped_writes(file, status.st_ctim));
  return std::hash<std::string_view>()(text_of(facts.view()));
}

}  // namespace

Stamp stamp_of(const Path& file) { return stamp_as(file, file); }

// A sum, so that it needs no memory and does not depend on the order of listing.
Stamp stamp_of_tree(const Path& folder) {
  using Walk = std::filesystem::recursive_directory_iterator;
  const std::size_t prefix = (folder / "").native().size();
  Stamp sum = 0;
  std::error_code error;
  for (Walk entry(folder, std::filesystem::directory_options::follow_directory_symlink, error);
       !error && entry != Walk(); entry.increment(error)) {
    const Path& path = entry->path();
    std::error_code ignored;
    if (!is_litter(path) && !entry->is_directory(ignored))
      sum += stamp_as(path, path.native().substr(prefix));
  }
  return sum;
}

void Watch::add_tree(const Path& folder) {
  entries_.push_back({folder.native(), stamp_of_tree(folder), true});
}

Result<> Watch::check() const {
  for (const auto& [path, stamp, tree] : entries_) {
    if (stamp != (tree ? stamp_of_tree(path) : stamp_of(path))) return refuse_changed(path);
  }
  return {};
}

void Watch::add_new(Watch other, std::set<std::string>& known) {
  for (Entry& entry : other.entries_) {
    if (known.insert(entry.path).second) entries_.push_back(std::move(entry));
  }
}

std::vector<Path> Watch::paths() const {
  std::vector<Path> paths(entries_.size());
  std::ranges::transform(entries_, paths.begin(), &Entry::path);
  return paths;
}

Stamp Watch::stamp() const {
  Stamp sum = 0;
  for (const Entry& entry : entries_) sum += entry.stamp;
  return sum;
}

std::optional<Stamp> Watch::fingerprint() const {
  Stamp hash = 0;
  for (auto [path, stamp, tree] : entries_) {
    std::error_code error;
    const Path name = absolute(Path(path), error).lexically_normal();
    if (error) return std::nullopt;
    // A file's stamp covers its path as it was spelled.
    if (!tree && name.native() != path) {
      const Stamp as_added = std::exchange(stamp, stamp_as(path, name));
      if (as_added != stamp_of(path)) return std::nullopt;
    }
    hash = mix64(mix64(hash + stamp) + std::hash<std::string>()(name.native()));
  }
  return hash;
}

std::unexpected<Error> refuse_changed(const Path& path) {
  return refuse_incomplete(path, "changed while it was being read; try again when nothing is writing to it");
}

}  // namespace microtome::formats
