// 3-D views from the job to the nodes' sessions and back: the reference's bytes in every layout and fault.
#include "flow/render_site.h"
#include "node/ray_work.h"
#include "render/view.h"

namespace microtome::flow {
namespace {

using render::Stage;

constexpr NodeId kNodes = 8;
// Its cubes have eight extents.
const ScanInfo kScan{.volume = {.dims = {249, 249, 156}, .type = VoxelType::uint8}, .levels = 3};

// A bright, noisy ball in air.
Stage& stage() {
  static Stage stage = [] {
    Bytes voxels(Box{.size = kScan.volume.dims}.voxels());
    for (std::uint32_t at = 0; at < voxels.size(); ++at) {
      const auto [x, y, z] = geometry::Grid{.counts = kScan.volume.dims}.cell(at);
      const double depth = 75 - std::hypot(x - 110.0, y - 130.0, z - 80.0);
      voxels.data()[at] = static_cast<std::byte>(depth < 0 ? 0 : 60 + std::lrint(depth) + (mix64(at) % 90));
    }
    return Stage(geometry::shape_of(kScan), std::move(voxels));
  }();
  return stage;
}

enum class Kind : std::uint8_t { opaque, haze, close, peaks };
constexpr std::array kKinds{Kind::opaque, Kind::haze, Kind::close, Kind::peaks};

render::View view_of(Kind kind) {
  render::View view{.look = {.curve = {{20, 0}, {200, kind == Kind::opaque ? 0.9 : 0.02, {1, 0.5, 0.2}}},
                             .maximum = kind >= Kind::close},
                    .from = {0.5, -1, 0.3},
                    .width = 60,
                    .height = 50,
                    .step = 1};
  if (kind != Kind::peaks) view.pixel = kind == Kind::close ? 0.6 : 2;
  if (kind == Kind::opaque) view.level = 0;
  if (kind == Kind::haze) view.clip = {{20, 70, 0}, {200, 150, 120}};
  return view;
}

RenderRequest request_of(Kind kind) { return render::resolve(kScan, view_of(kind)).value(); }

// The reference takes seconds for a large picture, so that is compared with the kernels in one thread.
void expect_exact(const RenderSite::Drawing& drawing) {
  static std::map<std::string, Bytes> references;
  ASSERT_TRUE(drawing.outcome);
  ASSERT_TRUE(*drawing.outcome) << drawing.outcome->error().message;
  ASSERT_TRUE(drawing.picture.whole());
  const RenderRequest& request = drawing.scene->request();
  Bytes& expected = references[std::string(text_of(render::encode_scene(stage().shape, request).view()))];
  if (request.width > 100) expected = Bytes(stage().image(*drawing.scene));
  if (expected.empty()) expected = reference::render(stage().dense(), request);
  std::vector<std::byte> image(drawing.scene->image_bytes());
  drawing.picture.finish(image);
  EXPECT_TRUE(std::ranges::equal(image, expected.view()));
  EXPECT_GT(std::ranges::max(image), std::byte{0});
}

enum class Layout : std::uint8_t { whole, striped, narrow, moved, no_cubes };

catalog::Layout layout_of(Layout kind) {
  std::vector<catalog::Layout::Member> members;
  for (NodeId node = 0; node < kNodes; ++node) members.push_back({node, node + 1U});
  if (kind == Layout::no_cubes) return {members};
  catalog::Layout layout = catalog::founded_on(members, 2, kind != Layout::striped);
  if (kind == Layout::narrow) layout.width = 3;
  if (kind == Layout::moved)
    layout.steps.push_back(
        {catalog::Layout::Step::Kind::hand_over, {members[1]}, {}, {.count = 2, .mask = 1}});
  return layout;
}

class Render : public testing::TestWithParam<Layout> {
 protected:
  void TearDown() override { site.expect_nothing_held(); }
  void expect_all_exact() {
    for (const Kind kind : kKinds) expect_exact(*site.draw(request_of(kind)));
  }

  RenderSite site{7, stage(), layout_of(GetParam())};
  // Those of an extent in the ball.
  const Holders holders = site.version->placement->holders(geometry::grid_of(stage().shape, 0).id({3, 4, 2}));
  RenderSite::Node& first = *site.nodes[holders[0]];
};

INSTANTIATE_TEST_SUITE_P(Layouts, Render,
                         testing::Values(Layout::whole, Layout::striped, Layout::narrow, Layout::moved,
                                         Layout::no_cubes));

TEST_P(Render, IsExactColdAndThenReadsLess) {
  for (const Kind kind : {Kind::opaque, Kind::peaks}) {
    const std::size_t before = site.taken();
    expect_exact(*site.draw(request_of(kind)));
    const std::size_t cold = site.taken() - before;
    expect_exact(*site.draw(request_of(kind)));
    EXPECT_LT(site.taken() - before - cold, cold * (kind == Kind::peaks ? 1 : 3) / 4);
  }
  expect_all_exact();
}

TEST_P(Render, ACoarserMaximumComesFromAFinerOnesPeaks) {
  render::View view = view_of(Kind::peaks);
  view.level = 1;
  expect_exact(*site.draw(render::resolve(kScan, view).value()));
  const std::size_t before = site.taken();
  expect_exact(*site.draw(request_of(Kind::peaks)));
  EXPECT_LT(site.taken() - before, before / 4);
}

TEST_P(Render, IsExactWithANodeDead) {
  first.dead = true;
  expect_all_exact();
}

TEST_P(Render, IsExactWhenANodeFreezesMidway) {
  for (const auto& node : site.nodes) node->step_time = 1ms;
  const auto drawing = site.start(request_of(Kind::opaque));
  site.run_for(6ms);
  ASSERT_FALSE(drawing->outcome);
  first.frozen = true;
  site.run_for(1s);
  expect_exact(*drawing);
}

TEST_P(Render, IsExactWhenEveryHolderLacksSomeExtentsAndCachesAreFull) {
  for (NodeId id = 0; id < kNodes; ++id) {
    site.nodes[id]->full_one_in = 3;
    site.nodes[id]->has_lost = [this, id](ExtentId extent) {
      return site.version->placement->holders(extent).index_of(id) == mix64(extent) % 5;
    };
  }
  expect_all_exact();
}

TEST_P(Render, IsUnavailableWithinTwoSeconds) {
  for (const NodeId id : holders) site.nodes[id]->frozen = true;
  const auto drawing = site.start(request_of(Kind::peaks));
  site.run_for(2s);
  ASSERT_TRUE(drawing->outcome && !*drawing->outcome);
  EXPECT_EQ(drawing->outcome->error().code, Code::unavailable);
}

TEST_P(Render, PassesOverANodeOfAnEarlierReleaseAndSaysWhenItCannot) {
  first.revision = wire::kCubesSince - 1;
  expect_exact(*site.draw(request_of(Kind::opaque)));
  site.nodes[holders[1]]->revision = first.revision;
  const auto drawing = site.draw(request_of(Kind::opaque));
  ASSERT_TRUE(drawing->outcome && !*drawing->outcome);
  EXPECT_EQ(drawing->outcome->error().message, "upgrade the nodes");
}

class RenderWhole : public testing::Test {
 protected:
  void TearDown() override { site.expect_nothing_held(); }

