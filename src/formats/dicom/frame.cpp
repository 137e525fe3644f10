#include "formats/dicom/frame.h"

#include <deque>
#include <mutex>

#include "formats/space.h"
#include "formats/text.h"

namespace microtome::formats::dicom {
namespace {

constexpr std::int64_t kMaxFrames = 1 << 18;
constexpr std::size_t kRecentTables = 64;

// A frame's attributes: its own, or else the shared ones, or else the file's.
class Lookup {
 public:
  Lookup(const Elements& elements, std::size_t frame)
      : layers_{frame < elements.per_frame.size() ? &elements.per_frame[frame] : &elements.shared,
                &elements.shared, &elements.top},
        path_(elements.storage.path) {}

  [[nodiscard]] std::string_view text(Tag tag) const {
    for (const Attributes* layer : layers_) {
      if (const auto found = layer->find(tag); found != layer->end()) return found->second;
    }
    return {};
  }

  [[nodiscard]] bool has_term(Tag tag, std::string_view term) const {
    return std::ranges::count(split(text(tag), "\\ "), term) > 0;
  }

  // The first value, for attributes that can be done without.
  template <class T = double>
  [[nodiscard]] std::optional<T> number(Tag tag) const {
    const std::optional<T> value = parse_number<T>(text(tag).substr(0, text(tag).find('\\')));
    return value && std::isfinite(*value) ? value : std::nullopt;
  }

  // For attributes that values and geometry rest on: absent, or else exactly right.
  template <std::size_t Count>
  Result<std::optional<std::array<double, Count>>> numbers(Tag tag, std::string_view name) const {
    if (trim(text(tag), "\\ ").empty()) return std::nullopt;
    const std::vector<double> values = parse_numbers(text(tag), "\\");
    if (values.size() != Count || !std::ranges::all_of(values, [](double x) { return std::abs(x) < 1e30; })) {
      return refuse(path_, "its {} is not {} number{}", name, Count, Count == 1 ? "" : "s");
    }
    std::array<double, Count> result{};
    std::ranges::copy(values, result.begin());
    return result;
  }

