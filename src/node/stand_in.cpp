#include "node/stand_in.h"

#include "base/metrics.h"

namespace microtome::node {
namespace {

constexpr std::size_t kCacheShare = 8;  // The copies take at most one part in so many of the cache's size.

struct Meters {
  metrics::Number& answered =
      metrics::number("stand_in_asks_total", "Asks answered from a copy, in the place of slow holders.");
  metrics::Number& declined =
      metrics::number("stand_in_declines_total", "Such asks that were declined for want of a copy.");
  metrics::Number& bytes = metrics::number("stand_in_bytes", "Memory that those copies may be using.");
};

Meters& meters() {
  static Meters all;
  return all;
}

}  // namespace

StandIn::StandIn(ExtentCache& cache, Neighbours neighbours)
    : neighbours_(std::move(neighbours)),
      copies_(cache.bytes() / kCacheShare, [&cache](VersionId version, VoxelType type, ExtentId extent) {
        return cache.forget(version, type, extent);
      }) {
  meters();
}

StandIn::~StandIn() {
  if (engine_) engine_->stop();
}

bool StandIn::has(const CubeCopies::Wish& wish) {
  const bool found = copies_.has(wish, Clock::now());
  ++(found ? meters().answered : meters().declined);
  const std::scoped_lock lock(mutex_);
  if (!engine_)
    engine_ = ops::Engine::start(neighbours_.credentials, {.window_bytes = CubeCopies::kWindowBytes}).value_or(nullptr);
  if (engine_ && !std::exchange(awake_, true)) engine_->loop().post([this] { upkeep(); });
  return found;
}

void StandIn::read(const CubeExtents& cube, store::Reads reads, wire::Loop& loop) {
  loop.post([this, cube, reads = std::move(reads)] {
    std::vector<std::shared_ptr<const Bytes>> blobs;
    std::vector<store::Found> found;
    for (const ExtentId extent : reads.extents) {
      const auto& blob = blobs.emplace_back(copies_.blob(reads.version, cube, extent));
      found.push_back({extent, blob ? store::Outcome::ok : store::Outcome::late, blob ? blob->view() : ByteView()});
    }
    reads.done(found);
  });
}

// A client names the holders, so a job for a node that is no member fails at once.
void StandIn::upkeep() {
  for (std::unique_ptr<flow::Job>& job : copies_.upkeep(Clock::now())) {
    const catalog::Roster roster = neighbours_.roster();
    const auto is_member = [&](NodeId node) { return std::ranges::count(roster, node, &catalog::NodeAddress::id) > 0; };
    if (!std::ranges::all_of(job->nodes(), is_member)) {
      job->finish(fail(Code::invalid, "a holder is no member"));
      continue;
    }
    engine_->set_roster(roster);
    engine_->loop().post([this, job = std::move(job)]() mutable { engine_->run(std::move(job)); });
  }
  meters().bytes = static_cast<std::int64_t>(copies_.bytes());
  if (!timer_) timer_.emplace(engine_->loop(), [this] { upkeep(); });
  const std::scoped_lock lock(mutex_);
  awake_ = !copies_.idle();
  if (awake_) timer_->after(CubeCopies::kUpkeepInterval);
}

}  // namespace microtome::node
