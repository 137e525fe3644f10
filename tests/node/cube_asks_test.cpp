// A real session and the real slice leaf, given asks for cubes that are sound, odd or malformed.
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "base/metrics.h"
#include "geometry/bricks.h"
#include "geometry/cut_code.h"
#include "geometry/extent.h"
#include "geometry/piece.h"
#include "geometry/scratch.h"
#include "geometry/tile.h"
#include "node/tile_session.h"
#include "ops/slice.h"
#include "wire/cubes.h"

namespace microtome::node {
namespace {

using geometry::Division;

const geometry::Shape kShape{{2977, 2977, 745}, VoxelType::uint16};  // 96 by 96 by 24 cells.
const geometry::Grid kGrid = geometry::grid_of(kShape, 0);
constexpr Division kLargest{geometry::kMaxCubeSide};
const SliceRequest kAxial{.origin = {0, 0, 9}, .u = {1, 0, 0}, .v = {0, 1, 0}, .width = 1400, .height = 700};

ExtentId cube_at(const Dims& cell) { return cube_from(kGrid.id(cell)); }

// The session has a turn only when it has asked for one, or its socket has emptied.
class CubeAsks : public testing::Test, public SessionHost, public Extents {
 protected:
  struct Given {
    ExtentId name = 0;
    std::optional<std::string> piece;  // None if the rest of the cube is declined.
  };

  // The scan is noise that repeats after two extents.
  CubeAsks() {
    for (std::size_t parity = 0; parity < noises_.size(); ++parity) {
      std::vector<std::uint16_t> words(geometry::kExtentVoxels);
      for (std::size_t at = 0; at < words.size(); ++at) {
        std::uint64_t place = 0;
        for (std::size_t axis = 0; axis < 3; ++axis)
          place = (place * 62) + ((((at >> (5 * axis)) % 32) + (31 * ((parity >> axis) % 2))) % 62);
        words[at] = static_cast<std::uint16_t>(mix64(place));
      }
      constexpr Box kExtent{.size = {32, 32, 32}};
      Bytes blob;
      geometry::encode_extent(kShape.type, std::as_bytes(std::span(words)), kExtent, kExtent, blob);
      const ByteView packed = geometry::decode_extent(kShape.type, blob.view()).value();
      geometry::store_extent(packed, noises_.at(parity).reserve(packed.size()));
    }
  }
  void TearDown() override {
    let_others_stall(false);
    session.reset();
    EXPECT_EQ(pins, 0);
  }

  void let_others_stall(bool stall) {
    const std::int64_t bytes = stall ? 100 * kMiB : 0;
    metrics::number("tile_bytes_unsent", "") += bytes - std::exchange(unsent_of_others_, bytes);
  }
  static Bytes code_of(const SliceRequest& request, Division division) {
    return geometry::encode_divided_cut(division, geometry::encode_cut(kShape, request).view());
  }
  void ask(ByteView code, const std::vector<ExtentId>& names) {
    Bytes frame;
    wire::Ask::append(frame, ++last_ask, wire::Ask::Mode::may_decline,
                      {ops::SliceJob::kByCubes, std::string(text_of(code))}, names);
    EXPECT_TRUE(session->on_frame(wire::Kind::ask, frame.view().subspan(wire::kHeaderBytes)));
  }
  // Returns false if nothing more can happen.
  bool step() {
    if (!reads.empty() && (!turn_at_ || random() % 8 != 0)) {
      std::swap(reads[random() % reads.size()], reads.back());
      const Arrival read = reads.back();
      reads.pop_back();
      pins += read.kind == Arrival::Kind::ready ? 1 : 0;
      now_ += random() % 200 * 1us;
      session->arrive(read);
    } else if (turn_at_ || (unsent > 0 && !stalled)) {
      now_ = std::max(now_, std::exchange(turn_at_, {}).value_or(now_));
      if (!stalled && random() % 2 == 0) unsent = 0;
      session->take_turn();
      if (unsent > 0) {
        EXPECT_EQ(pins, 0);
      }
    } else {
      return false;
    }
    return true;
  }
  void run() {
    for (int steps = 0; step(); ++steps) ASSERT_LT(steps, 1'000'000);
  }
  geometry::ExtentView view_of(ExtentId extent) {
    const Dims cell = kGrid.cell(extent);
    return {extent, noises_.at((cell[0] % 2) + (2 * (cell[1] % 2)) + (4 * (cell[2] % 2))).data()};
  }
  void merge_tile(const geometry::Cut& cut, ExtentId extent, geometry::Canvas& canvas) {
    std::array views{view_of(extent)};
    Bytes tile;
    cut.cut_tiles(views, tile);
    tile.spare(geometry::kTileSlackBytes);
    EXPECT_TRUE(canvas.merge(extent, tile.view().subspan(sizeof(geometry::TileHeader))));
  }

  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::uint32_t last_ask = 0;
  bool stalled = false;
  bool withdraws = false;  // Otherwise a cancelled ask's reads have all ended, and are on their way.
  std::size_t unsent = 0;
  std::ptrdiff_t pins = 0;
  // How an extent's read ends, or nothing if it is cached.
  std::function<std::optional<Arrival::Kind>()> fate = [] { return std::nullopt; };
  std::vector<Arrival> reads;
  std::vector<Given> given;
  std::vector<std::uint32_t> ended;  // Asks.
  std::vector<Code> failures;
  std::shared_ptr<TileSession> session =
      std::make_shared<TileSession>(*this, wire::Principal{}, *this, ops::all_operations());

