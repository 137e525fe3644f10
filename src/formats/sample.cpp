#include "formats/sample.h"

#include <bit>

namespace microtome::formats {
namespace {

struct Traits {
  std::string_view name;
  char kind;
  std::size_t bytes;
};
constexpr std::array<Traits, 11> kTraits{{{"uint8", 'u', 1},
                                          {"int16", 'i', 2},
                                          {"uint16", 'u', 2},
                                          {"float32", 'f', 4},
                                          {"rgb8", 'V', 3},
                                          {"int8", 'i', 1},
                                          {"int32", 'i', 4},
                                          {"uint32", 'u', 4},
                                          {"int64", 'i', 8},
                                          {"uint64", 'u', 8},
                                          {"float64", 'f', 8}}};

template <class T>
void swap_each(std::span<std::byte> bytes) {
  for (std::size_t i = 0; i < bytes.size() / sizeof(T); ++i) {
    store(bytes.data(), i, std::byteswap(load<T>(bytes.data(), i)));
  }
}

}  // namespace

std::optional<Sample> find_sample(char kind, std::size_t bytes) {
  for (std::size_t i = 0; i < kTraits.size(); ++i) {
    if (kTraits[i].kind == kind && kTraits[i].bytes == bytes) return static_cast<Sample>(i);
  }
  return std::nullopt;
}

std::string_view sample_name(Sample sample) { return kTraits.at(std::to_underlying(sample)).name; }
std::size_t sample_bytes(Sample sample) { return kTraits.at(std::to_underlying(sample)).bytes; }

std::string_view numpy_type(VoxelType type) {
  constexpr std::array<std::string_view, 7> kCodes{"|u1", "<i2", "<u2", "<f4", "|u1", "<u4", "<u8"};
  return kCodes.at(std::to_underlying(type));
}

void swap_bytes(std::span<std::byte> bytes, std::size_t width) {
  if (width == 2) swap_each<std::uint16_t>(bytes);
  if (width == 4) swap_each<std::uint32_t>(bytes);
  if (width == 8) swap_each<std::uint64_t>(bytes);
}

}  // namespace microtome::formats
