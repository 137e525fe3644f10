// What ImageJ, OME and tifffile write in a TIFF's description: how the pages are arranged, and their scale.
#pragma once

#include "formats/tiff/page.h"

namespace microtome::formats::tiff {

// An axis along which the pages run.
struct PageAxis {
  std::int64_t size = 1;
  std::int64_t stride = 1;
};

struct Arrangement {
  PageAxis z;
  PageAxis time;
  PageAxis channel;
  std::int64_t pages = 1;           // As claimed. The file may have fewer.
  std::vector<std::int64_t> moved;  // If not empty, the page that holds each of the places above.

  [[nodiscard]] std::int64_t page_at(std::int64_t place) const {
    return moved.empty() ? place : moved[place];
  }
};

// Also fills in the volume's source, spacing and scaling. Without a known description, pages are depth.
Result<Arrangement> read_description(const Path& path, const Contents& contents, Volume& volume);

}  // namespace microtome::formats::tiff
