// Feeds a node any bytes laid over a sound ask of a 3-D view, and that view's job any bytes as asides.
#include "node/ray_work.h"
#include "node/renderer.h"
#include "ops/render.h"
#include "render/scene_code.h"
#include "render/stage.h"
#include "render/view.h"
#include "wire/cubes.h"

namespace microtome {
namespace {

// Long enough that a cube has two extents.
const ScanInfo kScan{.name = "a", .volume = {.dims = {3000, 4, 4}, .type = VoxelType::uint8}, .levels = 2};

Bytes sound_parameters(std::uint32_t kind) {
  const render::View view{.look = {.curve = {{0}, {255, 0.5}}, .maximum = kind % 2 == 1},
                          .from = {0.3, -1, 0.2},
                          .width = 24,
                          .height = 2,
                          .centre = Vec3{31, 2, 2},
                          .pixel = 1,
                          .level = kind / 2 % 2};
  return render::encode_scene(geometry::shape_of(kScan), render::resolve(kScan, view).value());
}

// It has one blob for every extent but each fifth, as a node has whatever shape an ask states.
class Node : public node::SessionHost, node::Extents {
 public:
  void run(const std::shared_ptr<const render::Scene>& scene, const wire::Ask& ask) {
    const auto work = node::RayWork::list(*this, scene, ask);
    if (!work) return;
    (*work)->start({}, [] {});
    std::size_t answered = 0;
    for (Bytes out; !tasks_.empty() || (*work)->has_answer(); out.clear()) {
      for (Task& task : std::exchange(tasks_, {})) task();
      if ((*work)->has_answer()) answered += (*work)->answer(100, out);
    }
    MT_CHECK(answered == ask.extents.size() && renderer_.leased() == 0);
  }

 private:
  void send(ByteView /*frames*/) override {}
  [[nodiscard]] std::size_t backlog() const override { return 0; }
  void schedule_turn(Duration /*delay*/) override {}
  [[nodiscard]] Time now() const override { return {}; }
  [[nodiscard]] double load() const override { return 0; }
  [[nodiscard]] const node::RayHost* ray_host() const override { return &rays_; }

  void get(const node::Demand& demand, std::span<const ExtentId> extents,
           std::vector<geometry::ExtentView>& /*cached*/) override {
    get_stored(demand, extents);
  }
  void get_stored(const node::Demand& demand, std::span<const ExtentId> extents) override {
    for (const ExtentId extent : extents) {
      tasks_.emplace_back([=, this] {
        const auto kind = extent % 5 == 4 ? node::Arrival::Kind::missing : node::Arrival::Kind::ready;
        if (const auto waiter = demand.waiter.lock()) waiter->arrive({0, kind, {extent}, true, blob_.view()});
      });
    }
  }
  void unpin(std::span<const geometry::ExtentView> /*extents*/) override {}
  void prefetch(const node::Demand& /*demand*/, std::span<const ExtentId> /*extents*/) override {}

  const Bytes blob_ =
      render::Stage(geometry::shape_of(kScan),
                    Bytes(bytes_of(std::string(Box{.size = kScan.volume.dims}.voxels(), 'z'))))
          .blob(0);
  std::vector<Task> tasks_;
  node::Renderer renderer_{16 * kMiB, 1};
  const node::RayHost rays_{*this, renderer_, [this](Task work, Task then) {
                              tasks_.push_back(std::move(work));
                              tasks_.push_back(std::move(then));
                            }};
};

void fuzz_ask(Bytes parameters, ByteReader& input) {
  wire::Ask ask;
  for (int count = input.get<std::uint8_t>() % 4; count >= 0; --count) {
    const auto name = input.get<std::uint8_t>();
    ask.extents.push_back(name == 255 ? input.get<ExtentId>() : name >= 128 ? cube_from(name - 128) : name);
  }
  while (!input.done()) {
    const std::size_t at = input.get<std::uint8_t>() % 180;  // The rest is the table.
    parameters.span()[at] = input.get<std::byte>();
  }
  const Result<ops::Leaf> leaf = ops::RenderJob::leaf(parameters.view());
  if (!leaf) return;
  const render::Scene& scene = *leaf->on_rays;
  static Node node;
  if (scene.division().side <= 2 && render::Layer::bytes_for(scene, scene.window()) < 64 * kKiB)
    node.run(leaf->on_rays, ask);
}

struct Folder : ops::RenderJob::Receiver {
  explicit Folder(const render::Scene& scene) : picture(scene) {}
  Result<> admit(std::size_t /*bytes*/) override { return {}; }
  void take(std::size_t cube, Bytes piece) override { std::ignore = picture.add(cube, piece.view()); }

  render::Picture picture;
};

void fuzz_asides(const Bytes& parameters, ByteReader& input) {
  static const auto version = std::make_shared<const ops::OpenVersion>(
      catalog::ScanRecord{kScan, 1, catalog::founded_on({{0, 1}, {1, 2}})});
  const auto scene = ops::RenderJob::leaf(parameters.view())->on_rays;
  const auto job =
      ops::RenderJob::make(version, parameters.view(), scene, std::make_shared<Folder>(*scene), nullptr)
          .value();
  while (!job->plan()) continue;
  while (!input.done()) {
    const auto choice = input.get<std::uint8_t>();
    Bytes aside;
    if (choice % 4 > 0)
      aside.put(ops::Fragment{choice / 4 % 2U, cube_from(choice / 8 % 4), choice / 32 % 2U});
    aside.append(input.take(std::min<std::size_t>(input.get<std::uint8_t>(), input.rest().size())));
    std::ignore = job->merge(choice < 250 ? wire::kAside : 0, aside.view());
  }
}

}  // namespace
}  // namespace microtome

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace microtome;
  static const std::array sound{sound_parameters(0), sound_parameters(1), sound_parameters(2),
                                sound_parameters(3)};
  ByteReader input(std::as_bytes(std::span(data, size)));
  const std::uint32_t kind = input.get<std::uint8_t>();
  kind < 192 ? fuzz_asides(sound[kind % 4], input) : fuzz_ask(Bytes(sound[kind % 4].view()), input);
  return 0;
}
