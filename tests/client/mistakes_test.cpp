// A program's own mistakes get errors, and neither hang it, end it nor store a wrong scan.
#include <gtest/gtest-spi.h>

#include <future>

#include "client/two_nodes.h"
#include "formats/phantom_source.h"
#include "microtome/files.h"

namespace microtome {
namespace {

const SliceRequest kPlane{.width = 8, .height = 8};

constexpr Affine kSound{{{1, 0, 0, 10}, {0, 1, 0, 20}, {0, 0, 1, 30}, {0, 0, 0, 1}}};

struct Placed : Source {
  [[nodiscard]] const Volume& volume() const override { return described; }
  [[nodiscard]] Access access() const override { return Access::any_box; }
  Result<> read(const Box& /*box*/, std::span<std::byte> voxels) override {
    std::ranges::fill(voxels, std::byte{1});
    return {};
  }
  Volume described{.dims = {4, 4, 4}, .spacing_mm = Vec3{1, 1, 1}};
};

class Mistakes : public TwoNodes {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(TwoNodes::SetUp());
    client_ = Client::connect(open().value().client_config().value()).value();
    ASSERT_TRUE(client_->ingest("a", *formats::phantom_source(1, {40, 40, 40})));
  }

  // Destroys the client while each `done` asks for the next slice. Returns how many were never answered.
  int unanswered_of_chain(std::int64_t planes) {
    std::int64_t asked = 0;
    std::int64_t ended = 0;
    std::function<void()> next = [&, &client = *client_] {
      ++asked;
      client.slice_async("a", kPlane, {}, [&](const Result<Slice>&) {
        if (++ended < planes) next();
      });
    };
    next();
    client_.reset();
    return static_cast<int>(asked - ended);
  }

