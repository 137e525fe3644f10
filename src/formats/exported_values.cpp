#include "formats/exported_values.h"

#include "base/types.h"

namespace microtome::formats {

std::uint64_t add_unordered(std::uint64_t before, ByteView voxels, std::size_t width) {
  for (std::size_t at = 0; at < voxels.size(); at += width) {
    std::uint64_t bits = 1;
    for (const std::byte byte : voxels.subspan(at, width)) bits = bits << 8 | std::to_integer<unsigned>(byte);
    before += mix64(bits);
  }
  return before;
}

Result<> check_meaning(const Opening& opening, std::optional<std::uint64_t> checksum, AddToChecksum* add,
                       Reader& reader) {
  constexpr std::size_t kBatchBytes = 4 * kMiB;
  Volume& volume = reader.volume;
  if (!has_meaning(volume)) return {};
  // It is a checksum of all frames.
  if (!checksum || volume.source.contains(" of 0 to ")) {
    volume.doubts.emplace_back(
        "the export has no checksum, so its unit and polarity may be those of other values");
    return {};
  }
  const Dims& dims = volume.dims;
  const std::size_t width = sample_bytes(reader.sample);
  const Dims least = reader.access == Access::any_box ? reader.grain : Dims{dims[0], dims[1], 1};
  const Dims batch = grown(least, dims, std::min(kBatchBytes, opening.options.memory_bytes) / width);
  std::uint64_t found = 0;
  Bytes voxels;
  const auto add_box = [&](const Box& box) -> Result<> {
    voxels.resize(box.voxels() * width);
    MT_TRY(reader.read(box, voxels.span()));
    found = add(found, voxels.view(), width);
    return {};
  };
  for (std::uint32_t frame = 0; frame < volume.frames(); ++frame) {
    if (reader.select) reader.select(volume.frame_at(frame));
    MT_TRY(for_each_box({{}, dims}, batch, add_box));
  }
  if (reader.select) reader.select({});
  if (found == checksum) return {};
  volume.unit.reset();
  volume.inverted = false;
  volume.doubts.emplace_back(kValuesWereChanged);
  return {};
}

}  // namespace microtome::formats
