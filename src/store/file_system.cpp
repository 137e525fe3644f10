#include "store/file_system.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/vfs.h>

#include <cerrno>
#include <cstdio>
#include <system_error>

#include "base/types.h"

namespace microtome::store {
namespace {

std::int64_t count_or_error(ssize_t count) { return count < 0 ? -errno : count; }

Result<> check(int status, const Path& path) {
  if (status != 0) return file_error(errno, path);
  return {};
}

std::uint64_t identity_of(const struct stat& about) { return mix64(mix64(about.st_dev) + about.st_ino); }

std::chrono::nanoseconds change_time(const struct stat& about) {
  return 1s * about.st_ctim.tv_sec + 1ns * about.st_ctim.tv_nsec;
}

class RealFile final : public File {
 public:
  RealFile(Fd fd, const struct stat& about, std::uint64_t released, bool in_memory)
      : fd_(std::move(fd)),
        size_(about.st_size),
        stamp_(identity_of(about) + change_time(about).count()),
        released_(released),
        in_memory_(in_memory) {}

  std::int64_t read(std::uint64_t offset, std::span<std::byte> into) override {
    return count_or_error(::pread(fd_.get(), into.data(), into.size(), static_cast<off_t>(offset)));
  }
  std::int64_t write(std::uint64_t offset, ByteView bytes) override {
    const std::int64_t written =
        count_or_error(::pwrite(fd_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)));
    // The first read of a tmpfs page takes a lock that the whole machine shares, and costs ten later ones.
    // A slice should not be what pays for that.
    if (in_memory_ && written > 0) read(offset, Bytes(written).span());
    return written;
  }
  Result<> sync() override { return check(::fdatasync(fd_.get()), "syncing a file"); }
  [[nodiscard]] std::uint64_t size_when_opened() const override { return size_; }
  [[nodiscard]] std::uint64_t stamp_when_opened() const override { return stamp_; }
  [[nodiscard]] std::uint64_t released_bytes() const override { return released_; }
  [[nodiscard]] int descriptor() const override { return in_memory_ ? -1 : fd_.get(); }

