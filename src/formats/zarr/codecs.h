// What turns the stored bytes of a Zarr chunk into its values. The errors do not name the file.
#pragma once

#include "base/json.h"
#include "formats/decompress.h"
#include "formats/sample.h"

namespace microtome::formats::zarr {

class Codecs {
 public:
  // Call these two in the order of encoding. `sample` is the array's. It may throw Json::exception.
  Result<> add(std::string_view name, const Json& settings, Sample sample);
  // The numbers that have been made so far are written with their high byte first.
  void write_big_endian();

  [[nodiscard]] bool has_delta() const { return delta_.has_value(); }
  // Whether `decode` writes into its `room`, rather than into the stored bytes.
  [[nodiscard]] bool needs_room() const;
  // What a chunk of so many bytes has become before it is compressed.
  [[nodiscard]] std::size_t filtered_bytes(std::size_t chunk_bytes) const;

  // Gives exactly `chunk_bytes` of little-endian values.
  [[nodiscard]] Result<Bytes> decode(Bytes stored, Sample sample, std::size_t chunk_bytes, Bytes room) const;

  struct Number {
    Sample sample = Sample::uint8;
    bool big_endian = false;
  };

 private:
  // Each value is stored as its difference from the one before.
  struct Delta {
    Number values;
    Number differences;
  };
  // With neither field, it is a CRC-32C after the bytes.
  struct Step {
    std::optional<Compression> compression{};
    std::size_t shuffled_width = 0;  // The first byte of every element comes first, then the second.
  };

  Result<> add_delta(const Json& settings, Sample sample);

  bool big_endian_ = false;
  std::optional<Delta> delta_;
  std::vector<Step> steps_;
};

// Checks and removes the CRC-32C at the end.
bool strip_checksum(Bytes& bytes);

}  // namespace microtome::formats::zarr
