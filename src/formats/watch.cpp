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
#include "formats/paths.h"
#include "formats/remote/mount.h"
#include "formats/witness.h"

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
// Returns 0 if one is, and otherwise the errno.
int try_lease(const Fd& file) {
  // A writer that came before the lease's end would raise SIGIO, which ends a process. SIGURG is ignored.
  const bool granted = ::fcntl(file.get(), F_SETSIG, SIGURG) == 0 &&
                       ::fcntl(file.get(), F_SETLEASE, F_RDLCK) == 0 &&
                       ::fcntl(file.get(), F_SETLEASE, F_UNLCK) == 0;
  return granted ? 0 : errno;
}

// These refuse a lease with EAGAIN whenever their server has granted none.
bool leases_need_server(const struct statfs& system) {
  return system.f_type == NFS_SUPER_MAGIC || system.f_type == CIFS_SUPER_MAGIC ||
         system.f_type == SMB2_SUPER_MAGIC;
}

// A write through a memory map moves a file's times only if its page was clean, so this cleans the pages. A
// file system in memory never cleans any, and there it returns a checksum of the file.
std::uint32_t expose_mapped_writes(const Fd& file, const struct statfs& system, const timespec& changed) {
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

// Whether it has room that was set aside and never written.
bool has_hole(const Fd& file, off_t size) {
  const off_t hole = ::lseek(file.get(), 0, SEEK_HOLE);
  return hole >= 0 && hole < size;
}

// All zero for a file that is absent.
struct Look {
  Stamp stamp = 0;
  FileState state = 0;
  bool has_writer = false;
  bool has_hole = false;  // Only looked for if it has a writer, or may have one.
};

Result<Look> look_at_object(const Path& url) {
  const remote::Object object = MT_TRY(remote::look_at_url(url));
  if (object.kind != remote::Object::Kind::file) return Look{};
  return Look{mix64(std::hash<std::string>()(shown(url)) + object.version), 1};
}

// The stamp covers `name`.
Result<Look> look_at(const Path& path, const Path& name) {
  if (is_url(path)) return look_at_object(path);
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) {
    if (means_absent(errno)) return Look{};
    return refuse_unseen(path, errno);
  }
  outlast_coarse_time(status.st_ctim);
  Look look{.state = state_of(status)};
  Bytes facts(bytes_of(name.native()));
  facts.put(status.st_size);
  facts.put(status.st_mtim);
  facts.put(status.st_ctim);
  if (S_ISREG(status.st_mode)) {
    const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    const int refused = file ? try_lease(file) : 0;
    struct statfs system{};
    const bool may_be_mapped = refused != 0 && ::fstatfs(file.get(), &system) == 0;
    facts.put(may_be_mapped ? expose_mapped_writes(file, system, status.st_ctim) : std::uint32_t{0});
    look.has_writer = may_be_mapped && refused == EAGAIN && !leases_need_server(system);
    look.has_hole = may_be_mapped && has_hole(file, status.st_size);
  }
  look.stamp = std::hash<std::string_view>()(text_of(facts.view()));
  return look;
}

// Calls `visit(path, look)` for each file, and sums their stamps, so that the order of listing does not
// matter.
template <class Visit>
Result<Stamp> look_below(const Path& folder, const Visit& visit) {
  using Walk = std::filesystem::recursive_directory_iterator;
  const std::size_t prefix = (folder / "").native().size();
  Stamp sum = 0;
  std::error_code error;
  Walk entry(folder, std::filesystem::directory_options::follow_directory_symlink, error);
  if (means_absent(error.value())) return sum;
  for (; !error && entry != Walk(); entry.increment(error)) {
    const Path& path = entry->path();
    std::error_code ignored;
    if (is_litter(path) || entry->is_directory(ignored)) continue;
    const Look look = MT_TRY(look_at(path, path.native().substr(prefix)));
    sum += look.stamp;
    if (look.state != 0) visit(path, look);
  }
  if (error) return means_absent(error.value()) ? refuse_gone(folder) : refuse_unseen(folder, error.value());
  return sum;
}

Result<> check_file(const Path& file, Stamp stamp) {
  const Look now = MT_TRY(look_at(file, file));
  if (now.stamp == stamp) return {};
  return now.state == 0 ? refuse_gone(file) : refuse_changed(file);
}

Result<> check_tree(const Path& folder, Stamp stamp, const TreeState& before) {
  std::size_t files = 0;
  bool changed = false;
  const Stamp now = MT_TRY(look_below(folder, [&](const Path& file, const Look& look) {
    ++files;
    changed |= before.find(file.native()) != look.state;
  }));
  if (now == stamp) return {};
  return !changed && files < before.size() ? refuse_gone(folder) : refuse_changed(folder);
}

}  // namespace

Result<Stamp> stamp_of(const Path& file) {
  const Look look = MT_TRY(look_at(file, file));
  if (look.state != 0) return look.stamp;
  auto absent = refuse_unseen(file, ENOENT);
  absent.error().code = Code::not_found;
  return absent;
}

