// Voxels that lie in a file one after another, as in raw, NIfTI and NRRD files.
#pragma once

#include "formats/byte_stream.h"
#include "formats/reader.h"

namespace microtome::formats {

// Where the wanted samples are among those of other channels and time points.
struct DenseLayout {
  std::uint64_t offset_bytes = 0;  // Of the first.
  std::uint64_t voxel_stride_bytes = 0;
  bool big_endian = false;
  std::uint64_t most_bytes = UINT64_MAX;  // Longer data is refused.
  // Other volumes' samples that lie between this one's rows, and between its planes.
  struct Gap {
    std::uint64_t after_voxels = UINT64_MAX;
    std::uint64_t bytes = 0;
  };
  std::array<Gap, 2> gaps;
  std::uint64_t time_stride_bytes = 0;
  std::uint64_t channel_stride_bytes = 0;

  // The layout of a frame that is so much later than this one.
  [[nodiscard]] DenseLayout moved_to(FrameIndex frame) const {
    DenseLayout moved = *this;
    moved.offset_bytes += (frame.time * time_stride_bytes) + (frame.channel * channel_stride_bytes);
    return moved;
  }
};

struct DenseAxis {
  std::int64_t size = 1;
  std::uint64_t stride_bytes = 0;
};

struct DenseAxes {
  std::array<DenseAxis, 3> space;  // x, y and z, each stored outside the one before.
  DenseAxis time;
  DenseAxis channel;
};

// Applies --depth, --time and --channel, and sets the volume's dims. The offset counts from the first sample.
Result<DenseLayout> choose_layout(const Opening& opening, DenseAxes axes, Volume& volume);

// Turns a reader of four bytes a voxel into one of rgb8. It refuses a fourth byte that varies, which is data.
void drop_alpha(const Path& path, Reader& reader);

using StreamOpener = std::function<Result<std::unique_ptr<ByteStream>>()>;

// These set `access`, `read` and `select`, given the reader's volume and sample. Both check the file's length
// at once.
Result<> read_from_file(Reader& reader, const Path& path, const DenseLayout& layout,
                        std::uint64_t file_bytes);
Result<> read_from_stream(Reader& reader, StreamOpener open, const DenseLayout& layout);
// The same where each plane has its own place in the file. The layout's offset is within a plane.
Result<> read_planes_from_file(Reader& reader, const Path& path, const DenseLayout& layout,
                               std::vector<std::uint64_t> plane_offsets);

// Copies `width` bytes from every `stride` bytes of `from` until `to` is full.
void gather(const std::byte* from, std::size_t stride, std::size_t width, std::span<std::byte> to);

}  // namespace microtome::formats
