// The test vectors of docs/slice-definition.md, which come from an independent implementation in NumPy.
#include <fstream>

#include "base/checksum.h"
#include "base/json.h"
#include "geometry/support.h"
#include "reference/phantom.h"
#include "reference/reference.h"

namespace microtome::geometry {
namespace {

struct Vector {
  std::string text;
  Shape shape;
  SliceRequest request;
  std::uint32_t seed = 0;
  bool noise = false;
  std::uint32_t crc32 = 0;

  [[nodiscard]] Bytes voxels(const Box& box) const {
    Bytes out(box.voxels() * voxel_bytes(shape.type));
    noise ? reference::fill_noise(shape.type, seed, box, out.span())
          : reference::fill_phantom(seed, box, out.span());
    return out;
  }
};

std::vector<Vector> vectors() {
  std::vector<Vector> all;
  std::ifstream file(MICROTOME_VECTORS);
  for (std::string line; std::getline(file, line);) {
    const Json json = Json::parse(line);
    all.push_back({.text = line,
                   .shape = {json["dims"], parse_type(json.value("noise", "uint16")).value()},
                   .request = {.origin = json["origin"],
                               .u = json["u"],
                               .v = json["v"],
                               .width = json["size"][0],
                               .height = json["size"][1],
                               .interp = json["interp"] == "linear" ? Interp::linear : Interp::nearest,
                               .fill = json.value("fill", 0.0)},
                   .seed = json["seed"],
                   .noise = json.contains("noise"),
                   .crc32 = json["crc32"]});
  }
  EXPECT_EQ(all.size(), 70U);
  return all;
}

TEST(Reference, MatchesTheVectors) {
  for (const Vector& vector : vectors()) {
    const Dims& dims = vector.shape.dims;
    if (!vector.noise)
      EXPECT_EQ(reference::phantom_slice_crc32(vector.seed, dims, vector.request), vector.crc32)
          << vector.text;
    if (dims[0] > 1000) continue;
    const Bytes voxels = vector.voxels({.size = dims});
    EXPECT_EQ(crc32(reference::slice({vector.shape.type, dims, voxels.view()}, vector.request).view()),
              vector.crc32)
        << vector.text;
  }
}

MT_ON_EVERY_TARGET(Vectors);

TEST_P(Vectors, Match) {
  for (const Vector& vector : vectors()) {
    // The largest cases make a gigabyte of voxels each, which is too slow without vector instructions.
    if (vector.shape.dims[0] > 1000 && GetParam() == HWY_EMU128) continue;
    const Cut cut = Cut::make(vector.shape, vector.request).value();
    const auto blobs = [&](const Box& box, Bytes& out) {
      encode_extent(vector.shape.type, vector.voxels(box).view(), box, box, out);
    };
    EXPECT_EQ(crc32(merge_all(cut, cut_all(vector.shape, cut, blobs))), vector.crc32) << vector.text;
  }
}

}  // namespace
}  // namespace microtome::geometry
