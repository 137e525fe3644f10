#include "formats/archive.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <zip.h>

#include <cstdlib>
#include <map>

#include "base/checksum.h"
#include "base/parallel.h"
#include "base/shared_state.h"
#include "base/types.h"
#include "formats/byte_stream.h"
#include "formats/paths.h"
#include "formats/watch.h"

namespace microtome::formats {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = "microtome-unzip-";
constexpr std::string_view kFetched = "fetched-";  // Follows it if the zip file is on a server.
constexpr std::string_view kContents = "contents";
constexpr std::size_t kBlockBytes = 256 * kKiB;
constexpr std::size_t kLargeBlockBytes = 4 * kMiB;
constexpr std::size_t kMostThreads = 8;  // Each holds a copy of the archive's directory.
constexpr double kLeastFileBytes = 4 * kKiB;

using Archive = std::unique_ptr<zip_t, decltype(&zip_discard)>;

struct Member {
  zip_uint64_t index = 0;
  Path name;
  std::uint64_t bytes = 0;
  std::uint32_t crc = 0;
  bool deflated = false;
};

class MemberBytes final : public ByteStream {
 public:
  MemberBytes(Path shown, zip_file_t* file) : ByteStream(std::move(shown)), file_(file, zip_fclose) {}

  Result<std::size_t> read_some(std::span<std::byte> out) override {
    const zip_int64_t count = zip_fread(file_.get(), out.data(), out.size());
    if (count < 0) return refuse(path(), "is damaged: {}", zip_file_strerror(file_.get()));
    return count;
  }

 private:
  std::unique_ptr<zip_file_t, decltype(&zip_fclose)> file_;
};

// Lets libzip read through an InputFile. Its source owns it.
struct Cursor {
  InputFile file;
  zip_uint64_t offset = 0;
  zip_error_t error{};