  RenderSite site{3, stage(), layout_of(Layout::whole)};
};

TEST_F(RenderWhole, APieceMayBeLongerThanAFrame) {
  render::View view = view_of(Kind::haze);
  view.clip = {{95, 125, 65}, {28, 60, 58}};
  view.look = {.curve = {{100, 0}, {110, 1, {0, 1, 0}}, {160, 1, {1, 0, 1}}, {220, 1, {0, 1, 1}}}};
  view.centre = {109, 155, 94};
  view.from = {1, 0.1, 0.1};
  view.width = view.height = 700;
  view.pixel = 0.12;
  const auto drawing = site.draw(render::resolve(kScan, view).value());
  expect_exact(*drawing);
  EXPECT_GT(drawing->longest_piece, 512 * kKiB);
}

TEST_F(RenderWhole, AViewEndsOnceTheCubesInFrontHideTheRest) {
  for (const auto& node : site.nodes) node->step_time = 1ms;
  render::View view{
      .look = {.curve = {{0, 1}, {255, 1}}}, .from = {0, -1, 0}, .width = 100, .height = 100, .pixel = 1};
  const auto drawing = site.draw(render::resolve(kScan, view).value());
  expect_exact(*drawing);
  const std::size_t taken = site.taken();
  view.look.curve = {{0, 0.001}, {255, 0.001}};
  site.draw(render::resolve(kScan, view).value());
  EXPECT_LT(taken, (site.taken() - taken) * 3 / 4);
}

// The other holder would first have to read the whole cube, and so slow its own.
TEST_F(RenderWhole, CubesStayWithANodeThatMerelyTakesLonger) {
  expect_exact(*site.draw(request_of(Kind::peaks)));
  site.nodes[2]->step_time = 10ms;
  const std::size_t before = site.taken();
  for (int frame = 0; frame < 10; ++frame) expect_exact(*site.draw(request_of(Kind::peaks)));
  EXPECT_EQ(site.taken(), before);
}

TEST_F(RenderWhole, ACancelledViewStopsTheNodesAndKeepsWhatTheyFound) {
  for (const auto& node : site.nodes) node->step_time = 2ms;
  const auto drawing = site.start(request_of(Kind::peaks));
  site.run_for(20ms);
  site.gather.cancel(drawing->job, {Code::superseded, "cancelled"});
  site.expect_nothing_held();
  const std::size_t all = geometry::grid_of(stage().shape, 0).size();
  const std::size_t before = site.taken();
  EXPECT_LT(before, all);
  expect_exact(*site.draw(request_of(Kind::peaks)));
  EXPECT_LT(site.taken() - before, all);
}

TEST_F(RenderWhole, WaitsForMemoryAndAStalledClientGivesItsBack) {
  std::vector<std::unique_ptr<node::Renderer::Lease>> leases;
  for (const auto& node : site.nodes) {
    leases.push_back(node->renderer.lease(node::Renderer::kWorkingBytes));
    node->stalled = true;
  }
  const auto drawing = site.start(request_of(Kind::opaque));
  site.run_for(100ms);
  EXPECT_EQ(site.taken(), 0);
  leases.clear();
  site.run_for(100ms);
  EXPECT_GT(site.nodes[0]->renderer.leased(), 0);
  site.run_for(node::RayWork::kUnreadTime);
  site.expect_nothing_held();
  for (const auto& node : site.nodes) {
    node->stalled = false;
    node->take_turn();
  }
  site.run_for(1s);
  expect_exact(*drawing);
}

// The cube takes longer than a client waits for nodes that send nothing.
TEST_F(RenderWhole, ANodeThatIsGettingOnSaysSo) {
  for (const auto& node : site.nodes) node->step_time = 11s;
  render::View view = view_of(Kind::peaks);
  view.clip = {{70, 130, 70}, {40, 40, 20}};
  const Time began = site.now;
  expect_exact(*site.draw(render::resolve(kScan, view).value()));
  EXPECT_GT(site.now - began, 21s);
  site.run_for(60s);
}

}  // namespace
}  // namespace microtome::flow
