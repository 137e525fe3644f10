// Folders of numbered slices are stored right, or refused with the option that settles the doubt.
#include <random>

#include "formats/input.h"
#include "formats/pictures.h"
#include "formats/text.h"

namespace microtome::formats {
namespace {

using Names = std::vector<std::string>;

class Numbering : public FolderTest, public testing::WithParamInterface<const char*> {
 protected:
  static std::string slice(std::string_view extension, int z) {
    return extension == ".png" ? grey_png(6 * z) : tiff_file(counting_strips(1, 6 * z));
  }

  // The slices count up in the order of their names here.
  Path slices(const Names& names) {
    remove_all(folder);
    for (int z = 0; const std::string& name : names) put(name + GetParam(), slice(GetParam(), z++));
    return folder;
  }
  Path slices(int count, const std::function<std::string(int)>& name) {
    Names names;
    for (int z = 0; z < count; ++z) names.push_back(name(z));
    return slices(names);
  }

  // Whether it is read as `count` slices in order: at once, or with `options` after a refusal that has
  // `advice`.
  testing::AssertionResult settled(int count, std::string_view advice, const OpenOptions& options) {
    Result<Loaded> scan = try_load(folder);
    if (!scan && !scan.error().message.contains(advice))
      return testing::AssertionFailure() << scan.error().message;
    if (!scan) scan = try_load(folder, options);
    if (!scan) return testing::AssertionFailure() << scan.error().message;
    return testing::AssertionResult(scan->real() == counting(6 * count)) << "stored as\n"
                                                                         << describe(scan->volume);
  }

  template <class T>
  T any(std::initializer_list<T> choices) {
    return choices.begin()[random() % choices.size()];
  }
  int between(int low, int high) { return low + static_cast<int>(random() % (high - low + 1)); }

  std::string specimen() {
    return any({"", "mouse3_", "2024-03-05_brain_", "25.08um_kidney_", "Ex_488_Em_525_", "20240305_", "S1 "});
  }

