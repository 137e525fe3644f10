// A check refuses only what shows a loss. Where its evidence also fits a sound file, the file is read.
#include <gtest/gtest-spi.h>

#include "base/json.h"
#include "formats/files.h"
#include "formats/writer.h"

namespace microtome::formats {
namespace {

class SoundFiles : public FolderTest {
 protected:
  Path slices(int count, const std::function<std::string(int)>& name) {
    remove_all(folder);
    for (int z = 0; z < count; ++z) put(name(z) + ".tif", tiff_file(counting_strips(1, 6 * z)));
    return folder;
  }

  // Four time points of six slices, numbered slice by slice.
  Path series(const std::function<void(Dicom&, int t, int z)>& describe) {
    for (int i = 0; i < 24; ++i) {
      Dicom image = Dicom::slice(i % 6, 6 * i).instance((i % 6 * 4) + (i / 6) + 1);
      describe(image, i / 6, i % 6);
      put(std::to_string(i), image.file());
    }
    return folder;
  }

  // Two levels of 32 planes, the second halved within its planes. The first lacks its last 16 planes.
  Path sparse_image(const std::function<float(int z)>& coarse) {
    for (const int side : {4, 2}) {
      put(fmt::format("{}/.zarray", side), dump({{"shape", {32, side, side}},
                                                 {"chunks", {8 * (6 - side), side, side}},
                                                 {"dtype", "<f4"},
                                                 {"order", "C"},
                                                 {"compressor", nullptr}}));
    }
    put("4/0.0.0", packed(std::vector(240, 3000.0F)) + packed(std::vector(16, 0.0F)));
    std::vector<float> values(128);
    for (int i = 0; i < 128; ++i) values[i] = coarse(i / 4);
    put("2/0.0.0", packed(values));
    put(".zattrs",
        R"({"multiscales": [{"axes": ["z", "y", "x"], "datasets": [{"path": "4"}, {"path": "2"}]}]})");
    return folder;
  }

  // Turned by 30 degrees, and written with three decimals.
  Loaded rounded_nrrd(std::size_t side) {
    const std::string fields = fmt::format(
        "dimension: 3\nsizes: {0} {0} 2\nencoding: raw\nspace: LPS\n"
        "space directions: (0.372,0.215,0) (-0.215,0.373,0) (0,0,1)\n",
        side);
    return loaded(put("a.nrrd", nrrd_file(fields, std::string(4 * side * side, 'x'))));
  }

