#include "node/ray_work.h"

#include "node/cube_cast.h"
#include "ops/render.h"
#include "wire/cubes.h"

namespace microtome::node {
namespace {

constexpr std::size_t kMostLooseBytes = 16 * kMiB;  // Of the layers of extents that go in one piece.
constexpr std::size_t kMostUnsentBytes = kMiB;      // With more, no cube begins.
constexpr Duration kRetry = 2ms;                    // Of a lease, or of a read that found no room.

}  // namespace

// A cube, or some of the ask's extents that lie in one.
struct RayWork::Part {
  CubeCast::Order order;
  std::vector<ExtentId> names;
  std::shared_ptr<CubeCast> cast{};
  // The rest is for when it has ended.
  std::unique_ptr<Renderer::Lease> lease{};
  std::vector<Bytes> pieces{};  // The next is at the back.
  std::uint64_t number = 0;     // Of that piece.
  std::size_t sent = 0;         // Of that piece.
  std::uint32_t refusal = 0;    // As in wire::Answer.
  std::uint16_t extents = 0;

  [[nodiscard]] std::size_t bytes() const {
    std::size_t total = 0;
    for (const Bytes& piece : pieces) total += piece.capacity();
    return total;
  }
};

RayWork::RayWork(SessionHost& host, std::shared_ptr<const render::Scene> scene)
    : host_(host), scene_(std::move(scene)), answered_at_(host.now()) {}

RayWork::~RayWork() {
  for (const Part& part : running_) part.cast->abandon();
}

Result<std::shared_ptr<RayWork>> RayWork::list(SessionHost& host, std::shared_ptr<const render::Scene> scene,
                                               const wire::Ask& ask) {
  if (host.ray_host() == nullptr || ask.mode == wire::Ask::Mode::prefetch || !ask.spreading.lenders.empty())
    return fail(Code::invalid, "a 3-D view is cast only by holders, and is not read ahead");
  auto work = std::make_shared<RayWork>(host, scene);
  std::vector<ExtentId> extents;
  for (const ExtentId name : ask.extents) {
    if (!names_cube(name) && scene->grid().holds(name)) {
      extents.push_back(name);
      continue;
    }
    const std::optional<Box> cube = scene->division().cube_named(scene->grid(), name);
    if (!cube) return fail(Code::invalid, "the 3-D view has no cube or extent {}", name);
    if (work->waiting_.size() == wire::kMaxCubes)
      return fail(Code::invalid, "an ask may name {} cubes", wire::kMaxCubes);
    work->waiting_.push_back({{scene, *cube, scene->cells_of(*cube), true}, {name}});
  }
  work->gather(extents);
  return work;
}

// If the extents are all of a cube's that a ray crosses, they make one layer as the cube would. Otherwise
// each of a shaded view's has its own, so any of them can go together.
void RayWork::gather(std::span<const ExtentId> extents) {
  const geometry::Grid& grid = scene_->grid();
  const auto cube_of = [&](ExtentId extent) { return scene_->division().cube_at(grid, grid.cell(extent)); };
  std::map<ExtentId, std::vector<ExtentId>> by_cube;
  for (const ExtentId extent : extents) by_cube[grid.id(cube_of(extent).start)].push_back(extent);
  for (auto& [first, names] : by_cube) {
    const Box cube = cube_of(first);
    const auto cells_of = [&](std::span<const ExtentId> some) {
      render::Cells cells;
      for (const ExtentId extent : some) cells.add(geometry::local_cell(cube, grid.cell(extent)));
      return cells;
    };
    const render::Cells all = scene_->cells_of(cube);
    if (!scene_->shaded() || scene_->in_depth_order(cube, all - cells_of(names)).empty()) {
      waiting_.push_back({{scene_, cube, scene_->shaded() ? all : cells_of(names)}, std::move(names)});
      continue;
    }
    for (std::span rest(names); !rest.empty();) {
      std::size_t count = 0;
      for (std::size_t bytes = 0; count < rest.size() && bytes < kMostLooseBytes; ++count)
        bytes += render::Caster::bytes_for(*scene_, {grid.cell(rest[count]), {1, 1, 1}});
      const std::span some = std::exchange(rest, rest.subspan(count)).first(count);
      waiting_.push_back({{scene_, cube, cells_of(some)}, {some.begin(), some.end()}});
    }
  }
}

void RayWork::start(const Demand& demand, std::function<void()> want_turn) {
  demand_ = demand;
  want_turn_ = std::move(want_turn);
  advance();
}

// One more cube than there are threads keeps them busy while a batch changes hands.
bool RayWork::may_begin() const {
  std::size_t unsent = 0;
  for (const Part& part : ended_) unsent += part.bytes();
  return !waiting_.empty() && running_.size() <= host_.ray_host()->renderer.threads &&
         unsent < kMostUnsentBytes;
}

void RayWork::advance() {
  const RayHost& rays = *host_.ray_host();
  for (const Part& part : running_) {
    if (part.cast->needs_advance()) part.cast->advance();
  }
  while (may_begin()) {
    Part& part = waiting_.front();
    auto lease = rays.renderer.lease(CubeCast::bytes_for(part.order));
    if (!lease) break;
    part.cast = std::make_shared<CubeCast>(rays, part.order, demand_, [this] { on_step(); });
    part.cast->lease = std::move(lease);
    running_.splice(running_.end(), waiting_, waiting_.begin());
    part.cast->advance();
  }
  if (host_.backlog() == 0 || host_.now() - answered_at_ < kUnreadTime) return;
  for (Part& part : ended_) {
    if (!part.pieces.empty()) part = {.names = std::move(part.names), .refusal = wire::Answer::kLate};
  }
}

void RayWork::on_step() {
  bool stalled = false;
  for (auto part = running_.begin(); part != running_.end();) {
    stalled |= part->cast->needs_advance();
    part->cast->outcome() != nullptr ? collect(part++) : void(++part);
  }
  got_further_ |= !stalled;
  if (!stalled) advance();
  if (has_answer() || due_at()) want_turn_();
}

// Extents that the node lacks are declined, and the others that were with them begin again.
void RayWork::collect(std::list<Part>::iterator part) {
  const std::shared_ptr<CubeCast> cast = std::move(part->cast);
  cast->abandon();
  CubeCast::Outcome& outcome = *cast->outcome();
  part->pieces = std::move(outcome.pieces);
  part->extents = outcome.extents;
  part->lease = std::move(cast->lease);
  part->lease->resize(part->bytes());
  if (part->pieces.empty())
    part->refusal = outcome.lacked.empty() ? wire::Answer::kLate : wire::Answer::kMissing;
  if (!outcome.lacked.empty() && !part->order.whole) {
    const auto held = std::ranges::partition(part->names, [&](ExtentId extent) {
      return outcome.lacked.has(geometry::local_cell(part->order.cube, scene_->grid().cell(extent)));
    });
    gather(held);
    part->names.erase(held.begin(), held.end());
  }
  ended_.splice(ended_.end(), running_, part);
}

bool RayWork::has_answer() const {
  return !ended_.empty() || (got_further_ && host_.now() - answered_at_ >= kPulse);
}

std::size_t RayWork::answer(std::size_t room, Bytes& out) {
  got_further_ = false;
  answered_at_ = host_.now();
  if (ended_.empty()) out.put(wire::Answer{wire::kAside, 0});
  std::size_t answered = 0;
  for (const std::size_t end = out.size() + room; !ended_.empty() && out.size() < end;) {
    Part& part = ended_.front();
    if (!part.pieces.empty()) {
      if (part.sent == 0) part.number = host_.ray_host()->renderer.number_piece();
      const ByteView rest = part.pieces.back().view().subspan(part.sent);
      const ByteView bytes = rest.first(std::min(rest.size(), end - out.size()));
      const bool last = bytes.size() == rest.size();
      out.put(wire::Answer{wire::kAside, static_cast<std::uint32_t>(sizeof(ops::Fragment) + bytes.size())});
      out.put(ops::Fragment{part.number, cube_from(scene_->grid().id(part.order.cube.start)), last});
      out.append(bytes);
      part.sent = last ? 0 : part.sent + bytes.size();
      if (last) part.pieces.pop_back();
      continue;
    }
    for (const ExtentId name : part.names) {
      const bool has_head = names_cube(name) && part.refusal == 0;
      out.put(wire::Answer{name, has_head ? std::uint32_t{sizeof(wire::PieceHead)} : part.refusal});
      if (has_head) out.put(wire::PieceHead{part.extents, 1, part.extents});
    }
    answered += part.names.size();
    ended_.pop_front();
  }
  advance();
  return answered;
}

std::optional<Time> RayWork::due_at() const {
  const auto stalled = [](const Part& part) { return part.cast->needs_advance(); };
  if (may_begin() || std::ranges::any_of(running_, stalled)) return host_.now() + kRetry;
  const auto holds_memory = [](const Part& part) { return !part.pieces.empty(); };
  if (host_.backlog() > 0 && std::ranges::any_of(ended_, holds_memory)) return answered_at_ + kUnreadTime;
  return std::nullopt;
}

}  // namespace microtome::node
