// One DICOM image: a classic file, a frame of a multi-frame file, or a tile of a mosaic.
#pragma once

#include <memory>

#include "formats/dicom/codecs.h"
#include "formats/dicom/elements.h"
#include "formats/sample.h"

namespace microtome::formats::dicom {

// Real values by table, in place of a slope and an intercept (PS3.3, C.11.1).
struct ModalityLut {
  double first = 0;  // The stored value of the first entry. Values beyond the table take its ends.
  std::shared_ptr<const std::vector<std::uint16_t>> entries;  // Shared by the files that have the same.

  [[nodiscard]] double operator()(double stored) const {
    const auto last = static_cast<double>(entries->size() - 1);
    return (*entries)[static_cast<std::size_t>(std::clamp(stored - first, 0.0, last))];
  }
};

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
  std::optional<ModalityLut> lut;

  std::string series_uid;
  std::string instance_uid;
  std::string modality;  // Empty unless it is one of the standard's codes.
  std::optional<std::int64_t> series_number;
  std::optional<std::int64_t> instance_number;
  std::uint32_t frames = 1;
  bool localiser = false;
  bool cine = false;  // The frames are moments, not slices.
  std::vector<std::string> doubts;
};

struct Frame {
  std::shared_ptr<const Image> image;
  std::uint32_t index = 0;
  std::vector<Fragment> fragments;
  std::array<std::uint32_t, 2> corner{};  // The column and row where a mosaic's tile starts.
  std::array<std::uint32_t, 2> size{};

  std::optional<Vec3> position;                      // Of the first pixel's centre.
  std::optional<std::array<Vec3, 2>> directions;     // Along a row, then down a column.
  std::optional<std::array<double, 2>> pixel_steps;  // In the same order, in millimetres.
  std::optional<double> stated_gap;
  std::optional<double> thickness;
  double slope = 1;
  double intercept = 0;
  std::optional<DisplayWindow> window;

  // What tells frames at one position apart: first the kind of picture, then the time.
  std::string contrast;
  std::string contrast_name;  // The part of it that is safe to show.
  double acquisition = 0;
  std::array<double, 7> moment{};

  [[nodiscard]] const Path& path() const { return image->storage.path; }
  // The file's name, and the frame's number if it has several.
  [[nodiscard]] std::string name() const;
};

Result<std::vector<Frame>> frames_of(const Elements& elements);

// Cuts a Siemens mosaic into its slices.
Result<std::vector<Frame>> unpack_mosaic(const Frame& whole, const Attributes& attributes);

// The type that `decode_frame` gives. Fails if the encoding cannot be read.
Result<Sample> stored_sample(const Image& image);
bool is_lossy(const Image& image);
// The working memory of `decode_frame`.
std::size_t decoding_bytes(const Image& image);
// Whether two frames can be read and have the same bytes.
bool same_pixels(const Frame& a, const Frame& b);

// The stored values: masked, sign-extended and little-endian, and colour as RGB.
Result<> decode_frame(const Frame& frame, std::span<std::byte> out);

}  // namespace microtome::formats::dicom