  std::unique_ptr<Client> client_;
};

template <class T>
std::string_view outcome(const Result<T>& result) {
  return result ? "ok" : code_name(result.error().code);
}

TEST_F(Mistakes, ACallbackThatThrowsFailsOnlyItsSlice) {
  const auto place = [](const ScanInfo&) -> Result<SliceRequest> { throw std::out_of_range("place"); };
  const auto admit = [](std::size_t, std::size_t) -> Result<> { throw std::out_of_range("admit"); };
  EXPECT_EQ(outcome(client_->slice("a", kPlane, {.place = place})), "internal");
  EXPECT_EQ(outcome(client_->slice("a", kPlane, {.admit = admit})), "internal");
  EXPECT_EQ(outcome(client_->slice("a", kPlane)), "ok");
}

TEST_F(Mistakes, ASliceThatNobodyWaitsForEnds) {
  for (int round = 0; round < 1100; ++round) {
    client_->slice_async("a", kPlane, {}, {});
    ASSERT_EQ(outcome(client_->slice("a", kPlane)), "ok");
  }
}

TEST_F(Mistakes, AnExceptionOfAnyTypeEndsNoProgram) {
  struct Foreign {};  // As some imaging libraries throw.
  struct Throwing : Placed {
    Result<> read(const Box& /*box*/, std::span<std::byte> /*voxels*/) override { throw Foreign(); }
  } source;
  EXPECT_EQ(outcome(client_->ingest("b", source)), "internal");
  const auto place = [](const ScanInfo&) -> Result<SliceRequest> { throw Foreign(); };
  EXPECT_EQ(outcome(client_->slice("a", kPlane, {.place = place})), "internal");
}

TEST_F(Mistakes, AnExceptionFromDoneIsReportedAndEndsNothing) {
  testing::internal::CaptureStderr();
  client_->slice_async("a", kPlane, {},
                       [](const Result<Slice>&) { throw std::out_of_range("its own fault"); });
  EXPECT_EQ(outcome(client_->slice("a", kPlane)), "ok");
  client_.reset();
  EXPECT_NE(testing::internal::GetCapturedStderr().find("its own fault"), std::string::npos);
}

TEST_F(Mistakes, ASliceThatIsAskedForAsTheClientClosesEnds) { EXPECT_EQ(unanswered_of_chain(16'000), 0); }

// Expected to fail: see docs/known-issues.md. A fix must also pass the next test.
TEST_F(Mistakes, SlicesThatAreAskedForWithoutEndAsTheClientClosesAllEnd) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unanswered_of_chain(100'000), 0), "unanswered");
}

TEST_F(Mistakes, AClientClosesThoughEveryDoneAsksForAnotherSlice) {
  EXPECT_LE(unanswered_of_chain(INT64_MAX), 1);
}

TEST_F(Mistakes, ACallThatWasAskedForLongAgoIsStillTried) {
  const CallOptions late{.asked_at = Clock::now() - 60s};
  EXPECT_EQ(outcome(client_->list({}, late)), "ok");
  EXPECT_EQ(outcome(client_->drafts({}, late)), "ok");
}

TEST_F(Mistakes, AVersionThatNeverWasIsAConflict) {
  const auto ask = [&](const SliceOptions& options) {
    const auto told = std::make_shared<std::promise<std::string_view>>();
    client_->slice_async("a", kPlane, options,
                         [told](const Result<Slice>& slice) { told->set_value(outcome(slice)); });
    return told->get_future().get();
  };
  EXPECT_EQ(ask({.expected_version = 5}), "conflict");
  EXPECT_EQ(ask({.min_version = 5}), "unavailable");
  EXPECT_EQ(ask({.expected_version = 1}), "ok");
}

TEST_F(Mistakes, ASliceWithoutItsPixelsIsNotSaved) {
  const Slice whole = client_->slice("a", kPlane).value();
  Slice wider = whole;
  ++wider.width;
  for (const char* file : {"slice.raw", "slice.png", "slice.nii"}) {
    EXPECT_EQ(outcome(save_slice(folder_ / file, Slice{})), "invalid");
    EXPECT_EQ(outcome(save_slice(folder_ / file, wider)), "invalid");
    EXPECT_FALSE(exists(folder_ / file));
    EXPECT_EQ(outcome(save_slice(folder_ / file, whole)), "ok");
  }
}

TEST_F(Mistakes, AWindowWithNoWidthIsNoWindow) {
  Placed source;
  const auto stored = [&](const std::optional<DisplayWindow>& window) {
    source.described.window = window;
    const ScanInfo scan = client_->ingest("b", source, {.replace = true}).value();
    return std::pair(scan.volume.window->centre, scan.volume.window->width);
  };
  const auto of_voxels = stored({});
  EXPECT_EQ(stored(DisplayWindow{10, 0}), of_voxels);
  EXPECT_EQ(stored(DisplayWindow{10, -5}), of_voxels);
  EXPECT_EQ(stored(DisplayWindow{10, 0.5}), std::pair(10.0, 0.5));
}

TEST_F(Mistakes, AColourScansLabelsFlagCanBeCleared) {
  Placed source;
  source.described.type = VoxelType::rgb8;
  source.described.labels = true;
  ASSERT_TRUE(client_->ingest("b", source));
  const auto cleared = client_->correct("b", {.labels = false});
  EXPECT_TRUE(cleared && !cleared->volume.labels);
  EXPECT_EQ(outcome(client_->slice("b", kPlane)), "ok");
  EXPECT_EQ(outcome(client_->correct("b", {.labels = true})), "invalid");
}

TEST_F(Mistakes, AnAffineWhoseMeaningIsPlainIsStored) {
  Placed source;
  source.described.affine = kSound;
  source.described.space = "scanner";
  for (const std::array<double, 4> row : {std::array<double, 4>{}, {1e-18, 0, -3e-8, 1.0000001}}) {
    (*source.described.affine)[3] = row;
    const auto scan = client_->ingest("b", source, {.replace = true});
    ASSERT_TRUE(scan) << scan.error().message;
    EXPECT_EQ(scan->volume.affine, kSound);
  }
}

TEST_F(Mistakes, TheExportOfAnAffineThatAnEarlierReleaseStoredCanBeIngested) {
  Placed source;
  source.described.affine = kSound;
  (*source.described.affine)[0][3] = 0.1;  // Too exact for NIfTI, so the export has it a second time.
  const ScanInfo sound = client_->ingest("sound", source).value();
  (*source.described.affine)[3] = {10, 20, 30, 1};
  ASSERT_TRUE(client_->ingest("old", source, {.copy_of = sound}));
  ASSERT_TRUE(export_file(*client_, "old", folder_ / "old.nii"));
  const auto again = client_->ingest("again", *formats::open_input(folder_ / "old.nii", {}).value());
  ASSERT_TRUE(again) << again.error().message;
  EXPECT_EQ(again->volume.affine, sound.volume.affine);
}

TEST_F(Mistakes, ASinkThatCannotBeWrittenIsRefused) {
  struct Unaligned : Sink {
    [[nodiscard]] Access access() const override { return Access::any_box; }
    [[nodiscard]] Dims alignment() const override { return {}; }
    Result<> write(std::uint32_t /*level*/, const Box& /*box*/,
                   std::span<const std::byte> /*voxels*/) override {
      return {};
    }
    Result<> finish() override { return {}; }
  };
  using Made = Result<std::unique_ptr<Sink>>;
  EXPECT_EQ(outcome(client_->export_scan("a", [](const ScanInfo&) -> Made { return nullptr; })), "invalid");
  const auto unaligned = [](const ScanInfo&) -> Made { return std::make_unique<Unaligned>(); };
  EXPECT_EQ(outcome(client_->export_scan("a", unaligned)), "invalid");
}

TEST_F(Mistakes, AnIngestRefusesTheAffinesThatACorrectionDoes) {
  const auto ingest = [&](const Affine& affine, const std::optional<std::string>& space) {
    Placed source;
    source.described.affine = affine;
    source.described.space = space;
    return outcome(client_->ingest("placed", source));
  };
  constexpr Affine kTransposed{{{1, 0, 0, 0}, {0, 1, 0, 0}, {0, 0, 1, 0}, {10, 20, 30, 1}}};
  constexpr Affine kFlat{{{1, 0, 0, 10}, {0, 1, 0, 20}, {0, 0, 0, 30}, {0, 0, 0, 1}}};
  EXPECT_EQ(ingest(kTransposed, {}), "invalid");
  EXPECT_EQ(ingest(kFlat, {}), "invalid");
  EXPECT_EQ(ingest(kSound, "MNI"), "invalid");
  EXPECT_EQ(ingest(kSound, "mni"), "ok");
}

}  // namespace
}  // namespace microtome
