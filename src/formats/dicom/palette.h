// PALETTE COLOR images, whose stored values are indices into tables of red, green and blue (PS3.3,
// C.7.6.3.1.5).
#pragma once

#include "formats/dicom/frame.h"

namespace microtome::formats::dicom {

// Indices show the same picture as greys that only rise, or its negative if they only fall.
enum class Shades : std::uint8_t { rising, falling, colours };

// What the palettes of all the slices have in common. Refuses a slice whose palette could not be read.
Result<Shades> shades_of(const std::vector<Frame>& slices);

// As `decode_frame`, but gives the palette's colours as rgb8.
Result<> decode_colours(const Frame& frame, std::span<std::byte> out, Doubts& doubts);

}  // namespace microtome::formats::dicom
