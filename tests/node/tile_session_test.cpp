// What one turn of a session makes of real slabs, whatever their shape.
#include "node/tile_session.h"

#include <gtest/gtest.h>

#include <numeric>

#include "geometry/bricks.h"
#include "geometry/cut_code.h"
#include "geometry/extent.h"
#include "geometry/scratch.h"
#include "ops/summary.h"

namespace microtome::node {
namespace {

// A client that reads nothing, on a node that has the same noise cached for every extent.
class StalledClient : SessionHost, Extents {
 public:
  // Returns the bytes that the node is left holding.
  std::size_t ask(const Dims& dims, const SliceRequest& request, wire::Revision needs = 0) {
    const geometry::Shape shape{dims, VoxelType::float32};
    std::vector<std::uint64_t> words(geometry::extent_bytes(shape.type) / sizeof(std::uint64_t));
    std::ranges::generate(words, [next = 0]() mutable { return mix64(++next); });
    constexpr Box kCube{.size = {32, 32, 32}};
    Bytes blob;
    geometry::encode_extent(shape.type, std::as_bytes(std::span(words)), kCube, kCube, blob);
    const ByteView packed = geometry::decode_extent(shape.type, blob.view()).value();
    geometry::store_extent(packed, noise_.reserve(packed.size()));

    std::vector<ExtentId> extents = geometry::Cut::make(shape, request).value().plan();
    Bytes frame;
    wire::Order order{"slice", std::string(text_of(geometry::encode_cut(shape, request).view()))};
    order.needs = needs;
    wire::Ask::append(frame, 1, wire::Ask::Mode::must_answer, order, extents);
    const auto session = std::make_shared<TileSession>(static_cast<SessionHost&>(*this), wire::Principal{},
                                                       static_cast<Extents&>(*this), ops::all_operations());
    EXPECT_TRUE(session->on_frame(wire::Kind::ask, frame.view().subspan(wire::kHeaderBytes)));
    for (int turn = 0; turn < 3; ++turn) session->take_turn();
    return unsent_;
  }

  // Asks for the sums of 16 extents whose reads all end at once. Returns the turns until all are answered.
  int turns_to_sum() {
    const geometry::Shape shape{{497, 32, 32}, VoxelType::uint8};
    const auto crop = geometry::Crop::make(shape, {.size = shape.dims}).value();
    Bytes parameters;
    parameters.put(ops::Binning{});
    parameters.append(crop.encode().view());
    Bytes frame;
    wire::Ask::append(frame, 1, wire::Ask::Mode::must_answer,
                      {ops::SummaryJob::kName, std::string(text_of(parameters.view()))}, crop.plan());
    const auto session = std::make_shared<TileSession>(static_cast<SessionHost&>(*this), wire::Principal{},
                                                       static_cast<Extents&>(*this), ops::all_operations());
    EXPECT_TRUE(session->on_frame(wire::Kind::ask, frame.view().subspan(wire::kHeaderBytes)));
    session->take_turn();
    EXPECT_EQ(reads_.size(), 16U);
    for (const Arrival& read : reads_) session->arrive(read);
    int turns = 0;
    for (; !session->idle() && turns < 100; ++turns) {
      session->take_turn();
      unsent_ = 0;
    }
    return turns;
  }

