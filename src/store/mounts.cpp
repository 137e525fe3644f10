#include "store/mounts.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>

#include <charconv>
#include <deque>
#include <set>
#include <sstream>

#include "base/json.h"
#include "store/file_system.h"

namespace microtome::store {

void to_json(Json& out, const KnownMounts::Known& known) {
  out = {{"point", known.mount.point}, {"inside", known.mount.inside}, {"disk_id", known.disk_id}};
  if (known.apart) out["apart"] = true;
  if (known.came_blank) out["came_blank"] = true;
  if (known.covered) out["covered"] = *known.covered;
}

void from_json(const Json& in, KnownMounts::Known& known) {
  known = {{in.at("point"), in.at("inside")}, in.value("disk_id", std::uint64_t{0})};
  known.apart = in.value("apart", false);
  known.came_blank = in.value("came_blank", false);
  if (in.contains("covered")) known.covered = in.at("covered").get<std::string>();
}

namespace {

// The kernel writes a space, a tab, a newline or a backslash as a backslash and three octal digits.
std::string unescape(std::string text) {
  for (std::size_t at = 0; (at = text.find('\\', at)) != std::string::npos && at + 4 <= text.size(); ++at) {
    int code = 0;
    std::from_chars(text.data() + at + 1, text.data() + at + 4, code, 8);
    text.replace(at, 4, 1, static_cast<char>(code));
  }
  return text;
}

bool contains(const Path& outer, const Path& inner) {
  return std::ranges::mismatch(outer, inner).in1 == outer.end();
}

Path plain(const Path& path) { return (path / "").lexically_normal().parent_path(); }

bool is_beneath(const Mount& now, const Mount& before) {
  if (now.point != before.point) return contains(now.point, before.point);
  if (now.inside == before.inside) return false;
  // A container's volume is a mount point whether or not the host has mounted the disk. If it has not, the
  // volume's path within its file system has gained the host's mount point as a prefix.
  return before.inside == "/" || now.inside.ends_with(before.inside);
}

// The mounts that a folder does not need, and whether the kernel serves each from a local disk.
using OtherMounts = std::multimap<Path, bool>;

// Follows the links in a path. A dead mount could hang, so it looks at none of the `others` itself, and only
// within those that are local.
Path follow_links(const Path& path, const OtherMounts& others) {
  constexpr int kMostLinks = 40;  // As in Linux.
  std::deque<Path> rest(path.begin(), path.end());
  Path real;
  for (int links = 0; !rest.empty();) {
    real = plain(real / rest.front());
    rest.pop_front();
    const auto shuns = [&](const auto& mount) { return !mount.second && contains(mount.first, real); };
    if (others.contains(real) || std::ranges::any_of(others, shuns)) continue;
    std::error_code no_link;
    const Path target = std::filesystem::read_symlink(real, no_link);
    if (no_link) continue;
    if (++links > kMostLinks) return path;
    real = real.parent_path();
    rest.insert(rest.begin(), target.begin(), target.end());
  }
  return real;
}

}  // namespace

Mount find_mount(const Path& folder, std::string_view table, std::string_view fstab) {
  Mount found{"/", folder};
  std::string found_device;
  std::set<Path> mounted{"/"};
  OtherMounts others;
  std::istringstream lines{std::string(table)};
  std::multimap<Path, std::pair<std::string, std::string>> above;  // The outermost first.
  for (std::string line; std::getline(lines, line);) {
    std::string skipped;
    std::string device;
    std::string root;
    std::string point;
    std::istringstream(line) >> skipped >> skipped >> device >> root >> point;
    point = unescape(point);
    std::string type;
    std::string source;
    std::istringstream(line.substr(std::min(line.find(" - "), line.size()))) >> skipped >> type >> source;
    if (contains(point, folder)) {
      above.insert({point, {device, unescape(root)}});
    } else {
      others.emplace(point, source.starts_with("/dev/") && !type.starts_with("fuse"));
    }
  }
  for (const auto& [point, source] : above) {
    const auto& [device, root] = source;
    mounted.insert(point);
    const Path rest = folder.lexically_relative(point);
    const std::string inside = rest == "." ? root : (root / rest).string();
    if (std::exchange(found_device, device) != device || inside != found.inside) found = {point, inside};
  }
  found.device = found_device;
  lines = std::istringstream{std::string(fstab)};
  for (std::string line; std::getline(lines, line);) {
    std::string source;
    std::string text;
    std::istringstream(line) >> source >> text;
    const Path listed = plain(unescape(text));
    if (source.starts_with('#') || !listed.is_absolute()) continue;
    // The folder's own path has a link only if that leads nowhere yet.
    const Path point = contains(listed, folder) ? listed : follow_links(listed, others);
    if (contains(point, folder) && contains(found.point, point) && !mounted.contains(point))
      found.awaited = point;
  }
  return found;
}

Result<> check_mounted(const Mount& mount) {
  if (mount.awaited.empty()) return {};
  return fail(Code::not_found, "its disk is not mounted at {}, as {} says that it should be", mount.awaited,
              kFstab);
}

KnownMounts::KnownMounts(Path file) : file_(std::move(file)) {
  const auto load = [this]() -> Result<decltype(mounts_)> {
    return decode<decltype(mounts_)>(MT_TRY(parse_json(MT_TRY(read_file(file_)))));
  };
  const auto known = load();
  if (known) {
    mounts_ = *known;
  } else if (known.error().code != Code::not_found) {
    spdlog::warn("ignoring {}: {}", file_.string(), known.error().message);
  }
}

Result<> KnownMounts::admit(const Path& disk, const Mount& mount, bool labelled, std::uint64_t disk_id) {
  if (!labelled) MT_TRY(check_mounted(mount));  // A line of fstab may be stale, and must not stop what works.
  const Mount own = MT_TRY(FileSystem::real()->mount_of(file_.empty() ? "/" : file_.parent_path()));
  const bool apart = file_.empty() || mount.device != own.device;
  const std::lock_guard lock(mutex_);
  const auto [known, first] = mounts_.try_emplace(disk, Known{mount, disk_id});
  Known& before = known->second;
  // The disk is the same, though it is reached another way. Releases up to 0.3 remembered a sandbox's mounts.
  const bool same =
      labelled && mount.inside == before.mount.inside && (before.disk_id == 0 || before.disk_id == disk_id);
  // In a container, a bind mount that the host has yet to make can leave both paths as they were.
  if (!same && (is_beneath(mount, before.mount) || (before.apart && !apart && !labelled))) {
    return fail(Code::not_found,
                "its disk is not mounted at {}. If it has moved for good, delete {} and restart",
                before.mount.point, file_.string());
  }
  if (own.point == mount.point && !before.covered)
    folders_[disk] = Fd(::open(disk.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  const bool unmoved = before.mount.point == mount.point && before.mount.inside == mount.inside;
  if (!first && unmoved && before.apart == apart && (disk_id == 0 || disk_id == before.disk_id)) return {};
  const bool deeper = mount.point != before.mount.point && contains(before.mount.point, mount.point);
  // A disk with the same id, or with data from before there were ids, was moved there on purpose.
  const bool moved = labelled && (before.disk_id == 0 || before.disk_id == disk_id);
  if (deeper && !moved && (before.disk_id != 0 || disk_id != 0)) before.covered = before.mount.point;
  before.came_blank = !labelled || (before.came_blank && disk_id == before.disk_id);
  before.mount = mount;
  before.disk_id = disk_id;
  before.apart = apart;
  save();
  return {};
}

// A full system disk must not keep the data disks out of use.
void KnownMounts::save() {
  if (file_.empty()) return;
  if (const auto saved = write_file_durably(file_, dump(mounts_)); !saved)
    spdlog::warn("cannot remember where the disks are mounted: {}", saved.error().message);
}

bool KnownMounts::came_blank(const Path& disk, std::uint64_t disk_id) {
  const std::lock_guard lock(mutex_);
  const auto known = mounts_.find(disk);
  return known != mounts_.end() && known->second.came_blank && disk_id != 0 &&
         known->second.disk_id == disk_id;
}

std::optional<std::string> KnownMounts::covered(const Path& disk) {
  const std::lock_guard lock(mutex_);
  const auto known = mounts_.find(disk);
  return known == mounts_.end() ? std::nullopt : known->second.covered;
}

Result<Fd> KnownMounts::open_covered(const Path& disk) {
  const std::string point = covered(disk).value_or("");
  if (const std::lock_guard lock(mutex_); auto kept = folders_.extract(disk)) {
    if (kept.mapped()) return std::move(kept.mapped());
  }
  // A copy of that mount, without those on top of it.
  const Fd tree(::open_tree(AT_FDCWD, point.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
  if (!tree) return fail_errno(Code::denied, "cannot look beneath the mount");
  std::error_code error;
  const Path rest = std::filesystem::weakly_canonical(disk, error).lexically_relative(point);
  Fd folder(::openat(tree.get(), rest.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!folder) return file_error(errno, disk);
  return folder;
}

void KnownMounts::forget_covered(const Path& disk) {
  const std::lock_guard lock(mutex_);
  mounts_.at(disk).covered.reset();
  save();
}

void remember_mounts(const Path& file, std::span<const std::string> disks) {
  KnownMounts known(file);
  for (const std::string& disk : disks) {
    if (const auto mount = FileSystem::real()->mount_of(disk)) std::ignore = known.admit(disk, *mount);
  }
}

}  // namespace microtome::store
