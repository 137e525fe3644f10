#include "receiver/inbox.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/checksum.h"
#include "formats/identify.h"
#include "formats/input.h"

namespace microtome::receiver {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kBlockBytes = 1 << 16;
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

Result<bool> same_bytes(const Path& a, const Path& b) {
  const auto first = MT_TRY(formats::InputFile::open(a));
  const auto second = MT_TRY(formats::InputFile::open(b));
  if (first.size() != second.size()) return false;
  for (std::uint64_t at = 0; at < first.size(); at += kBlockBytes) {
    const std::uint64_t count = std::min(kBlockBytes, first.size() - at);
    const Bytes one = MT_TRY(first.read(at, count));
    const Bytes other = MT_TRY(second.read(at, count));
    if (text_of(one.view()) != text_of(other.view())) return false;
  }
  return true;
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

Result<> Inbox::keep(std::string_view instance_uid) {
  const Path folder = folder_ / name_for(formats::identify(draft()).series_uid);
  MT_TRY(enter(folder));
  const Result<> placed = put_in_place(folder / (name_for(instance_uid) + ".dcm"));
  ::flock(series_fd_.get(), LOCK_UN);
  MT_TRY(placed);
  return ::fsync(series_fd_.get()) == 0 ? Result<>() : cannot("sync", folder);
}

// Makes and locks the folder. An import deletes files, and a folder that it has emptied, only under that
// lock.
Result<> Inbox::enter(const Path& series) {
  constexpr int kAttempts = 4;
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    if (attempt > 0 || series != series_) {
      series_fd_ = Fd();
      MT_TRY(make_folder(series));
      series_ = series;
      series_fd_ = Fd(::open(series.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    }
    struct stat status{};
    if (series_fd_ && ::flock(series_fd_.get(), LOCK_EX) == 0 && ::stat(series.c_str(), &status) == 0) {
      struct stat held{};
      if (::fstat(series_fd_.get(), &held) == 0 && held.st_nlink > 0 && held.st_ino == status.st_ino)
        return {};
    }
  }
  series_fd_ = Fd();
  return fail(Code::internal, "cannot lock {}", series.string());
}

Result<> Inbox::put_in_place(const Path& path) const {
  const bool resent = ::access(path.c_str(), F_OK) == 0;
  // The earlier file was synced. A new time tells an import that its series is arriving again.
  if (resent && same_bytes(path, draft()).value_or(false) &&
      ::utimensat(AT_FDCWD, path.c_str(), nullptr, 0) == 0)
    return ::unlink(draft().c_str()) == 0 ? Result<>() : cannot("delete", draft());
  if (resent) MT_TRY(set_aside(path));
  return ::rename(draft().c_str(), path.c_str()) == 0 ? Result<>() : cannot("name", path);
}

Result<> Inbox::set_aside(const Path& earlier) const {
  const Path folder = folder_ / kReplaced / series_.filename();
  MT_TRY(make_folder(folder.parent_path()));
  MT_TRY(make_folder(folder));
  for (std::size_t number = 1;; ++number) {
    const Path copy = folder / fmt::format("{}-{}.dcm", earlier.stem().string(), number);
    if (::link(earlier.c_str(), copy.c_str()) == 0) break;
    if (errno != EEXIST) return cannot("make", copy);
  }
  spdlog::warn("an image was sent again with other bytes, and the earlier one is kept in {}",
               folder.string());
  return sync_folder(folder);
}

}  // namespace microtome::receiver
