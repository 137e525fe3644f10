// A program's own mistakes get errors, and neither hang it, end it nor store a wrong scan.
#include <gtest/gtest-spi.h>

#include "client/two_nodes.h"
#include "formats/phantom_source.h"

namespace microtome {
namespace {

const SliceRequest kPlane{.width = 8, .height = 8};

class Mistakes : public TwoNodes {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(TwoNodes::SetUp());
    client_ = Client::connect(open().value().client_config().value()).value();
    ASSERT_TRUE(client_->ingest("a", *formats::phantom_source(1, {40, 40, 40})));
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

// Expected to fail: see docs/known-issues.md.
TEST_F(Mistakes, ASliceThatIsAskedForAsTheClientClosesEnds) {
  constexpr int kPlanes = 10'000'000;
  int asked = 0;
  int ended = 0;
  std::function<void()> next = [&, &client = *client_] {
    ++asked;
    client.slice_async("a", kPlane, {}, [&](const Result<Slice>&) {
      if (++ended < kPlanes) next();
    });
  };
  next();
  client_.reset();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ended, asked), "asked");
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
  struct Placed : Source {
    [[nodiscard]] const Volume& volume() const override { return described; }
    [[nodiscard]] Access access() const override { return Access::any_box; }
    Result<> read(const Box& /*box*/, std::span<std::byte> voxels) override {
      std::ranges::fill(voxels, std::byte{1});
      return {};
    }
    Volume described{.dims = {4, 4, 4}, .spacing_mm = Vec3{1, 1, 1}};
  };
  const auto ingest = [&](const Affine& affine, const std::optional<std::string>& space) {
    Placed source;
    source.described.affine = affine;
    source.described.space = space;
    return outcome(client_->ingest("placed", source));
  };
  constexpr Affine kSound{{{1, 0, 0, 10}, {0, 1, 0, 20}, {0, 0, 1, 30}, {0, 0, 0, 1}}};
  constexpr Affine kTransposed{{{1, 0, 0, 0}, {0, 1, 0, 0}, {0, 0, 1, 0}, {10, 20, 30, 1}}};
  constexpr Affine kFlat{{{1, 0, 0, 10}, {0, 1, 0, 20}, {0, 0, 0, 30}, {0, 0, 0, 1}}};
  EXPECT_EQ(ingest(kTransposed, {}), "invalid");
  EXPECT_EQ(ingest(kFlat, {}), "invalid");
  EXPECT_EQ(ingest(kSound, "MNI"), "invalid");
  EXPECT_EQ(ingest(kSound, "mni"), "ok");
}

}  // namespace
}  // namespace microtome