 private:
  void send(ByteView frames) override {
    if (stalled || random() % 4 == 0) unsent += frames.size();
    while (!frames.empty()) {
      const auto header = ByteReader(frames).get<std::uint32_t>();
      const ByteView body = frames.subspan(wire::kHeaderBytes, header % (1U << 24));
      frames = frames.subspan(wire::kHeaderBytes + body.size());
      if (static_cast<wire::Kind>(header >> 24) == wire::Kind::failure) {
        failures.push_back(wire::Failure::parse(body).value().error.code);
      } else {
        take_answers(body);
      }
    }
  }
  void take_answers(ByteView body) {
    const wire::Answers head = wire::Answers::parse(body).value();
    if (head.last != 0) ended.push_back(head.ask);
    for (ByteView rest = body.subspan(head.head_bytes); !rest.empty();) {
      const auto answer = ByteReader(rest).get<wire::Answer>();
      rest = rest.subspan(sizeof answer);
      Given& added = given.emplace_back(answer.extent);
      if (answer.bytes >= wire::Answer::kLate) continue;
      added.piece = text_of(rest.first(answer.bytes).subspan(sizeof(wire::PieceHead)));
      rest = rest.subspan(answer.bytes);
    }
  }
  [[nodiscard]] std::size_t backlog() const override { return unsent; }
  void schedule_turn(Duration delay) override { turn_at_ = now_ + delay; }
  [[nodiscard]] Time now() const override { return now_; }
  [[nodiscard]] double load() const override { return 0; }

  void get(const Demand& demand, std::span<const ExtentId> extents,
           std::vector<geometry::ExtentView>& cached) override {
    for (const ExtentId extent : extents) {
      if (const auto kind = demand.type == kShape.type ? fate() : Arrival::Kind::missing) {
        reads.push_back({demand.task, *kind,
                         kind == Arrival::Kind::ready ? view_of(extent) : geometry::ExtentView{extent}});
      } else {
        cached.push_back(view_of(extent));
        ++pins;
      }
    }
  }
  std::size_t withdraw(const Demand& demand) override {
    if (!withdraws) return 0;
    return std::erase_if(reads, [&](const Arrival& read) { return read.task == demand.task; });
  }
  void unpin(std::span<const geometry::ExtentView> extents) override { pins -= std::ssize(extents); }
  void prefetch(const Demand& /*demand*/, std::span<const ExtentId> /*extents*/) override {}
  void get_stored(const Demand& /*demand*/, std::span<const ExtentId> /*extents*/) override {}

