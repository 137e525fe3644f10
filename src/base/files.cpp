#include "base/files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <array>
#include <cerrno>
#include <cstdlib>

namespace microtome {
namespace {

// A file that everyone could read shows only a umask, and the new content may be secret. With an access list,
// the group's bits are the list's mask. In both cases the draft stays its owner's alone.
void keep_access(const Path& old, const Fd& draft) {
  struct stat status{};
  if (::lstat(old.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return;
  const bool same_group = ::fchown(draft.get(), status.st_uid, status.st_gid) == 0 ||
                          ::fchown(draft.get(), static_cast<uid_t>(-1), status.st_gid) == 0;
  if (same_group && (status.st_mode & S_IRWXO) == 0 &&
      ::getxattr(old.c_str(), "system.posix_acl_access", nullptr, 0) <= 0)
    ::fchmod(draft.get(), status.st_mode & ACCESSPERMS);
}

// In a folder such as /tmp, anyone may have put a file under the name.
bool is_shared(const Path& folder) {
  struct stat status{};
  return ::stat(folder.c_str(), &status) != 0 || (status.st_mode & S_IWOTH) != 0;
}

}  // namespace

Result<std::string> read_file(const Path& path) {
  const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return fail_errno(errno == ENOENT ? Code::not_found : Code::internal, path.string());
  std::string content;
  std::array<char, 16384> block{};
  while (const ssize_t count = ::read(file.get(), block.data(), block.size())) {
    if (count < 0) return fail_errno(Code::internal, path.string());
    content.append(block.data(), count);
  }
  return content;
}

Result<> write_file_durably(const Path& path, std::string_view content) {
  std::string draft = path.string() + ".XXXXXX";
  const Fd file(::mkostemp(draft.data(), O_CLOEXEC));
  if (!file) return fail_errno(Code::internal, path.string());
  const Path folder = std::filesystem::absolute(path).parent_path();
  if (!is_shared(folder)) keep_access(path, file);
  ssize_t count = 0;
  while (!content.empty() && (count = ::write(file.get(), content.data(), content.size())) > 0) {
    content.remove_prefix(count);
  }
  if (!content.empty() || ::fsync(file.get()) != 0 || ::rename(draft.c_str(), path.c_str()) != 0) {
    auto error = fail_errno(Code::internal, path.string());
    ::unlink(draft.c_str());
    return error;
  }
  return sync_folder(folder);
}

Result<> sync_folder(const Path& folder) {
  const Fd handle(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!handle || ::fsync(handle.get()) != 0) return fail_errno(Code::internal, folder.string());
  return {};
}

}  // namespace microtome
