// Apart from scan.cpp, because the WebAssembly module needs this and cannot take that file's JSON library.
#include "microtome/scan.h"

namespace microtome {

std::string_view type_name(VoxelType type) {
  constexpr std::array<std::string_view, 7> kNames{"uint8", "int16",  "uint16", "float32",
                                                   "rgb8",  "uint32", "uint64"};
  return kNames.at(static_cast<std::size_t>(type));
}

}  // namespace microtome
