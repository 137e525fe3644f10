// An export, ingested again, is the same scan.
#include <random>

#include "base/checksum.h"
#include "base/json.h"
#include "formats/files.h"
#include "microtome/files.h"

namespace microtome::formats {
namespace {

class RoundTripTest : public FolderTest {
 protected:
  double real(double low, double high) { return std::uniform_real_distribution(low, high)(random_); }
  bool coin() { return random_() % 2 == 0; }
  Vec3 vector(double low, double high) { return {real(low, high), real(low, high), real(low, high)}; }

  enum Geometry : std::uint8_t { unknown, spaced, placed, upright, turned, sheared, geometries };

  Loaded any_scan(VoxelType type, Geometry geometry) {
    Loaded scan{{.type = type, .inverted = coin(), .labels = coin()}};
    Volume& volume = scan.volume;
    for (std::uint32_t& side : volume.dims) side = 1 + (random_() % 9);
    if (coin()) volume.slope = real(-3, 3);
    if (coin()) volume.intercept = real(-2000, 2000);
    if (coin()) volume.unit = std::array{"HU", "Gy", "a.u.", "\u00B5mol/l"}[random_() % 4];
    volume.window = coin() ? DisplayWindow{40, 400} : DisplayWindow{real(-9, 9), real(0.1, 9)};
    Lattice lattice = Lattice{}.scaled(coin() ? Vec3{1, 1, 1} : vector(0.001, 3));
    if (geometry != unknown) volume.spacing_mm = lattice.spacing();
    lattice.origin = vector(-200, 200);
    if (geometry == placed) volume.origin_mm = lattice.origin;
    if (geometry >= turned) std::shuffle(lattice.steps.begin(), lattice.steps.end(), random_);
    for (Vec3& step : lattice.steps) {
      if (geometry >= turned && coin()) step = step * -1;
      if (geometry == sheared) step = step + (vector(-0.3, 0.3) * length(step));
    }
    if (geometry >= upright) set_lattice(volume, lattice);
    if (geometry >= upright && coin()) volume.space = kSpaces[random_() % kSpaces.size()];
    // Small values would let a reader choose a smaller type.
    const bool small = coin();
    const std::size_t width = voxel_bytes(type);
    for (std::size_t i = 0; i < Box{{}, volume.dims}.voxels() * width; ++i)
      scan.voxels += static_cast<char>(small && i % width > 0 ? 0 : random_());
    return scan;
  }

  Path exported(const Loaded& scan, const char* name) {
    const auto sink = must(
        create_sink(folder / name, {.volume = scan.volume, .voxels_crc32 = crc32(bytes_of(scan.voxels))}));
    must(sink->write(0, {{}, scan.volume.dims}, bytes_of(scan.voxels)));
    must(sink->finish());
    return folder / name;
  }

 private:
  std::mt19937 random_{1};
};

// OME-Zarr turns the voxels to the patient's axes.
void expect_same_in_the_patient(const Loaded& scan, const Loaded& back) {
  const auto [x, y, z] = scan.volume.dims;
  const std::size_t width = voxel_bytes(scan.volume.type);
  ASSERT_EQ(back.voxels.size(), scan.voxels.size());
  for (std::uint32_t i = 0; i < x * y * z; ++i) {
    const Vec3 mm = scan.lattice().point_mm(to_vec({i % x, i / x % y, i / x / y}));
    const Vec3 at = back.lattice().point_voxels(mm);
    ASSERT_TRUE(near(at, {std::round(at[0]), std::round(at[1]), std::round(at[2])}, 1e-9));
    ASSERT_EQ(back.voxels.substr(back.index_at(mm) * width, width), scan.voxels.substr(i * width, width));
  }
}

TEST_F(RoundTripTest, ScansOfEveryTypeAndGeometryComeBackFromEachFormat) {
  constexpr int kTypes = 6;
  for (int round = 0; round < 3 * kTypes * geometries; ++round) {
    const auto geometry = static_cast<Geometry>(round / kTypes % geometries);
    const Loaded scan = any_scan(static_cast<VoxelType>(round % kTypes), geometry);
    const Volume& volume = scan.volume;
    ASSERT_EQ(loaded(exported(scan, "a.raw"), {.dims = volume.dims, .type = volume.type}).voxels,
              scan.voxels);
    for (const char* name : {"a.nii", "a.nii.gz", "a.zarr"}) {
      SCOPED_TRACE(fmt::format("{} in round {}", name, round));
      const bool zarr = name == std::string_view("a.zarr");
      if (zarr && geometry == sheared) continue;
      Loaded back = loaded(exported(scan, name));
      back.volume.source.clear();
      if (zarr && geometry == turned) {
        expect_same_in_the_patient(scan, back);
        back.volume.dims = volume.dims;
        back.volume.affine = volume.affine;
        back.volume.spacing_mm = volume.spacing_mm;
      } else {
        ASSERT_EQ(back.voxels, scan.voxels);
      }
      ASSERT_EQ(dump(back.volume), dump(volume));
    }
  }
}

TEST_F(RoundTripTest, AnEditedNiftiHeaderOverrulesOurExtension) {
  Loaded scan = any_scan(VoxelType::int16, upright);
  scan.volume.unit = "HU";
  const std::string file = must(read_file(exported(scan, "a.nii")));
  const auto edited = [&](const auto& edit) {
    auto header = load<nifti_1_header>(bytes_of(file).data(), 0);
    edit(header);
    return loaded(put("a.nii", packed(std::vector{header}) + file.substr(sizeof header))).volume;
  };
  const Volume moved = edited([](nifti_1_header& header) { header.srow_z[3] = 5; });
  EXPECT_EQ(moved.affine.value()[2][3], 5);
  EXPECT_EQ(moved.unit, "HU");
  const Volume scaled = edited([](nifti_1_header& header) { header.scl_slope = 8; });
  EXPECT_TRUE(mentions(describe(scaled), {"stored x 8", "unit and polarity were dropped"}));
  EXPECT_EQ(scaled.affine, scan.volume.affine);
}

}  // namespace
}  // namespace microtome::formats
