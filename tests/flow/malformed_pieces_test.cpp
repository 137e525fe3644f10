// What a client makes of answers to an ask for cubes that no sound node sends.
#include "flow/outcomes.h"
#include "wire/cubes.h"

namespace microtome::flow {
namespace {

constexpr std::uint32_t kCube = 100;
constexpr ExtentId kName = cube_from(0);

// One cube is asked of a node that is frozen, and the test answers in its place.
class MalformedPieces : public testing::Test {
 protected:
  MalformedPieces() {
    cluster->cube_extents = kCube;
    id = cluster->holders(0)[0];
    cluster->nodes[id].frozen = true;
    record = cluster->start(0, kCube).second;
    while (!deliver({}) && ask != 0) ++ask;  // A frame with no answers is refused unless its ask is open.
  }

  Result<> deliver(ByteView answers, bool last = false) {
    Bytes body;
    body.put(wire::Answers{.ask = ask, .last = last});
    body.append(answers);
    return cluster->gather.on_frame(id, wire::Kind::answers, body.view(), cluster->now);
  }
  static Bytes piece(ExtentId name, wire::PieceHead head, std::uint32_t extents) {
    Bytes bytes;
    bytes.put(
        wire::Answer{name, static_cast<std::uint32_t>(sizeof head + (extents * SimCluster::kTileBytes))});
    bytes.put(head);
    for (ExtentId extent = 0; extent < extents; ++extent) {
      bytes.put(extent);
      bytes.resize(bytes.size() + SimCluster::kTileBytes - sizeof extent);
    }
    return bytes;
  }
  void expect_damaged(ByteView answers) {
    const Result<> taken = deliver(answers);
    EXPECT_TRUE(!taken && taken.error().code == Code::damaged) << answers.size();
  }
  // As when the client hangs up for a malformed frame.
  void expect_whole_without_the_node() {
    cluster->kill(id);
    cluster->run_for(100ms);
    expect_whole(*record);
  }

  const std::unique_ptr<SimCluster> cluster = warm_cluster(6);
  NodeId id = 0;
  std::uint32_t ask = UINT32_MAX - 999;  // A client's first.
  std::shared_ptr<Record> record;
};

TEST_F(MalformedPieces, AnAsideIsRefusedForAJobThatTakesNone) {
  expect_damaged(piece(wire::kAside, {kCube, 1}, 1).view());
  expect_whole_without_the_node();
}

TEST_F(MalformedPieces, AreRefusedIfCutShortOrMisnamed) {
  const Bytes sound = piece(kName, {kCube, 0}, 1);
  for (std::size_t size = 1; size < sound.size(); ++size) expect_damaged(sound.view().first(size));
  for (std::uint32_t length = 0; length < sizeof(wire::PieceHead); ++length) {
    Bytes headless(sound.view());
    headless.patch(0, wire::Answer{kName, length});
    expect_damaged(headless.view());
  }
  for (const ExtentId name : {ExtentId{0}, cube_from(1), cube_from(kCube), ~ExtentId{0}})
    expect_damaged(piece(name, {kCube, 1}, 1).view());
  EXPECT_EQ(record->pieces, 0);
  EXPECT_TRUE(deliver(sound.view()));
  expect_whole_without_the_node();
  EXPECT_EQ(record->tiles.size(), kCube - 1);
}

TEST_F(MalformedPieces, AreRefusedOnceTheirCubeHasBeenDeclined) {
  Bytes decline;
  decline.put(wire::Answer{kName, wire::Answer::kMissing});
  EXPECT_TRUE(deliver(decline.view()));
  expect_damaged(decline.view());
  expect_damaged(piece(kName, {kCube, 1}, kCube).view());
  expect_whole_without_the_node();
}

TEST_F(MalformedPieces, AreRefusedOnceTheirCubeIsWhole) {
  const Bytes whole = piece(kName, {kCube, 1}, kCube);
  EXPECT_TRUE(deliver(whole.view()));
  expect_damaged(whole.view());
  expect_whole_without_the_node();
  EXPECT_EQ(record->pieces, 1);
}

TEST_F(MalformedPieces, LeaveTheRestToBeAskedForIfTheirAskEndsEarly) {
  EXPECT_TRUE(deliver(piece(kName, {kCube, 0}, 30).view(), true));
  expect_whole_without_the_node();
  EXPECT_EQ(record->tiles.size(), kCube - 30);
}

TEST_F(MalformedPieces, ThatMiscountTheirCubeChangeNoAccounts) {
  for (const std::uint16_t extents : {0, 65535}) EXPECT_TRUE(deliver(piece(kName, {extents, 0}, 30).view()));
  expect_whole_without_the_node();
  EXPECT_EQ(record->tiles.size(), kCube - 30);
}

}  // namespace
}  // namespace microtome::flow
