// A crowd on one plane, or a surge, at full size: the production Gather of each viewer and the production
// placement on 240 nodes, which are plain queues. A tenth of the 400 viewers meet nodes of a tenth of the
// speed.
#include <gtest/gtest.h>

#include <random>

#include "catalog/fill.h"
#include "flow/gather.h"

namespace microtome::flow {
namespace {

using wire::Kind;

constexpr NodeId kNodes = 240;
constexpr std::size_t kViewers = 40;
constexpr Duration kFrame = 66'667us;
constexpr std::size_t kCrowd = 30;

// The extents of one oblique slice of a scan, and their holders.
struct View {
  View(VersionId version, double depth) {
    static const catalog::Layout layout = [] {
      std::vector<catalog::Layout::Member> members;
      for (NodeId node = 0; node < kNodes; ++node) members.push_back({node, 1 + (node / 20)});
      return catalog::founded_on(members);
    }();
    const geometry::Shape shape{.dims = {2800, 2800, 720}, .levels = 1};
    const geometry::Grid grid = geometry::grid_of(shape, 0);
    const auto layer = [&](std::uint32_t steps) {
      return static_cast<std::uint32_t>(depth + (0.12 * steps));
    };
    for (std::uint32_t y = 0; y < 72; ++y) {
      for (std::uint32_t x = 0; x < 90; ++x) {
        for (std::uint32_t z = layer(x + y); z <= layer(x + y + 2); ++z)
          extents.push_back(grid.id({x, y, z}));
      }
    }
    const catalog::Placement placement(layout, version, shape);
    placement.route(extents, 0,
                    [&](Holders holders, std::uint32_t unit) { routes.push_back({holders, unit}); });
    nodes = placement.nodes();
  }

  std::vector<ExtentId> extents;
  std::vector<Route> routes;
  std::vector<NodeId> nodes;
};

class Slice : public Job {
 public:
  Slice(const View& view, std::function<void(bool whole)> done) : view_(view), done_(std::move(done)) {
    answer_cost = 1280;
    memory_bytes = 10 * kMiB;
  }
  std::vector<ExtentId> split() override { return view_.extents; }
  [[nodiscard]] std::vector<Route> route(std::span<const ExtentId> extents) const override {
    return extents.empty() ? std::vector<Route>() : view_.routes;
  }
  [[nodiscard]] std::span<const NodeId> nodes() const override { return view_.nodes; }
  Result<> merge(ExtentId /*extent*/, ByteView /*answer*/) override { return {}; }
  void finish(Result<> outcome) override {
    EXPECT_TRUE(outcome || outcome.error().code == Code::superseded) << outcome.error().message;
    done_(outcome.has_value());
  }
  std::vector<ExtentId> begin(std::span<const ExtentId> /*listed*/) override {
    *begun = true;
    return {};
  }

  const std::shared_ptr<bool> begun = std::make_shared<bool>();

 private:
  const View& view_;
  std::function<void(bool)> done_;
};

struct Viewer : Port {
  explicit Viewer(std::uint64_t seed) : gather(*this, {.seed = mix64(seed)}) {}
  Bytes& outbox(NodeId node) override { return unsent[node]; }
  void redial(NodeId /*node*/, Dial /*purpose*/) override {}

  Gather gather;
  std::map<NodeId, Bytes> unsent;
  JobId newest = 0;
  std::shared_ptr<bool> newest_begun;
};

// What runs out first. A node reports the load of its thread, and knows nothing of its link's.
enum class Limit : std::uint8_t { thread, link };

class Site {
 public:
  // With no crowd, the nodes are busy for `usual_load` of the time on average.
  Site(std::uint64_t seed, Limit limit, double usual_load)
      : seed_(seed), limit_(limit), shared_(mix64(seed), 3), nodes_(kNodes) {
    set_viewers(kViewers);
    extent_time_ = std::chrono::duration_cast<Duration>(kFrame * usual_load * kNodes / kViewers /
                                                        static_cast<double>(shared_.extents.size()));
  }

  // Only so many ask from now on.
  void set_viewers(std::size_t count) {
    asking_ = count;
    for (std::size_t k = viewers_.size(); k < count; ++k) {
      viewers_.emplace_back((seed_ * kViewers) + k);
      views_.emplace_back(mix64(mix64(seed_) + k), 0.1 * static_cast<double>(k % kViewers));
    }
  }

  bool supersedes = false;
  int finished = 0;
  std::map<const Viewer*, int> delivered;  // Within 300 ms.

  // Of the slices that are asked for in the span, while `crowd` viewers share a plane. One that is unfinished
  // at the end counts with its wait so far.
  Duration p99(Duration span, std::size_t crowd) {
    const std::size_t first = waits_.size();
    for (const Time end = now_ + span; now_ < end;) {
      now_ += 1ms;
      for (NodeId id = 0; id < kNodes; ++id) serve(id);
      for (std::size_t k = 0; k < viewers_.size(); ++k) {
        const Duration phase = (now_.time_since_epoch() + (kFrame * k / asking_)) % kFrame;
        if (phase < 1ms && k < asking_) ask(viewers_[k], k < crowd ? shared_ : views_[k]);
        pump(viewers_[k]);
      }
    }
    std::vector<Duration> all;
    for (const auto& [start, end] : std::span(waits_).subspan(first))
      all.push_back(end.value_or(now_) - start);
    std::ranges::sort(all);
    return all[all.size() * 99 / 100];
  }

 private:
  struct Waiting {
    Viewer* viewer;
    wire::Ask ask;
    Time came;
  };
  struct Node {
    std::deque<Waiting> queue;
    Duration spare{};  // Of its time, towards the first in the queue.
    double load = 0;
  };

