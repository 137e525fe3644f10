#include "formats/zarr/image.h"

#include <blosc.h>

#include <cstring>

#include "formats/label_tables.h"
#include "formats/sample.h"
#include "formats/space.h"

namespace microtome::formats::zarr {
namespace {

constexpr int kCompressionLevel = 1;

// Copies `count` values of type `Value` that lie `stride` bytes apart, which may be negative.
template <class Value>
void copy_row(const std::byte* from, std::ptrdiff_t stride, std::size_t count, std::byte* to) {
  if (stride == sizeof(Value)) {
    std::memcpy(to, from, count * sizeof(Value));
    return;
  }
  for (std::size_t i = 0; i < count; ++i) {
    std::memcpy(to + (i * sizeof(Value)), from + (static_cast<std::ptrdiff_t>(i) * stride), sizeof(Value));
  }
}

Json named(const char* name, Json configuration) {
  return {{"name", name}, {"configuration", std::move(configuration)}};
}

}  // namespace

Image::Image(const ScanInfo& scan, std::uint32_t chunk_side, bool as_stored)
    : scan_(scan), chunk_{chunk_side, chunk_side, chunk_side} {
  const auto upright = as_stored ? std::nullopt : Reorder::upright(scan.volume);
  upright_ = upright.has_value();
  reorder_ = upright.value_or(Reorder{});
}

// An unknown spacing is taken as 1, so that the levels still line up.
Volume Image::as_written(std::uint32_t level) const {
  ScanInfo measured = scan_;
  if (!measured.volume.spacing_mm) measured.volume.spacing_mm = Lattice::of(scan_.volume).spacing();
  if (!upright_) measured.volume.affine.reset();
  return reorder_.apply(level_volume(measured, level));
}

// Zarr lists the slowest axis first: time and channel if there are any, then z, y and x.
Json Image::in_axis_order(const Json& time, const Json& channel, const Json& xyz) const {
  Json axes = Json::array({xyz[2], xyz[1], xyz[0]});
  if (has_channel_axis()) axes.insert(axes.begin(), channel);
  if (has_time_axis()) axes.insert(axes.begin(), time);
  return axes;
}

Json Image::array_shape(std::uint32_t level) const {
  return in_axis_order(scan_.volume.time_points, colour() ? 3 : scan_.volume.channels,
                       as_written(level).dims);
}

// A chunk is of one frame.
Json Image::chunk_shape() const { return in_axis_order(1, colour() ? 3 : 1, chunk_); }

// Of the voxels' centres, in LPS if the scan is upright.
Json Image::placement(std::uint32_t level) const {
  const Lattice lattice = Lattice::of(as_written(level));
  const double first_s = time_step_s() && !scan_.volume.times.empty() ? scan_.volume.times[0] : 0;
  return {{{"type", "scale"}, {"scale", in_axis_order(time_step_s().value_or(1), 1.0, lattice.spacing())}},
          {{"type", "translation"}, {"translation", in_axis_order(first_s, 0.0, lattice.origin)}}};
}

Json Image::multiscale() const {
  Json xyz;
  for (const char* name : {"x", "y", "z"}) {
    xyz.push_back({{"name", name}, {"type", "space"}});
    if (scan_.volume.affine || scan_.volume.spacing_mm) xyz.back()["unit"] = "millimeter";
  }
  Json datasets;
  for (std::uint32_t level = 0; level < scan_.levels; ++level)
    datasets.push_back({{"path", std::to_string(level)}, {"coordinateTransformations", placement(level)}});
  Json time({{"name", "t"}, {"type", "time"}});
  if (time_step_s()) time["unit"] = "second";
  const char* reduction = scan_.volume.labels ? "mode" : "mean";
  return {{"name", scan_.name.empty() ? "scan" : scan_.name},
          {"axes", in_axis_order(time, {{"name", "c"}, {"type", "channel"}}, xyz)},
          {"datasets", datasets},
          {"type", reduction},
          {"metadata",
           {{"description",
             fmt::format("Each voxel is the {} of those that it covers in the level before.", reduction)}}}};
}

// The standard needs a colour and a window of stored values for every channel.
Json Image::omero() const {
  const Volume& volume = scan_.volume;
  Json channels = Json::array();
  for (const auto& [name, colour, shown] : volume.channel_info) {
    const DisplayWindow window = shown.value_or(DisplayWindow());
    const double centre = (window.centre - volume.intercept) / volume.slope;
    const double half = std::abs(window.width / volume.slope) / 2;
    channels.push_back({{"label", name},
                        {"color", colour.empty() ? "ffffff" : colour.substr(1)},
                        {"window",
                         {{"min", centre - half},
                          {"max", centre + half},
                          {"start", centre - half},
                          {"end", centre + half}}}});
  }
  return {{"channels", channels}};
}

// The standard allows only integers in a label image, and its readers take stored values for the labels.
bool Image::is_label_image() const {
  const Volume& volume = scan_.volume;
  return volume.labels && !colour() && volume.type != VoxelType::float32 && array_attributes().empty();
}

// OME-Zarr has no place for a slope, or to say that its axes are the patient's. "placed" tells a reader
// whether someone has since edited the standard's numbers.
Json Image::own_attribute() const {
  Json own = upright_ ? reorder_.apply(scan_.volume) : scan_.volume;
  if (is_label_image()) own.erase("label_table");  // Other tools edit the standard's.
  own.update({{"format", 1}, {"placed", placement(0)}});
  return own;
}

Json Image::array_attributes() const {
  const Volume& volume = scan_.volume;
  if (volume.slope == 1 && volume.intercept == 0) return Json::object();
  return {{"scale_factor", volume.slope}, {"add_offset", volume.intercept}};
}

Json Image::attributes_v2() const {
  Json image = multiscale();
  image["version"] = "0.4";
  Json attributes({{"multiscales", Json::array({image})}, {"microtome", own_attribute()}});
  if (scan_.volume.channels > 1) attributes["omero"] = omero();
  if (is_label_image()) {
    attributes["image-label"] = image_label(scan_.volume.label_table);
    attributes["image-label"]["version"] = "0.4";
  }
  return attributes;
}

Json Image::array_v2(std::uint32_t level) const {
  return {{"zarr_format", 2},
          {"shape", array_shape(level)},
          {"chunks", chunk_shape()},
          {"dtype", numpy_type(scan_.volume.type)},
          {"compressor", {{"id", "blosc"}, {"cname", "zstd"}, {"clevel", kCompressionLevel}, {"shuffle", 1}}},
          {"fill_value", 0},
          {"order", "C"},
          {"filters", nullptr},
          {"dimension_separator", "/"}};
}

// HTTP cannot list a folder, so the group holds its arrays' metadata too.
Json Image::group_v3() const {
  Json arrays;
  for (std::uint32_t level = 0; level < scan_.levels; ++level)
    arrays[std::to_string(level)] = array_v3(level);
  Json ome({{"version", "0.5"}, {"multiscales", Json::array({multiscale()})}});
  if (scan_.volume.channels > 1) ome["omero"] = omero();
  if (is_label_image()) ome["image-label"] = image_label(scan_.volume.label_table);
  return {{"zarr_format", 3},
          {"node_type", "group"},
          {"attributes", {{"ome", ome}, {"microtome", own_attribute()}}},
          {"consolidated_metadata", {{"kind", "inline"}, {"must_understand", false}, {"metadata", arrays}}}};
}

Json Image::array_v3(std::uint32_t level) const {
  const Json blosc{{"cname", "zstd"},
                   {"clevel", kCompressionLevel},
                   {"shuffle", "shuffle"},
                   {"typesize", value_bytes()},
                   {"blocksize", 0}};
  return {{"zarr_format", 3},
          {"node_type", "array"},
          {"shape", array_shape(level)},
          {"dimension_names", in_axis_order("t", "c", Json::array({"x", "y", "z"}))},
          {"data_type", type_name(colour() ? VoxelType::uint8 : scan_.volume.type)},
          {"chunk_grid", named("regular", {{"chunk_shape", chunk_shape()}})},
          {"chunk_key_encoding", named("default", {{"separator", "/"}})},
          {"codecs", Json::array({named("bytes", {{"endian", "little"}}), named("blosc", blosc)})},
          {"fill_value", 0},
          {"attributes", array_attributes()}};
}

Result<Box> Image::box_of(std::uint32_t level, std::span<const std::uint32_t> index) const {
  const auto absent = [] { return fail(Code::invalid, "the image has no such chunk"); };
  if (level >= scan_.levels || index.size() != chunk_shape().size()) return absent();
  const FrameIndex frame = frame_of(index);
  if (frame.time >= scan_.volume.time_points || frame.channel >= scan_.volume.channels) return absent();
  const Dims dims = level_volume(scan_, level).dims;
  Box box;
  for (std::size_t i = 0; i < 3; ++i) {
    const std::size_t axis = reorder_.source[i];
    const std::uint64_t start = std::uint64_t{index[index.size() - 1 - i]} * chunk_[i];
    if (start >= dims[axis]) return absent();
    box.size[axis] = std::min<std::uint64_t>(chunk_[i], dims[axis] - start);
    box.start[axis] = reorder_.backwards[axis] ? dims[axis] - start - box.size[axis] : start;
  }
  return box;
}

FrameIndex Image::frame_of(std::span<const std::uint32_t> index) const {
  return {has_time_axis() ? index[0] : 0, has_channel_axis() ? index[index.size() - 4] : 0};
}

Result<> Image::encode(std::uint32_t level, const Box& box, ByteView voxels, const OnChunk& on_chunk,
                       FrameIndex frame) const {
  const std::string prefix = (has_time_axis() ? fmt::format("{}/", frame.time) : "") +
                             (has_channel_axis() ? fmt::format("{}/", frame.channel) : "");
  const auto width = static_cast<std::ptrdiff_t>(voxel_bytes(scan_.volume.type));
  MT_CHECK(level < scan_.levels && voxels.size() == box.voxels() * width);
  Piece piece{reorder_.apply(box, level_volume(scan_, level).dims), voxels.data()};
  const std::array<std::ptrdiff_t, 3> strides{width, width * box.size[0], width * box.size[0] * box.size[1]};
  for (std::size_t i = 0; i < 3; ++i) {
    MT_CHECK(piece.box.start[i] % chunk_[i] == 0);
    const std::size_t axis = reorder_.source[i];
    piece.strides[i] = reorder_.backwards[axis] ? -strides[axis] : strides[axis];
    if (reorder_.backwards[axis]) piece.first += strides[axis] * (box.size[axis] - 1);
  }
  const auto index = [&](std::size_t i, std::uint32_t at) { return (piece.box.start[i] + at) / chunk_[i]; };
  for (std::uint32_t z = 0; z < piece.box.size[2]; z += chunk_[2]) {
    for (std::uint32_t y = 0; y < piece.box.size[1]; y += chunk_[1]) {
      for (std::uint32_t x = 0; x < piece.box.size[0]; x += chunk_[0]) {
        MT_TRY(on_chunk(fmt::format("{}{}/{}/{}", prefix, index(2, z), index(1, y), index(0, x)),
                        MT_TRY(encode_chunk(piece, {x, y, z}))));
      }
    }
  }
  return {};
}

Result<Bytes> Image::encode_chunk(const Piece& piece, const Dims& at) const {
  const auto& strides = piece.strides;
  const std::size_t channels = colour() ? 3 : 1;
  const std::size_t width = value_bytes();
  const auto copy = width == 1   ? copy_row<std::uint8_t>
                    : width == 2 ? copy_row<std::uint16_t>
                    : width == 4 ? copy_row<std::uint32_t>
                                 : copy_row<std::uint64_t>;
  std::vector<std::byte> chunk(channels * width * Box{{}, chunk_}.voxels());
  const auto side = [&](std::size_t i) { return std::min(chunk_[i], piece.box.size[i] - at[i]); };
  for (std::size_t channel = 0; channel < channels; ++channel) {
    for (std::uint32_t z = 0; z < side(2); ++z) {
      for (std::uint32_t y = 0; y < side(1); ++y) {
        const std::ptrdiff_t from =
            ((at[2] + z) * strides[2]) + ((at[1] + y) * strides[1]) + (at[0] * strides[0]);
        const std::size_t to = ((channel * chunk_[2] + z) * chunk_[1] + y) * chunk_[0];
        copy(piece.first + from + channel, strides[0], side(0), &chunk[to * width]);
      }
    }
  }
  Bytes packed(chunk.size() + BLOSC_MAX_OVERHEAD);
  const int size = blosc_compress_ctx(kCompressionLevel, BLOSC_SHUFFLE, width, chunk.size(), chunk.data(),
                                      packed.data(), packed.size(), BLOSC_ZSTD_COMPNAME, 0, 1);
  if (size <= 0) return fail(Code::internal, "blosc failed with code {}", size);
  packed.resize(size);
  return packed;
}

}  // namespace microtome::formats::zarr