  // Another node asks for 16 blobs to copy, whose reads all end at once. Returns the replies that have been
  // sent before the next turn, and after each.
  std::vector<std::size_t> replies_to_a_copy() {
    std::vector<ExtentId> extents(16);
    std::iota(extents.begin(), extents.end(), 0);
    Bytes frame;
    wire::Ask::append(frame, 1, wire::Ask::Mode::must_answer,
                      {.operation = ops::FetchJob::kName, .background = true}, extents);
    const auto session = std::make_shared<TileSession>(static_cast<SessionHost&>(*this),
                                                       wire::Principal{"node", wire::Role::node},
                                                       static_cast<Extents&>(*this), ops::all_operations());
    EXPECT_TRUE(session->on_frame(wire::Kind::ask, frame.view().subspan(wire::kHeaderBytes)));
    session->take_turn();
    const std::string blob(20'000, 'x');
    for (Arrival read : reads_) {
      read.blob = bytes_of(blob);
      session->arrive(read);
    }
    std::vector<std::size_t> replies{kinds.size()};
    while (!session->idle() && replies.size() < 10) {
      EXPECT_TRUE(session->in_background());
      unsent_ = 0;
      session->take_turn();
      if (replies.back() < kinds.size()) replies.push_back(kinds.size());
    }
    return replies;
  }

  // Asks for many blobs as background work, and then for one that is not. Returns whether that one's read
  // begins though none has ended.
  bool reads_an_urgent_blob_at_once() {
    constexpr ExtentId kUrgent = 1000;
    std::vector<ExtentId> many(kUrgent);
    std::iota(many.begin(), many.end(), 0);
    const auto session = std::make_shared<TileSession>(static_cast<SessionHost&>(*this), wire::Principal{},
                                                       static_cast<Extents&>(*this), ops::all_operations());
    for (const bool background : {true, false}) {
      Bytes frame;
      wire::Ask::append(frame, background ? 1 : 2, wire::Ask::Mode::must_answer,
                        {.operation = ops::FetchJob::kName, .background = background},
                        background ? many : std::vector{kUrgent});
      EXPECT_TRUE(session->on_frame(wire::Kind::ask, frame.view().subspan(wire::kHeaderBytes)));
      session->take_turn();
    }
    return reads_.back().extent.id == kUrgent;
  }

  // Asks for many blobs as an export does, and ends the first `ended` reads at once. Returns the reads that
  // had begun, and the bytes that the client was sent.
  std::pair<std::size_t, std::size_t> export_blobs(std::size_t ended) {
    std::vector<ExtentId> many(2000);
    std::iota(many.begin(), many.end(), 0);
    Bytes frame;
    wire::Ask::append(frame, 1, wire::Ask::Mode::must_answer,
                      {.operation = ops::FetchJob::kName, .background = true}, many);
    const auto session = std::make_shared<TileSession>(static_cast<SessionHost&>(*this), wire::Principal{},
                                                       static_cast<Extents&>(*this), ops::all_operations());
    EXPECT_TRUE(session->on_frame(wire::Kind::ask, frame.view().subspan(wire::kHeaderBytes)));
    session->take_turn();
    const std::string blob(32 * kKiB, 'x');
    for (Arrival read : std::span(reads_).first(std::min(ended, reads_.size()))) {
      read.blob = bytes_of(blob);
      session->arrive(read);
    }
    return {reads_.size(), unsent_};
  }

  std::vector<bool> yielded;      // After each ask.
  std::vector<wire::Kind> kinds;  // Of the first frame of each reply.

 private:
  void send(ByteView frames) override {
    kinds.push_back(static_cast<wire::Kind>(frames[wire::kHeaderBytes - 1]));
    unsent_ += frames.size();
  }
  [[nodiscard]] std::size_t backlog() const override { return unsent_; }
  void yield_link(bool yields) override { yielded.push_back(yields); }
  void schedule_turn(Duration /*delay*/) override {}
  [[nodiscard]] Time now() const override { return {}; }
  [[nodiscard]] double load() const override { return 0; }

  void get(const Demand& /*demand*/, std::span<const ExtentId> extents,
           std::vector<geometry::ExtentView>& cached) override {
    for (const ExtentId extent : extents) cached.push_back({extent, noise_.data()});
  }
  void unpin(std::span<const geometry::ExtentView> /*extents*/) override {}
  void prefetch(const Demand& /*demand*/, std::span<const ExtentId> /*extents*/) override {}
  void get_stored(const Demand& demand, std::span<const ExtentId> extents) override {
    for (const ExtentId extent : extents)
      reads_.push_back({.task = demand.task, .extent = {extent}, .stored = true, .blob = bytes_of("a blob")});
  }

  geometry::Scratch<std::byte> noise_;
  std::size_t unsent_ = 0;
  std::vector<Arrival> reads_;
};

TEST(TileSession, HoldsOneTurnsBytesForAStalledClientWhateverItsPixelsShape) {
  for (const auto& [across, down] : {std::pair(2.65, 2.65), {70.0, 0.1}, {0.1, 70.0}, {0.07, 0.07}}) {
    const SliceRequest slab{.origin = {0, 0, 9},
                            .u = {across, 0, 0},
                            .v = {0, down, 0},
                            .width = std::min(4000U, static_cast<std::uint32_t>(1000 / across)),
                            .height = std::min(4000U, static_cast<std::uint32_t>(1000 / down)),
                            .slab = SlabMode::max,
                            .samples = 2,
                            .w = {0, 0, 1}};
    const std::size_t held = StalledClient().ask({1000, 1000, 32}, slab);
    EXPECT_GT(held, 10 * kKiB) << across;
    EXPECT_LT(held, (257 * kKiB) + geometry::kMaxBlobBytes) << across;
  }
}

TEST(TileSession, RefusesAnAskThatNeedsALaterRevision) {
  for (const wire::Revision needs : {wire::kRevision, wire::Revision{wire::kRevision + 1}}) {
    StalledClient client;
    client.ask({32, 32, 32}, {.u = {1, 0, 0}, .v = {0, 1, 0}, .width = 8, .height = 8}, needs);
    EXPECT_EQ(client.kinds, std::vector{needs > wire::kRevision ? wire::Kind::failure : wire::Kind::answers});
  }
}

// A long read asks so whether an extent that lies far ahead is lost.
TEST(TileSession, AnExportKeepsOneLongReadForAClientThatHasYetToTakeItAndNoMore) {
  const auto [reads, sent] = StalledClient().export_blobs(512);
  EXPECT_EQ(reads, 512);
  EXPECT_GE(sent, 4 * kMiB);
  EXPECT_LE(sent, (4 * kMiB) + (320 * kKiB));
}

TEST(TileSession, ABlobThatIsNotBackgroundWorkPassesThoseThatAre) {
  EXPECT_TRUE(StalledClient().reads_an_urgent_blob_at_once());
}

TEST(TileSession, SendsCopiesOnlyInShortTurnsOfBackgroundWork) {
  EXPECT_EQ(StalledClient().replies_to_a_copy(), (std::vector<std::size_t>{0, 1, 2}));
}

TEST(TileSession, YieldsItsLinkOnlyWhileAllItsWorkIsInTheBackground) {
  StalledClient client;
  client.reads_an_urgent_blob_at_once();
  EXPECT_EQ(client.yielded, (std::vector{true, false}));
}

TEST(TileSession, SumsOnlyAFewExtentsInATurn) {
  const int turns = StalledClient().turns_to_sum();
  EXPECT_GE(turns, 4);
  EXPECT_LE(turns, 17);
}

}  // namespace
}  // namespace microtome::node
