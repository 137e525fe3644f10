// An input's time points and channels are read as one volume, or refused.
#include <fmt/ranges.h>

#include "formats/files.h"

namespace microtome::formats {
namespace {

using Frames = FolderTest;

TEST_F(Frames, ComeFromAnyOrderOfAxesWhetherCompressedOrNot) {
  const std::string data = packed(counting<std::int16_t>(32));
  std::array<std::string_view, 5> kinds{"space", "space", "space", "time", "vector"};
  do {
    const std::string fields =
        fmt::format("dimension: 5\nsizes: 2 2 2 2 2\nkinds: {}\nencoding: ", fmt::join(kinds, " "));
    EXPECT_TRUE(has_frames(put("a.nrrd", nrrd_file(fields + "raw\n", data)), 2, 2)) << fields;
    std::string file = nrrd_file(fields + "gzip\n", gzipped(data));
    EXPECT_TRUE(has_frames(put("a.nrrd", file), 2, 2)) << fields;
    EXPECT_TRUE(has_frames(folder / "a.nrrd", 1, 2, {.time = 1})) << fields;
    file[file.size() - 6] ^= 1;  // In the checksum.
    EXPECT_TRUE(refused(put("a.nrrd", file), {})) << fields;
  } while (std::ranges::next_permutation(kinds).found);
}

TEST_F(Frames, ShareOneTypeAndScalingThoughEachHasItsOwnInTheFiles) {
  for (int i = 0; i < 6; ++i) {
    Dicom image = Dicom::slice(i % 2, 6 * i).instance(i + 1).rescale(i < 4 ? "1" : "0.5", "0");
    put(std::to_string(i),
        image.text(0x0008'0032, "TM", std::array{"235950", "235955", "000015"}[i / 2]).file());
  }
  EXPECT_TRUE(has_frames(folder, 3, 1));
  const Volume volume = loaded(folder).volume;
  EXPECT_EQ(volume.type, VoxelType::float32);
  EXPECT_EQ(volume.times, (Values{0, 5, 25}));
  EXPECT_EQ(volume.time_step, std::nullopt);
}

TEST_F(Frames, TooManyAreRefusedBeforeAnyIsRead) {
  const auto write = [&](int count, std::string_view kind) {
    return put(
        "a.nrrd",
        nrrd_file(fmt::format("dimension: 4\nsizes: 1 1 2 {}\nkinds: space space space {}\nencoding: raw\n",
                              count, kind),
                  packed(counting<std::int16_t>(2UZ * count))));
  };
  EXPECT_EQ(loaded(write(16384, "time")).volume.time_points, 16384);
  EXPECT_TRUE(refused(write(16385, "time"), {"16384 frames", "--time"}));
  EXPECT_TRUE(refused(write(257, "vector"), {"256 channels", "--channel"}));
  EXPECT_EQ(loaded(folder / "a.nrrd", {.channel = 256}).stored(), (Values{512, 513}));
}

TEST_F(Frames, OfOneSliceNeedTheUsersWordUnlessTheyHaveTimes) {
  const std::string fields = "dimension: 3\nsizes: 3 2 4\nkinds: space space time\nencoding: raw\n";
  const std::string data = packed(counting<std::int16_t>(24));
  EXPECT_TRUE(refused(put("a.nrrd", nrrd_file(fields, data)), {"--depth time", "--depth none"}));
  EXPECT_TRUE(has_frames(folder / "a.nrrd", 4, 1, {.depth = DepthAxis::none}));
  const Volume timed =
      loaded(put("a.nrrd", nrrd_file(fields + "spacings: 1 1 40\nunits: mm mm ms\n", data))).volume;
  EXPECT_EQ(timed.time_step, 0.04);
  EXPECT_TRUE(mentions(describe(timed), {"--depth time"}));
}

TEST_F(Frames, InFilesOfTheirOwnMustAgreeAndAreAllWatched) {
  for (int t = 0; t < 3; ++t) write_tiff(folder / fmt::format("a_t{}.tif", t), 2, 12 * t);
  EXPECT_TRUE(has_frames(folder, 3, 1));
  const auto source = must(open_source(folder, {}));
  write_tiff(folder / "a_t2.tif", 3);
  EXPECT_FALSE(source->finish());
  EXPECT_TRUE(refused(folder, {"time point 2", "size"}));
}

}  // namespace
}  // namespace microtome::formats
