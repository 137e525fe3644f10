// Small pictures, MetaImages and zip files, written without the code under test.
#pragma once

#include "formats/files.h"

namespace microtome::formats {

inline std::string big_endian(std::uint32_t number) { return packed(std::vector{std::byteswap(number)}); }

inline std::uint32_t crc_of(const std::string& bytes) {
  return ::crc32(0, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size());
}

inline std::string zlib_stream(const std::string& text) {
  uLongf size = compressBound(text.size());
  std::string out(size, '\0');
  compress(reinterpret_cast<Bytef*>(out.data()), &size, reinterpret_cast<const Bytef*>(text.data()),
           text.size());
  return out.substr(0, size);
}

// 3 x 2 pixels. `type` is PNG's colour type: 0 is grey, 2 is RGB and 3 has a palette.
inline std::string png_file(const std::string& pixels, char type = 0, char bits = 8,
                            const std::string& palette = "") {
  const auto chunk = [](const std::string& body) {
    return big_endian(body.size() - 4) + body + big_endian(crc_of(body));
  };
  const std::size_t half = pixels.size() / 2;
  return "\x89PNG\r\n\x1A\n" +
         chunk("IHDR" + big_endian(3) + big_endian(2) + std::string{bits, type, 0, 0, 0}) +
         (palette.empty() ? "" : chunk("PLTE" + palette)) +
         chunk("IDAT" + zlib_stream('\0' + pixels.substr(0, half) + '\0' + pixels.substr(half))) +
         chunk("IEND");
}

inline std::string grey_png(int first) { return png_file(packed(counting<std::uint8_t>(6, first))); }

// 3 columns of 8 bits, whose palette runs from white to black.
inline std::string bmp_file(const std::string& data, std::int32_t rows = 2, std::int32_t compression = 0) {
  std::string file =
      "BM" + packed<std::int32_t>({0, 0, 1078, 40, 3, rows, 0x8'0001, compression, 0, 0, 0, 0, 0});
  for (int i = 0; i < 256; ++i) file += std::string(3, static_cast<char>(255 - i)) + '\0';
  return file + data;
}

inline std::string metaimage_file(std::string_view fields,
                                  const std::string& data = packed(counting<std::int16_t>(12))) {
  return fmt::format("NDims = 3\nDimSize = 3 2 2\nElementType = MET_SHORT\n{}ElementDataFile = LOCAL\n{}",
                     fields, data);
}

// The members are stored as they are, so a test can find and alter them.
inline std::string zip_file(const std::map<std::string, std::string>& members, std::uint16_t flags = 0) {
  const auto words = [](auto... values) {
    return packed(std::vector{static_cast<std::uint16_t>(values)...});
  };
  const auto longs = [](auto... values) {
    return packed(std::vector{static_cast<std::uint32_t>(values)...});
  };
  std::string file;
  std::string directory;
  for (const auto& [name, content] : members) {
    const std::string facts = words(20, flags, 0, 0, 33) +
                              longs(crc_of(content), content.size(), content.size()) + words(name.size(), 0);
    directory +=
        fmt::format("PK\1\2{}{}{}{}{}", words(20), facts, words(0, 0, 0), longs(0, file.size()), name);
    file += fmt::format("PK\3\4{}{}{}", facts, name, content);
  }
  return file + directory + "PK\5\6" + words(0, 0, members.size(), members.size()) +
         longs(directory.size(), file.size()) + words(0);
}

}  // namespace microtome::formats