  static constexpr int kRounds = 100;
  std::mt19937 random{1};
};

INSTANTIATE_TEST_SUITE_P(Kinds, Numbering, testing::Values(".tif", ".png"));

TEST_P(Numbering, OrdinaryFoldersNeedNoOptionAndShowAnyGap) {
  for (int round = 0; round < 2 * kRounds; ++round) {
    const std::string start =
        specimen() + any({"img", "img_", "img-", "Image ", "slice_", "z", "_rec", "s.", "sec", "frame-",
                          "t0_c1_z", "mouse_C_", "SEM Image - SliceImage - ", ""});
    const char* end =
        any({"", "", "_ch00", ".ome", "_488nm", "_20240305_{0:02}{1:02}{2:02}", "_{0:02}-{1:02}-{2:02}",
             "_2024-03-05T{0:02}-{1:02}-{2:02}", "_17096{3:05}", "_{0:02}h{1:02}m{2:02}s"});
    const int count = between(6, 40);
    const int first = any({0, 1, 1, 40, 95, 990});
    const int width = any({1, 3, 4, 6});
    const int interval = any({3, 10, 45, 300});
    Names names;
    for (int z = 0, time = between(30'000, 60'000); z < count; ++z, time += interval + between(0, 2)) {
      names.push_back(fmt::format("{}{:0{}}", start, first + z, width) +
                      fmt::format(fmt::runtime(end), time / 3600, time / 60 % 60, time % 60, time));
    }
    ASSERT_EQ(loaded(slices(names)).real(), counting(6 * count)) << names[0];
    remove(folder / (names[between(1, count - 2)] + GetParam()));
    ASSERT_TRUE(refused(folder, {"missing"})) << names[0];
  }
}

TEST_P(Numbering, NegativePositionsAreNeverMirrored) {
  for (int round = 0; round < kRounds; ++round) {
    const std::string name =
        specimen() +
        any({"bregma_{:.2f}", "AP{:.2f}", "sec_{:.0f}", "sec{:.0f}", "sec{:.0f}um", "z{:.0f}", "z={:.1f}",
             "pos_{:06.0f}", "Z{:+06.0f}", "slice ({:.0f})", "s {:.0f} um", "slice{:.3f}", "{:.0f}"});
    const int count = between(3, 30);
    const int step = any({1, 2, 25});
    const int last = any({-2, -50, -176, 0, step});
    slices(count,
           [&](int z) { return fmt::format(fmt::runtime(name), 1.0 * (last - (step * (count - 1 - z)))); });
    ASSERT_TRUE(settled(count, "--order signed", {.order = Order::minus})) << name << ' ' << last;
  }
  for (const char* name : {"bregma_-2.{:02}", "z-0p{:02}", "ap_m1.{:02}", "z_neg{}", "z_m{}", "z\u2212{}"}) {
    slices(8, [&](int z) { return fmt::format(fmt::runtime(name), 20 - z); });
    EXPECT_TRUE(settled(8, "--order signed", {.order = Order::minus})) << name;
  }
}

TEST_P(Numbering, AStatedOrderOverrulesTheNames) {
  EXPECT_TRUE(
      refused(slices({"b_-1,5", "b_-1,0", "b_-0,5"}), {"--order signed"}, {.depth = DepthAxis::files}));
  EXPECT_EQ(loaded(folder, {.depth = DepthAxis::files, .order = Order::minus}).real(), counting(18));
  EXPECT_TRUE(refused(slices({"depth-10um", "depth-20um"}), {"--order signed", "--order rising"}));
  EXPECT_EQ(loaded(folder, {.order = Order::rising}).real(), counting(12));
  EXPECT_EQ(loaded(slices({"s3", "s2", "s1"}), {.order = Order::falling}).real(), counting(18));
  EXPECT_EQ(loaded(slices({"s-1", "s-2", "s-3", "s0"}), {.order = Order::rising}).real(), counting(18));
}

TEST_P(Numbering, SeveralVolumesAreNeverStacked) {
  for (int round = 0; round < kRounds; ++round) {
    // The arguments are the count, the volume, a wavelength, and a tile's column and row.
    const std::string name =
        specimen() +
        any({"Ex_{2}_{0:04}", "{0:04}_{2}", "tile{1}_{0:03}", "pos{1}_img{0}", "X{3:02}_Y{4:02}_{0:04}",
             "img_{3:02}_{4:02}_{0:04}", "s{0:03}_ch{1}", "L{2}nm_z{0}", "t{1:03}_z{0:03}", "{1}_{0:03}",
             "mouse{1}-{0:03}", "img{0:04}[{3:02} x {4:02}]"});
    const int volumes = between(2, 4);
    const int depth = between(5, 10);
    const bool in_turn = any({false, true});
    const bool runs_on = any({false, true});
    const auto named = [&](int i) {
      const auto [volume, z] = std::div(i, depth);
      const int count = !runs_on ? z : in_turn ? (z * volumes) + volume : i;
      return fmt::format(fmt::runtime(name), count, volume, 405 + (78 * volume), volume / 2, volume % 2);
    };
    const int times = name.contains("t{1:03}") ? volumes : 1;
    const int channels = name.contains("_ch{1}") || name.contains("{2}nm") ? volumes : 1;
    slices(volumes * depth, named);
    if (times * channels > 1) {
      ASSERT_TRUE(has_frames(folder, times, channels)) << name;
      ASSERT_EQ(loaded(folder).real(), counting(6UZ * volumes * depth)) << name;
      continue;
    }
    ASSERT_TRUE(refused(folder, {})) << name;
    ASSERT_TRUE(settled(depth, "--series", {.series = named(0) + GetParam()}) ||
                settled(depth, "--channel", {.channel = 0}) || settled(depth, "--time", {.time = 0}))
        << name << ": " << try_load(folder).error().message;
  }
  slices(24, [](int z) { return fmt::format("Ex_{}_{:04}", z < 15 ? 488 : 561, z); });
  EXPECT_TRUE(refused(folder, {"--series Ex_561_0015", "--depth files"}));
  EXPECT_EQ(loaded(folder, {.depth = DepthAxis::files}).real(), counting(144));
}

TEST_P(Numbering, ACountOfSomethingElseIsDepthOnlyIfTheUserSaysSo) {
  for (const char* name : {"s_ch{:03}", "s_C{}", "cellT{:02}", "t_{}", "{0}_t{0}", "proj_{:04}", "tile{}",
                           "sino_{}", "lambda_{}", "a_{}min", "a_{}s", "a_{}0ms"}) {
    slices(12, [&](int z) { return fmt::format(fmt::runtime(name), z); });
    EXPECT_TRUE(refused(folder, {"--depth files"})) << name;
    EXPECT_EQ(loaded(folder, {.depth = DepthAxis::files}).real(), counting(72)) << name;
  }
  slices(12, [](int z) { return fmt::format("slide{}_sec{}", z / 4, z % 4); });
  EXPECT_TRUE(refused(folder, {"--depth files"}));
  EXPECT_EQ(loaded(folder, {.depth = DepthAxis::files}).real(), counting(72));
}

TEST_P(Numbering, RoundedPositionsHaveNoFalseGap) {
  for (int round = 0; round < kRounds; ++round) {
    const double step = any({2.5, 3.3, 6.25, 16.25, 18.06, 40.625});
    const double first = between(0, 3000) + any({0.0, 0.5});
    const int count = between(6, 40);
    const auto named = [&](int z) {
      return fmt::format("412340_285610_{:06}", static_cast<int>(first + (z * step)));
    };
    ASSERT_EQ(loaded(slices(count, named)).real(), counting(6 * count)) << step;
    remove(folder / (named(between(1, count - 2)) + GetParam()));
    ASSERT_TRUE(refused(folder, {"is missing"})) << step;
  }
  EXPECT_EQ(loaded(slices(24, [](int z) { return fmt::format("{:.0f}um", 1.625 * z); })).real(),
            counting(144));
}

TEST_P(Numbering, SlicesTakenOutOfOrderArePlacedByPosition) {
  EXPECT_EQ(loaded(slices({"i0_0um", "i3_5um", "i1_10um", "i4_15um", "i2_20um"})).real(), counting(30));
}

TEST_P(Numbering, AGapIsFilledOnlyOnRequest) {
  EXPECT_TRUE(refused(slices({"s0", "s1", "s3"}), {"slice 2 is missing", "--absent-is-blank", "--resample"}));
  Values wanted = counting(18);
  wanted.insert(wanted.begin() + 12, 6, 0);
  EXPECT_EQ(loaded(folder, {.absent_is_blank = true}).real(), wanted);
  std::iota(&wanted[12], &wanted[18], 6);
  EXPECT_EQ(loaded(folder, {.resample = true}).real(), wanted);
}

TEST_P(Numbering, AChannelWithFewerSlicesIsIncomplete) {
  slices({"c0_z0", "c0_z1", "c1_z0", "c1_z1", "c1_z2"});
  EXPECT_TRUE(refused(folder, {"incomplete", "--resample"}, {.channel = 0}));
  EXPECT_EQ(loaded(folder, {.channel = 0, .resample = true}).real(), counting(12));
}

TEST_P(Numbering, ARenamedEndSliceIsNotDropped) {
  for (const char* renamed : {"a{:04}_fixed", "a{:04} (1)", "Copy of a{:04}", "new_{}", "a{:04}-1"}) {
    for (const int end : {0, 11}) {
      const auto named = [&](int z) { return fmt::format(fmt::runtime(z == end ? renamed : "a{:04}"), z); };
      EXPECT_TRUE(refused(slices(12, named), {named(end), "--depth files", "--series"}));
      EXPECT_EQ(loaded(folder, {.depth = DepthAxis::files}).real(), counting(72));
      EXPECT_EQ(loaded(folder, {.series = named(end == 0 ? 1 : 0) + GetParam()}).volume.dims[2], 11U);
    }
  }
  EXPECT_EQ(loaded(slices({"m3_s1", "m3_s2", "m3_overview"})).real(), counting(12));
  EXPECT_TRUE(refused(slices({"scan_001", "scan_002", "scan"}), {"--series"}));
}

TEST_P(Numbering, ProjectionsAreNotTakenForTheReconstruction) {
  const auto projections = [&] { return slices(16, [](int i) { return fmt::format("jaw_{:08}", i); }); };
  for (const std::string place : {"", "jaw_Rec/"}) {
    for (const std::string extension : {".tif", ".png"}) {
      projections();
      for (int z = 0; z < 8; ++z)
        put(fmt::format("{}jaw__rec{}{}", place, z, extension), slice(extension, z));
      EXPECT_TRUE(refused(folder, {place.empty() ? "--series jaw__rec0" : "jaw_Rec"}));
      EXPECT_EQ(loaded(folder / place, {.series = "jaw__rec0" + extension}).real(), counting(48));
    }
  }
  EXPECT_TRUE(refused(folder, {"jaw_Rec"}, {.files = must(list_files(folder, Depth::folder_only))}));
  projections();
  put("jaw_.log", "[Acquisition]\nRotation Step (deg)=0.4\n");
  EXPECT_TRUE(refused(folder, {"X-ray projections", "--depth files"}));
}

TEST_P(Numbering, ASecondClueShowsThatAnEndSliceIsMissing) {
  for (const std::string& clue :
       {std::string("a_rec.log"), std::string("a_rec3"), fmt::format("a_rec3{}.crdownload", GetParam())}) {
    slices({"a_rec0", "a_rec1", "a_rec2"});
    put(clue, "[Reconstruction]\r\nSections Count=4\r\n");
    EXPECT_TRUE(refused(folder, {"is incomplete", clue, "--resample"}));
    EXPECT_EQ(loaded(folder, {.resample = true}).real(), counting(18));
  }
}

TEST_P(Numbering, PreviewsAndMasksNeedNoOption) {
  slices(12, [](int z) { return fmt::format("s{}", z); });
  for (int z = 0; z < 12; ++z) {
    put(fmt::format("masks/m{}.png", z), grey_png(0));
    put(fmt::format("s{}.bmp", z), bmp_file("12345678"));
    put(fmt::format("view{}.png", z % 3), grey_png(0));
  }
  EXPECT_EQ(loaded(folder).real(), counting(72));
}

}  // namespace
}  // namespace microtome::formats
