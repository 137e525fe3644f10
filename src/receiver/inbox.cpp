#include "receiver/inbox.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <fstream>

#include "base/checksum.h"
#include "formats/identify.h"

namespace microtome::receiver {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDrafts = ".incoming";
constexpr const char* kReplaced = ".replaced";

std::unexpected<Error> cannot(std::string_view verb, const Path& path) {
  return fail_errno(Code::internal, fmt::format("cannot {} {}", verb, path.string()));
}

// A sender's text is a name only if it is a UID.
std::string name_for(std::string_view uid) {
  const bool valid = !uid.empty() && uid.size() <= 64 && !uid.starts_with('.') &&
                     uid.find_first_not_of("0123456789.") == std::string_view::npos;
  return valid ? std::string(uid) : fmt::format("x{:08x}", crc32(bytes_of(uid)));
}

// Its parent is synced even if it exists, since whoever made it may not have lived to do that.
Result<> make_folder(const Path& folder) {
  if (::mkdir(folder.c_str(), 0777) != 0 && errno != EEXIST) return cannot("make", folder);
  return sync_folder(folder.parent_path());
}

Result<Fd> lock_folder(const Path& folder, int how) {
  Fd lock(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock || ::flock(lock.get(), how) != 0) return cannot("lock", folder);
  return lock;
}

// An import deletes files, and a folder that it has emptied, only while it holds the folder's lock.
Result<Fd> make_and_lock(const Path& folder) {
  constexpr int kAttempts = 3;
  for (int attempt = 1;; ++attempt) {
    MT_TRY(make_folder(folder));
    Result<Fd> lock = lock_folder(folder, LOCK_EX);
    struct stat status{};
    if (lock && ::fstat(lock->get(), &status) == 0 && status.st_nlink > 0) return lock;
    if (attempt == kAttempts) return fail(Code::internal, "cannot lock {}", folder.string());
  }
}

bool same_bytes(const Path& a, const Path& b) {
  using Reading = std::istreambuf_iterator<char>;
  std::ifstream first(a, std::ios::binary);
  std::ifstream second(b, std::ios::binary);
  return first && second && std::equal(Reading(first), Reading(), Reading(second), Reading());
}

}  // namespace

Result<Inbox> Inbox::open(const Path& folder) {
  std::error_code error;
  const Path whole = fs::weakly_canonical(fs::absolute(folder, error), error);
  Path made;
  for (const Path& part : whole / kDrafts) {
    if (!fs::exists(made /= part, error)) MT_TRY(make_folder(made));
  }
  Result<Fd> lock = lock_folder(made, LOCK_EX | LOCK_NB);
  if (!lock) return fail(Code::invalid, "{}; is another receiver using it?", lock.error().message);
  for (const auto& draft : fs::directory_iterator(made, error)) fs::remove(draft, error);
  return Inbox(whole, *std::move(lock));
}

Path Inbox::draft() const { return folder_ / kDrafts / std::to_string(::getpid()); }

Result<> Inbox::keep(std::string_view instance_uid, std::uint64_t bytes) const {
  const Fd file(::open(draft().c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status{};
  if (!file || ::fsync(file.get()) != 0 || ::fstat(file.get(), &status) != 0) return cannot("sync", draft());
  // DCMTK does not report a write that fails as it closes the file.
  if (std::cmp_not_equal(status.st_size, bytes))
    return fail(Code::internal, "cannot write all of {}", draft().string());
  const Path folder = folder_ / name_for(formats::identify(draft()).series_uid);
  const Path path = folder / (name_for(instance_uid) + ".dcm");
  const Fd lock = MT_TRY(make_and_lock(folder));
  if (::access(path.c_str(), F_OK) == 0 && !same_bytes(path, draft())) MT_TRY(set_aside(path));
  if (::rename(draft().c_str(), path.c_str()) != 0) return cannot("name", path);
  return sync_folder(folder);
}

Result<> Inbox::set_aside(const Path& earlier) const {
  MT_TRY(make_folder(folder_ / kReplaced));
  for (std::size_t number = 1;; ++number) {
    const Path copy = folder_ / kReplaced / fmt::format("{}-{}.dcm", earlier.stem().string(), number);
    if (::link(earlier.c_str(), copy.c_str()) == 0) return sync_folder(folder_ / kReplaced);
    if (errno != EEXIST) return cannot("make", copy);
  }
}

}  // namespace microtome::receiver
