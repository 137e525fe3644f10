// Cut and altered files, and the memory budget.
#include <malloc.h>

#include <random>

#include "formats/files.h"
#include "microtome/files.h"

namespace microtome::formats {
namespace {

class DamageTest : public FolderTest {
 protected:
  // Damages `file` in many ways. A cut must never change the voxels; nothing may crash or print.
  void damage(const Path& input, const Path& file) {
    const std::string whole = must(read_file(file));
    const std::string voxels = loaded(input).voxels;
    std::mt19937 random(1);
    testing::internal::CaptureStderr();
    for (int round = 0; round < 400; ++round) {
      std::string bytes = whole;
      const bool cut = round % 4 == 0;
      if (cut) bytes.resize(random() % whole.size());
      for (int i = 0; i < round % 4; ++i) bytes[random() % whole.size()] = static_cast<char>(random());
      put(file, bytes);
      const Result<Loaded> result = try_load(input, {.memory_bytes = 16 * kMiB});
      if (result) {
        EXPECT_TRUE(!cut || result->voxels == voxels) << file << " cut to " << bytes.size();
      } else {
        EXPECT_EQ(result.error().code, Code::invalid);
        EXPECT_TRUE(mentions(result.error().message, {folder.native()}));
        EXPECT_FALSE(result.error().message.contains('\n'));
      }
    }
    EXPECT_EQ(testing::internal::GetCapturedStderr(), "");
    put(file, whole);
  }
  void damage(const Path& file) { damage(file, file); }
};

TEST_F(DamageTest, Dicom) {
  for (const auto syntax : kLosslessSyntaxes) {
    const Path path = put("a.dcm", Dicom::slice(0).pixels(40, 40, counting<std::uint16_t>(1600)).file());
    transcode(path, syntax);
    damage(path);
  }
}

TEST_F(DamageTest, NiftiAndNrrd) {
  damage(put("a.nii", nifti_file(nifti())));
  damage(put("a.nii.gz", gzipped(nifti_file(nifti()))));
  damage(put("a.nrrd",
             nrrd_file("dimension: 3\nsizes: 3 2 2\nencoding: raw\nspace: RAS\nkinds: space space space\n"
                       "space directions: (1,0,0) (0,1,0) (0,0,1)\n")));
}

TEST_F(DamageTest, Tiff) {
  for (const int compression : {COMPRESSION_NONE, COMPRESSION_LZW, COMPRESSION_ADOBE_DEFLATE}) {
    damage(write_tiff(folder / "a.tif", 3, 0, "", compression));
  }
  damage(put("b.tif", flat_imagej("ImageJ=1.54\nimages=3\n", 3)));
}

TEST_F(DamageTest, Zarr) {
  const Path path = folder / "a.zarr";
  const auto sink = must(create_sink(path, {.volume = {.dims = {3, 2, 2}}}));
  must(sink->write(0, {{}, {3, 2, 2}}, bytes_of(packed(counting<std::uint16_t>(12)))));
  must(sink->finish());
  for (const char* key : {".zattrs", "0/.zarray", "0/0/0/0"}) damage(path, path / key);
}

using BudgetTest = FolderTest;

TEST_F(BudgetTest, ADeepScanStreamsWithinTheBudget) {
  constexpr std::uint32_t kSide = 256;
  constexpr std::uint32_t kDepth = 512;  // 64 MiB in all.
  constexpr std::size_t kBudget = 4 * kMiB;
  const Volume volume{.dims = {kSide, kSide, kDepth}};
  Bytes planes(std::size_t{2} * kSide * kSide * 64);
  std::ranges::fill(planes.span(), std::byte{1});
  for (const char* name : {"a.nii.gz", "a.zarr"}) {
    const auto sink = must(create_sink(folder / name, {.volume = volume}));
    for (std::uint32_t z = 0; z < kDepth; z += 64)
      must(sink->write(0, {{0, 0, z}, {kSide, kSide, 64}}, planes.view()));
    must(sink->finish());
  }
  Dicom slice = Dicom::slice(0).pixels(kSide, kSide, counting<std::uint16_t>(kSide * kSide));
  for (std::uint32_t z = 0; z < kDepth; ++z)
    put(fmt::format("dicom/{}", z), slice.at(fmt::format("0\\0\\{}", z)).file());

  const auto heap_bytes = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  for (const char* name : {"a.nii.gz", "a.zarr", "dicom"}) {
    const std::size_t before = heap_bytes();
    const auto source = must(open_source(folder / name, {.memory_bytes = kBudget}));
    for (std::uint32_t z = 0; z < kDepth; z += 16) {
      must(source->read({{0, 0, z}, {kSide, kSide, 16}}, planes.span().first(planes.size() / 4)));
      ASSERT_LE(heap_bytes(), before + kBudget + kMiB) << name;
    }
  }
  EXPECT_TRUE(refused(folder / "dicom", {"memory budget"}, {.memory_bytes = 64 * kKiB}));
}

}  // namespace
}  // namespace microtome::formats
