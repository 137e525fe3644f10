#include "store/computed_files.h"

#include <cstring>

#include "store/blocks.h"
#include "store/page_table.h"

namespace microtome::store {
namespace {

// A real segment has a blob's format in its fifth byte, which is never a letter.
constexpr std::string_view kMagic = "MT computed seg\n";
constexpr std::uint64_t kComputedRoom = 4'000'000'000'000;  // Of each disk, while the real one has room.
constexpr std::uint64_t kLeastRealRoom = 512 * kMiB;
constexpr std::uint64_t kReadBytes = 256 * kKiB;

static_assert(sizeof(ComputedBlob) == 8);

std::optional<SegmentName> segment_at(const Path& path) {
  if (path.parent_path().filename() != "segments") return std::nullopt;
  return SegmentName::parse(path.filename().string());
}

// Reads a real file at any offset, best in rising order.
class Window {
 public:
  explicit Window(File& file) : file_(file) {}

  // Empty if the bytes cannot be read. They last until the next call.
  ByteView at(std::uint64_t offset, std::uint64_t bytes, std::uint64_t ahead = 0) {
    if (offset < begin_ || offset + bytes > end_) {
      begin_ = block_floor(offset);
      const std::size_t length = block_ceil(offset + bytes + ahead) - begin_;
      if (length > blocks_.span().size()) blocks_ = Blocks(length);
      end_ = begin_ + std::max<std::int64_t>(file_.read(begin_, blocks_.span().first(length)), 0);
    }
    return offset + bytes > end_ ? ByteView() : blocks_.span().subspan(offset - begin_, bytes);
  }

 private:
  File& file_;
  Blocks blocks_;
  std::uint64_t begin_ = 0;
  std::uint64_t end_ = 0;
};

bool is_computed(Window& file) { return text_of(file.at(0, kMagic.size())) == kMagic; }

class ComputedFile final : public File {
 public:
  // Null if the list does not fit the name.
  static std::shared_ptr<File> of(const SegmentName& name, std::shared_ptr<File> real, ByteView list) {
    auto file = std::make_shared<ComputedFile>(name, std::move(real));
    std::vector<IndexEntry> index;
    std::uint64_t offset = 0;
    file->records_.reserve(list.size() / sizeof(ComputedBlob));
    for (ByteReader in(list); !in.done();) {
      const auto blob = in.get<ComputedBlob>();
      if (index.emplace_back(blob.extent, computed::length_of(blob)).blob_bytes == 0) return nullptr;
      file->records_.push_back({blob, offset += kChecksumBytes + index.back().blob_bytes});
    }
    if (index.size() != name.blobs || offset != name.record_bytes) return nullptr;
    file->tail_ = encode_tail(name, index);
    file->tail_.append(encode_page_table(name, index).view());
    return file;
  }
  ComputedFile(const SegmentName& name, std::shared_ptr<File> real) : name_(name), real_(std::move(real)) {}

  // Lists of freed records are real.
  std::int64_t read(std::uint64_t offset, std::span<std::byte> into) override {
    if (offset >= name_.freed_offset()) return real_->read(offset, into);
    into = into.first(std::min(into.size(), std::max(size_when_opened(), offset) - offset));
    const std::uint64_t end = offset + into.size();
    const auto paste = [&](std::uint64_t at, ByteView bytes) {
      const std::uint64_t from = std::max(at, offset);
      const std::uint64_t to = std::min(at + bytes.size(), end);
      if (from < to) std::memcpy(&into[from - offset], &bytes[from - at], to - from);
    };
    thread_local Bytes cut;
    for (auto record = std::ranges::upper_bound(records_, offset, {}, &Record::end); record != records_.end();
         ++record) {
      const std::size_t bytes = kChecksumBytes + computed::length_of(record->blob);
      const std::uint64_t at = record->end - bytes;
      if (at >= end) break;
      if (at >= offset && record->end <= end) {
        compute(record->blob, into.subspan(at - offset, bytes));
      } else {
        cut.resize(bytes);
        compute(record->blob, cut.span());
        paste(at, cut.view());
      }
    }
    if (end > name_.record_bytes)
      std::ranges::fill(into.last(end - std::max(offset, name_.record_bytes)), std::byte{});
    paste(name_.record_bytes, tail_.view());
    return std::ssize(into);
  }
  std::int64_t write(std::uint64_t /*offset*/, ByteView /*bytes*/) override { return -EBADF; }
  Result<> sync() override { return {}; }
  [[nodiscard]] std::uint64_t size_when_opened() const override {
    return std::max(real_->size_when_opened(), block_ceil(name_.record_bytes + tail_.size()));
  }
  [[nodiscard]] std::uint64_t stamp_when_opened() const override { return real_->stamp_when_opened(); }
  [[nodiscard]] std::uint64_t released_bytes() const override { return 0; }
  [[nodiscard]] int descriptor() const override { return -1; }

 private:
  struct Record {
    ComputedBlob blob;
    std::uint64_t end = 0;
  };

