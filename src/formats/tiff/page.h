// The pages of a TIFF file, through libtiff. Nothing is printed, and calls may run in parallel.
#pragma once

#include <string>
#include <vector>

#include "formats/input.h"
#include "formats/sample.h"

namespace microtome::formats::tiff {

// What all the pages of a volume must share.
struct PageFormat {
  std::uint32_t width = 0;
  std::uint32_t height = 0;
  std::uint16_t samples = 1;
  std::uint16_t bits = 1;
  Sample sample = Sample::uint8;  // Of one channel.
  bool rgb = false;
  bool inverted = false;

  bool operator==(const PageFormat&) const = default;
};

struct Place {
  std::uint64_t directory = 0;
  std::optional<std::uint64_t> flat_offset;  // Of the pixels, if they are uncompressed and in one run.
};

struct Contents {
  PageFormat format;
  std::vector<Place> pages;  // Thumbnails are left out.
  // The rest is from the first page.
  std::string description;  // Free text: never to be stored or shown.
  std::array<double, 2> pixels_per_unit{};
  std::size_t block_bytes = 0;  // Of a strip or a tile.
  bool big_endian = false;
  std::vector<std::string> doubts;
};

// Fails if the pages differ, or if any reaches past the end of the file.
Result<Contents> read_contents(const Path& path);

// Decodes `count` samples of each pixel from `first` on, interleaved and little-endian.
Result<> read_page(const Path& path, std::uint64_t page, const PageFormat& format, std::uint32_t first,
                   std::uint32_t count, std::span<std::byte> out);

}  // namespace microtome::formats::tiff
