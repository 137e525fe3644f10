// A scan as an OME-Zarr image: its metadata and its chunks, for an export and for a gateway.
#pragma once

#include "base/bytes.h"
#include "base/json.h"
#include "formats/zarr/reorder.h"

namespace microtome::formats::zarr {

class Image {
 public:
  // A scan that is oblique, sheared or wanted `as_stored` keeps the order of its voxels. The standard
  // metadata then has its spacing, and not its place.
  Image(const ScanInfo& scan, std::uint32_t chunk_side, bool as_stored = false);

  [[nodiscard]] const Reorder& reorder() const { return reorder_; }

  // OME-Zarr 0.4: the group's .zattrs, and a level's .zarray.
  [[nodiscard]] Json attributes_v2() const;
  [[nodiscard]] Json array_v2(std::uint32_t level) const;
  // OME-Zarr 0.5: the zarr.json of the group, and of a level.
  [[nodiscard]] Json group_v3() const;
  [[nodiscard]] Json array_v3(std::uint32_t level) const;
  // Of each level, in either version: the scaling, in the words of the CF conventions.
  [[nodiscard]] Json array_attributes() const;

  // The scan's voxels that a chunk holds. `index` is the numbers of its key. Fails if there is no such chunk.
  [[nodiscard]] Result<Box> box_of(std::uint32_t level, std::span<const std::uint32_t> index) const;

  // Of an index that `box_of` accepts.
  [[nodiscard]] FrameIndex frame_of(std::span<const std::uint32_t> index) const;

  // Codes each chunk of a dense box of the scan, whose sides must lie between chunks. `index` is as in a key.
  using OnChunk = std::function<Result<>(const std::string& index, Bytes chunk)>;
  Result<> encode(std::uint32_t level, const Box& box, ByteView voxels, const OnChunk& on_chunk,
                  FrameIndex frame = {}) const;

 private:
  // Voxels as the image orders them.
  struct Piece {
    Box box;
    const std::byte* first = nullptr;
    std::array<std::ptrdiff_t, 3> strides{};  // In bytes.
  };

  [[nodiscard]] bool colour() const { return scan_.volume.type == VoxelType::rgb8; }
  [[nodiscard]] bool has_time_axis() const { return scan_.volume.time_points > 1; }
  [[nodiscard]] bool has_channel_axis() const { return colour() || scan_.volume.channels > 1; }
  [[nodiscard]] Json array_shape(std::uint32_t level) const;
  [[nodiscard]] Json chunk_shape() const;
  [[nodiscard]] std::size_t value_bytes() const { return colour() ? 1 : voxel_bytes(scan_.volume.type); }
  [[nodiscard]] Volume as_written(std::uint32_t level) const;
  [[nodiscard]] Json in_axis_order(const Json& time, const Json& channel, const Json& xyz) const;
  [[nodiscard]] Json placement(std::uint32_t level) const;
  [[nodiscard]] Json multiscale() const;
  [[nodiscard]] std::optional<double> time_step_s() const {
    return scan_.volume.time_unit == "s" ? scan_.volume.time_step : std::nullopt;
  }
  [[nodiscard]] Json omero() const;
  [[nodiscard]] bool is_label_image() const;
  [[nodiscard]] Json own_attribute() const;
  [[nodiscard]] Result<Bytes> encode_chunk(const Piece& piece, const Dims& at) const;

  ScanInfo scan_;
  Dims chunk_;
  bool upright_;
  Reorder reorder_;
};

}  // namespace microtome::formats::zarr