  std::array<geometry::Scratch<std::byte>, 8> noises_;
  std::int64_t unsent_of_others_ = 0;
  Time now_;
  std::optional<Time> turn_at_;
};

TEST_F(CubeAsks, WithMalformedNamesAreRefusedWhole) {
  const ExtentId sound = cube_at({12, 0, 0});
  const ExtentId past = cube_from(kGrid.size());
  for (const ExtentId name : {sound, first_extent(sound), sound + 1, sound | (1U << 31), past, ~ExtentId{0}})
    ask(code_of(kAxial, kLargest).view(), {sound, name});
  std::vector<ExtentId> many(wire::kMaxCubes + 1);
  std::iota(many.begin(), many.end(), cube_from(0));
  ask(code_of(kAxial, {1}).view(), many);
  ask(code_of(kAxial, kLargest).view(), {});
  run();
  EXPECT_EQ(failures, std::vector(last_ask, Code::invalid));
  EXPECT_TRUE(given.empty() && session->idle());
}

TEST_F(CubeAsks, WithMalformedParametersAreRefused) {
  const std::vector names{cube_from(0)};
  for (const Division division : {Division{0, 1}, {geometry::kMaxCubeSide + 1, 1}, {255, 255}, {4, 0}})
    ask(code_of(kAxial, division).view(), names);
  SliceRequest slab = kAxial;
  slab.slab = SlabMode::max;
  slab.samples = 3;
  slab.w = {0, 0, 1};
  SliceRequest magnified = kAxial;  // One piece would be the whole picture.
  magnified.u[0] = magnified.v[1] = 0.25;
  for (const SliceRequest& request : {slab, magnified}) ask(code_of(request, kLargest).view(), names);
  const Bytes sound = code_of(kAxial, kLargest);
  for (std::size_t size = 0; size < sound.size(); ++size) ask(sound.view().first(size), names);
  run();
  EXPECT_EQ(failures, std::vector(last_ask, Code::invalid));
  EXPECT_TRUE(given.empty() && session->idle());
}

TEST_F(CubeAsks, EndWhateverBitOfTheirParametersIsFlipped) {
  const SliceRequest small{
      .origin = {3, 5, 9}, .u = {1, 0, 0.3}, .v = {0, 1, 0.2}, .width = 50, .height = 40};
  Bytes code = code_of(small, {2});
  for (std::size_t bit = 0; bit < 8 * code.size(); ++bit) {
    code.data()[bit / 8] ^= std::byte{1} << (bit % 8);
    ask(code.view(), {cube_from(0)});
    code.data()[bit / 8] ^= std::byte{1} << (bit % 8);
    run();
    ASSERT_EQ(ended.size() + failures.size(), last_ask) << bit;
  }
  EXPECT_GT(ended.size(), 100);
  EXPECT_GT(failures.size(), 100);
}

// The first ask takes all of the turn.
TEST_F(CubeAsks, EndThoughThePlaneMissesTheirCube) {
  for (int again = 0; again < 8; ++again) {
    for (const std::uint32_t z : {0, 12}) ask(code_of(kAxial, kLargest).view(), {cube_at({0, 0, z})});
    run();
    ASSERT_EQ(ended.size(), last_ask);
  }
}

TEST_F(CubeAsks, OfAStalledClientAreBoundedThoughTheyNeedNoExtent) {
  stalled = true;
  unsent = 1;
  std::vector<ExtentId> missed(wire::kMaxCubes);
  std::iota(missed.begin(), missed.end(), cube_at({0, 0, 5}));
  while (failures.empty()) ask(code_of(kAxial, {1}).view(), missed);
  EXPECT_EQ(failures, std::vector{Code::overloaded});
  EXPECT_LE(last_ask, 66);
}

TEST_F(CubeAsks, LeaveAStalledClientOneTurnAndOnePiece) {
  stalled = true;
  ask(code_of(kAxial, kLargest).view(), {cube_at({0, 0, 0}), cube_at({12, 0, 0}), cube_at({24, 0, 0})});
  run();
  EXPECT_EQ(given.size(), 1);
  EXPECT_LT(unsent, (256 * kKiB) + (geometry::kMaxPiecePixels * voxel_bytes(kShape.type)));
}

TEST_F(CubeAsks, LeaveAStalledClientLittleOnceManyHaveStalled) {
  stalled = true;
  let_others_stall(true);
  ask(code_of(kAxial, kLargest).view(), {cube_at({0, 0, 0}), cube_at({12, 0, 0})});
  run();
  EXPECT_GT(unsent, 10 * kKiB);
  EXPECT_LT(unsent, 128 * kKiB);
}

// Reads end in any order and in any way, and the socket fills at random. Tiles stand in for what is declined.
TEST_F(CubeAsks, GiveThePictureThatTilesGiveHoweverReadsEnd) {
  std::size_t declined = 0;
  std::size_t cubes = 0;
  for (int turn = 0; turn < 60; ++turn) {
    SCOPED_TRACE(turn);
    const auto some = [&](double most) { return most * static_cast<double>(random() % 1000) / 1000; };
    const SliceRequest request{.origin = {some(700) - 99, some(700) - 99, some(600)},
                               .u = {0.5 + some(1), some(0.4), some(2) - 1},
                               .v = {-some(0.4), 0.5 + some(1), some(2) - 1},
                               .width = 100 + static_cast<std::uint32_t>(some(300)),
                               .height = 100 + static_cast<std::uint32_t>(some(300))};
    const auto whole = geometry::Cut::make(kShape, request).value();
    const Division division =
        geometry::division_for(whole.plane(), 2 + (random() % 11), geometry::kMaxPiecePixels);
    if (!division.valid()) continue;
    const geometry::Cut cut = whole.divided(division);
    std::vector<ExtentId> names;
    for (const auto& crossed : geometry::crossed_cubes(cut.plane(), division))
      names.push_back(cube_at(crossed.cube.start));
    if (names.empty()) continue;
    cubes += names.size();
    const std::uint64_t kinds = turn % 2 == 0 ? 2 : 4;
    fate = [&, cached = random() % 100]() -> std::optional<Arrival::Kind> {
      using enum Arrival::Kind;
      if (random() % 100 < cached) return std::nullopt;
      return random() % 8 != 0 ? ready : std::array{ready, retry, late, missing}.at(random() % kinds);
    };
    given.clear();
    let_others_stall(turn % 3 == 0);
    ask(code_of(request, division).view(), names);
    run();
    ASSERT_EQ(ended.size(), last_ask);
    ASSERT_EQ(pins, 0);

    std::vector<std::byte> by_tiles(cut.image_bytes());
    std::vector<std::byte> by_pieces(cut.image_bytes());
    geometry::Canvas tiles(whole, by_tiles);
    geometry::Canvas pieces(cut, by_pieces);
    for (const ExtentId extent : whole.plan()) merge_tile(whole, extent, tiles);
    geometry::Ledger ledger(cut.plane().grid, division);
    for (const auto& [name, piece] : given) {
      if (piece) {
        Bytes padded(bytes_of(*piece));
        padded.spare(geometry::kTileSlackBytes);
        ASSERT_TRUE(ledger.strike(name, padded.view()) && pieces.merge(name, padded.view()));
        continue;
      }
      ++declined;
      const auto& [cube, owed] = *ledger.find(name).value();
      for (const ExtentId extent : geometry::crossed_extents(cut.plane(), cube, owed))
        merge_tile(cut, extent, pieces);
    }
    ASSERT_TRUE(tiles.finish() && pieces.finish());
    ASSERT_TRUE(by_pieces == by_tiles);
  }
  EXPECT_GT(cubes, 300);
  EXPECT_GT(declined, 30);
}

// More are cancelled than the session may have reads.
TEST_F(CubeAsks, LeaveNoReadWhenTheyAreCancelled) {
  withdraws = true;
  fate = [] { return Arrival::Kind::ready; };
  for (int round = 0; round < 10; ++round) {
    ask(code_of(kAxial, kLargest).view(), {cube_at({0, 0, 0})});
    unsent = 0;
    session->take_turn();
    ASSERT_GT(reads.size(), 100);
    const Bytes cancel = wire::number_frame(wire::Kind::cancel, last_ask);
    EXPECT_TRUE(session->on_frame(wire::Kind::cancel, cancel.view().subspan(wire::kHeaderBytes)));
    ASSERT_TRUE(reads.empty());
  }
}

TEST_F(CubeAsks, LeaveNoPinWhenTheyAreCancelled) {
  fate = [&] { return random() % 2 == 0 ? std::optional(Arrival::Kind::ready) : std::nullopt; };
  for (int steps = 0; steps < 200; steps += 7) {
    ask(code_of(kAxial, kLargest).view(), {cube_at({0, 0, 0}), cube_at({12, 0, 0})});
    for (int each = 0; each < steps; ++each) step();
    const Bytes cancel = wire::number_frame(wire::Kind::cancel, last_ask);
    EXPECT_TRUE(session->on_frame(wire::Kind::cancel, cancel.view().subspan(wire::kHeaderBytes)));
    run();
    ASSERT_EQ(pins, 0);
    ASSERT_EQ(ended.size(), last_ask);
  }
}

}  // namespace
}  // namespace microtome::node
