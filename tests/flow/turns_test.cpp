// Who goes next: among a viewer's panes in the client, and between viewing and background work in a node.
#include <numeric>

#include "flow/sim_cluster.h"

namespace microtome::flow {
namespace {

std::vector<ExtentId> first_extents(std::size_t count) {
  std::vector<ExtentId> extents(count);
  std::iota(extents.begin(), extents.end(), 0);
  return extents;
}

// Adds the number of its view to `begun` when it begins.
class PaneJob : public Job {
 public:
  PaneJob(std::uint8_t pane, std::string& begun) : begun_(begun) {
    order.operation = "echo";
    view = pane;
  }
  std::vector<ExtentId> split() override { return first_extents(1); }
  [[nodiscard]] std::vector<Route> route(std::span<const ExtentId> extents) const override {
    return std::vector(extents.size(), Route{.holders = {0, 1}});
  }
  [[nodiscard]] std::span<const NodeId> nodes() const override { return kNodes; }
  std::vector<ExtentId> begin(std::span<const ExtentId> /*listed*/) override {
    begun_ += std::to_string(view);
    return {};
  }
  Result<> merge(ExtentId /*extent*/, ByteView /*answer*/) override { return {}; }
  void finish(Result<> outcome) override { EXPECT_TRUE(outcome); }

 private:
  static constexpr std::array<NodeId, 2> kNodes{0, 1};
  std::string& begun_;
};

TEST(Turns, APanesBacklogDoesNotHoldUpTheOtherPanes) {
  std::string begun;
  SimCluster cluster(1, 2, 1);  // The window has room for one job at a time.
  for (const std::uint8_t pane : {0, 0, 0, 0, 1, 1, 2, 2}) {
    auto job = std::make_unique<PaneJob>(pane, begun);
    job->deadline = {cluster.now};
    cluster.gather.start(std::move(job));
  }
  cluster.run_for(1s);
  EXPECT_EQ(begun, "01201200");
}

// One session of a node that has every extent cached. Each cut uses up a turn.
struct CachedNode : node::SessionHost, node::Extents {
  void send(ByteView /*frames*/) override {}
  [[nodiscard]] std::size_t backlog() const override { return 0; }
  void schedule_turn(Duration /*delay*/) override {}
  [[nodiscard]] Time now() const override { return Time(1h); }
  [[nodiscard]] double load() const override { return 0; }
  void get(const node::Demand& /*demand*/, std::span<const ExtentId> extents,
           std::vector<geometry::ExtentView>& cached) override {
    for (const ExtentId extent : extents) cached.push_back({extent});
  }
  void unpin(std::span<const geometry::ExtentView> /*extents*/) override {}
  void prefetch(const node::Demand& /*demand*/, std::span<const ExtentId> /*extents*/) override {}
  void get_stored(const node::Demand& /*demand*/, std::span<const ExtentId> /*extents*/) override {}

  // An operation that adds `letter` to `turns` for each extent.
  template <char letter>
  static auto logging() {
    return [](ByteView /*parameters*/) -> Result<ops::Leaf> {
      return ops::Leaf{
          .on_voxels = [](std::span<geometry::ExtentView> extents, geometry::Allowance left, Bytes& out) {
            turns += letter;
            out.put(wire::Answer{extents.front().id, 0});
            return geometry::Progress{1, left.work};
          }};
    };
  }
  void ask(const std::string& operation, std::size_t extents) {
    wire::Order order;
    order.operation = operation;
    order.background = operation == "bulk";
    Bytes frame;
    wire::Ask::append(frame, ++asks, wire::Ask::Mode::must_answer, order, first_extents(extents));
    EXPECT_TRUE(session->on_frame(wire::Kind::ask, frame.view().subspan(sizeof(std::uint32_t))));
  }

  static inline std::string turns;  // An operation is a plain function.
  std::uint32_t asks = 0;
  ops::Operations operations;
  std::shared_ptr<node::TileSession> session =
      std::make_shared<node::TileSession>(*this, wire::Principal{}, *this, operations);
};

TEST(Turns, BackgroundWorkGetsOneTurnInFourBesideAViewerAndThenAll) {
  CachedNode node;
  CachedNode::turns.clear();
  node.operations = {{"bulk", CachedNode::logging<'b'>()}, {"view", CachedNode::logging<'v'>()}};
  node.ask("bulk", 5);
  node.ask("view", 7);
  for (int turn = 0; turn < 12; ++turn) node.session->take_turn();
  EXPECT_EQ(CachedNode::turns, "vvvbvvvbvbbb");
}

}  // namespace
}  // namespace microtome::flow