Result<Stamp> stamp_of_tree(const Path& folder) {
  if (is_url(folder)) return MT_TRY(remote::Mount::of(folder))->stamp_of_tree(folder);
  return look_below(folder, [](const Path& /*file*/, const Look& /*look*/) {});
}

Watch::Watch() : witness_(std::make_shared<Witness>()) {}

void Watch::rest_on(std::shared_ptr<remote::Mount> mount, Path root) {
  mount_ = std::move(mount);
  root_ = std::move(root);
}

void Watch::add(const Path& file) {
  const Result<Look> look = look_at(file, file);
  entries_.push_back({file.native(), look ? look->stamp : 0, nullptr});
  if (!look) return witness_->object(look.error());
  witness_->expect(file, look->state);
  note_writer(file, look->has_writer, look->has_hole);
}

void Watch::add(const Path& file, Stamp stamp) {
  add(file);
  const Stamp now = entries_.back().stamp;
  if (now != stamp) witness_->object((now == 0 ? refuse_gone(file) : refuse_changed(file)).error());
}

void Watch::add_unlisted(const Path& file) {
  add(file);
  entries_.back().listed = false;
}

void Watch::add_tree(const Path& folder) {
  TreeState tree(folder);
  const auto add_file = [&](const Path& file, const Look& look) {
    tree.add(file.native(), look.state);
    note_writer(file, look.has_writer, look.has_hole);
  };
  const Result<Stamp> stamp = is_url(folder) ? stamp_of_tree(folder) : look_below(folder, add_file);
  if (!stamp) witness_->object(stamp.error());
  tree.sort();
  entries_.push_back({folder.native(), stamp.value_or(0), &witness_->expect(std::move(tree))});
}

// A copy that is paused throughout keeps its stamp.
void Watch::note_writer(const Path& file, bool seen, bool has_hole) {
  // Finished files can have holes too, so those alone refuse nothing.
  if (seen) {
    writer_doubt_ = "a program had a file open for writing, and may not have finished it";
  } else if (has_hole && writer_doubt_.empty()) {
    writer_doubt_ = "part of a file was never written, and a program may still have it open for writing";
  }
  if (!finished_ || !seen || !has_hole) return;
  finished_ =
      refuse(file,
             "may be incomplete: a program has it open for writing, and has not written all of it; try "
             "again when that program has closed it");
}

Result<> Watch::check_reads() const {
  if (mount_) MT_TRY(mount_->verdict(root_));
  return witness_->verdict();
}

// Without a listing, a tree's objects are known only once its reader has looked for them.
Stamp Watch::stamp_of_entry(const Entry& entry) const {
  if (entry.tree == nullptr || !is_url(entry.path)) return entry.stamp;
  const Result<Stamp> stamp = stamp_of_tree(entry.path);
  if (!stamp) witness_->object(stamp.error());
  return stamp.value_or(0);
}

Result<> Watch::check() const {
  MT_TRY(check_reads());
  std::vector<Path> objects;
  for (const auto& [path, stamp, tree, listed] : entries_) {
    if (!mount_ || !is_url(path)) {
      MT_TRY(tree != nullptr ? check_tree(path, stamp, *tree) : check_file(path, stamp));
    } else if (tree != nullptr) {
      MT_TRY(mount_->check_tree(path));
    } else {
      objects.emplace_back(path);
    }
  }
  if (mount_) MT_TRY(mount_->check_files(objects));
  return check_finished();
}

std::vector<Path> Watch::paths() const {
  std::vector<Path> paths;
  for (const Entry& entry : entries_) {
    if (entry.listed) paths.emplace_back(entry.path);
  }
  return paths;
}

Stamp Watch::stamp() const {
  Stamp sum = 0;
  for (const Entry& entry : entries_) sum += stamp_of_entry(entry);
  return sum;
}

std::optional<Stamp> Watch::fingerprint() const {
  Stamp hash = 0;
  if (mount_ && !mount_->is_versioned()) return std::nullopt;
  for (const Entry& entry : entries_) {
    const std::string& path = entry.path;
    const Path name = full_path(path).value_or("");
    if (name.empty()) return std::nullopt;
    Stamp stamp = stamp_of_entry(entry);
    // A file's stamp covers its path as it was spelled.
    if (entry.tree == nullptr && name.native() != path && !is_url(name)) {
      const Result<Look> renamed = look_at(path, name);
      if (!renamed || !check_file(path, std::exchange(stamp, renamed->stamp))) return std::nullopt;
      Witness::saw(path, renamed->state);
    }
    hash = mix64(mix64(hash + stamp) + std::hash<std::string>()(name.native()));
  }
  return hash;
}

std::unexpected<Error> refuse_changed(const Path& path) {
  return refusal(path, "changed while it was being read; try again when nothing is writing to it");
}

}  // namespace microtome::formats
