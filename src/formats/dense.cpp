#include "formats/dense.h"

#include <atomic>

#include "base/spill_file.h"
#include "formats/frames.h"

namespace microtome::formats {
namespace {

constexpr std::size_t kGatherBytes = kMiB;

template <class ReadAt>
Result<> read_evenly(std::uint64_t offset, std::uint64_t stride, std::size_t width, std::span<std::byte> out,
                     const ReadAt& read_at) {
  if (stride == width) {
    MT_TRY(read_at(offset, out));
  } else {
    const std::size_t batch = std::max<std::size_t>(kGatherBytes / stride, 1);
    Bytes mixed;
    for (std::size_t done = 0; done < out.size() / width; done += batch) {
      const std::size_t count = std::min(batch, out.size() / width - done);
      mixed.resize((count - 1) * stride + width);
      MT_TRY(read_at(offset + done * stride, mixed.span()));
      gather(mixed.data(), stride, width, out.subspan(done * width, count * width));
    }
  }
  return {};
}

// Fills `out` with the samples from voxel `first` on, through `read_at(offset, bytes)` at rising offsets.
template <class ReadAt>
Result<> read_run(const DenseLayout& layout, std::size_t width, std::uint64_t first, std::span<std::byte> out,
                  const ReadAt& read_at) {
  for (std::span<std::byte> rest = out; !rest.empty();) {
    std::uint64_t offset = layout.offset_bytes + first * layout.voxel_stride_bytes;
    std::uint64_t count = rest.size() / width;
    for (const auto& [after_voxels, bytes] : layout.gaps) {
      offset += first / after_voxels * bytes;
      if (bytes > 0) count = std::min(count, after_voxels - first % after_voxels);
    }
    MT_TRY(read_evenly(offset, layout.voxel_stride_bytes, width, rest.first(count * width), read_at));
    rest = rest.subspan(count * width);
    first += count;
  }
  if (layout.big_endian) swap_bytes(out, width);
  return {};
}

Result<> read_box(const InputFile& file, const DenseLayout& layout, std::size_t width, const Dims& dims,
                  const Box& box, std::span<std::byte> voxels) {
  return for_each_run(dims, box, [&](std::uint64_t first, std::uint64_t at, std::uint64_t count) {
    return read_run(layout, width, first, voxels.subspan(at * width, count * width),
                    [&](std::uint64_t offset, std::span<std::byte> out) { return file.read(offset, out); });
  });
}

Result<> check_length(const Path& path, const DenseLayout& layout, std::uint64_t bytes) {
  if (bytes <= layout.most_bytes) return {};
  return refuse(path, "holds more voxels than its header's sizes and type call for");
}

// Reads a stream at offsets. Going backwards opens it again.
struct Cursor {
  StreamOpener open;
  std::unique_ptr<ByteStream> stream;
  std::uint64_t position = 0;
  std::optional<SpillFile> spilled{};  // If set, it is read in the stream's place.

  Result<> read_at(std::uint64_t offset, std::span<std::byte> out) {
    if (spilled) return spilled->read(offset, out);
    if (offset < position) {
      stream = MT_TRY(open());
      position = 0;
    }
    MT_TRY(stream->skip(offset - std::exchange(position, offset + out.size())));
    return stream->read(out);
  }

  Result<SpillFile> spill(std::uint64_t bytes) {
    SpillFile file =
        MT_TRY(SpillFile::make(bytes, "compressed time points or channels that are interleaved"));
    Bytes block;
    for (std::uint64_t at = 0; at < bytes; at += block.size()) {
      block.resize(std::min<std::uint64_t>(kGatherBytes, bytes - at));
      MT_TRY(read_at(at, block.span()));
      MT_TRY(file.write(at, block.view()));
    }
    return file;
  }