  void ask(Viewer& viewer, const View& view) {
    auto slice = std::make_unique<Slice>(view, [this, &viewer, at = waits_.size()](bool whole) {
      if (!whole) return;
      ++finished;
      waits_[at].second = now_;
      if (now_ - waits_[at].first < 300ms) ++delivered[&viewer];
    });
    slice->deadline = {now_};
    waits_.emplace_back(now_, std::nullopt);
    if (supersedes && viewer.newest_begun && !*viewer.newest_begun)
      viewer.gather.cancel(viewer.newest, {Code::superseded, ""});
    viewer.newest_begun = slice->begun;
    viewer.newest = viewer.gather.start(std::move(slice));
  }

  void pump(Viewer& viewer) {
    viewer.gather.pump(now_);
    for (const auto& [id, frames] : std::exchange(viewer.unsent, {})) {
      for (ByteReader in(frames.view()); !in.rest().empty();) {
        const auto header = in.get<std::uint32_t>();
        receive(viewer, id, static_cast<Kind>(header >> 24), in.take(header & 0xFFFFFF));
      }
    }
  }

  void receive(Viewer& viewer, NodeId id, Kind kind, ByteView body) {
    if (kind == Kind::ping) return send(viewer, id, Kind::pong, body);
    std::deque<Waiting>& queue = nodes_[id].queue;
    if (kind == Kind::ask) return queue.push_back({&viewer, wire::Ask::parse(body).value(), now_});
    const auto cancelled = std::ranges::find_if(queue, [&](const Waiting& each) {
      return each.viewer == &viewer && each.ask.id == ByteReader(body).get<std::uint32_t>();
    });
    if (cancelled == queue.end() || limit_ == Limit::link) return;  // What has been written still goes.
    cancelled->ask.extents.clear();
    answer(id, *cancelled);
    queue.erase(cancelled);
  }

  void serve(NodeId id) {
    Node& node = nodes_[id];
    node.spare += 1ms;
    for (; !node.queue.empty(); node.queue.pop_front()) {
      const Duration needed = extent_time_ * std::ssize(node.queue.front().ask.extents);
      if (needed > node.spare) break;
      node.spare -= needed;
      answer(id, node.queue.front());
    }
    const Duration idle = node.queue.empty() ? std::exchange(node.spare, {}) : Duration();
    node.load += (std::max(0.0, 1 - to_ms(idle)) - node.load) / 50;
  }

  void answer(NodeId id, const Waiting& waiting) {
    const bool seen = limit_ == Limit::thread;
    const Duration held = seen ? now_ - waiting.came : 0s;
    const Duration work = std::min(held, extent_time_ * std::ssize(waiting.ask.extents));
    Bytes body;
    body.put(wire::Answers{.ask = waiting.ask.id,
                           .last = 1,
                           .busy_percent = static_cast<std::uint16_t>(nodes_[id].load * (seen ? 100 : 25)),
                           .held_us = static_cast<std::uint32_t>(held / 1us),
                           .queued_us = static_cast<std::uint32_t>((held - work) / 1us)});
    for (const ExtentId extent : waiting.ask.extents) body.put(wire::Answer{extent, 0});
    send(*waiting.viewer, id, Kind::answers, body.view());
  }

  void send(Viewer& viewer, NodeId id, Kind kind, ByteView body) {
    viewer.gather.on_heard(id, now_);
    EXPECT_TRUE(viewer.gather.on_frame(id, kind, body, now_));
  }

  const std::uint64_t seed_;
  const Limit limit_;
  std::size_t asking_ = 0;
  const View shared_;
  std::deque<View> views_;
  std::vector<std::pair<Time, std::optional<Time>>> waits_;
  std::deque<Viewer> viewers_;
  std::vector<Node> nodes_;
  Duration extent_time_{};
  Time now_ = Time(1h);
};

// Without steering, the nodes that hold most of the plane fall further and further behind.
TEST(Crowd, OnOnePlaneIsSteeredOffItsBusiestNodes) {
  Site site(1, Limit::thread, 0.3);
  EXPECT_LT(to_ms(site.p99(500ms, 0)), 200);
  EXPECT_LT(to_ms(site.p99(2s, kCrowd)), 200);
}

// The viewers ask for twice what the nodes could cut if none of them were ever idle.
TEST(Surge, IsSharedOutAndLeavesNothingBehind) {
  Site site(1, Limit::thread, 0.4);
  site.supersedes = true;
  EXPECT_LT(to_ms(site.p99(500ms, 0)), 200);
  site.set_viewers(5 * kViewers);
  site.p99(1s, 0);
  site.delivered.clear();
  site.p99(2s, 0);
  const double most = 2 * 15 * kViewers / 0.4;
  double total = 0;
  for (const auto& [viewer, count] : site.delivered) total += count;
  EXPECT_GT(total, 0.6 * most);
  ASSERT_EQ(site.delivered.size(), 5 * kViewers);
  for (const auto& [viewer, count] : site.delivered) EXPECT_GT(count, total / (5 * kViewers) / 2);
  site.set_viewers(kViewers);
  site.p99(1500ms, 0);
  EXPECT_LT(to_ms(site.p99(1s, 0)), 200);
}

// Nobody supersedes, so a second at twice the nodes' limit leaves a second of work. Pacing must not slow
// that.
TEST(Surge, ItsBacklogKeepsTheNodesBusy) {
  Site site(1, Limit::thread, 0.4);
  site.set_viewers(5 * kViewers);
  site.p99(1s, 0);
  site.set_viewers(kViewers);
  site.finished = 0;
  site.p99(1s, 0);
  EXPECT_GT(site.finished, 0.75 * 15 * kViewers / 0.4);
}

}  // namespace
}  // namespace microtome::flow
