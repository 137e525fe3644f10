// Two caching nodes and two holders, with real stores, caches and sockets.
#include <gtest/gtest.h>

#include <numeric>
#include <thread>

#include "geometry/cut_code.h"
#include "geometry/extent.h"
#include "node/tile_service.h"
#include "wire/connection.h"

namespace microtome::node {
namespace {

constexpr NodeId kCaching = 2;
constexpr NodeId kRelay = 3;
constexpr Dims kDims{70, 40, 37};  // Its far extents are partial along every axis.
constexpr ExtentId kExtents = 12;

// Each extent's tile, or why it was declined.
using Answers = std::map<ExtentId, std::string>;

Answers all_are(const std::string& answer) {
  Answers answers;
  for (ExtentId extent = 0; extent < kExtents; ++extent) answers[extent] = answer;
  return answers;
}

class Asker : public wire::Connection::Owner {
 public:
  Result<Answers> wait() { return ended_.get_future().get(); }

 private:
  Result<> on_frame(wire::Kind kind, ByteView body) override {
    if (kind == wire::Kind::failure) return std::unexpected(MT_TRY(wire::Failure::parse(body)).error);
    if (kind != wire::Kind::answers) return {};
    const wire::Answers head = MT_TRY(wire::Answers::parse(body));
    for (ByteReader in(body.subspan(head.head_bytes)); !in.done();) {
      const auto [extent, bytes] = in.get<wire::Answer>();
      answers_[extent] = bytes == wire::Answer::kLate      ? "late"
                         : bytes == wire::Answer::kMissing ? "missing"
                                                           : text_of(in.take(bytes));
    }
    if (head.last != 0) ended_.set_value(answers_);
    return {};
  }
  void on_heard(std::size_t /*bytes*/) override {}
  void on_closed(const Error& reason) override { ended_.set_value(std::unexpected(reason)); }

  Answers answers_;
  std::promise<Result<Answers>> ended_;
};

class Borrowing : public testing::Test {
 public:
  explicit Borrowing(std::size_t nodes = 4) : nodes_(nodes) {
    EXPECT_NE(::mkdtemp(folder_.data()), nullptr);
    // A token is the prefix of the names that it may read.
    const auto authenticate = [this](const std::string& token) -> Result<wire::Principal> {
      nodes_admitted_ += token.empty() ? 1 : 0;
      return wire::Principal{"user", {token.empty() ? wire::Role::node : wire::Role::read, token}};
    };
    for (NodeId id = 0; id < nodes_.size(); ++id) {
      auto& [store, server, tiles] = nodes_.at(id);
      store = store::Store::open(
                  {.cluster_id = "test", .node = id, .disks = {Path(folder_) / std::to_string(id)}})
                  .value();
      server =
          wire::Server::bind({.id = id, .listen = "127.0.0.1:0", .threads = 2, .authenticate = authenticate})
              .value();
      tiles = TileService::install(*server, *store, 64 * kMiB, "key", {id, {}, [this] { return roster_; }})
                  .value();
      roster_.push_back({id, fmt::format("127.0.0.1:{}", server->port())});
    }
    for (const Node& node : nodes_) node.server->start();
  }
  ~Borrowing() override {
    for (const Node& node : nodes_) node.server->stop();
    for (Node& node : nodes_) {
      node.tiles.reset();
      node.server.reset();
      node.store.reset();
    }
    std::filesystem::remove_all(folder_);
  }

 protected:
  struct Node {
    std::unique_ptr<store::Store> store;
    std::unique_ptr<wire::Server> server;
    std::unique_ptr<TileService> tiles;
  };

