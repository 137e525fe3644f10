// The lossless code for runs of 16-bit words, which tiles and blobs share. docs/stored-formats.md gives the
// bytes.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/bytes.h"

namespace microtome::geometry {

// What is subtracted from each word. The numbers are stored.
enum class Predictor : std::uint8_t {
  left = 1,   // The word before.
  above = 2,  // The word 32 before: the same column of an extent's last row.
  both = 3,   // One, then the other.
};

// Appends the code of `count` words, which is at least 1. If `narrow`, only their low bytes are kept.
// `words` is in a Scratch, whose margins are overwritten.
void encode_words(std::uint16_t* words, std::size_t count, Predictor predictor, bool narrow, Bytes& out);

// Decodes `count` words into a Scratch, from `code` at offset `start`, and returns the offset where their
// code ends. If that is past the end of `code`, the words are wrong. It is quickest if 64 bytes are left
// over.
std::size_t decode_words(ByteView code, std::size_t start, std::size_t count, Predictor predictor,
                         std::uint16_t* words);

}  // namespace microtome::geometry
