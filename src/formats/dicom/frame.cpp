#include "formats/dicom/frame.h"

#include "formats/dicom/description.h"
#include "formats/dicom/uptake.h"
#include "formats/space.h"
#include "formats/text.h"

namespace microtome::formats::dicom {
namespace {

constexpr std::int64_t kMaxFrames = 1 << 18;

// Nuclear medicine lists each frame's number along each dimension (PS3.3, C.8.4.8).
constexpr std::array kFrameVectors{Tag::energy_window_vector, Tag::detector_vector,   Tag::phase_vector,
                                   Tag::rotation_vector,      Tag::interval_vector,   Tag::time_slot_vector,
                                   Tag::slice_vector,         Tag::time_slice_vector, Tag::location_vector,
                                   Tag::frame_offsets};

// Refuses files whose frames are not whole slices.
Result<> check_frames_are_slices(const Elements& elements, const Lookup& file, const Image& image) {
  if (file.number(Tag::total_columns) > image.raster.columns ||
      file.number(Tag::total_rows) > image.raster.rows || file.number(Tag::optical_paths) > 1) {
    return refuse(file.path(),
                  "its frames are the tiles or channels of a slide; convert it to OME-Zarr or OME-TIFF");
  }
  if (image.frames == 1) return {};
  const std::vector<double> turns = file.all_numbers(Tag::primary_angle_increment);
  if (!file.text(Tag::view_vector).empty() || std::ranges::count(turns, 0) < std::ssize(turns)) {
    return refuse(file.path(), "its frames are projections from different angles, not slices");
  }
  if (elements.per_frame.empty() && file.number(Tag::time_slices) > 1 &&
      file.text(Tag::time_slice_vector).empty()) {
    return refuse(file.path(), "holds several time points, and does not say which frame belongs to which");
  }
  return {};
}

std::size_t patient_of(const Lookup& file) {
  const std::string_view id = file.text(Tag::patient_id);
  return std::hash<std::string>()(fmt::format("{}|{}|{}", id, trim(file.text(Tag::patient_name), "^= "),
                                              id.empty() ? file.text(Tag::study_uid) : ""));
}

Result<Image> image_of(const Elements& elements) {
  const Lookup file(elements, elements.top);
  const auto whole = [&](Tag tag, std::uint32_t otherwise) {
    return file.number<std::uint32_t>(tag).value_or(otherwise);
  };
  const std::uint32_t bits = whole(Tag::bits_allocated, 0);
  Image image{.storage = elements.storage,
              .transfer_syntax = std::string(file.text(Tag::transfer_syntax)),
              .photometric = std::string(file.text(Tag::photometric)),
              .raster = {whole(Tag::columns, 0), whole(Tag::rows, 0), whole(Tag::samples_per_pixel, 1),
                         bits % 8 == 0 || bits == 1 ? (bits + 7) / 8 : 0},
              .bits_stored = whole(Tag::bits_stored, bits),
              .is_signed = whole(Tag::pixel_representation, 0) == 1,
              .planar = whole(Tag::planar, 0) == 1,
              .bit_packed = bits == 1,
              // MONOCHROME1 and INVERSE together say one thing twice.
              .inverted = file.text(Tag::photometric) == "MONOCHROME1" ||
                          file.text(Tag::presentation_shape) == "INVERSE",
              .labels = file.has_term(Tag::segmentation_type, "BINARY") ||
                        file.has_term(Tag::segmentation_type, "LABELMAP"),
              .segmentation = !file.text(Tag::segmentation_type).empty() || file.text(Tag::modality) == "SEG",
              .segments = segments_of(elements),
              .patient = patient_of(file),
              .study = std::hash<std::string_view>()(file.text(Tag::study_uid)),
              .space = std::hash<std::string_view>()(file.text(Tag::frame_of_reference_uid)),
              .series_uid = std::string(file.text(Tag::series_uid)),
              .instance_uid = std::string(file.text(Tag::instance_uid)),
              .series_number = file.number<std::int64_t>(Tag::series_number),
              .instance_number = file.number<std::int64_t>(Tag::instance_number),
              .localiser = file.has_term(Tag::image_type, "LOCALIZER"),
              .stated = stated_counts(file)};
  image.high_bit = whole(Tag::high_bit, image.bits_stored - 1);
  const double frames = MT_TRY(file.number_or(Tag::frames, "Number of Frames", 1));
  if (frames < 1 || frames > kMaxFrames || image.raster.pixels() == 0) {
    return refuse(image.storage.path, "claims {} frames of {} x {} pixels, which is out of range", frames,
                  image.raster.columns, image.raster.rows);
  }
  image.frames = static_cast<std::uint32_t>(frames);
  if (!elements.per_frame.empty() && elements.per_frame.size() != image.frames) {
    return refuse(image.storage.path, "has {} frames but describes {}", frames, elements.per_frame.size());
  }
  const std::string_view modality = file.text(Tag::modality);
  if (std::ranges::count(split("CR CT DX MG MR NM OCT OPT OT PT RF RTDOSE SEG SM US XA"), modality) > 0) {
    image.modality = modality;
  }
  if (const auto whole_voxel = file.number(Tag::maximum_fraction); whole_voxel && !image.labels)
    image.doubts.insert(fmt::format("the values are fractions of {:g}", *whole_voxel));
  if (image.high_bit >= image.bits_stored && !image.storage.float_pixels) {
    image.doubts.emplace("the values were shifted down, as High Bit says; some tools ignore it");
  }
  MT_TRY(check_frames_are_slices(elements, file, image));
  return image;
}

Result<std::vector<std::vector<Fragment>>> fragments_by_frame(const Image& image,
                                                              const std::vector<Fragment>& pixels) {
  std::vector<std::vector<Fragment>> frames;
  if (image.storage.encapsulated) {
    for (const Fragment& fragment : pixels) {
      if (frames.empty() || (image.frames > 1 && (pixels.size() == image.frames || fragment.starts_frame))) {
        frames.emplace_back();
      }
      frames.back().push_back(fragment);
    }
    if (frames.size() == image.frames) return frames;
    return refuse(image.storage.path, "claims {} frames but holds {}", image.frames, frames.size());
  }
  const Fragment& all = pixels.front();
  // One-bit pixels run on from frame to frame, so a frame may start and end inside a byte.
  if (const std::uint64_t bits = image.raster.pixels(); image.bit_packed) {
    if (const std::uint64_t bytes = (bits * image.frames + 7) / 8; all.bytes < bytes || all.bytes > bytes + 1)
      return refuse(image.storage.path, "has {} bytes of pixels, but its header calls for {}", all.bytes,
                    bytes);
    for (std::uint64_t i = 0; i < image.frames; ++i)
      frames.push_back({{all.offset + i * bits / 8, (i * bits % 8 + bits + 7) / 8}});
    return frames;
  }
  const std::uint64_t bytes =
      image.photometric == "YBR_FULL_422" ? image.raster.bytes() / 3 * 2 : image.raster.bytes();
  // Padding is common, but a row too many means that the header describes some other picture.
  const std::uint64_t slack = std::max<std::uint64_t>(bytes / image.raster.rows, 2);
  if (bytes > 0 && (all.bytes / bytes < image.frames || all.bytes - bytes * image.frames >= slack)) {
    return refuse(image.storage.path, "has {} bytes of pixels, but its header calls for {} frames of {}",
                  all.bytes, image.frames, bytes);
  }
  for (std::uint32_t i = 0; i < image.frames; ++i) frames.push_back({{all.offset + i * bytes, bytes}});
  return frames;
}

Result<> read_geometry(const Lookup& own, Frame& frame) {
  // An ultrasound volume may be placed only in a space of its own.
  frame.in_patient = !own.text(Tag::position).empty() || own.text(Tag::volume_position).empty();
  const Tag orientation = frame.in_patient ? Tag::orientation : Tag::volume_orientation;
  frame.position =
      MT_TRY(own.numbers<3>(frame.in_patient ? Tag::position : Tag::volume_position, "Image Position"));
  frame.position_digit_mm = last_digit(own.text(Tag::position));
  frame.direction_digit = last_digit(own.text(Tag::orientation));
  frame.location = own.number(Tag::location);
  if (const auto cosines = MT_TRY(own.numbers<6>(orientation, "Image Orientation"))) {
    const auto& c = *cosines;
    const Vec3 along{c[0], c[1], c[2]};
    const Vec3 down{c[3], c[4], c[5]};
    if (std::abs(length(along) - 1) < 0.02 && std::abs(length(down) - 1) < 0.02 &&
        std::abs(dot(along, down)) < 0.02) {
      frame.directions = {unit(along), unit(down)};
    } else if (length(along) + length(down) > 0) {
      return refuse(frame.path(), "its Image Orientation is not two unit vectors at right angles");
    }
  }
  // DICOM gives the distance between rows first.
  const auto spacing = MT_TRY(own.numbers<2>(Tag::pixel_spacing, "Pixel Spacing"));
  if (spacing && std::ranges::min(*spacing) > 0) frame.pixel_steps = {(*spacing)[1], (*spacing)[0]};
  if (const double gap = own.number(Tag::slice_spacing).value_or(0); gap != 0)
    frame.stated_gap = std::abs(gap);
  if (own.number(Tag::slice_thickness) > 0) frame.thickness = own.number(Tag::slice_thickness);
  return {};
}

// A multi-frame file from before functional groups has lists with an entry for each frame. This gives each
// frame its own attributes, as if it had groups.
Result<std::vector<Attributes>> split_vectors(const Elements& elements, const Image& image) {
  const Lookup file(elements, elements.top);
  std::vector<Attributes> frames(image.frames);
  for (const Tag tag : kFrameVectors) {
    const std::vector<std::string_view> entries = split(file.text(tag), "\\ ");
    if (entries.empty() || (image.frames == 1 && entries.size() > 1)) continue;
    if (entries.size() != frames.size() || file.all_numbers(tag).empty()) {
      return refuse(file.path(), "has {} frames, and a list of their places that is not as many numbers",
                    frames.size());
    }
    for (std::size_t i = 0; i < frames.size(); ++i) frames[i][tag] = entries[i];
  }
  if (const auto detectors = elements.list(Tag::detectors); !detectors.empty()) {
    for (Attributes& frame : frames) {
      const std::size_t detector =
          Lookup(elements, frame).number<std::size_t>(Tag::detector_vector).value_or(1) - 1;
      if (detector < detectors.size()) frame.insert(detectors[detector].begin(), detectors[detector].end());
    }
  }
  return frames;
}

// There the one position is only the first frame's, and the others lie along the normal from it.
void place_legacy_frame(const Lookup& own, const Lookup& first, Frame& frame) {
  const auto from_first = [&](Tag tag) {
    return own.number(tag).value_or(NAN) - first.number(tag).value_or(NAN);
  };
  double offset = from_first(Tag::frame_offsets);
  // Here the spacing has a sign, which says which way the slices run (PS3.3, C.8.4.15).
  if (const auto slice = own.number(Tag::slice_vector); slice && frame.stated_gap) {
    frame.way = own.number(Tag::slice_spacing) < 0 ? -1 : 1;
    offset = (*slice - 1) * *frame.stated_gap * frame.way;
  }
  frame.location = std::isfinite(offset) ? offset : own.number(Tag::location_vector);
  if (frame.position && frame.directions && std::isfinite(offset)) {
    frame.position = *frame.position + unit(cross((*frame.directions)[0], (*frame.directions)[1])) * offset;
  } else {
    frame.position.reset();
  }
}

// Frames with nothing to place them are slices, unless the file says that they are something else.
double rank_of(const Lookup& own, const Frame& frame) {
  using enum Tag;
  if (frame.image->frames == 1) return own.number(instance_number).value_or(0);
  for (const Tag tag : {slice_vector, place_in_stack}) {
    if (const auto rank = own.number(tag)) return *rank;
  }
  const auto has = [&](Tag tag) { return !own.text(tag).empty(); };
  const bool moments = has(frame_time) || has(frame_time_vector) || own.number(temporal_index) > 1 ||
                       std::ranges::any_of(std::span(kFrameVectors).first(8), has);
  return moments ? 0 : frame.index;
}

// United Imaging tiles a volume's slices row by row, and describes each in a private sequence.
Result<std::vector<Frame>> unpack_grid(const Elements& elements, const Frame& whole) {
  const std::span<const Attributes> items = elements.list(Tag::uih_tiles);
  const auto count = static_cast<double>(items.size());
  const std::uint32_t across = std::max(static_cast<std::uint32_t>(std::ceil(std::sqrt(count))), 1U);
  const std::uint32_t down = std::max(static_cast<std::uint32_t>(std::ceil(count / across)), 1U);
  if (items.empty() || whole.size[0] % across != 0 || whole.size[1] % down != 0) {
    return refuse(whole.path(),
                  "is a grid of slices, but the private header that describes them is missing or wrong");
  }
  std::vector<Frame> tiles(items.size(), whole);
  for (std::uint32_t i = 0; i < tiles.size(); ++i) {
    Frame& tile = tiles[i];
    tile.size = {whole.size[0] / across, whole.size[1] / down};
    tile.corner = {i % across * tile.size[0], i / across * tile.size[1]};
    tile.rank = i;
    MT_TRY(read_geometry(Lookup(elements, items[i]), tile));
  }
  return tiles;
}

}  // namespace

std::string Frame::name() const {
  const std::string file = path().filename();
  return image->frames > 1 ? fmt::format("{} frame {}", file, index + 1) : file;
}

Result<std::vector<Frame>> frames_of(const Elements& elements, const OpenOptions& options) {
  const auto image = std::make_shared<Image>(MT_TRY(image_of(elements)));
  auto fragments_of_each = MT_TRY(fragments_by_frame(*image, elements.pixels));
  const bool legacy = elements.per_frame.empty();
  const std::vector<Attributes> split =
      legacy ? MT_TRY(split_vectors(elements, *image)) : std::vector<Attributes>();
  const std::vector<Attributes>& of_frames = legacy ? split : elements.per_frame;
  const Lookup first(elements, of_frames[0]);
  std::vector<Frame> frames;
  for (std::vector<Fragment>& fragments : fragments_of_each) {
    const Lookup own(elements, of_frames[frames.size()]);
    Frame frame{.image = image,
                .index = static_cast<std::uint32_t>(frames.size()),
                .fragments = std::move(fragments),
                .size = {image->raster.columns, image->raster.rows}};
    MT_TRY(read_geometry(own, frame));
    if (legacy && image->frames > 1) place_legacy_frame(own, first, frame);
    frame.rank = rank_of(own, frame);
    MT_TRY(read_values(elements, own, *image, frame));
    read_identity(own, frame);
    frame.uptake = read_uptake(own, frame);
    frames.push_back(std::move(frame));
  }
  if (frames.size() > 1) return frames;
  if (first.has_term(Tag::image_type, "MOSAIC")) return unpack_mosaic(frames[0], first, options, *image);
  const bool grid = first.has_term(Tag::image_type, "VFRAME") || first.has_term(Tag::image_type, "GRID");
  // A single slice may carry the term too, and then it has a position of its own.
  if (!elements.list(Tag::uih_tiles).empty() || (grid && !frames[0].position))
    return unpack_grid(elements, frames[0]);
  return frames;
}

}  // namespace microtome::formats::dicom