  static nifti_1_header exported(const Loaded& scan) {
    return load<nifti_1_header>(nifti_header(scan.volume, scan.lattice()).data(), 0);
  }
};

TEST_F(SoundFiles, TifffilesAxesNeedNotMatchItsShape) {
  const auto file = [&](const char* shape, const char* axes) {
    return write_tiff(folder / "a.tif", 4, 0, fmt::format(R"({{"shape": [{}], "axes": "{}"}})", shape, axes));
  };
  for (const auto& [shape, axes] : {std::pair("4,2,3", "YX"), {"2,3", "ZYX"}}) {
    const Loaded scan = loaded(file(shape, axes));
    EXPECT_EQ(scan.real(), counting(24)) << axes;
    EXPECT_TRUE(mentions(describe(scan.volume), {"but its shape has"}));
  }
  EXPECT_TRUE(refused(file("4,2,3", "TZCYX"), {"--depth files"}));
  EXPECT_TRUE(has_frames(file("2,2,2,3", "CYX"), 1, 2));
}

TEST_F(SoundFiles, SlicesMayBeNamedAfterTheirOneChannel) {
  EXPECT_EQ(loaded(slices(12, [](int z) { return fmt::format("red_channel_{:04}", z); })).real(),
            counting(72));
  EXPECT_TRUE(mentions(describe(loaded(folder).volume), {"taken for depth"}));
  EXPECT_EQ(loaded(slices(4, [](int z) { return fmt::format("a_ch1.{:04}", z); })).real(), counting(24));
  EXPECT_TRUE(has_frames(slices(20, [](int z) { return fmt::format("ch{}.{}", z / 10, z % 10); }), 1, 2));
}

TEST_F(SoundFiles, ACountMayFollowAZeroAndAPoint) {
  EXPECT_EQ(loaded(slices(12, [](int z) { return fmt::format("mouse0.{}", z + 1); })).real(), counting(72));
}

TEST_F(SoundFiles, TheHourOfATimeStampIsNoTimePoint) {
  for (const char* name :
       {"2024-03-05T{1:02}-{2:02}-37_{0:03}", "sec{0:03}_20240305T{1:02}{2:02}",
        "2024-03-05T{1:02}.{2:02}_{0}", "{0}.240305T{1:02}{2:02}", "time_{1:02}-{2:02}-00_z{0}"}) {
    for (const int start : {58, (10 * 60) + 58, (23 * 60) + 58}) {
      const auto stamped = [&](int z) {
        const int minute = start + (z / 3);
        return fmt::format(fmt::runtime(name), z, minute / 60 % 24, minute % 60);
      };
      EXPECT_EQ(loaded(slices(12, stamped)).real(), counting(72)) << stamped(0);
    }
  }
  for (const char* name : {"20240305t{1}_{0}", "2024-03-05t{1:02}_{0:02}", "20240305_t10{1}_{0}", "z{0}t5{1}",
                           "20240305T1058_t{1}_{0}"}) {
    const auto timed = [&](int z) { return fmt::format(fmt::runtime(name), z, 1 + (z / 6)); };
    EXPECT_TRUE(has_frames(slices(12, timed), 2, 1)) << name;
  }
}

TEST_F(SoundFiles, APointMayStandBetweenTwoNumbers) {
  for (const char* name : {"block{1}.{0:03}", "block{1}.{0}", "{0}.{1}0"}) {
    const auto named = [&](int z) { return fmt::format(fmt::runtime(name), z + 1, 1 + (z / 8)); };
    EXPECT_EQ(loaded(slices(24, named)).real(), counting(144)) << name;
    std::filesystem::remove(folder / (named(11) + ".tif"));
    EXPECT_TRUE(refused(folder, {"is missing"})) << name;
  }
  EXPECT_TRUE(
      refused(slices(3, [](int z) { return std::array{"z0.5", "z0.8", "z1.2"}[z]; }), {"is missing"}));
  for (const char* name : {"t{1}.{0}", "ch{1}.{0}", "ch{1}.{0:03}", "c{1}.{2:03}"}) {
    const auto named = [&](int z) { return fmt::format(fmt::runtime(name), z % 10, z / 10, z); };
    EXPECT_TRUE(has_frames(slices(80, named), name[0] == 't' ? 8 : 1, name[0] == 'c' ? 8 : 1)) << name;
  }
}

TEST_F(SoundFiles, AFractionMayFollowTheOneChannel) {
  EXPECT_EQ(loaded(slices(24, [](int z) { return fmt::format("red_channel_{:.1f}", z * 0.5); })).real(),
            counting(144));
  EXPECT_TRUE(mentions(describe(loaded(folder).volume), {"taken for depth"}));
}

TEST_F(SoundFiles, AMeasuredPositionDoesNotOverruleTheCount) {
  const auto falling = [](int z) { return fmt::format("sec{:02}_bregma{:.2f}", z, 4 - (z * 0.12)); };
  EXPECT_EQ(loaded(slices(30, falling)).real(), counting(180));
  const auto jittering = [](int z) {
    return fmt::format("slice_{:02}_z=1.{:04}um", z, (50 * z) + (z % 4 == 2 ? 53 : 0));
  };
  EXPECT_EQ(loaded(slices(12, jittering)).real(), counting(72));
  const auto clocked = [](int z) { return fmt::format("s{}_{}.{:02}", z, 10 + (z / 12), z % 12 * 5); };
  EXPECT_EQ(loaded(slices(30, clocked)).real(), counting(180));
  const auto skipping = [](int z) { return fmt::format("s{}_z{:.2f}", z, (z < 10 ? z : z + 1) * 0.05); };
  EXPECT_TRUE(refused(slices(30, skipping), {"slice 0.50 is missing"}));
}

TEST_F(SoundFiles, APositionInWholeStepsDoesNotReverseTheCount) {
  for (const auto& [first, step] : {std::pair(-200, 2), {-200, 1}, {900, -25}, {-46, 2}}) {
    for (const int digits : {0, 1}) {
      const auto named = [&](int z) {
        return fmt::format("sec{:03}_{:.{}f}um", z + 1, static_cast<double>(first + (z * step)), digits);
      };
      EXPECT_EQ(loaded(slices(24, named)).real(), counting(144)) << named(0);
    }
  }
}

TEST_F(SoundFiles, OfTwoCountsThatRunOppositeWaysTheNamesMustSayWhichIsDepth) {
  const auto named = [](const char* name) {
    return [=](int z) { return fmt::format(fmt::runtime(name), z + 1, 24 - z); };
  };
  for (const char* name : {"img{0:03}_-{1}", "img{0}_{1}um", "img{0}_{1}ms", "img{0}_z-{1}um", "z{0}_left{1}",
                           "img{1}_z{0}", "img-{1}_z-{0}", "sec{1}_slice{0}", "{1}um_img{0}", "img{1}_z{0}um",
                           "img{1}_z{0}.ome", "sec{0}_z{1}um", "-{1}_img{0}", "{1}_slice-{0}"}) {
    EXPECT_EQ(loaded(slices(24, named(name))).real(), counting(144)) << name;
  }
  for (const char* name : {"img{0:03}_{1}", "img{0}-{1}", "sec{0}_z-{1}", "{1}.30_p_-{0}"})
    EXPECT_TRUE(refused(slices(24, named(name)), {"opposite directions"})) << name;
}

TEST_F(SoundFiles, ADashThatStandsApartBeforeALengthIsAMinusSign) {
  for (const char* name : {"sec_-{1}um", "-{1}.50mm", "z=-{1}um", "page_-{0:03}", "s{0}_-{0}um"}) {
    const auto named = [&](int z) { return fmt::format(fmt::runtime(name), z + 1, 199 - z); };
    EXPECT_EQ(loaded(slices(12, named)).real(), counting(72)) << name;
  }
  slices(2, [](int z) { return fmt::format("sec_-{}um", 2 - z); });
  EXPECT_TRUE(mentions(describe(loaded(folder).volume), {"minus signs"}));
}

TEST_F(SoundFiles, NegativePositionsThatAreJoinedToAWordKeepTheirOrder) {
  EXPECT_TRUE(refused(slices(4, [](int z) { return fmt::format("sec{}um", z - 199); }), {"--order signed"}));
  EXPECT_EQ(loaded(folder, {.order = Order::minus}).real(), counting(24));
}

TEST_F(SoundFiles, AStatedOrderSettlesNamesThatReadBothWays) {
  slices(12, [](int z) { return fmt::format("depth-{}um", z + 1); });
  EXPECT_TRUE(refused(folder, {"--order rising"}));
  EXPECT_EQ(loaded(folder, {.order = Order::rising}).real(), counting(72));
  slices(24, [](int z) { return fmt::format("{}.30_p_-{}", 24 - z, z + 1); });
  EXPECT_TRUE(refused(folder, {"24.30_p_-1.tif, give --order rising"}));
  EXPECT_EQ(loaded(folder, {.order = Order::rising}).real(), counting(144));
}

TEST_F(SoundFiles, AnEvenlyTimedClockHasNoGapAtTheMinute) {
  for (const int step : {2, 10, 60}) {
    const auto named = [&](int z) {
      const int at = 39510 + (z * step);
      return fmt::format("z{:03}_20240305_{}{:02}{:02}", z + 1, at / 3600, at / 60 % 60, at % 60);
    };
    EXPECT_EQ(loaded(slices(24, named)).real(), counting(144)) << step;
  }
  const auto skipping = [](int z) { return fmt::format("s{}_{}", z, z < 10 ? 105800 + z : 105801 + z); };
  EXPECT_TRUE(refused(slices(24, skipping), {"slice 105810 is missing"}));
  const auto depths = [](int z) { return fmt::format("s{}_z{:04}", z, z < 6 ? 10 * z : 40 + (10 * z)); };
  EXPECT_TRUE(refused(slices(10, depths), {"slice 60 is missing"}));
}

TEST_F(SoundFiles, ACountOfEveryNthSectionOutweighsAFallingPosition) {
  for (const int step : {1, 50}) {
    const auto named = [&](int z) { return fmt::format("sec{:03}_{}um", 6 * z, (z * step) - 1950); };
    EXPECT_EQ(loaded(slices(12, named)).real(), counting(72)) << step;
  }
  const auto counted_last = [](int z) { return fmt::format("z{}_img{}", 100 - (2 * z), z); };
  EXPECT_EQ(loaded(slices(12, counted_last)).real(), counting(72));
}

TEST_F(SoundFiles, AClockInANameMayPassMidnightOrFollowADate) {
  // The arguments are the count, the hour of 24 and of 12, and the minute.
  const auto named = [](const char* name, int start) {
    return [=](int z) {
      const int hour = (start + (5 * z)) / 60;
      return fmt::format(fmt::runtime(name), z, hour % 24, ((hour + 11) % 12) + 1, (start + (5 * z)) % 60);
    };
  };
  for (const char* name : {"img{0:03}_{1:02}-{3:02}", "img{0}_{2:02}-{3:02}", "z{0}_{1:02}{3:02}10"}) {
    for (const int hour : {12, 23})
      EXPECT_EQ(loaded(slices(12, named(name, (60 * hour) + 30))).real(), counting(72)) << name << hour;
  }
  for (const char* name :
       {"z{0}_20240305_{1:02}{3:02}", "z{0}_20240305{1:02}{3:02}10", "z{0}_20240305_{1:02}{3:02}10"}) {
    for (const int hour : {0, 10})
      EXPECT_EQ(loaded(slices(12, named(name, (60 * hour) + 30))).real(), counting(72)) << name << hour;
    std::filesystem::remove(folder / (named(name, 630)(3) + ".tif"));
    EXPECT_TRUE(refused(folder, {"is missing"})) << name;
  }
}

TEST_F(SoundFiles, APreviewIsNoSliceOfACountAfterAPoint) {
  const auto named = [](int z) { return z < 12 ? fmt::format("mouse1.{:03}", z + 1) : "mouse1"; };
  EXPECT_EQ(loaded(slices(13, named)).real(), counting(72));
  EXPECT_TRUE(mentions(describe(loaded(folder).volume), {"skipped: 1"}));
}

TEST_F(SoundFiles, VolumesOfTenSlicesAreNotTakenForTenths) {
  const auto named = [](const char* word) {
    return [=](int z) { return fmt::format("{}{}.{}", word, 1 + (z / 10), z % 10); };
  };
  EXPECT_TRUE(refused(slices(20, named("stack")), {"each channel"}));
  EXPECT_EQ(loaded(slices(20, named("z"))).real(), counting(120));
  EXPECT_EQ(loaded(slices(21, named("stack"))).real(), counting(126));
}

TEST_F(SoundFiles, OneFileWithoutADashReversesNoStack) {
  const auto from = [](int first) { return [=](int z) { return fmt::format("brain{}", first + z); }; };
  EXPECT_TRUE(refused(slices(6, from(-5)), {"brain0.tif", "brain-5.tif", "minus signs"}));
  EXPECT_EQ(loaded(slices(6, from(-4))).real(), counting(36));
}

TEST_F(SoundFiles, NoSecondNumberVouchesForTheOneFileWithoutADash) {
  const auto ending = [&](int first, int last) {
    return slices(12, [=](int z) {
      return fmt::format("sec{}_{}", z - 11, z < 11 ? first + (7 * z) + (z % 3) : last);
    });
  };
  for (const int first : {0, 400, 1'709'636'400}) {
    EXPECT_TRUE(refused(ending(first, first + 80), {"sec0_", "--order signed"}));
    EXPECT_EQ(loaded(folder, {.order = Order::minus}).real(), counting(72));
    EXPECT_TRUE(refused(ending(first, first + 200), {"sec0_", "minus signs"}));
  }
  const auto clocked = [](int z) { return fmt::format("z{}_{}", z - 11, z < 11 ? 105849 + z : 105900); };
  EXPECT_EQ(loaded(slices(12, clocked), {.order = Order::minus}).real(), counting(72));
  const auto from_zero = [](int z) { return z < 6 ? fmt::format("brain-{}", z) : "brain1"; };
  EXPECT_TRUE(refused(slices(7, from_zero), {"brain1.tif", "minus signs"}));
}

TEST_F(SoundFiles, AStrayWhoseExposureContinuesTheOthersIsRefused) {
  slices(6, [](int z) { return fmt::format("sec{}_{}ms", -z, 500 - (7 * z) - (z % 3)); });
  EXPECT_TRUE(refused(folder, {"minus signs"}));
}

TEST_F(SoundFiles, AMeasurementInANameMayComeRoundAgain) {
  EXPECT_EQ(loaded(slices(6, [](int z) { return fmt::format("s{}_{}nm", z, z < 2 ? 50 : 70); })).real(),
            counting(36));
  EXPECT_EQ(loaded(slices(6, [](int z) { return fmt::format("s{}_exp{}ms", z, 20 + (z % 3)); })).real(),
            counting(36));
  EXPECT_EQ(loaded(slices(6, [](int z) { return fmt::format("s{}_488nm_gain{}", z, "334353"[z]); })).real(),
            counting(36));
  EXPECT_TRUE(mentions(describe(loaded(folder).volume), {"several numbers"}));
  EXPECT_TRUE(refused(slices(6, [](int z) { return fmt::format("s{}_{}", z, z % 2); }), {"each channel"}));
  EXPECT_TRUE(
      has_frames(slices(4, [](int z) { return fmt::format("s{}_{}nm", z, z < 2 ? 488 : 561); }), 1, 2));
}

TEST_F(SoundFiles, APhaseInPercentVariesWithTheHeartRate) {
  const auto phase = [](Dicom& image, int percent) -> Dicom& {
    return image.text(0x0020'9241, "FL", packed(std::vector{static_cast<float>(percent)}));
  };
  series([&](Dicom& image, int t, int z) { phase(image, (20 * t) + z); });
  EXPECT_EQ(loaded(folder, {.time = 1}).real(), counting(36, 36));
  series([&](Dicom& image, int t, int z) {
    phase(image, t * (10 + z)).text(0x0018'1060, "DS", std::to_string(100 * t));
  });
  EXPECT_EQ(loaded(folder, {.time = 3}).real(), counting(36, 108));
  // Each position lacks one of five phases.
  series([&](Dicom& image, int t, int z) { phase(image, 20 * (t == 3 && z > 2 ? 4 : t)); });
  EXPECT_TRUE(refused(folder, {"slices are missing"}, {.time = 3}));
  // Few phases were kept, and not the same ones everywhere.
  series([&](Dicom& image, int t, int z) { phase(image, (30 * t) + (t == 1 && z > 2 ? 10 : 0)); });
  EXPECT_TRUE(refused(folder, {"slices are missing"}, {.time = 1}));
}

TEST_F(SoundFiles, APhaseInPercentVariesWithTheBreath) {
  const auto breath = [&](float drift) {
    return series([&](Dicom& image, int t, int z) {
      image.text(0x0020'9245, "FL", packed(std::vector{(10.0F * t) + (drift * z)}));
    });
  };
  EXPECT_EQ(loaded(breath(0.5), {.time = 1}).real(), counting(36, 36));
  EXPECT_TRUE(mentions(describe(loaded(folder, {.time = 1}).volume), {"different percentages"}));
  EXPECT_TRUE(refused(breath(1), {"slices are missing"}, {.time = 1}));
}

TEST_F(SoundFiles, AJitteringTriggerDoesNotRivalACoarseClock) {
  series([](Dicom& image, int t, int z) {
    image.text(0x0008'0032, "TM", fmt::format("1000{:02}", t + (z / 3)))
        .text(0x0018'1060, "DS", std::to_string((100 * z) + ((t + z) % 4 * 3)));
  });
  EXPECT_EQ(loaded(folder, {.time = 1}).real(), counting(36, 36));
}

TEST_F(SoundFiles, TheClosePhasesOfASmallHeartAreNoJitter) {
  series([](Dicom& image, int t, int z) {
    image.text(0x0008'0032, "TM", fmt::format("10{:02}{:02}", z, (t + z) % 4))
        .text(0x0018'1060, "DS", std::to_string(5 * t))
        .instance((4 * z) + ((t + z) % 4) + 1);
  });
  EXPECT_TRUE(refused(folder, {"--order trigger"}, {.time = 1}));
  EXPECT_EQ(loaded(folder, {.time = 1, .order = Order::trigger}).real(), counting(36, 36));
}

TEST_F(SoundFiles, ALockFileIsNoBlankSlice) {
  for (int z = 0; z < 2; ++z) put(fmt::format("MR.1.2.{}", z), Dicom::slice(z).file());
  put("LOCKFILE", "");
  EXPECT_EQ(loaded(folder).volume.dims[2], 2U);
  put("MR.1.2.2", "");
  EXPECT_TRUE(refused(folder, {"MR.1.2.2", "is empty"}));
}

TEST_F(SoundFiles, AFilterMaySpreadIntoABlankChunk) {
  const auto blurred = [](int z) { return z < 19 ? 3000.0F : 0.0F; };
  const auto ringing = [](int z) { return z < 16 ? 3000.0F : 0.1F; };
  EXPECT_TRUE(mentions(describe(loaded(sparse_image(blurred)).volume), {"1 of 2 chunks are absent"}));
  EXPECT_TRUE(mentions(describe(loaded(sparse_image(ringing)).volume), {"1 of 2 chunks are absent"}));
  EXPECT_TRUE(refused(sparse_image([](int z) { return z < 16 ? 3000.0F : 30.0F; }), {"next level has data"}));
}

// ITK refuses a sheared sform unless there is a qform.
TEST_F(SoundFiles, RoundingThatIsKeptAsAShearIsExportedWithAQform) {
  const Loaded scan = rounded_nrrd(512);
  EXPECT_TRUE(near(scan.lattice().steps[1], {-0.215, 0.373, 0}));
  EXPECT_TRUE(mentions(describe(scan.volume), {"may be rounding"}));
  nifti_1_header header = exported(scan);
  ASSERT_GT(header.qform_code, 0);
  header.sform_code = 0;
  header.vox_offset = 352;
  const Loaded by_qform = loaded(put("a.nii", nifti_file(header, scan.voxels)));
  EXPECT_LT(farthest_apart(scan.lattice(), by_qform.lattice(), scan.volume.dims), 0.43 / 4);
}

TEST_F(SoundFiles, NoQformMovesAVoxelFar) { EXPECT_EQ(exported(rounded_nrrd(1024)).qform_code, 0); }

// A known issue: in so large a scan, any right angles would move voxels from where the file puts them.
TEST_F(SoundFiles, ItkReadsTheExportOfALargeScanWithCoarseDirections) {
  const nifti_1_header header = exported(rounded_nrrd(1024));
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(header.qform_code, 0), "qform_code");
}

}  // namespace
}  // namespace microtome::formats
