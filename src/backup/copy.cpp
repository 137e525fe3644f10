#include "backup/copy.h"

#include "client/voxel_summary.h"
#include "flow/pipeline.h"
#include "formats/writer.h"
#include "formats/zarr/array.h"
#include "formats/zarr/image.h"

namespace microtome::backup {
namespace {

constexpr Dims kCheckUnit{64, 64, 64};  // A chunk.
constexpr std::size_t kCheckBytes = 2 * kMiB;
constexpr std::size_t kMostCheckers = 8;
// What a byte costs the viewers, beside one that is backed up. A restore codes it again and stores it twice.
// A check costs the nodes nothing, but may share a machine with one.
constexpr double kRestoreCost = 3;
constexpr double kCheckCost = 0.25;

std::unexpected<Error> damaged(const Path& copy, std::string_view why) {
  return fail(Code::damaged, "the copy {} is damaged: {}", copy.string(), why);
}

// Takes the planes from `first_plane` on, and notes in a file how many planes are whole.
class ResumingSink final : public Sink {
 public:
  ResumingSink(const Job& job, std::unique_ptr<Sink> image, const Dims& dims, std::uint32_t first_plane,
               Path note)
      : job_(job),
        image_(std::move(image)),
        plane_voxels_(std::uint64_t{dims[0]} * dims[1]),
        first_plane_(first_plane),
        whole_planes_(first_plane),
        written_(dims[2]),
        note_(std::move(note)) {}

  [[nodiscard]] Access access() const override { return Access::any_box; }
  [[nodiscard]] Dims alignment() const override { return image_->alignment(); }
  Result<> finish() override { return image_->finish(); }
  Result<> select_frame(FrameIndex frame) override {
    has_frames_ = true;
    return image_->select_frame(frame);
  }

  Result<> write(std::uint32_t level, const Box& part, ByteView voxels) override {
    Box box = part;
    box.start[2] += first_plane_;
    MT_TRY(job_.throttle.wait(static_cast<double>(voxels.size()), job_.transfer.stop));
    MT_TRY(image_->write(level, box, voxels));
    if (has_frames_) return {};  // The note names no frame, so such a copy starts afresh.

    const std::scoped_lock lock(mutex_);
    for (std::uint32_t z = box.start[2]; z < client::end_of(box, 2); ++z)
      written_[z] += box.voxels() / box.size[2];
    const std::uint32_t before = whole_planes_;
    while (whole_planes_ < written_.size() && written_[whole_planes_] == plane_voxels_) ++whole_planes_;
    if (whole_planes_ == before || whole_planes_ == written_.size()) return {};
    return write_file_durably(note_, std::to_string(whole_planes_));
  }

 private:
  const Job& job_;
  const std::unique_ptr<Sink> image_;
  const std::uint64_t plane_voxels_;
  const std::uint32_t first_plane_;
  std::mutex mutex_;
  std::uint32_t whole_planes_;
  std::vector<std::uint64_t> written_;  // The voxels of each plane.
  const Path note_;
  bool has_frames_ = false;
};

Result<formats::Reader> open_array(const Job& job, const Volume& volume, const Path& copy,
                                   FrameIndex frame = {}) {
  Result<formats::zarr::Array> array = formats::zarr::read_array(copy / "0");
  if (!array) return damaged(copy, array.error().message);
  const bool colour = volume.type == VoxelType::rgb8;
  formats::zarr::Shape shape(volume.dims.rbegin(), volume.dims.rend());
  formats::zarr::Shape corner(3);
  for (const auto& [count, index] :
       {std::pair(colour ? 3 : volume.channels, frame.channel), {volume.time_points, frame.time}}) {
    if (count == 1) continue;
    shape.insert(shape.begin(), count);
    corner.insert(corner.begin(), index);
  }
  if (array->shape != shape || array->sample != formats::sample_of(colour ? VoxelType::uint8 : volume.type))
    return damaged(copy, "its array has the wrong shape or type");

  const std::size_t x = shape.size() - 1;
  formats::zarr::View view{*std::move(array), {x, x - 1, x - 2}, corner};
  if (colour) view.axes[3] = x - 3;
  formats::Reader reader{volume};
  const formats::OpenOptions options{.memory_bytes = job.transfer.memory_bytes / 4};
  std::vector<formats::Series> series;
  formats::Watch watch;
  reader.read = MT_TRY(
      formats::chunks::box_reader({copy, options, series, watch}, std::move(view), options.memory_bytes));
  return reader;
}

class CopySource final : public Source {
 public:
  CopySource(const Job& job, formats::Reader reader, Path copy, double cost)
      : job_(job), reader_(std::move(reader)), copy_(std::move(copy)), cost_(cost) {}

  [[nodiscard]] const Volume& volume() const override { return reader_.volume; }
  [[nodiscard]] Access access() const override { return Access::any_box; }

  Result<> read(const Box& box, std::span<std::byte> voxels) override {
    MT_TRY(job_.throttle.wait(cost_ * static_cast<double>(voxels.size()), job_.transfer.stop));
    const Result<> read = reader_.read(box, voxels);
    return read ? read : damaged(copy_, read.error().message);
  }

  Result<> select_frame(FrameIndex frame) override {
    reader_.read = MT_TRY(open_array(job_, reader_.volume, copy_, frame)).read;
    return {};
  }