 private:
  Fd fd_;
  std::uint64_t size_;
  std::uint64_t stamp_;
  std::uint64_t released_;
  bool in_memory_;
};

// A disk whose sectors are larger than our blocks would refuse every direct read and write. Kernels that do
// not say have no such disks.
bool suits_direct_io(const Fd& fd) {
  struct statx about{};
  if (::statx(fd.get(), "", AT_EMPTY_PATH, STATX_DIOALIGN, &about) != 0) return true;
  return std::max(about.stx_dio_offset_align, about.stx_dio_mem_align) <= kBlockBytes;
}

Result<std::shared_ptr<File>> open_file(const Path& path, int flags) {
  Fd fd(::open(path.c_str(), flags | O_CLOEXEC, 0600));
  if (!fd) return file_error(errno, path);
  struct stat about{};
  struct statfs volume{};
  MT_TRY(check(::fstat(fd.get(), &about), path));
  MT_TRY(check(::fstatfs(fd.get(), &volume), path));
  const bool in_memory = volume.f_type == TMPFS_MAGIC;
  // A read that updates the access time waits for the disk's journal, on the thread that submits it. Only the
  // file's owner may turn that off, and a file system without direct I/O leaves the file buffered.
  const int no_atime = ::fcntl(fd.get(), F_SETFL, O_NOATIME) == 0 ? O_NOATIME : 0;
  if (!in_memory && suits_direct_io(fd)) ::fcntl(fd.get(), F_SETFL, O_DIRECT | no_atime);
  const off_t released = about.st_size > 0 ? std::max<off_t>(::lseek(fd.get(), 0, SEEK_DATA), 0) : 0;
  return std::make_shared<RealFile>(std::move(fd), about, released, in_memory);
}

class RealFileSystem final : public FileSystem {
 public:
  Result<std::shared_ptr<File>> open(const Path& path) override { return open_file(path, O_RDONLY); }
  Result<std::shared_ptr<File>> create(const Path& path) override {
    return open_file(path, O_RDWR | O_CREAT | O_EXCL);
  }
  Result<std::shared_ptr<File>> open_reserved(const Path& path) override {
    return open_file(path, O_RDWR | O_NOFOLLOW);
  }
  Result<> append(const Path& path, std::uint64_t offset, ByteView bytes) override {
    const Fd file(::open(path.c_str(), O_WRONLY | O_NOFOLLOW | O_CLOEXEC));
    const off_t size = file ? ::lseek(file.get(), 0, SEEK_END) : -1;
    if (size < 0) return file_error(errno, path);
    if (std::cmp_greater(size, offset)) return file_error(EEXIST, path);
    const ssize_t count = ::pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count == std::ssize(bytes)) return check(::fdatasync(file.get()), path);
    const auto error = file_error(count < 0 ? errno : ENOSPC, path);
    MT_TRY(check(::ftruncate(file.get(), size), path));  // A part of the bytes would look like damage.
    return error;
  }
  Result<> punch_holes(const Path& path, std::span<const ByteRange> holes) override {
    const Fd file(::open(path.c_str(), O_WRONLY | O_NOFOLLOW | O_CLOEXEC));
    constexpr int kMode = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
    if (!file) return file_error(errno, path);
    for (const auto [begin, end] : holes)
      MT_TRY(check(::fallocate(file.get(), kMode, static_cast<off_t>(begin), static_cast<off_t>(end - begin)),
                   path));
    return check(::fsync(file.get()), path);  // A journal may keep freed space until it is committed.
  }
  Result<> rename(const Path& from, const Path& to) override {
    return check(::rename(from.c_str(), to.c_str()), from);
  }
  Result<> exchange(const Path& one, const Path& other) override {
    return check(::renameat2(AT_FDCWD, one.c_str(), AT_FDCWD, other.c_str(), RENAME_EXCHANGE), one);
  }
  Result<> unlink(const Path& path) override {
    if (::unlink(path.c_str()) != 0 && errno != ENOENT) return file_error(errno, path);
    return {};
  }
  Result<> make_folder(const Path& folder) override {
    if (::access(folder.c_str(), F_OK) == 0) return {};
    if (errno != ENOENT) return file_error(errno, folder);
    if (::mkdir(folder.c_str(), 0700) != 0 && errno != EEXIST) return file_error(errno, folder);
    return sync_folder(folder.parent_path());
  }
  Result<> reserve(const Path& path, std::uint64_t bytes) override {
    const Fd file(::open(path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
    return check(file ? ::fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(bytes)) : -1,
                 path);
  }
  // The lock is on the folder and not on a file in it, so it outlasts the folder's emptying, and can be
  // taken on a read-only disk.
  Result<FolderLockPtr> lock(const Path& folder, const FolderLockPtr& held) override {
    Fd handle(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    struct stat about{};
    MT_TRY(check(handle ? ::fstat(handle.get(), &about) : -1, folder));
    if (held && held->identity == identity_of(about)) return held;
    // A file system that has no locks gives another error, and is used without one.
    if (::flock(handle.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK)
      return fail(Code::conflict, "the folder is in use as another disk, of this node or another");
    return std::make_shared<FolderLock>(std::move(handle), identity_of(about));
  }
  Result<Mount> mount_of(const Path& folder) override {
    std::error_code error;
    const Path real = std::filesystem::weakly_canonical(folder, error);
    if (error) return file_error(error.value(), folder);
    const auto table = read_file("/proc/self/mountinfo");
    if (!table && table.error().code != Code::not_found) return std::unexpected(table.error());
    return find_mount(real, table.value_or(""), read_file(kFstab).value_or(""));
  }
  Result<> sync_folder(const Path& folder) override {
    const Fd handle(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    return check(handle ? ::fsync(handle.get()) : -1, folder);
  }
  Result<std::vector<std::string>> list(const Path& folder) override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) return file_error(error.value(), folder);
    return names;
  }
  Result<std::uint64_t> change_stamp(const Path& path) override {
    struct stat about{};
    MT_TRY(check(::stat(path.c_str(), &about), path));
    const auto changed = change_time(about);
    const auto now = std::chrono::system_clock::now().time_since_epoch();
    // File times are coarse, so a second change just after a fresh one might not move them.
    const auto time = std::chrono::abs(now - changed) < 50ms ? now : changed;
    return identity_of(about) + time.count();
  }
  Result<std::uint64_t> coarse_stamp(const Path& path) override {
    struct stat about{};
    MT_TRY(check(::stat(path.c_str(), &about), path));
    return identity_of(about) + change_time(about).count();
  }
  Result<Space> space(const Path& folder) override {
    struct statfs volume{};
    // Going through a descriptor also shows a process that has none left.
    const Fd handle(::open(folder.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    MT_TRY(check(handle ? ::fstatfs(handle.get(), &volume) : -1, folder));
    return Space{volume.f_blocks * volume.f_frsize, volume.f_bavail * volume.f_frsize, volume.f_files,
                 volume.f_ffree, (volume.f_flags & ST_RDONLY) != 0};
  }
};

}  // namespace

std::shared_ptr<FileSystem> FileSystem::real() { return std::make_shared<RealFileSystem>(); }

std::unexpected<Error> file_error(int error_number, const Path& path) {
  const auto is = [&](auto... numbers) { return ((error_number == numbers) || ...); };
  Code code = is(ENOENT) ? Code::not_found : Code::internal;
  if (is(ETIMEDOUT)) code = Code::unavailable;
  if (is(ENOSPC, EDQUOT, EMFILE, ENFILE, ENOMEM)) code = Code::overloaded;
  const std::string reason = std::generic_category().message(error_number);
  return std::unexpected(Error{code, fmt::format("{}: {}", path.string(), reason), error_number});
}

}  // namespace microtome::store
