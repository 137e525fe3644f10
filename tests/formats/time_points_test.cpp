// Each time point of a DICOM series holds its own slices, whichever attributes say which they are.
#include <random>

#include "formats/files.h"

namespace microtome::formats {
namespace {

constexpr int kTimes = 4;
constexpr int kDepth = 6;

std::string clock_at(double seconds) {
  const int whole = static_cast<int>(seconds);
  return fmt::format("{:02}{:02}{:06.3f}", whole / 3600 % 24, whole / 60 % 60, std::fmod(seconds, 60));
}

Dicom& acquired(Dicom& image, double seconds) { return image.text(0x0008'0032, "TM", clock_at(seconds)); }
Dicom& triggered(Dicom& image, int ms) { return image.text(0x0018'1060, "DS", std::to_string(ms)); }

// Each pair of slices comes from another heartbeat, which the scanner meets at another phase.
Dicom& gated(Dicom& image, int t, int z) {
  const int beat = z / 2;
  return acquired(image, 36000 + beat + ((t + kTimes - beat) % kTimes * 0.25));
}

class TimePointsTest : public FolderTest {
 protected:
  void write(const std::function<void(Dicom&, int t, int z)>& describe) {
    for (int i = 0; i < kTimes * kDepth; ++i) {
      Dicom image = Dicom::slice(i % kDepth, 6 * i).instance(i + 1);
      describe(image, i / kDepth, i % kDepth);
      put(std::to_string(i), image.file());
    }
  }

  [[nodiscard]] testing::AssertionResult in_order(std::optional<Order> order = {}) const {
    for (int t = 0; t < kTimes; ++t) {
      const Result<Loaded> scan = try_load(folder, {.time = t, .order = order});
      if (!scan) return testing::AssertionFailure() << scan.error().message;
      if (scan->real() != counting(6 * kDepth, 6 * kDepth * t))
        return testing::AssertionFailure() << t << " is mixed";
    }
    return testing::AssertionSuccess();
  }

  [[nodiscard]] testing::AssertionResult needs(Order order) const {
    const std::string option = fmt::format("--order {}", kOrderNames[std::to_underlying(order)]);
    const testing::AssertionResult named = refused(folder, {option}, {.time = 0});
    return named ? in_order(order) : named;
  }
};

TEST_F(TimePointsTest, ThePhaseOfAGatedSeriesOverrulesTheClock) {
  std::vector<int> numbers = counting<int>(kTimes * kDepth);
  std::shuffle(numbers.begin(), numbers.end(), std::mt19937(1));
  const auto jumbled = [&](Dicom& image, int t, int z) -> Dicom& {
    return gated(image, t, z).instance(numbers[kDepth * t + z]);
  };
  write([&](Dicom& image, int t, int z) { triggered(jumbled(image, t, z), 250 * t); });
  EXPECT_TRUE(in_order());
  write([&](Dicom& image, int t, int z) {
    jumbled(image, t, z).text(0x0020'9241, "FL", packed(std::vector{25.0F * static_cast<float>(t)}));
  });
  EXPECT_TRUE(in_order());
  write([&](Dicom& image, int t, int z) {
    jumbled(image, t, z).text(0x0018'0022, "CS", fmt::format("XOP\\TP{}PC0100", 25 * t));
  });
  EXPECT_TRUE(in_order());
  // The heart's rate varies so much that the trigger times of different phases overlap.
  write([&](Dicom& image, int t, int z) {
    triggered(gated(image, t, z), (150 + 30 * z) * t).instance(kTimes * z + t);
  });
  EXPECT_TRUE(in_order());
}

TEST_F(TimePointsTest, TheClockOfADynamicSeriesOverrulesAJitteringTrigger) {
  write([](Dicom& image, int t, int z) {
    triggered(acquired(image, 36000 + 6 * t + z), 100 * z + (t + z) % 3);
  });
  EXPECT_TRUE(in_order());
}

TEST_F(TimePointsTest, AJitteringTriggerPairsNoSlicesEvenWithoutAClock) {
  const auto jittering = [](Dicom& image, int t, int z) -> Dicom& {
    return triggered(image, 100 * z + (t + z) % 4);
  };
  write([&](Dicom& image, int t, int z) { jittering(image, t, z).instance(kTimes * z + t + 1); });
  EXPECT_TRUE(needs(Order::rising));
  write([&](Dicom& image, int t, int z) {
    acquired(jittering(image, t, z), 36000).instance(kTimes * z + t + 1);
  });
  EXPECT_TRUE(needs(Order::rising));
  write([&](Dicom& image, int t, int z) { jittering(image, t, z).instance(1); });
  EXPECT_TRUE(refused(folder, {"only a Trigger Time"}, {.time = 0}));
}

TEST_F(TimePointsTest, ATriggerThatJittersByTheVolumeDoesNotOrderTheVolumes) {
  for (const bool by_slice : {false, true}) {
    write([&](Dicom& image, int t, int z) {
      triggered(image, 400 + std::array{3, 0, 4, 1}[t]).instance(by_slice ? kTimes * z + t : kDepth * t + z);
    });
    EXPECT_TRUE(needs(Order::rising)) << by_slice;
  }
}

TEST_F(TimePointsTest, AJitterThatPartsTheVolumesByChanceDoesNotOverruleTheClock) {
  write([](Dicom& image, int t, int z) {
    acquired(image, 36000 + 40 * z + 9 * t).instance(kTimes * z + t);
    triggered(image, 400 + 4 * ((t + z) % kTimes) + z % 2);
  });
  EXPECT_TRUE(needs(Order::clock));
  EXPECT_TRUE(refused(folder, {"Trigger Time", "different time points"}, {.time = 0}));
}

TEST_F(TimePointsTest, InstanceNumbersAloneDoNotOverruleWhatMayBeClosePhases) {
  for (const std::array<int, kTimes> numbers : {std::array{3, 2, 1, 0}, {2, 3, 0, 1}}) {
    for (const int by_slice : {0, 100}) {
      write([&](Dicom& image, int t, int z) {
        triggered(image, 5 * t + by_slice * z).instance(kTimes * z + numbers[t]);
      });
      EXPECT_TRUE(refused(folder, {"Trigger Time", "Instance Number", "different orders"}, {.time = 0}));
    }
  }
  write([](Dicom& image, int t, int z) { triggered(image, t * t).instance(kTimes * z + kTimes - t); });
  EXPECT_TRUE(refused(folder, {"different orders"}, {.time = 0}));
  write([](Dicom& image, int t, int) { triggered(acquired(image, 36000 + 20 * t), 415 - 5 * t); });
  EXPECT_TRUE(in_order());
}

// So few values of a jitter often run backwards.
TEST_F(TimePointsTest, AFewCloseTriggersAreJitterOnTheUsersWord) {
  for (const int times : {2, 3}) {
    for (const int delay : {0, 400}) {
      write([&](Dicom& image, int t, int) { triggered(image, delay + 2 * (times - t)); });
      for (int i = times * kDepth; i < kTimes * kDepth; ++i) remove(folder / std::to_string(i));
      EXPECT_TRUE(refused(folder, {"--order rising"}, {.time = 0}));
      EXPECT_EQ(loaded(folder, {.time = 0, .order = Order::rising}).real(), counting(6 * kDepth));
    }
  }
}

TEST_F(TimePointsTest, JumbledNumbersAlonePairNoSlices) {
  std::vector<int> numbers = counting<int>(kTimes * kDepth);
  std::shuffle(numbers.begin(), numbers.end(), std::mt19937(1));
  write([&](Dicom& image, int t, int z) { image.instance(numbers[kDepth * t + z]); });
  EXPECT_TRUE(refused(folder, {"no pattern"}, {.time = 0}));
  EXPECT_TRUE(refused(folder, {"Trigger Time does not tell"}, {.time = 0, .order = Order::trigger}));
}

TEST_F(TimePointsTest, AFewClosePhasesAfterADelayDoNotFollowBackwardNumbers) {
  write(
      [](Dicom& image, int t, int z) { triggered(image, 400 + 5 * t).instance(kDepth * (kTimes - t) + z); });
  for (int i = 2 * kDepth; i < kTimes * kDepth; ++i) remove(folder / std::to_string(i));
  EXPECT_TRUE(refused(folder, {"Trigger Time"}, {.time = 0}));
}

TEST_F(TimePointsTest, AJitteringTriggerBreaksNoTieOfACoarseClock) {
  const auto coarse = [](Dicom& image, int t, int z) -> Dicom& {
    const int second = t / 2;
    return triggered(acquired(image, 36000 + second), 400 + z + 4 * second + (t + z) % 2);
  };
  write([&](Dicom& image, int t, int z) { coarse(image, t, z).instance(kTimes * z + t); });
  EXPECT_TRUE(in_order());
  write([&](Dicom& image, int t, int z) { coarse(image, t, z).instance(z); });
  EXPECT_TRUE(refused(folder, {"only a Trigger Time"}, {.time = 0}));
}

TEST_F(TimePointsTest, UnevenCloseTriggersAreNotTakenForPhases) {
  write([](Dicom& image, int t, int z) {
    triggered(image, 400 + 4 * (t / 2) + (t + z) % 2).instance(kTimes * z + t);
  });
  EXPECT_TRUE(refused(folder, {"Trigger Time", "different time points"}, {.time = 0}));
  write([](Dicom& image, int t, int z) { triggered(image, 400 + std::array{3, 0, 4, 1}[t]).instance(z); });
  EXPECT_TRUE(refused(folder, {"only a Trigger Time"}, {.time = 0}));
}

TEST_F(TimePointsTest, AJitterThatFallsInEvenStepsIsNotTakenForPhases) {
  write([](Dicom& image, int t, int z) { triggered(image, 400 + std::array{4, 0, 6, 2}[t]).instance(z); });
  EXPECT_TRUE(refused(folder, {"Trigger Time"}, {.time = 0}));
}

TEST_F(TimePointsTest, ASeriesMayRunThroughMidnightUnderOneDate) {
  write([](Dicom& image, int t, int z) {
    acquired(image, 86400 - 9 + 6 * t + z).text(0x0008'0022, "DA", "20200101").instance(1);
  });
  EXPECT_TRUE(in_order());
}

TEST_F(TimePointsTest, PetFramesGoByTheirReferenceTime) {
  write([](Dicom& image, int t, int z) {
    image.text(0x0054'1300, "DS", std::to_string(60000 * t)).instance(kDepth * std::array{1, 3, 0, 2}[t] + z);
  });
  EXPECT_TRUE(in_order());
}

TEST_F(TimePointsTest, CluesOfEqualWeightMustAgree) {
  write([](Dicom& image, int t, int z) { gated(image, t, z).instance(kTimes * z + t); });
  EXPECT_TRUE(refused(folder, {"Acquisition Time", "Instance Number", "different time points"}, {.time = 0}));
  // Nor do files that are numbered by the clock outvote their phase.
  for (const int spread : {0, 40}) {
    write([&](Dicom& image, int t, int z) {
      const int nth = (t + kTimes - z / 2) % kTimes;
      triggered(gated(image, t, z), (150 + spread * z) * t)
          .instance(spread == 0 ? kDepth * nth + z : kTimes * z + nth);
    });
    EXPECT_TRUE(refused(folder, {"Trigger Time", "different time points"}, {.time = 0}));
  }
}

TEST_F(TimePointsTest, AMissingRunOfFilesDoesNotJoinTwoTimePoints) {
  for (const bool named : {true, false}) {
    write([&](Dicom& image, int t, int) {
      if (named) image.text(0x0020'0100, "IS", std::to_string(t + 1)).instance(1);
    });
    for (int i = 2; i < 2 + kDepth; ++i) remove(folder / std::to_string(i));
    EXPECT_TRUE(refused(folder, {"slices are missing"}, {.time = 0}));
  }
}

}  // namespace
}  // namespace microtome::formats
