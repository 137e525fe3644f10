// Which samples of a TIFF's pixels become voxels, and what their palettes make of them.
#pragma once

#include "formats/slices.h"
#include "formats/tiff/description.h"

namespace microtome::formats::tiff {

struct Selection {
  std::int64_t first_page = 0;
  std::uint32_t first_sample = 0;
  std::uint32_t samples = 1;
  bool samples_are_depth = false;  // There is one page, and each of its samples is a slice.
};

// Chooses among the time points and channels, and sets the reader's size and type. Channels may be pages, or
// the samples of each pixel, or both.
Result<Selection> select(const Opening& opening, const Contents& contents, const Arrangement& pages,
                         Reader& reader);

struct Page {
  Path path;
  Place place;
};

struct PageDecoder {
  SliceDecoder slices;   // A box starts at the index of a page.
  bool verbatim = true;  // The voxels are the samples that are in the file, and nothing needs checking.
};

// A palette may change the reader's type, and add a doubt.
Result<PageDecoder> decoder_of(const Opening& opening, const Contents& contents, const Selection& selection,
                               std::vector<Page> pages, Reader& reader);

}  // namespace microtome::formats::tiff