 private:
  std::array<const Attributes*, 3> layers_;
  const Path& path_;
};

// Every file of a series repeats its table, of up to 128 KiB. Thread-safe.
std::shared_ptr<const std::vector<std::uint16_t>> shared_table(std::vector<std::uint16_t> entries) {
  static std::mutex mutex;
  static std::deque<std::weak_ptr<const std::vector<std::uint16_t>>> recent;
  const std::scoped_lock lock(mutex);
  for (const auto& known : recent) {
    if (auto table = known.lock(); table && *table == entries) return table;
  }
  auto table = std::make_shared<const std::vector<std::uint16_t>>(std::move(entries));
  recent.push_front(table);
  if (recent.size() > kRecentTables) recent.pop_back();
  return table;
}

Result<ModalityLut> lut_of(Attributes attributes, const Image& image) {
  ByteReader descriptor(bytes_of(attributes[Tag::lut_descriptor]));
  const auto [stated, first, bits] = descriptor.get<std::array<std::uint16_t, 3>>();
  const std::size_t count = stated == 0 ? 65536 : stated;
  const ByteView data = bytes_of(attributes[Tag::lut_data]);
  // Entries of eight bits are packed, or else each padded to a word.
  const bool packed = bits == 8 && data.size() != 2 * count && data.size() == count + (count % 2);
  if (!descriptor.ok() || image.storage.float_pixels || (!packed && data.size() != 2 * count))
    return refuse(image.storage.path, "its Modality LUT does not match its descriptor or its pixels");
  std::vector<std::uint16_t> entries(count);
  for (std::size_t i = 0; i < count; ++i)
    entries[i] = packed ? load<std::uint8_t>(data.data(), i) : load<std::uint16_t>(data.data(), i);
  return ModalityLut{image.is_signed ? static_cast<double>(static_cast<std::int16_t>(first)) : first,
                     shared_table(std::move(entries))};
}

Result<Image> image_of(const Elements& elements) {
  const Lookup file(elements, 0);
  const auto whole = [&](Tag tag, std::uint32_t otherwise) {
    return file.number<std::uint32_t>(tag).value_or(otherwise);
  };
  const std::uint32_t bits = whole(Tag::bits_allocated, 0);
  Image image{.storage = elements.storage,
              .transfer_syntax = std::string(file.text(Tag::transfer_syntax)),
              .photometric = std::string(file.text(Tag::photometric)),
              .raster = {whole(Tag::columns, 0), whole(Tag::rows, 0), whole(Tag::samples_per_pixel, 1),
                         bits % 8 == 0 ? bits / 8 : 0},
              .bits_stored = whole(Tag::bits_stored, bits),
              .is_signed = whole(Tag::pixel_representation, 0) == 1,
              .planar = whole(Tag::planar, 0) == 1,
              .series_uid = std::string(file.text(Tag::series_uid)),
              .instance_uid = std::string(file.text(Tag::instance_uid)),
              .series_number = file.number<std::int64_t>(Tag::series_number),
              .instance_number = file.number<std::int64_t>(Tag::instance_number),
              .localiser = file.has_term(Tag::image_type, "LOCALIZER")};
  image.high_bit = whole(Tag::high_bit, image.bits_stored - 1);
  const double frames = MT_TRY(file.numbers<1>(Tag::frames, "Number of Frames")).value_or(std::array{1.0})[0];
  if (frames < 1 || frames > kMaxFrames || image.raster.pixels() == 0) {
    return refuse(image.storage.path, "claims {} frames of {} x {} pixels, which is out of range", frames,
                  image.raster.columns, image.raster.rows);
  }
  image.frames = static_cast<std::uint32_t>(frames);
  if (!elements.per_frame.empty() && elements.per_frame.size() != image.frames) {
    return refuse(image.storage.path, "has {} frames but describes {}", frames, elements.per_frame.size());
  }
  image.cine = image.frames > 1 && (elements.top.contains(Tag::frame_time) ||  //
                                    elements.top.contains(Tag::frame_time_vector));
  const std::string_view modality = file.text(Tag::modality);
  if (std::ranges::count(split("CR CT DX MG MR NM OCT OPT OT PT RF RTDOSE SEG SM US XA"), modality) > 0) {
    image.modality = modality;
  }
  if (!elements.modality_lut.empty() && image.raster.samples == 1)
    image.lut = MT_TRY(lut_of(elements.modality_lut, image));
  if (image.photometric == "PALETTE COLOR")
    image.doubts.emplace_back("the values are indices into a palette");
  if (image.high_bit >= image.bits_stored && !image.storage.float_pixels) {
    image.doubts.emplace_back("the values were shifted down, as High Bit says; some tools ignore it");
  }
  if (elements.per_frame.empty() && file.number(Tag::time_slices) > 1 && image.frames > 1) {
    return refuse(image.storage.path,
                  "holds several time points with no functional groups, which is not supported");
  }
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
  const std::uint64_t bytes =
      image.photometric == "YBR_FULL_422" ? image.raster.bytes() / 3 * 2 : image.raster.bytes();
  const Fragment& all = pixels.front();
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
  frame.position = MT_TRY(own.numbers<3>(Tag::position, "Image Position"));
  if (const auto cosines = MT_TRY(own.numbers<6>(Tag::orientation, "Image Orientation"))) {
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

Result<> read_values(const Lookup& own, Frame& frame) {
  frame.slope = MT_TRY(own.numbers<1>(Tag::slope, "Rescale Slope")).value_or(std::array{1.0})[0] *
                own.number(Tag::dose_scaling).value_or(1);
  frame.intercept = MT_TRY(own.numbers<1>(Tag::intercept, "Rescale Intercept")).value_or(std::array{0.0})[0];
  if (frame.slope == 0) return refuse(frame.path(), "its Rescale Slope is zero");
  const auto centre = own.number(Tag::window_centre);
  const auto width = own.number(Tag::window_width);
  if (centre && width && *width > 0) frame.window = {*centre, *width};
  return {};
}

void read_identity(const Lookup& own, Frame& frame) {
  using enum Tag;
  const auto number = [&](Tag tag) { return own.number(tag).value_or(0); };
  const auto name = [&](std::string_view part) { frame.contrast_name += fmt::format(", {}", part); };
  const auto name_number = [&](Tag tag, std::string_view label) {
    if (number(tag) > 0) name(fmt::format("{} {:g}", label, number(tag)));
  };
  for (const std::string_view term : split("MAGNITUDE PHASE REAL IMAGINARY FIELD_MAP WATER FAT ADC")) {
    if (own.has_term(frame_type, term) || own.has_term(complex_component, term) ||
        own.has_term(image_type, term)) {
      name(lower(term));
    }
  }
  name_number(echo_number, "echo");
  name_number(own.text(effective_echo_time).empty() ? echo_time : effective_echo_time, "TE");
  name_number(inversion_time, "TI");
  name_number(b_value, "b");
  name_number(segment_number, "segment");
  frame.contrast = fmt::format("{}|{}|{}|{}", frame.contrast_name, own.text(image_type), own.text(frame_type),
                               own.text(stack_id));
  frame.acquisition = number(acquisition_number);
  frame.moment = {number(temporal_index) + number(temporal_position),
                  frame.acquisition,
                  number(acquisition_date) * 1e6 + number(acquisition_time),
                  number(trigger_time) + number(trigger_delay),
                  number(frame_acquisition_time),
                  number(instance_number),
                  static_cast<double>(frame.index)};
}

// In a multi-frame file from before functional groups, the one position is only the first frame's.
void place_legacy_frames(const Lookup& file, std::vector<Frame>& frames) {
  const std::vector<double> offsets = parse_numbers(file.text(Tag::frame_offsets), "\\");
  for (Frame& frame : frames) {
    const double offset = offsets.size() == frames.size() ? offsets[frame.index] - offsets[0] : NAN;
    if (frame.position && frame.directions && std::isfinite(offset)) {
      frame.position = *frame.position + cross((*frame.directions)[0], (*frame.directions)[1]) * offset;
    } else {
      frame.position.reset();
    }
  }
}

}  // namespace

std::string Frame::name() const {
  const std::string file = path().filename();
  return image->frames > 1 ? fmt::format("{} frame {}", file, index + 1) : file;
}

Result<std::vector<Frame>> frames_of(const Elements& elements) {
  const auto image = std::make_shared<const Image>(MT_TRY(image_of(elements)));
  std::vector<Frame> frames;
  auto fragments_of_each = MT_TRY(fragments_by_frame(*image, elements.pixels));
  for (std::vector<Fragment>& fragments : fragments_of_each) {
    const Lookup own(elements, frames.size());
    Frame frame{.image = image,
                .index = static_cast<std::uint32_t>(frames.size()),
                .fragments = std::move(fragments),
                .size = {image->raster.columns, image->raster.rows}};
    MT_TRY(read_geometry(own, frame));
    MT_TRY(read_values(own, frame));
    read_identity(own, frame);
    frames.push_back(std::move(frame));
  }
  const Lookup file(elements, 0);
  if (frames.size() == 1 && file.has_term(Tag::image_type, "MOSAIC")) {
    return unpack_mosaic(frames.front(), elements.top);
  }
  if (frames.size() > 1 && elements.per_frame.empty()) place_legacy_frames(file, frames);
  return frames;
}

}  // namespace microtome::formats::dicom