  // Stores noise on one holder. Returns the order for a slab through all of it.
  wire::Order put(VoxelType type, NodeId holder = 0) {
    const geometry::Shape shape{kDims, type};
    const std::uint64_t nonce = std::to_underlying(type);
    std::vector<std::uint64_t> noise(Box{.size = kDims}.voxels());
    std::ranges::generate(noise, [next = nonce]() mutable { return mix64(++next) & 0x3FFFFFFF3FFFFFFF; });
    const geometry::Grid grid = geometry::grid_of(shape, 0);
    const auto writer = nodes_.at(holder).store->write(catalog::version_id("ct-1", nonce), 2).value();
    for (ExtentId extent = 0; extent < kExtents; ++extent) {
      Bytes blob;
      geometry::encode_extent(type, std::as_bytes(std::span(noise)), {.size = kDims},
                              grid.box(grid.cell(extent)), blob);
      EXPECT_TRUE(writer->append(std::array{store::Blob{extent, blob.view()}}));
    }
    EXPECT_TRUE(writer->seal());
    const SliceRequest slab{.u = {1, 0, 0},
                            .v = {0, 1, 0},
                            .width = kDims[0],
                            .height = kDims[1],
                            .slab = SlabMode::mean,
                            .samples = kDims[2],
                            .w = {0, 0, 1}};
    return {"slice", std::string(text_of(geometry::encode_cut(shape, slab).view())), "ct-1", nonce};
  }

  Result<Answers> ask(NodeId node, const wire::Order& order, const wire::Spreading& spreading = {}) {
    std::vector<ExtentId> extents(kExtents);
    std::iota(extents.begin(), extents.end(), 0);
    const auto mode = spreading.lenders.empty() ? wire::Ask::Mode::must_answer : wire::Ask::Mode::may_decline;
    Bytes frame;
    wire::Ask::append(frame, 1, mode, order, extents, {}, spreading);
    wire::Hello hello;
    hello.token = token_;
    Asker asker;
    auto connection = loop_->run([&] {
      auto opened = wire::Connection::open(*loop_, {node, roster_[node].address}, nullptr, hello, asker,
                                           wire::Packets::full);
      opened->send(frame.view());
      return opened;
    });
    Result<Answers> answers = asker.wait();
    loop_->run([&] { connection.reset(); });
    return answers;
  }

  // A caching node may decline any ask, as when its holders are slow to answer.
  Answers ask_until_borrowed(const wire::Order& order, const std::vector<NodeId>& relays = {}) {
    wire::Spreading spreading = from(0, 1);
    spreading.relays = relays;
    Answers answers = all_are("late");
    const auto late = [](const auto& entry) { return entry.second == "late"; };
    for (const Time end = Clock::now() + 30s; std::ranges::any_of(answers, late) && Clock::now() < end;)
      answers = ask(kCaching, order, spreading).value();
    return answers;
  }

  static wire::Spreading from(NodeId first, NodeId second, std::uint32_t threshold = 0) {
    return {threshold, std::vector(kExtents, std::array{first, second})};
  }