  void compute(const ComputedBlob& blob, std::span<std::byte> record) const {
    computed::compute(blob, record.subspan(kChecksumBytes));
    const std::uint32_t checksum = blob_checksum(name_.version, blob.extent, record.subspan(kChecksumBytes));
    std::memcpy(record.data(), &checksum, sizeof checksum);
  }

  const SegmentName name_;
  const std::shared_ptr<File> real_;
  std::vector<Record> records_;
  Bytes tail_;
};

// What stands for each blob of a real segment, if all are intact and can be computed.
std::optional<std::vector<ComputedBlob>> recognise_all(const SegmentName& name, File& real) {
  Window file(real);
  const auto index = parse_tail(name, file.at(name.record_bytes, name.tail_bytes()));
  if (!index) return std::nullopt;
  std::vector<ComputedBlob> blobs;
  for (const auto& [entry, offset] : place_entries(*index)) {
    const ByteView record =
        file.at(offset, kChecksumBytes + entry.blob_bytes, blobs.empty() ? 0 : kReadBytes);
    const auto blob = computed::recognise(
        entry.extent, parse_record(name.version, entry.extent, record).value_or(ByteView()));
    if (!blob) return std::nullopt;
    blobs.push_back(*blob);
  }
  return blobs;
}

class ComputedFiles final : public FileSystem {
 public:
  explicit ComputedFiles(std::shared_ptr<FileSystem> real) : real_(std::move(real)) {}

  Result<std::shared_ptr<File>> open(const Path& path) override {
    auto real = MT_TRY(real_->open(path));
    const auto name = segment_at(path);
    Window file(*real);
    if (!name || !is_computed(file)) return real;
    auto computed = ComputedFile::of(*name, real, file.at(kMagic.size(), name->blobs * sizeof(ComputedBlob)));
    if (!computed) return file_error(EIO, path);
    return computed;
  }

  // A draft that becomes a segment gives its space back here, if it can be computed.
  Result<> rename(const Path& from, const Path& to) override {
    const auto name = segment_at(to);
    const auto blobs = name ? recognise_all(*name, *MT_TRY(real_->open(from))) : std::nullopt;
    if (!blobs) return real_->rename(from, to);
    const Bytes list = encode_computed_segment(*blobs);
    Blocks blocks(list.size());
    std::memcpy(blocks.span().data(), list.data(), list.size());
    const Path spare = from.string() + "-computed";
    const auto file = MT_TRY(real_->create(spare));
    if (const std::int64_t written = file->write(0, blocks.span()); written != std::ssize(list))
      return file_error(written < 0 ? static_cast<int>(-written) : ENOSPC, spare);
    MT_TRY(file->sync());
    MT_TRY(real_->rename(spare, to));
    return real_->unlink(from);
  }

  Result<> punch_holes(const Path& path, std::span<const ByteRange> holes) override {
    const auto real = MT_TRY(real_->open(path));
    Window file(*real);
    if (file.at(0, kMagic.size()).empty()) return file_error(EIO, path);
    return is_computed(file) ? Result<>() : real_->punch_holes(path, holes);
  }

  Result<Space> space(const Path& folder) override {
    Space space = MT_TRY(real_->space(folder));
    space.total_bytes += kComputedRoom;
    space.free_bytes += space.free_bytes < kLeastRealRoom ? 0 : kComputedRoom;
    return space;
  }

  Result<std::shared_ptr<File>> create(const Path& path) override { return real_->create(path); }
  Result<std::shared_ptr<File>> open_reserved(const Path& path) override {
    return real_->open_reserved(path);
  }
  Result<> append(const Path& path, std::uint64_t offset, ByteView bytes) override {
    return real_->append(path, offset, bytes);
  }
  Result<> exchange(const Path& one, const Path& other) override { return real_->exchange(one, other); }
  Result<> unlink(const Path& path) override { return real_->unlink(path); }
  Result<> make_folder(const Path& folder) override { return real_->make_folder(folder); }
  Result<> reserve(const Path& path, std::uint64_t bytes) override { return real_->reserve(path, bytes); }
  Result<FolderLockPtr> lock(const Path& folder, const FolderLockPtr& held) override {
    return real_->lock(folder, held);
  }
  Result<Mount> mount_of(const Path& folder) override { return real_->mount_of(folder); }
  Result<> sync_folder(const Path& folder) override { return real_->sync_folder(folder); }
  Result<std::vector<std::string>> list(const Path& folder) override { return real_->list(folder); }
  Result<std::uint64_t> change_stamp(const Path& path) override { return real_->change_stamp(path); }
  Result<std::uint64_t> coarse_stamp(const Path& path) override { return real_->coarse_stamp(path); }

 private:
  const std::shared_ptr<FileSystem> real_;
};

}  // namespace

std::shared_ptr<FileSystem> with_computed_segments(std::shared_ptr<FileSystem> real) {
  return std::make_shared<ComputedFiles>(std::move(real));
}

Bytes encode_computed_segment(std::span<const ComputedBlob> blobs) {
  Bytes file(bytes_of(kMagic));
  file.append(std::as_bytes(blobs));
  const std::size_t used = file.size();
  file.resize(block_ceil(used));
  std::ranges::fill(file.span().subspan(used), std::byte{});
  return file;
}

}  // namespace microtome::store
