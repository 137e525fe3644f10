// What every format provides. To add a format, write these two functions and add a row in open.cpp.
#pragma once

#include <functional>

#include "formats/input.h"
#include "formats/open.h"
#include "formats/sample.h"
#include "formats/watch.h"

namespace microtome::formats {

using ReadBox = std::function<Result<>(const Box&, std::span<std::byte>)>;

// A volume in the file's own type.
struct Reader {
  Volume volume;  // Its `type` is set later, from `sample`.
  Sample sample = Sample::uint8;
  Access access = Access::planes_in_order;
  bool computed = false;    // The values come from arithmetic, so rounding them to float32 needs no consent.
  bool keeps_type = false;  // The user or an export of ours names the type, so uint32 is not narrowed.
  // As Source::read with a fingerprint. A resumed or shared ingest reads only some runs of planes in each
  // process. Neighbouring runs have a plane in common, so a check that every plane agrees still holds.
  ReadBox read;
  Dims grain{1, 1, 1};  // With `any_box`, the block that is decoded as one.
  // If set, it is called after the last read. It may refuse the input.
  std::function<Result<>()> finish;
  Attributes attributes{};
  std::function<std::vector<std::string>()> doubts_from_reads{};  // As in Source. It may be unset.
  bool heeds_order = false;                                       // --order was applied, if it was given.
  // As Source::select_frame. A volume of several frames needs it; formats/frames.h has ways to set it.
  std::function<void(FrameIndex)> select{};
};

struct Opening {
  const Path& path;
  const OpenOptions& options;
  std::vector<Series>& series;  // A container lists its volumes here, even if it then fails.
  Watch& watch;                 // A reader adds each file that the volume rests on, before it reads it.
};

bool is_raw(const Path& path);
Result<Reader> open_raw(const Opening& opening);
bool is_nifti(const Path& path);
Result<Reader> open_nifti(const Opening& opening);
bool is_nrrd(const Path& path);
Result<Reader> open_nrrd(const Opening& opening);
bool is_zarr(const Path& path);
Result<Reader> open_zarr(const Opening& opening);
bool is_n5(const Path& path);
Result<Reader> open_n5(const Opening& opening);
bool is_precomputed(const Path& path);
Result<Reader> open_precomputed(const Opening& opening);
bool is_dicom(const Path& path);
Result<Reader> open_dicom(const Opening& opening);
bool is_tiff(const Path& path);
bool is_tiff_stack(const Path& file);  // It holds several planes itself.
Result<Reader> open_tiff(const Opening& opening);
bool is_metaimage(const Path& path);
Result<Reader> open_metaimage(const Opening& opening);
bool is_pictures(const Path& path);
Result<Reader> open_pictures(const Opening& opening);

// Such a folder is one input, and too large to search for others.
inline bool is_chunked(const Path& path) { return is_zarr(path) || is_n5(path) || is_precomputed(path); }

// Whether it has the extension of a PNG, BMP, JPEG or JPEG 2000 file.
bool named_as_picture(const Path& path);

// If the path is in a well-known format that we do not read, a refusal that names it and a way to convert it.
std::optional<Error> unread_format(const Path& path);

// Whether any format recognises it.
bool has_format(const Path& path);

// Doubts that several formats have.
inline constexpr std::string_view kUnitWasAssumed =
    "the file names no unit of length; millimetres were assumed";
inline constexpr std::string_view kAlphaWasDropped = "the alpha channel was left out";
inline constexpr std::string_view kPaletteIndices = "the values are indices into a palette";
inline constexpr std::string_view kSingleSlice = "this is a single slice; for a series, name its folder";

// Takes the meaning of the values from an export's description of its scan.
void restore_values(const Volume& exported, Reader& reader);

// Refuses an empty or absurd size. What passes can be multiplied by 2^18 without overflow.
Result<Dims> check_dims(const Path& path, std::int64_t x, std::int64_t y, std::int64_t z);

inline bool names_depth(const Opening& opening) {
  return opening.options.depth.value_or(DepthAxis::none) != DepthAxis::none;
}

// Whether --depth names an axis that the input has. The file's geometry is then of other axes.
inline bool moves_depth(const Opening& opening, std::int64_t times, std::int64_t channels) {
  const std::optional<DepthAxis> depth = opening.options.depth;
  return (depth == DepthAxis::time && times > 1) || (depth == DepthAxis::channel && channels > 1);
}

// Exchanges `z` with the axis that --depth names. They may be sizes, strides or names.
template <class Axis>
void apply_depth(const Opening& opening, Axis& z, Axis& time, Axis& channel) {
  if (opening.options.depth == DepthAxis::time) std::swap(z, time);
  if (opening.options.depth == DepthAxis::channel) std::swap(z, channel);
}

// Counts in `volume` the time points and channels that the options do not pick one of, and notes a pick in
// its source. Returns the first of the frames to take.
Result<FrameIndex> choose(const Opening& opening, std::int64_t times, std::int64_t channels, Volume& volume);

// Marks the entry of `opening.series` that the options ask for, or the only one, and returns its index.
Result<std::size_t> choose_series(const Opening& opening);
// Says `cause`, and lists the series.
std::unexpected<Error> refuse_series(const Opening& opening, std::string_view cause);

// Fills plane `z`. Called from several threads at once.
using PlaneDecoder = std::function<Result<>(std::uint32_t z, std::span<std::byte> plane)>;

// Sets the reader's `read` to decode planes on as many cores as the memory budget allows, if one call
// of `decode` needs `scratch_bytes`. With `time_points`, `z` counts on through them, and `select` is set too.
Result<> read_by_planes(const Opening& opening, Reader& reader, std::size_t scratch_bytes,
                        PlaneDecoder decode, std::uint32_t time_points = 1);

// Gives a wide reader the smallest voxel type that holds every value, which takes a pass over them.
Result<Reader> narrow(const Opening& opening, Reader wide);

// Calls `visit(first voxel in the volume, first voxel in the box, voxels)` for each stretch of the box
// that is contiguous in both.
template <class Visit>
Result<> for_each_run(const Dims& dims, const Box& box, const Visit& visit) {
  const std::uint64_t rows = std::uint64_t{box.size[1]} * box.size[2];
  const std::uint64_t joined = box.size[0] != dims[0] ? 1 : box.size[1] != dims[1] ? box.size[1] : rows;
  for (std::uint64_t row = 0; row < rows; row += joined) {
    const std::uint64_t y = box.start[1] + row % box.size[1];
    const std::uint64_t z = box.start[2] + row / box.size[1];
    MT_TRY(visit((z * dims[1] + y) * dims[0] + box.start[0], row * box.size[0], joined * box.size[0]));
  }
  return {};
}

// Cuts `whole` into boxes of `step`, or less at its far edges, and calls `visit` for each, x fastest.
template <class Visit>
Result<> for_each_box(const Box& whole, const Dims& step, const Visit& visit) {
  for (std::uint32_t z = 0; z < whole.size[2]; z += step[2]) {
    for (std::uint32_t y = 0; y < whole.size[1]; y += step[1]) {
      for (std::uint32_t x = 0; x < whole.size[0]; x += step[0]) {
        MT_TRY(visit(Box{{whole.start[0] + x, whole.start[1] + y, whole.start[2] + z},
                         {std::min(step[0], whole.size[0] - x), std::min(step[1], whole.size[1] - y),
                          std::min(step[2], whole.size[2] - z)}}));
      }
    }
  }
  return {};
}

// Grows `grain` along x, then y and then z, by whole grains and within `dims`, to at most so many voxels.
Dims grown(Dims grain, const Dims& dims, std::uint64_t most_voxels);

inline bool within(const Box& box, const Dims& dims) {
  const auto fits = [&](std::size_t i) { return std::uint64_t{box.start[i]} + box.size[i] <= dims[i]; };
  return fits(0) && fits(1) && fits(2);
}

}  // namespace microtome::formats