  static zip_int64_t serve(void* context, void* data, zip_uint64_t bytes, zip_source_cmd_t command) {
    auto& [file, offset, error] = *static_cast<Cursor*>(context);
    switch (command) {
      case ZIP_SOURCE_READ:
        bytes = std::min(bytes, file.size() - offset);
        if (const Result<> read = file.read(offset, {static_cast<std::byte*>(data), bytes}); !read) {
          zip_error_set(&error, ZIP_ER_READ, read.error().os_error);
          return -1;
        }
        offset += bytes;
        return static_cast<zip_int64_t>(bytes);
      case ZIP_SOURCE_SEEK: {
        const zip_int64_t to = zip_source_seek_compute_offset(offset, file.size(), data, bytes, &error);
        if (to >= 0) offset = to;
        return to >= 0 ? 0 : -1;
      }
      case ZIP_SOURCE_TELL:
        return static_cast<zip_int64_t>(offset);
      case ZIP_SOURCE_STAT:
        static_cast<zip_stat_t*>(data)->size = file.size();
        static_cast<zip_stat_t*>(data)->valid |= ZIP_STAT_SIZE;
        return 0;
      case ZIP_SOURCE_ERROR:
        return zip_error_to_data(&error, data, bytes);
      case ZIP_SOURCE_SUPPORTS:
        return ZIP_SOURCE_SUPPORTS_SEEKABLE | ZIP_SOURCE_MAKE_COMMAND_BITMASK(ZIP_SOURCE_ACCEPT_EMPTY);
      case ZIP_SOURCE_FREE:
        delete static_cast<Cursor*>(context);
        return 0;
      default:
        return 0;
    }
  }
};

Result<Archive> open_archive(const Path& zip) {
  auto cursor = std::make_unique<Cursor>(Cursor{MT_TRY(InputFile::open(zip))});
  // A fork waits for the lock below, so an object's directory is fetched before it.
  const std::uint64_t tail = std::min<std::uint64_t>(cursor->file.size(), kBlockBytes);
  MT_TRY(cursor->file.read(cursor->file.size() - tail, tail));
  zip_error_t error;
  zip_error_init(&error);
  zip_source_t* source = zip_source_function_create(Cursor::serve, cursor.get(), &error);
  if (source == nullptr) return fail(Code::internal, "out of memory");
  std::ignore = cursor.release();
  // libzip calls mktime for each member, which takes turns anyway, under a lock that sanitizers cannot see.
  const SharedStateUse use;
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  if (zip_t* archive = zip_open_from_source(source, ZIP_RDONLY, &error)) return Archive(archive, zip_discard);
  zip_source_free(source);
  const std::string cause = zip_error_strerror(&error);
  zip_error_fini(&error);
  return refuse(zip, "is a damaged or truncated zip file, or one part of several: {}", cause);
}

// zarr-python rewrites a file by adding it again, and the last one counts. Elsewhere either may be the one
// meant.
Result<std::vector<Member>> without_repeats(const Path& zip, std::vector<Member> members) {
  const bool zarr = std::ranges::any_of(members, [](const Member& member) {
    return member.name.filename() == "zarr.json" || member.name.filename() == ".zarray";
  });
  std::ranges::sort(members, {},
                    [](const Member& member) { return std::tie(member.name.native(), member.index); });
  std::vector<Member> kept;
  for (Member& member : members) {
    if (!kept.empty() && kept.back().name == member.name) {
      if (!zarr && (kept.back().crc != member.crc || kept.back().bytes != member.bytes))
        return refuse(zip / member.name,
                      "is in the zip file twice, with different contents: unpack it, and keep "
                      "both under different names, or the right one");
      kept.pop_back();
    }
    kept.push_back(std::move(member));
  }
  std::ranges::sort(kept, {}, &Member::index);
  return kept;
}

Result<std::vector<Member>> list_members(const Path& zip) {
  const Archive archive = MT_TRY(open_archive(zip));
  const auto count = static_cast<zip_uint64_t>(zip_get_num_entries(archive.get(), 0));
  if (count > kMaxFiles) return refuse(zip, "holds more than {} files", kMaxFiles);
  std::vector<Member> members;
  for (zip_uint64_t i = 0; i < count; ++i) {
    zip_stat_t facts;
    if (zip_stat_index(archive.get(), i, 0, &facts) != 0)
      return refuse(zip, "is a damaged zip file: {}", zip_strerror(archive.get()));
    std::string written = facts.name;
    std::ranges::replace(written, '\\', '/');  // As some Windows programs write them.
    const Path name = Path(written).relative_path().lexically_normal();
    if (!name.has_filename() || name == "." || std::ranges::any_of(name, is_litter)) continue;
    if (*name.begin() == "..") return refuse(zip, "has a member whose name leads outside it");
    if (facts.encryption_method != ZIP_EM_NONE)
      return refuse(zip, "needs a password: unpack it, and name the folder");
    if (zip_compression_method_supported(facts.comp_method, 0) == 0) {
      return refuse(zip, "its compression, number {}, is not read: unpack it with 7-Zip, and name the folder",
                    facts.comp_method);
    }
    members.push_back({i, name, facts.size, facts.crc, facts.comp_method == ZIP_CM_DEFLATE});
  }
  return without_repeats(zip, std::move(members));
}

// Writes an ordinary file, even for a link, and no more than the member's stated length.
Result<> extract(zip_t* archive, const Member& member, const Path& zip, const Path& folder) {
  const Path shown = zip / member.name;
  // libzip would inflate with zlib, which is several times slower than ISA-L.
  zip_file_t* file = zip_fopen_index(archive, member.index, member.deflated ? ZIP_FL_COMPRESSED : 0);
  if (file == nullptr) return refuse(shown, "is damaged: {}", zip_strerror(archive));
  std::unique_ptr<ByteStream> in = std::make_unique<MemberBytes>(shown, file);
  if (member.deflated) in = decoded(std::move(in), Encoding::deflate);
  std::error_code ignored;  // Making the file reports it.
  create_directories((folder / member.name).parent_path(), ignored);
  const Fd out(::open((folder / member.name).c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!out) return refuse(shown, "cannot be unpacked: {}", std::generic_category().message(errno));
  // Writing takes half as long as inflating, so a large member has a thread for each.
  const bool large = member.bytes > 16 * kLargeBlockBytes;
  const std::size_t block_bytes = std::min(large ? kLargeBlockBytes : kBlockBytes, member.bytes) + 1;
  Bytes next;
  Bytes ready;
  std::uint32_t crc = 0;
  const auto step = [&](std::size_t which) -> Result<> {
    if (which == 0) {
      next.resize(block_bytes);
      std::size_t size = 0;
      for (std::size_t count = 1; count > 0 && size < block_bytes; size += count)
        count = MT_TRY(in->read_some(next.span().subspan(size)));
      next.resize(size);
      return {};
    }
    crc = crc32(ready.view(), crc);
    if (ready.empty() || std::cmp_equal(::write(out.get(), ready.data(), ready.size()), ready.size()))
      return {};
    return refuse(shown, "cannot be unpacked: {} is full; set TMPDIR",
                  folder.parent_path().parent_path().string());
  };
  std::optional<Pool> pool;
  if (large) pool.emplace(2);
  for (std::uint64_t left = member.bytes;; left -= ready.size()) {
    if (!pool) MT_TRY(step(1));
    MT_TRY(pool ? parallel_for(*pool, 2, 2, step) : step(0));
    std::swap(next, ready);
    if (ready.empty() && left == 0 && crc == member.crc) return {};
    if (ready.empty() || ready.size() > left)
      return refuse(shown, "is damaged: its length or CRC is not the stated one");
  }
}

Fd lock_folder(const Path& folder) {
  Fd lock(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  return lock && ::flock(lock.get(), LOCK_EX | LOCK_NB) == 0 ? std::move(lock) : Fd();
}

// A live process locks its folder before it puts anything there.
void remove_abandoned(const Path& parent) {
  std::error_code error;
  for (fs::directory_iterator entry(parent, error); !error && entry != end(entry); entry.increment(error)) {
    const Path& folder = entry->path();
    struct stat status{};
    std::error_code ignored;
    if (folder.filename().native().starts_with(kPrefix) && ::lstat(folder.c_str(), &status) == 0 &&
        status.st_uid == ::geteuid() && exists(folder / kContents, ignored) && lock_folder(folder)) {
      remove_all(folder, ignored);
    }
  }
}

// /tmp is often in memory, and an archive may be larger than that.
Result<std::shared_ptr<const Unpacked>> make_room(const Path& zip, const std::vector<Member>& members,
                                                  bool sweeps) {
  const char* chosen = ::secure_getenv("TMPDIR");
  const Path parent = chosen != nullptr && *chosen != '\0' ? chosen : "/var/tmp";
  if (sweeps) remove_abandoned(parent);
  double bytes = 0;
  for (const Member& member : members) bytes += std::max(static_cast<double>(member.bytes), kLeastFileBytes);
  std::error_code error;
  if (const auto room = static_cast<double>(fs::space(parent, error).available); bytes > 0.9 * room) {
    return refuse(zip,
                  "unpacks to {:.0f} MB, and {} has {:.0f} MB free: set TMPDIR to a folder with more room",
                  bytes / 1e6, parent.string(), room / 1e6);
  }
  std::string name = parent / fmt::format("{}{}XXXXXX", kPrefix, is_url(zip) ? kFetched : "");
  if (::mkdtemp(name.data()) == nullptr) {
    return refuse(zip, "cannot be unpacked in {}: {}; set TMPDIR", parent.string(),
                  std::generic_category().message(errno));
  }
  auto unpacked = std::make_shared<Unpacked>(zip, Path(name) / kContents, lock_folder(name));
  create_directory(unpacked->folder(), error);
  return unpacked;
}

Result<std::shared_ptr<const Unpacked>> unpack_afresh(const Path& zip, bool sweeps) {
  const std::vector<Member> members = MT_TRY(list_members(zip));
  auto unpacked = MT_TRY(make_room(zip, members, sweeps));
  const std::size_t threads = std::min<std::size_t>({members.size(), usable_cores(), kMostThreads});
  std::atomic<std::size_t> next = 0;
  MT_TRY(parallel_for(threads, threads, [&](std::size_t /*thread*/) -> Result<> {
    const Archive archive = MT_TRY(open_archive(zip));  // One may not be shared between threads.
    for (std::size_t i = next++; i < members.size(); i = next++) {
      const Result<> result = extract(archive.get(), members[i], zip, unpacked->folder());
      if (!result) next = members.size();
      MT_TRY(result);
    }
    return {};
  }));
  return unpacked;
}

// The folder that this process holds for a zip file, if any. Failing that it is `fresh`, which may be null.
std::shared_ptr<const Unpacked> share(const Path& zip, Stamp stamp, std::shared_ptr<const Unpacked> fresh) {
  const SharedStateUse use;
  static std::mutex mutex;
  // It outlasts `exit`. A forked child may not use its parent's folders, which the parent will remove.
  static auto& held = *new std::map<std::tuple<pid_t, std::string, Stamp>, std::weak_ptr<const Unpacked>>;
  const std::scoped_lock lock(mutex);
  std::erase_if(held, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<const Unpacked>& entry = held[{::getpid(), zip.native(), stamp}];
  if (auto shared = entry.lock()) return shared;
  entry = fresh;
  return fresh;
}

}  // namespace

std::optional<Path> enclosing_zip(const Path& path) {
  // Each look at a server takes a round trip, so there only a name says what is a zip file.
  for (Path file = path; is_url(file); file = file.parent_path()) {
    if ((has_extension(file, ".zip") || has_extension(file, ".ozx")) && is_there(file)) return file;
  }
  if (is_url(path)) return std::nullopt;
  std::error_code ignored;
  Path file = path;
  while (file.has_relative_path() && !exists(file, ignored)) file = file.parent_path();
  // A DICOM preamble may hold anything, and a bare volume may start with any bytes.
  const bool zip = has_extension(file, ".zip") || has_extension(file, ".ozx") ||
                   (!file.has_extension() && first_bytes(file, 4) == "PK\3\4");
  return zip && is_regular_file(file, ignored) ? std::optional(file) : std::nullopt;
}

std::optional<Path> fetched_folder_of(const Path& file) {
  const std::string start = fmt::format("{}{}", kPrefix, kFetched);
  for (Path folder = file; folder.has_relative_path(); folder = folder.parent_path()) {
    if (folder.filename() == kContents && folder.parent_path().filename().native().starts_with(start))
      return folder;
  }
  return std::nullopt;
}

Unpacked::Unpacked(Path zip, Path folder, Fd lock)
    : zip_(std::move(zip)), folder_(std::move(folder)), lock_(std::move(lock)) {}

Unpacked::~Unpacked() {
  std::error_code ignored;
  if (owner_ == ::getpid()) remove_all(folder_.parent_path(), ignored);
}

Path Unpacked::find(const Path& path) const {
  return folder_.native() + path.native().substr(zip_.native().size());
}

Error Unpacked::restate(Error error) const {
  const std::string shown = printable(zip_.native());
  const std::string& hidden = folder_.native();
  for (std::size_t at = 0; (at = error.message.find(hidden, at)) != std::string::npos; at += shown.size())
    error.message.replace(at, hidden.size(), shown);
  return error;
}

Result<std::shared_ptr<const Unpacked>> unpack(const Path& zip, bool sweeps) {
  MT_TRY(InputFile::open(zip));
  const Stamp stamp = MT_TRY(stamp_of(zip));
  if (auto shared = share(zip, stamp, nullptr)) return shared;
  auto unpacked = unpack_afresh(zip, sweeps);
  if (MT_TRY(stamp_of(zip)) != stamp) return refuse_changed(zip);
  return share(zip, stamp, MT_TRY(std::move(unpacked)));
}

}  // namespace microtome::formats