  std::string folder_ = testing::TempDir() + "borrowing-XXXXXX";
  std::string token_ = "ct-";
  catalog::Roster roster_;
  std::atomic<std::size_t> nodes_admitted_ = 0;  // Connections from one node to another.
  std::vector<Node> nodes_;
  std::unique_ptr<wire::Loop> loop_ = wire::Loop::start("test").value();
};

TEST_F(Borrowing, ACachingNodeCutsWhatAHolderWouldInEveryType) {
  NodeId holder = 0;
  for (const VoxelType type :
       {VoxelType::uint8, VoxelType::uint16, VoxelType::int16, VoxelType::float32, VoxelType::rgb8}) {
    holder = 1 - holder;  // The other one lacks it.
    const wire::Order order = put(type, holder);
    EXPECT_EQ(ask(kCaching, order).value(), all_are("missing"));
    EXPECT_EQ(ask_until_borrowed(order), ask(holder, order).value());
  }
}

TEST_F(Borrowing, ALoanPassesThroughItsRelayWhichKeepsACopy) {
  const wire::Order order = put(VoxelType::uint16);
  const Answers expected = ask(0, order).value();
  ASSERT_EQ(ask_until_borrowed(order, std::vector(kExtents, kRelay)), expected);
  // It would borrow nothing for an ask like this one.
  EXPECT_EQ(ask(kRelay, order, from(0, 1, 1000)).value(), expected);
}

TEST_F(Borrowing, ARelayThatIsUnknownOrTheNodeItselfIsPassedOver) {
  for (const auto& [type, relay] : {std::pair{VoxelType::uint8, kCaching}, {VoxelType::int16, 77}}) {
    const wire::Order order = put(type);
    wire::Spreading relayed = from(0, 1);
    relayed.relays.assign(kExtents, relay);
    EXPECT_EQ(ask_until_borrowed(order, relayed.relays), ask(0, order).value());
    relayed.relays.pop_back();
    EXPECT_FALSE(ask(kCaching, order, relayed));
  }
}

TEST_F(Borrowing, ACachedCopyIsNoReplica) {
  const wire::Order order = put(VoxelType::uint16);
  ASSERT_EQ(ask_until_borrowed(order), ask(0, order).value());
  EXPECT_TRUE(nodes_[kCaching].store->versions().empty());
  EXPECT_EQ(ask(kCaching, {"fetch", "", order.scan, order.nonce}, from(0, 1)).value(), all_are("missing"));
}

TEST_F(Borrowing, RightsAndVersionsAreCheckedAsOnAHolder) {
  const wire::Order order = put(VoxelType::uint16);
  ASSERT_EQ(ask_until_borrowed(order), ask(0, order).value());
  token_ = "mr-";
  EXPECT_EQ(ask(kCaching, order, from(0, 1)).error().code, Code::denied);
  wire::Order other = order;
  other.scan = "mr-1";
  EXPECT_EQ(ask(kCaching, other, from(0, 1)).value(), all_are("late"));
  // A node needs no pass for a renamed version, and must not lend that right to a client.
  other.scan = "mr-1/no-pass";
  other.nonce = catalog::version_id(order.scan, order.nonce);
  EXPECT_EQ(ask(kCaching, other, from(0, 1)).error().code, Code::denied);
}

TEST_F(Borrowing, AHolderNeitherCutsNorLendsAVersionThatItHasFreed) {
  const wire::Order order = put(VoxelType::uint16);
  ASSERT_NE(ask(0, order).value(), all_are("missing"));
  ASSERT_TRUE(nodes_[0].store->remove(catalog::version_id(order.scan, order.nonce)));
  EXPECT_TRUE(ask(0, order).value() == all_are("missing"));
  EXPECT_TRUE(ask(kCaching, order, from(0, 1)).value() == all_are("late"));
}

TEST_F(Borrowing, WhatCannotOrNeedNotBeBorrowedIsDeclined) {
  const wire::Order order = put(VoxelType::uint16);
  EXPECT_EQ(ask(kCaching, order, from(0, 1, 1000)).value(), all_are("late"));
  EXPECT_EQ(ask(kCaching, order, from(0, 77)).value(), all_are("late"));
  EXPECT_FALSE(ask(kCaching, order, from(0, 0)));
  ASSERT_TRUE(nodes_[0].store->remove(catalog::version_id(order.scan, order.nonce)));
  EXPECT_EQ(ask(kCaching, order, from(0, 1)).value(), all_are("late"));
}

class BorrowingAmongTen : public Borrowing {
 public:
  BorrowingAmongTen() : Borrowing(10) {}
};

TEST_F(BorrowingAmongTen, ANodeThatServesAViewerConnectsToItsLendersBeforeAnyCrowd) {
  const wire::Order order = put(VoxelType::uint8);
  for (const Time end = Clock::now() + 30s; nodes_admitted_ < 9 && Clock::now() < end;) {
    ASSERT_TRUE(ask(0, order));
    std::this_thread::sleep_for(20ms);
  }
  EXPECT_GE(nodes_admitted_, 9);
}

}  // namespace
}  // namespace microtome::node
