// One DICOM image: a classic file, a frame of a multi-frame file, or a tile of a mosaic.
#pragma once

#include <memory>
#include <set>
#include <tuple>

#include "formats/codecs/codecs.h"
#include "formats/dicom/date_time.h"
#include "formats/dicom/lookup.h"
#include "formats/open.h"
#include "formats/sample.h"

namespace microtome::formats::dicom {

struct ValueTable {
  std::int32_t first = 0;  // The stored value of the first entry. Values beyond the table take its ends.
  std::shared_ptr<const std::vector<double>> entries;  // Shared by the files that have the same.

  [[nodiscard]] double operator()(double stored) const {
    const auto last = static_cast<double>(entries->size() - 1);
    return (*entries)[static_cast<std::size_t>(std::clamp(stored - first, 0.0, last))];
  }
  bool operator==(const ValueTable&) const = default;
};

using Palette = std::array<ValueTable, 3>;  // Red, green and blue, from 0 to under 256.

// From stored values to real ones: by the table if there is one, or else by the line.
struct Scaling {
  double slope = 1;
  double intercept = 0;
  std::optional<ValueTable> table;
  std::optional<std::string> unit;
  bool mapped = false;  // It is a Real World Value Mapping.

  [[nodiscard]] double operator()(double stored) const {
    return table ? (*table)(stored) : (stored * slope) + intercept;
  }
  bool operator==(const Scaling&) const = default;
};

// How a frame asks to be shown (PS3.3, C.11.2). Its values are those before any Real World Value Mapping.
struct Voi {
  enum class Function : std::uint8_t { linear, linear_exact, sigmoid };

  double centre = 0;
  double width = 0;  // Not above 0 if it has no window.
  Function function = Function::linear;
  std::uint16_t table_bits = 0;
  std::optional<ValueTable> table{};  // It comes before the window.
};

// Stored values from `low` to `high` are replaced by `fill`.
struct Padding {
  std::int32_t low = 0;
  std::int32_t high = 0;
  std::int32_t fill = 0;
};

// What orders the frames at one position if no attribute names their time points, most telling first.
enum class Clue : std::uint8_t { image_index, reference_time, clock, trigger, instance, content_time };
inline constexpr std::size_t kClues = 6;

// How large a file says that its series is. Zero if it does not say.
struct StatedCounts {
  std::uint32_t images = 0;
  std::uint32_t slices = 0;
  std::uint32_t parts = 0;  // Files into which one multi-frame image was cut.
  std::uint32_t time_points = 0;
  // The counts that can be relied on: the standard's, in an image that is not derived from others.
  std::uint32_t firm_images = 0;
  std::uint32_t firm_slices = 0;
  std::uint32_t fewest_images = 0;  // The least of its counts of images.
  // These two kinds of derived image keep the counts of the series that they were made from.
  bool reformat = false;  // It has other planes than that series.
  bool map = false;       // It has the same planes, and combines several volumes.
};

using Doubts = std::set<std::string>;

// What the frames of one file share.
struct Image {
  Storage storage;
  std::string transfer_syntax;
  std::string photometric;
  Raster raster;  // Of a whole frame, before a mosaic is cut up.
  std::uint32_t bits_stored = 0;
  std::uint32_t high_bit = 0;
  bool is_signed = false;
  bool planar = false;
  bool bit_packed = false;  // One bit a pixel, which `raster` describes as a byte.
  bool inverted = false;
  bool labels = false;
  bool segmentation = false;  // It may leave out frames that are empty.
  LabelTable segments{};      // By number.
  std::optional<Padding> padding;
  std::optional<Palette> palette;

