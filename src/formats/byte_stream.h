// Files that can only be read from front to back.
#pragma once

#include <memory>

#include "formats/input.h"

namespace microtome::formats {

// For one thread at a time. Errors name the file.
class ByteStream {
 public:
  explicit ByteStream(Path path) : path_(std::move(path)) {}
  virtual ~ByteStream() = default;
  [[nodiscard]] const Path& path() const { return path_; }

  // Returns how much it put in `out`: nothing only at the end.
  virtual Result<std::size_t> read_some(std::span<std::byte> out) = 0;
  // Fills `out`, or fails.
  Result<> read(std::span<std::byte> out);
  virtual Result<> skip(std::uint64_t count);
  // Reads on to the end, where compressed streams keep their checksums. Returns the bytes that it passed.
  virtual Result<std::uint64_t> finish() { return 0; }

 private:
  Path path_;
};

enum class Encoding : std::uint8_t { plain, gzip, zlib, deflate, bzip2 };

inline bool is_gzip(std::string_view first_bytes) { return first_bytes.starts_with("\x1F\x8B"); }

// What the rest of a compressed stream decodes to.
std::unique_ptr<ByteStream> decoded(std::unique_ptr<ByteStream> compressed, Encoding encoding);

// Decodes the file from `offset` on. Refuses at once a file too small to decode to `expected_bytes`.
Result<std::unique_ptr<ByteStream>> open_stream(const Path& path, std::uint64_t offset, Encoding encoding,
                                                std::uint64_t expected_bytes = 0);

}  // namespace microtome::formats
