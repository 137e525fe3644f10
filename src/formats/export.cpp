#include "microtome/files.h"

#include "base/checksum.h"
#include "base/parallel.h"
#include "formats/deflate.h"
#include "formats/draft.h"
#include "formats/flat_file.h"
#include "formats/reader.h"
#include "formats/writer.h"

namespace microtome::formats {
namespace {

constexpr std::size_t kPieceBytes = kMiB;
constexpr std::size_t kMaxPieces = 16;

// A header, and then the voxels.
class PlainSink final : public Sink {
 public:
  PlainSink(Draft draft, const Dims& dims, FlatFile file)
      : draft_(std::move(draft)), dims_(dims), file_(std::move(file)) {}

  [[nodiscard]] Access access() const override { return Access::any_box; }

  Result<> write(std::uint32_t level, const Box& box, ByteView stored) override {
    Bytes room;
    const ByteView voxels = file_.convert(stored, room);
    const std::size_t width = file_.bytes_per_voxel();
    MT_CHECK(level == 0 && within(box, dims_) && voxels.size() == box.voxels() * width);
    const std::scoped_lock lock(mutex_);
    return for_each_run(dims_, box, [&](std::uint64_t first, std::uint64_t at, std::uint64_t count) {
      return draft_.write_at(file_.header().size() + (frame_start_ + first) * width,
                             voxels.subspan(at * width, count * width));
    });
  }

  [[nodiscard]] bool time_runs_fastest() const override { return file_.time_runs_fastest(); }
  Result<> select_frame(FrameIndex frame) override {
    if (frame != FrameIndex()) frame_start_ += Box{{}, dims_}.voxels();
    return {};
  }

  void interrupt() override { draft_.interrupt(); }
  [[nodiscard]] bool self_contained() const override { return true; }

  Result<> finish() override {
    MT_TRY(draft_.write_at(0, file_.header()));
    return draft_.publish();
  }

 private:
  Draft draft_;
  Dims dims_;
  FlatFile file_;
  std::uint64_t frame_start_ = 0;  // In voxels.
  std::mutex mutex_;  // The kernel takes writes to one file in turn anyway, and spins while they wait.
};

// The same as one gzip member, whose pieces are compressed on all cores.
class GzipSink final : public Sink {
 public:
  GzipSink(Draft draft, Bytes header) : draft_(std::move(draft)), header_(std::move(header)) {}

  [[nodiscard]] Access access() const override { return Access::planes_in_order; }

  Result<> write(std::uint32_t level, const Box& box, ByteView voxels) override {
    MT_CHECK(level == 0 && box.start[2] == next_plane_);
    if (end_ == 0) {
      MT_TRY(append(bytes_of({"\x1F\x8B\x08\0\0\0\0\0\0\x03", 10})));
      MT_TRY(compress(header_.view()));
    }
    next_plane_ += box.size[2];
    for (std::size_t at = 0; at < voxels.size(); at += kMaxPieces * kPieceBytes) {
      MT_TRY(compress(voxels.subspan(at, std::min(kMaxPieces * kPieceBytes, voxels.size() - at))));
    }
    return {};
  }

  void interrupt() override { draft_.interrupt(); }
  [[nodiscard]] bool self_contained() const override { return true; }

  [[nodiscard]] bool time_runs_fastest() const override { return true; }
  Result<> select_frame(FrameIndex /*frame*/) override {
    next_plane_ = 0;
    return {};
  }

  Result<> finish() override {
    Bytes trailer(bytes_of({"\x03\0", 2}));  // An empty last block.
    trailer.put(std::array{crc_, length_});
    MT_TRY(append(trailer.view()));
    return draft_.publish();
  }

 private:
  Result<> append(ByteView bytes) { return draft_.write_at(std::exchange(end_, end_ + bytes.size()), bytes); }

  Result<> compress(ByteView bytes) {
    std::vector<Bytes> pieces((bytes.size() + kPieceBytes - 1) / kPieceBytes);
    MT_TRY(parallel_for(pool_, pieces.size(), usable_cores(), [&](std::size_t i) {
      const ByteView rest = bytes.subspan(i * kPieceBytes);
      append_deflated(pieces[i], rest.first(std::min(kPieceBytes, rest.size())), Deflate::open_blocks);
      return Result<>();
    }));
    crc_ = crc32(bytes, crc_);
    length_ += bytes.size();
    for (const Bytes& piece : pieces) MT_TRY(append(piece.view()));
    return {};
  }

  Draft draft_;
  Bytes header_;
  std::uint32_t next_plane_ = 0;
  std::uint64_t end_ = 0;
  std::uint32_t crc_ = 0;
  std::uint32_t length_ = 0;  // Modulo 2^32, as gzip has it.
  Pool pool_{usable_cores()};
};

}  // namespace
}  // namespace microtome::formats

namespace microtome {

Result<std::unique_ptr<Sink>> create_sink(const Path& path, const ScanInfo& scan,
                                          const std::optional<Box>& box, std::uint32_t level) {
  using namespace formats;
  const Volume volume = MT_TRY(part_of(scan, level, box));
  if (const Path folder = path.has_filename() ? path : path.parent_path(); has_extension(folder, ".zarr")) {
    const bool whole = level == 0 && volume.dims == scan.volume.dims;
    return create_zarr(folder, {.volume = volume, .levels = whole ? scan.levels : 1});
  }
  const bool gzip = has_extension(path, ".nii.gz");
  for (const auto& [extension, format] :
       {std::pair(".raw", FlatFormat::raw), {".nii", FlatFormat::nifti}, {".nrrd", FlatFormat::nrrd}}) {
    if (!has_extension(gzip ? path.stem() : path, extension)) continue;
    Draft draft = MT_TRY(Draft::file(path));
    MT_TRY(draft.watch_destination());
    FlatFile file(format, scan, volume);
    if (gzip) return std::make_unique<GzipSink>(std::move(draft), Bytes(file.header()));
    return std::make_unique<PlainSink>(std::move(draft), volume.dims, std::move(file));
  }
  return refuse(path, "a scan is exported as .nii, .nii.gz, .nrrd, .zarr or .raw");
}

}  // namespace microtome
