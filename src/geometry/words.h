// The lossless code for runs of 16-bit words, which tiles and blobs share. docs/blob-format.md gives the
// bytes.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/bytes.h"

namespace microtome::geometry {

// What is subtracted from each word. The numbers are stored.
enum class Predictor : std::uint8_t {
  none = 0,   // Nothing: the words are residuals already. Blobs do not have it.
  left = 1,   // The word before.
  above = 2,  // The word 32 before: the same column of an extent's last row.
  both = 3,   // One, then the other.
};

// Appends the code of `count` words, which is at least 1. If `narrow`, only their low bytes are kept.
// `words` is in a Scratch, whose margins are overwritten.
void encode_words(std::uint16_t* words, std::size_t count, Predictor predictor, bool narrow, Bytes& out);

// Decodes the `count` words whose code begins at offset `start`, some at a time. It is quickest if 64 bytes
// follow their code.
class WordReader {
 public:
  static constexpr std::size_t kRun = 32;  // Words that share two bytes of width codes.

  struct State {
    ByteView code;
    std::size_t widths_at = 0;  // These two are of the next run.
    std::size_t planes_at = 0;
    Predictor predictor{};
    std::uint16_t left = 0;
    std::array<std::uint16_t, kRun> above;
  };

  WordReader(ByteView code, std::size_t start, std::size_t count, Predictor predictor);

  // Into a Scratch. Every count but the last is a multiple of kRun.
  void read(std::size_t count, std::uint16_t* words);
  // The offset where the code of the words so far ends. If that is past the end of `code`, they are wrong.
  [[nodiscard]] std::size_t end() const { return state_.planes_at; }

 private:
  State state_;
};

// Where a code ends, found without decoding it. That is past the end of `code` if it is cut short.
std::size_t skip_words(ByteView code, std::size_t start, std::size_t count);

// Reads all of the words, and returns WordReader::end.
std::size_t decode_words(ByteView code, std::size_t start, std::size_t count, Predictor predictor,
                         std::uint16_t* words);

}  // namespace microtome::geometry
