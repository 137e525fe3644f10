// 3-D views from a real cluster have the reference's bytes.
#include "client/render.h"

#include "client/two_nodes.h"
#include "reference/phantom.h"
#include "reference/render.h"
#include "render/scene.h"

namespace microtome {
namespace {

constexpr Box kWhole{.size = {70, 66, 40}};

// Two time points of noise.
class Noise : public Source {
 public:
  explicit Noise(VoxelType type) : volume_{.dims = kWhole.size, .type = type, .time_points = 2} {}

  [[nodiscard]] const Volume& volume() const override { return volume_; }
  [[nodiscard]] Access access() const override { return Access::any_box; }
  Result<> read(const Box& box, std::span<std::byte> voxels) override {
    reference::fill_noise(volume_.type, seed_, box, voxels);
    return {};
  }
  Result<> select_frame(FrameIndex frame) override {
    seed_ = frame.time;
    return {};
  }

 private:
  Volume volume_;
  std::uint32_t seed_ = 0;
};

using Render = TwoNodes;

TEST_F(Render, EveryGreyTypeFrameAndLevelHasTheReferencesBytes) {
  const auto client = Client::connect(ClientConfig::load(folder_).value()).value();
  for (const VoxelType type : render::kGreyTypes) {
    const std::string name(type_name(type));
    Noise source(type);
    const ScanInfo scan = client->ingest(name, source).value();
    Bytes voxels(kWhole.voxels() * voxel_bytes(type));
    reference::fill_noise(type, 1, kWhole, voxels.span());
    const double range = std::exp2(type == VoxelType::float32 ? 11 : (8 * voxel_bytes(type)) - 1);
    for (std::uint32_t turn = 0; turn < 4; ++turn) {
      SCOPED_TRACE(fmt::format("{} {}", name, turn));
      const RenderOptions options{
          .view = {.look = {.curve = {{0, 0}, {2 * range, 0.2}}, .maximum = turn >= 2},
                   .from = {0.4, -1, 0.7},
                   .width = 40,
                   .height = 30,
                   .level = turn % 2},
          .frame = {.time = 1}};
      const Result<Rendering> rendering = client->render(name, options);
      ASSERT_TRUE(rendering) << rendering.error().message;
      const Bytes expected =
          reference::render({type, kWhole.size, voxels.view(), false, scan.volume.halved_axes},
                            client::ResolvedView::of(scan, options)->request);
      EXPECT_TRUE(std::ranges::equal(rendering->pixels, expected.view()));
      EXPECT_GT(std::ranges::max(rendering->pixels), std::byte{0});
    }
  }
  Noise colours(VoxelType::rgb8);
  ASSERT_TRUE(client->ingest("colours", colours));
  EXPECT_EQ(client->render("colours", {.view = {.look = {.curve = {{0}, {1}}}}}).error().code, Code::invalid);
}

}  // namespace
}  // namespace microtome
