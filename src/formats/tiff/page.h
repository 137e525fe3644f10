// The pages of a TIFF file, through libtiff. Nothing is printed, and calls may run in parallel.
#pragma once

#include <string>
#include <vector>

#include "formats/input.h"
#include "formats/pictures/colours.h"
#include "formats/sample.h"
#include "formats/tiff/directory.h"

namespace microtome::formats::tiff {

inline constexpr std::int64_t kMaxPages = 1 << 22;
inline constexpr std::string_view kOmeSchema = "openmicroscopy.org/Schemas/OME";

// What all the pages of a volume must share.
struct PageFormat {
  std::uint32_t width = 0;
  std::uint32_t height = 0;
  std::uint16_t samples = 1;
  std::uint16_t bits = 1;
  Sample sample = Sample::uint8;  // Of one channel.
  bool rgb = false;
  bool inverted = false;
  std::uint16_t orientation = 1;  // How it asks to be turned or mirrored. 1 is not at all.

  bool operator==(const PageFormat&) const = default;
};

struct Place {
  std::uint64_t directory = 0;
  PageFormat format;
  std::uint16_t predictor = 1;
  std::optional<std::uint64_t> flat_offset;  // Of the pixels, if they are uncompressed and in one run.
  std::int64_t number = 0;                   // Of its directory, from 0. Thumbnails count.
  std::shared_ptr<const Palette> palette;    // Null if it has none, or each index stands for itself.
  std::array<std::uint32_t, 2> block{};      // The columns and rows that must be decoded together.
  bool sparse = false;                       // Some of its strips or tiles are left out, and read as 0.
};

// Saves memory if the two have equal palettes.
void share_palette(const Place& from, Place& to);

// The page of that number, with or without counting thumbnails. Null if there is none.
const Place* find_page(const std::vector<Place>& pages, std::int64_t number, bool counts_thumbnails);

struct Contents {
  Path path;
  std::vector<Place> pages;  // Thumbnails are left out.
  bool blank_tail = false;   // Zeros that nothing points to follow the last page, and could hold another.
  std::optional<std::size_t> later_stack;  // The first page after the first at which tifffile begins a stack.
  bool shuffled = false;                   // Each page has a Page Number of its own, and those do not rise.
  // The rest is from the first page.
  PageFormat format;
  Directory first;
  std::string description;         // Free text: never to be stored or shown.
  std::string second_description;  // Where tifffile puts its own, if it is given another.
  bool description_cut = false;    // It turns to zeros, which run on to the end of the file.
  bool description_blank = false;  // It takes room, but starts with a zero.
  std::string software;            // Free text too.
  std::string gdal_metadata;       // XML, and free text too.
  std::array<double, 2> pixels_per_unit{};
  std::optional<double> unit_mm;  // The unit of those. Many writers say inches without meaning it.
  std::size_t block_bytes = 0;    // Of a strip or a tile.
  bool big_endian = false;
  std::vector<std::string> doubts;
};

// Fails if any page reaches past the end of the file.
Result<Contents> read_contents(const Path& path);

// Decodes `count` samples of each pixel in the box's columns and rows, from `first` on, interleaved and
// little-endian.
Result<> read_page(const Path& path, const Place& page, const Box& box, std::uint32_t first,
                   std::uint32_t count, std::span<std::byte> out);

}  // namespace microtome::formats::tiff