 private:
  const Job& job_;
  formats::Reader reader_;
  const Path copy_;
  const double cost_;
};

Result<> write_copy(const Job& job, const ScanInfo& scan, const Path& copy, std::uint32_t first_plane,
                    const Path& note) {
  const Dims& dims = scan.volume.dims;
  const auto make_sink = [&](const ScanInfo& current) -> Result<std::unique_ptr<Sink>> {
    if (current.version != scan.version) return fail(Code::conflict, "{} was replaced", dump(scan.name));
    auto image = formats::create_zarr_as_stored(MT_TRY(formats::Draft::lasting_folder(copy)), scan);
    return std::make_unique<ResumingSink>(job, std::move(image), dims, first_plane, note);
  };
  const Box rest{{0, 0, first_plane}, {dims[0], dims[1], dims[2] - first_plane}};
  MT_TRY(job.client.export_scan(scan.name, make_sink, {job.transfer, rest}));
  if (std::error_code ignored; std::filesystem::remove(note, ignored))
    MT_TRY(sync_folder(copy.parent_path()));
  return check_copy(job, scan, copy);
}

// The note may be ahead of the chunks after a power cut. The check finds that, and the copy starts afresh.
Result<> resume_copy(const Job& job, const ScanInfo& scan, const Path& copy) {
  const Path note = Path(copy) += ".planes";
  const std::uint32_t done =
      decode<std::uint32_t>(parse_json(read_file(note).value_or("")).value_or(0)).value_or(0);
  if (done > 0 && done < scan.volume.dims[2] && done % kCheckUnit[2] == 0) {
    Result<> resumed = write_copy(job, scan, copy, done, note);
    if (resumed || resumed.error().code != Code::damaged) return resumed;
  }
  return write_copy(job, scan, copy, 0, note);
}

// `restore` has no use for it, but `ingest` and other programs take the scaling and the geometry from it.
Result<> check_metadata(const Volume& volume, const Path& copy) {
  const formats::zarr::Image image({.volume = volume, .levels = 1}, kCheckUnit[0], true);
  const std::map<std::string, Json> files{{".zattrs", image.attributes_v2()},
                                          {".zgroup", Json({{"zarr_format", 2}})},
                                          {"0/.zarray", image.array_v2(0)},
                                          {"0/.zattrs", image.array_attributes()}};
  for (const auto& [name, wanted] : files) {
    Result<std::string> text = read_file(copy / name);
    if (!text && text.error().code == Code::not_found) text = "{}";
    if (!text) return damaged(copy, text.error().message);
    Json stored = parse_json(*text).value_or(Json());
    // The digest of a resumed copy covers only its last run's files.
    if (stored.contains("microtome") && stored["microtome"].is_object()) stored["microtome"].erase("digest");
    if (stored != wanted) return damaged(copy, fmt::format("its {} does not describe the scan", name));
  }
  return {};
}

}  // namespace

// A copy that could not be read may yet be sound, so it stays until its successor has passed the check.
Result<> make_copy(const Job& job, const ScanInfo& scan, const Path& copy) {
  const Path home = copy.parent_path();
  const bool replaces = std::ranges::count(MT_TRY(copies_in(home)), copy) > 0;
  const Path fresh = replaces ? Path(copy) += ".new" : copy;
  const Result<> made = resume_copy(job, scan, fresh);
  // After a failed write nothing tells which chunks were stored, and other scans may need the room.
  if (!made && made.error().code == Code::internal)
    std::ignore = delete_copies(home, std::not_fn(is_finished));
  if (!made || !replaces) return made;
  // They may include some that the cluster lacks.
  if (const auto marks = Folder::marks_of(copy); marks && !marks->marks.empty())
    MT_TRY(job.folder.write(fresh, *marks));
  MT_TRY(delete_copies(home, [&](const Path& other) { return other == copy; }));
  if (::rename(fresh.c_str(), copy.c_str()) != 0) return fail_errno(Code::internal, copy.string());
  return sync_folder(home);
}

namespace {

Result<std::uint32_t> crc_of_selected_frame(const Job& job, Source& source) {
  const Volume& volume = source.volume();
  const client::Blocks blocks({{}, volume.dims}, {}, kCheckUnit, kCheckBytes / voxel_bytes(volume.type));
  client::VolumeCrc crc(volume);
  const auto check = [&](std::size_t number, Bytes& voxels) -> Result<> {
    const Box box = blocks[number];
    voxels.resize(client::box_bytes(volume.type, box));
    MT_TRY(source.read(box, voxels.span()));
    crc.add(voxels.view(), box, box);
    return {};
  };
  flow::Group group(job.transfer.stop);
  flow::start<Bytes>(group, {.count = blocks.size(), .window = kMostCheckers, .leaf = check});
  MT_TRY(group.wait());
  return crc.value();
}

}  // namespace

Result<> check_copy(const Job& job, const ScanInfo& scan, const Path& copy) {
  const Volume& volume = scan.volume;
  MT_TRY(uncache(copy));
  MT_TRY(check_metadata(volume, copy));
  CopySource source(job, MT_TRY(open_array(job, volume, copy)), copy, kCheckCost);
  std::uint32_t crc = 0;
  for (std::uint32_t frame = 0; frame < volume.frames(); ++frame) {
    if (frame > 0) MT_TRY(source.select_frame(volume.frame_at(frame)));
    crc ^= client::crc_in_frame(volume, frame, MT_TRY(crc_of_selected_frame(job, source)));
  }
  if (crc == scan.voxels_crc32) return {};
  return damaged(copy, "its voxels do not match the checksum taken at ingest");
}

Result<std::unique_ptr<Source>> open_copy(const Job& job, const Volume& volume, const Path& copy) {
  return std::make_unique<CopySource>(job, MT_TRY(open_array(job, volume, copy)), copy, kRestoreCost);
}

}  // namespace microtome::backup