  Result<> finish(const DenseLayout& layout) {
    position += MT_TRY(stream->finish());
    return check_length(stream->path(), layout, position);
  }
};

std::uint64_t end_of_frame(const DenseLayout& layout, const Dims& dims, std::size_t width) {
  const std::uint64_t last = Box{{}, dims}.voxels() - 1;
  std::uint64_t end = layout.offset_bytes + (last * layout.voxel_stride_bytes) + width;
  for (const auto& [after_voxels, bytes] : layout.gaps) end += last / after_voxels * bytes;
  return end;
}

// If they do not, a stream would be decoded again for each of them.
bool frames_lie_in_turn(const DenseLayout& layout, const Volume& volume, std::size_t width) {
  for (std::uint32_t number = 1; number < volume.frames(); ++number) {
    if (layout.moved_to(volume.frame_at(number)).offset_bytes <
        end_of_frame(layout.moved_to(volume.frame_at(number - 1)), volume.dims, width))
      return false;
  }
  return true;
}

}  // namespace

void gather(const std::byte* from, std::size_t stride, std::size_t width, std::span<std::byte> to) {
  if (stride == width) {
    std::copy_n(from, to.size(), to.data());
    return;
  }
  const auto copy = [&](auto bytes) {
    for (std::size_t i = 0; i < to.size() / bytes; ++i) std::memcpy(&to[i * bytes], from + i * stride, bytes);
  };
  // A constant width makes each copy one move.
  if (width == 1) return copy(std::integral_constant<std::size_t, 1>());
  if (width == 2) return copy(std::integral_constant<std::size_t, 2>());
  if (width == 4) return copy(std::integral_constant<std::size_t, 4>());
  copy(width);
}

Result<DenseLayout> choose_layout(const Opening& opening, DenseAxes axes, Volume& volume) {
  auto& [x, y, z] = axes.space;
  if (moves_depth(opening, axes.time.size, axes.channel.size)) {
    apply_depth(opening, z, axes.time, axes.channel);
    if (z.stride_bytes < std::max(x.stride_bytes * x.size, y.stride_bytes * y.size))
      return refuse(opening.path,
                    "the axis that --depth names is stored within its planes: save it as the last axis");
  }
  volume.dims = MT_TRY(check_dims(opening.path, x.size, y.size, z.size));
  const FrameIndex choice = MT_TRY(choose(opening, axes.time.size, axes.channel.size, volume));
  DenseLayout layout{.voxel_stride_bytes = x.stride_bytes,
                     .time_stride_bytes = axes.time.stride_bytes,
                     .channel_stride_bytes = axes.channel.stride_bytes};
  std::uint64_t voxels = 1;
  for (std::size_t i = 1; i < 3; ++i) {
    const DenseAxis& inner = axes.space[i - 1];
    DenseAxis& outer = axes.space[i];
    voxels *= inner.size;
    if (outer.size == 1) outer.stride_bytes = inner.stride_bytes * inner.size;
    layout.gaps[i - 1] = {voxels, outer.stride_bytes - (inner.stride_bytes * inner.size)};
  }
  return layout.moved_to(choice);
}

void drop_alpha(const Path& path, Reader& reader) {
  constexpr int kNoneSeen = -1;
  reader.sample = Sample::rgb8;
  reader.read = [path, read = std::move(reader.read), seen = std::make_shared<std::atomic<int>>(kNoneSeen)](
                    const Box& box, std::span<std::byte> voxels) -> Result<> {
    Bytes plane(std::size_t{box.size[0]} * box.size[1] * 4);
    return for_each_box(box, {box.size[0], box.size[1], 1}, [&](const Box& part) -> Result<> {
      MT_TRY(read(part, plane.span()));
      const ByteView bytes = plane.view();
      int before =
          kNoneSeen;  // The first value stays, so that no other thread's read passes after a refusal.
      seen->compare_exchange_strong(before, std::to_integer<int>(bytes[3]));
      bool varies = before != kNoneSeen && before != std::to_integer<int>(bytes[3]);
      for (std::size_t i = 3; i < bytes.size(); i += 4) varies |= bytes[i] != bytes[3];
      if (varies)
        return refuse(
            path, "its fourth channel varies, and colour would lose it: choose one with --channel 0 to 3");
      const std::size_t size = part.voxels() * 3;
      gather(bytes.data(), 4, 3, voxels.subspan((part.start[2] - box.start[2]) * size, size));
      return {};
    });
  };
}

Result<> read_from_file(Reader& reader, const Path& path, const DenseLayout& layout,
                        std::uint64_t file_bytes) {
  const auto file = std::make_shared<InputFile>(MT_TRY(InputFile::open(path)));
  MT_TRY(file->expect(0, file_bytes));
  MT_TRY(check_length(path, layout, file->size()));
  reader.access = Access::any_box;
  read_frame_by_frame(reader,
                      [file, layout, dims = reader.volume.dims,
                       width = sample_bytes(reader.sample)](FrameIndex frame) -> ReadBox {
                        return [=](const Box& box, std::span<std::byte> voxels) {
                          return read_box(*file, layout.moved_to(frame), width, dims, box, voxels);
                        };
                      });
  return {};
}

Result<> read_planes_from_file(Reader& reader, const Path& path, const DenseLayout& layout,
                               std::vector<std::uint64_t> plane_offsets) {
  const auto file = std::make_shared<InputFile>(MT_TRY(InputFile::open(path)));
  reader.access = Access::any_box;
  reader.read = [file, layout, offsets = std::move(plane_offsets), dims = reader.volume.dims,
                 width = sample_bytes(reader.sample)](const Box& box,
                                                      std::span<std::byte> voxels) -> Result<> {
    const Box sheet{{box.start[0], box.start[1], 0}, {box.size[0], box.size[1], 1}};
    const std::size_t bytes = sheet.voxels() * width;
    for (std::uint32_t z = 0; z < box.size[2]; ++z) {
      DenseLayout plane = layout;
      plane.offset_bytes += offsets[box.start[2] + z];
      MT_TRY(read_box(*file, plane, width, dims, sheet, voxels.subspan(z * bytes, bytes)));
    }
    return {};
  };
  return {};
}

Result<> read_from_stream(Reader& reader, StreamOpener open, const DenseLayout& layout) {
  const auto cursor = std::make_shared<Cursor>(std::move(open));
  cursor->stream = MT_TRY(cursor->open());
  reader.access = Access::planes_in_order;
  const Volume& volume = reader.volume;
  const std::size_t width = sample_bytes(reader.sample);
  const FrameIndex last = volume.frame_at(volume.frames() - 1);
  const bool in_turn = frames_lie_in_turn(layout, volume, width);
  read_frame_by_frame(reader, [=, dims = volume.dims](FrameIndex frame) -> Result<ReadBox> {
    if (!in_turn && !cursor->spilled) {
      SpillFile spilled = MT_TRY(cursor->spill(end_of_frame(layout.moved_to(last), dims, width)));
      MT_TRY(cursor->finish(layout));
      cursor->spilled = std::move(spilled);
    }
    return [=](const Box& box, std::span<std::byte> voxels) -> Result<> {
      const std::uint64_t first = std::uint64_t{box.start[2]} * dims[0] * dims[1];
      MT_TRY(
          read_run(layout.moved_to(frame), width, first, voxels, std::bind_front(&Cursor::read_at, cursor)));
      const bool ends = in_turn && frame == last && box.start[2] + box.size[2] == dims[2];
      return ends ? cursor->finish(layout) : Result<>();
    };
  });
  return {};
}

}  // namespace microtome::formats
