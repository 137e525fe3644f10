// Walks a DICOM file's data elements (PS3.5, section 7), and keeps the few that describe its pixels.
//
// GDCM's own parser aborts on damaged files and pads truncated ones with zeros; see journal/dicom-parsing.md.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "formats/byte_stream.h"

namespace microtome::formats::dicom {

// Every element that is kept. None of them names a patient.
enum class Tag : std::uint32_t {
  media_class = 0x0002'0002,
  transfer_syntax = 0x0002'0010,
  image_type = 0x0008'0008,
  instance_uid = 0x0008'0018,
  acquisition_date = 0x0008'0022,
  acquisition_time = 0x0008'0032,
  modality = 0x0008'0060,
  frame_type = 0x0008'9007,
  complex_component = 0x0008'9208,
  slice_thickness = 0x0018'0050,
  echo_time = 0x0018'0081,
  inversion_time = 0x0018'0082,
  echo_number = 0x0018'0086,
  slice_spacing = 0x0018'0088,
  trigger_time = 0x0018'1060,
  frame_time = 0x0018'1063,
  frame_time_vector = 0x0018'1065,
  frame_acquisition_time = 0x0018'9074,
  effective_echo_time = 0x0018'9082,
  b_value = 0x0018'9087,
  mosaic_slices = 0x0019'100A,
  series_uid = 0x0020'000E,
  series_number = 0x0020'0011,
  acquisition_number = 0x0020'0012,
  instance_number = 0x0020'0013,
  position = 0x0020'0032,
  orientation = 0x0020'0037,
  temporal_position = 0x0020'0100,
  stack_id = 0x0020'9056,
  temporal_index = 0x0020'9128,
  trigger_delay = 0x0020'9153,
  samples_per_pixel = 0x0028'0002,
  photometric = 0x0028'0004,
  planar = 0x0028'0006,
  frames = 0x0028'0008,
  rows = 0x0028'0010,
  columns = 0x0028'0011,
  pixel_spacing = 0x0028'0030,
  bits_allocated = 0x0028'0100,
  bits_stored = 0x0028'0101,
  high_bit = 0x0028'0102,
  pixel_representation = 0x0028'0103,
  window_centre = 0x0028'1050,
  window_width = 0x0028'1051,
  intercept = 0x0028'1052,
  slope = 0x0028'1053,
  lut_descriptor = 0x0028'3002,
  lut_data = 0x0028'3006,
  siemens_csa = 0x0029'1010,
  time_slices = 0x0054'0101,
  segment_number = 0x0062'000B,
  frame_offsets = 0x3004'000C,
  dose_scaling = 0x3004'000E,
};

// Binary numbers are turned into text, as DICOM writes the others. A table's are little-endian words.
using Attributes = std::map<Tag, std::string>;

// A range in the data set, counted after any inflating.
struct Fragment {
  std::uint64_t offset = 0;
  std::uint64_t bytes = 0;
  bool starts_frame = false;
};

// Where the data set is, and how it is written.
struct Storage {
  Path path;
  std::uint64_t offset = 0;
  Encoding encoding = Encoding::plain;
  bool big_endian = false;
  bool pixels_in_words = false;  // The VR is OW, so big-endian files swap even 8-bit pixels in pairs.
  bool float_pixels = false;
  bool encapsulated = false;
};

struct Elements {
  Storage storage;
  Attributes top;
  Attributes modality_lut;
  Attributes shared;                  // The functional groups of enhanced files, flattened.
  std::vector<Attributes> per_frame;  // Likewise.
  std::vector<Fragment> pixels;       // Empty if the file holds no image.
};

// Also accepts files with no preamble.
bool looks_like_dicom(const Path& path);

// Fails if the file is damaged, or ends before its pixels do.
Result<Elements> read_elements(const Path& path);

}  // namespace microtome::formats::dicom
