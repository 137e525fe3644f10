#include "formats/input.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <functional>

#include "base/printable.h"
#include "formats/paths.h"
#include "formats/remote/mount.h"
#include "formats/text.h"
#include "formats/witness.h"

namespace microtome::formats {
namespace {
std::unexpected<Error> refuse_errno(const Path& path) {
  const int os_error = errno;
  Witness::failed_to_see(path, os_error);
  return refuse_unseen(path, os_error);
}

template <class Visit>
Result<> for_each_object(const Path& folder, Depth depth, const Visit& visit) {
  if (depth == Depth::folder_only) {
    for (const Entry& entry : MT_TRY(entries_of(folder))) {
      if (!entry.is_folder) visit(entry.path);
    }
    return {};
  }
  const auto mount = MT_TRY(remote::Mount::of(folder));
  if (!MT_TRY(mount->list(folder))) return refuse(folder, "cannot be listed");
  std::size_t count = 0;
  return mount->for_each_file(folder, [&](std::string_view name, const remote::Object& /*file*/) -> Result<> {
    if (const Path inner = name; std::any_of(inner.begin(), inner.end(), is_litter)) return {};
    if (++count > kMaxFiles) return refuse(folder, "holds more than {} files", kMaxFiles);
    visit(folder / name);
    return {};
  });
}

template <class Visit>
Result<> for_each_file(const Path& folder, Depth depth, const Visit& visit) try {
  if (is_url(folder)) return for_each_object(folder, depth, visit);
  using Walk = std::filesystem::recursive_directory_iterator;
  std::size_t count = 0;
  for (Walk entry(folder, std::filesystem::directory_options::follow_directory_symlink); entry != Walk();
       ++entry) {
    const bool litter = is_litter(entry->path());
    if (litter || depth == Depth::folder_only) entry.disable_recursion_pending();
    if (litter || entry->is_directory()) continue;
    if (++count > kMaxFiles) return refuse(folder, "holds more than {} files", kMaxFiles);
    visit(entry->path());
  }
  return {};
} catch (const std::filesystem::filesystem_error& error) {
  return refuse_unseen(error.path1().empty() ? folder : error.path1(), error.code().value());
}
}  // namespace

std::unexpected<Error> refusal(const Path& path, std::string_view cause) {
  return std::unexpected(Error{Code::invalid, printable(fmt::format("{}: {}", path.string(), cause))});
}

std::unexpected<Error> refuse_unseen(const Path& path, int os_error) {
  auto unseen = refusal(path, std::generic_category().message(os_error));
  unseen.error().os_error = os_error;
  return unseen;
}

Result<InputFile> InputFile::open(const Path& path) {
  InputFile file;
  file.path_ = path;
  if (is_url(path)) {
    file.mount_ = MT_TRY(remote::Mount::of(path));
    const remote::Object object = MT_TRY(file.mount_->look(path));
    if (object.kind != remote::Object::Kind::file) return file.mount_->refuse_object(path, object);
    file.size_ = object.size;
    return file;
  }
  // Without O_NONBLOCK, opening a pipe would wait for a writer.
  file.fd_ = Fd(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct stat status{};
  if (!file.fd_ || ::fstat(file.fd_.get(), &status) != 0) return refuse_errno(path);
  if (!S_ISREG(status.st_mode)) return refuse(path, "is not an ordinary file");
  Witness::saw(path, state_of(status));
  file.size_ = status.st_size;
  return file;
}

void InputFile::will_read(std::uint64_t offset, std::uint64_t count) const {
  if (mount_ && expect(offset, count)) mount_->will_read(path_, {offset, offset + count});
}

Result<> InputFile::expect(std::uint64_t offset, std::uint64_t count) const {
  if (offset <= size_ && count <= size_ - offset) return {};
  return refuse(path_, "is truncated: it has {} bytes, and its contents call for {}", size_, offset + count);
}

Result<> InputFile::read(std::uint64_t offset, std::span<std::byte> out) const {
  MT_TRY(expect(offset, out.size()));
  if (mount_) return mount_->read(path_, size_, offset, out);
  while (!out.empty()) {
    const ssize_t count = ::pread(fd_.get(), out.data(), out.size(), static_cast<off_t>(offset));
    if (count < 0) return refuse_errno(path_);
    if (count == 0) return refuse(path_, "was truncated while it was being read");
    out = out.subspan(count);
    offset += count;
  }
  return {};
}

Result<Bytes> InputFile::read(std::uint64_t offset, std::uint64_t count) const {
  MT_TRY(expect(offset, count));
  Bytes bytes(count);
  MT_TRY(read(offset, bytes.span()));
  return bytes;
}

std::string first_bytes(const Path& path, std::size_t count) {
  const Result<InputFile> file = InputFile::open(path);
  if (!file) return {};
  const Result<Bytes> bytes = file->read(0, std::min<std::uint64_t>(count, file->size()));
  return bytes ? std::string(text_of(bytes->view())) : std::string();
}

bool has_extension(const Path& path, std::string_view extension) {
  return lower(path.filename().native()).ends_with(extension);
}

bool is_litter(const Path& path) {
  const std::string name = path.filename();
  return name.starts_with("._") || name == ".DS_Store" || name == "__MACOSX";
}

Result<std::vector<Path>> list_files(const Path& folder, Depth depth) {
  std::vector<Path> files;
  MT_TRY(for_each_file(folder, depth, [&](const Path& file) { files.push_back(file); }));
  std::ranges::sort(files, {}, &Path::native);
  return files;
}

std::size_t bytes_to_list(const Path& file) {
  return (2 * file.native().size()) + ((sizeof(Path) + 8) * (std::ranges::distance(file) + 2));
}

Result<> check_files_fit(const Path& folder, std::size_t files, std::size_t bytes, std::size_t reader_bytes) {
  if (bytes <= 3 * reader_bytes) return {};
  return refuse(folder,
                "sorting its {} files needs a memory budget of at least {} MB; raise --memory-mb, or name a "
                "folder with fewer",
                files, (bytes / 3 * 4 / 1'000'000) + 1);
}

Result<> check_listing_fits(const Path& folder, std::size_t reader_bytes) {
  constexpr std::size_t kListsAtOnce = 8;
  std::size_t files = 0;
  std::size_t bytes = 0;
  MT_TRY(for_each_file(folder, Depth::with_subfolders, [&](const Path& file) {
    ++files;
    bytes += kListsAtOnce * bytes_to_list(file);
  }));
  return check_files_fit(folder, files, bytes, reader_bytes);
}

std::vector<Path> files_named(const Path& folder, bool (*test)(const Path&)) {
  std::vector<Path> files = list_files(folder, Depth::folder_only).value_or(std::vector<Path>());
  std::erase_if(files, std::not_fn(test));
  return files;
}

}  // namespace microtome::formats