  std::size_t patient = 0;  // A hash of what names the patient, or else the study.
  std::size_t study = 0;    // A hash of its UID.
  std::size_t space = 0;    // A hash of its Frame of Reference UID.
  std::string series_uid;
  std::string instance_uid;
  std::string modality;  // Empty unless it is one of the standard's codes.
  std::optional<std::int64_t> series_number;
  std::optional<std::int64_t> instance_number;
  std::uint32_t frames = 1;
  bool localiser = false;
  bool ordered_by_user = false;  // It is a mosaic, and --order says which way its slices run.
  StatedCounts stated;
  Doubts doubts;
};

// What tells series apart, in the order in which they are listed. It refers into `image`.
inline auto series_key(const Image& image) {
  return std::tuple_cat(std::tie(image.series_number, image.series_uid, image.patient),
                        std::tuple(image.series_uid.empty() ? image.study : 0));
}
inline bool same_series(const Image& a, const Image& b) { return series_key(a) == series_key(b); }

class Inflated;
struct Uptake;

struct Frame {
  std::shared_ptr<const Image> image;
  std::shared_ptr<Inflated> inflated;  // If set, the fragments are read from it.
  std::uint32_t index = 0;
  std::vector<Fragment> fragments;
  std::array<std::uint32_t, 2> corner{};  // The column and row where a mosaic's tile starts.
  std::array<std::uint32_t, 2> size{};

  std::optional<Vec3> position;                      // Of the first pixel's centre.
  std::optional<std::array<Vec3, 2>> directions;     // Along a row, then down a column.
  std::optional<std::array<double, 2>> pixel_steps;  // In the same order, in millimetres.
  bool in_patient = true;        // If not, the position and directions are in a space of the file's own.
  double way = 1;                // -1 if the file says that its slices run against the normal.
  double position_digit_mm = 0;  // The place of the last decimal that is written, such as 0.01.
  double direction_digit = 0;
  std::optional<double> location;  // Slice Location: a distance along the normal, in either direction.
  double rank = 0;                 // Its order in depth if it has no place.
  std::optional<double> stated_gap;
  std::optional<double> thickness;
  Scaling scaling;
  Voi voi;
  std::shared_ptr<const Uptake> uptake;  // Only a PET has it.

  // What tells frames at one position apart: first the kind of picture, then the time.
  std::string contrast;
  std::string contrast_name;  // The part of it that is safe to show.
  std::string energy;         // Of a multi-energy image, as a name. It never varies within a volume.
  float kilovolts = 0;
  std::string stack_id;
  double segment = 0;
  std::size_t settings = 0;  // A hash of the diffusion gradient and the like.
  float time_point = 0;
  // Like the time point, these name a volume. The last two are percentages, of a breath and of a heartbeat.
  static constexpr std::size_t kFirstPercentage = 5;
  std::array<float, 7> phase{};
  double acquisition = 0;
  std::vector<double> indices;         // Along the file's own dimensions, of which depth may be one.
  std::array<double, kClues> clues{};  // Clocks are in seconds.

  [[nodiscard]] const Path& path() const { return image->storage.path; }
  // The file's name, and the frame's number if it has several.
  [[nodiscard]] std::string name() const;
};

Result<std::vector<Frame>> frames_of(const Elements& elements, const OpenOptions& options);

inline auto time_of(const Frame& frame) {
  return std::tie(frame.time_point, frame.acquisition, frame.phase, frame.indices, frame.clues, frame.index);
}

// The parts of `frames_of`.
Result<> read_values(const Elements& elements, const Lookup& own, Image& image, Frame& frame);
void read_identity(const Lookup& own, Frame& frame);
StatedCounts stated_counts(const Lookup& file);
// Cuts a Siemens mosaic into its slices.
Result<std::vector<Frame>> unpack_mosaic(const Frame& whole, const Lookup& file, const OpenOptions& options,
                                         Image& image);

// In real values. It has a curve if a straight line would be over a grey level out.
std::optional<DisplayWindow> window_of(const Frame& frame, Doubts& doubts);

// The type that `decode_frame` gives. Fails if the encoding cannot be read.
Result<Sample> stored_sample(const Image& image);
bool is_lossy(const Image& image);
// The working memory of `decode_frame`.
std::size_t decoding_bytes(const Image& image);
// Whether two frames can be read and have the same bytes.
bool same_pixels(const Frame& a, const Frame& b);

// The stored values: masked, sign-extended and little-endian, and colour as RGB. Adds to `doubts`
// where the pixels contradict the header.
Result<> decode_frame(const Frame& frame, std::span<std::byte> out, Doubts& doubts);

}  // namespace microtome::formats::dicom
