// Nodes that cast a real scan's rays, and a client that runs real jobs on them, in one thread on a simulated
// clock. Messages, reads and the renderer's steps take random times.
#pragma once

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "flow/gather.h"
#include "node/renderer.h"
#include "node/tile_session.h"
#include "ops/render.h"
#include "render/scene_code.h"
#include "render/stage.h"

namespace microtome::flow {

class RenderSite : public Port {
 public:
  class Node;

  // What became of one job.
  struct Drawing : ops::RenderJob::Receiver, ops::ImageListener {
    explicit Drawing(const render::Scene& made) : scene(std::make_shared<const render::Scene>(made)) {}

    Result<> admit(std::size_t /*bytes*/) override { return {}; }
    void take(std::size_t cube, Bytes piece) override {
      EXPECT_TRUE(picture.add(cube, piece.view()));
      longest_piece = std::max(longest_piece, piece.size());
    }
    [[nodiscard]] bool has_enough() const override { return picture.whole(); }
    std::optional<SliceRequest> on_begin(const SliceRequest& /*request*/) override { return {}; }
    void on_stuck() override {}
    void on_end(Result<Slice> slice) override { outcome = std::move(slice); }

    std::shared_ptr<const render::Scene> scene;
    render::Picture picture{*scene};
    std::optional<Result<Slice>> outcome;
    std::size_t longest_piece = 0;
    JobId job = 0;
  };

  RenderSite(std::uint64_t seed, render::Stage& scan, const catalog::Layout& layout);
  ~RenderSite() override;

  std::shared_ptr<Drawing> start(const RenderRequest& request);
  void run_for(Duration span);
  // Runs until the job has ended, for a minute at most.
  std::shared_ptr<Drawing> draw(const RenderRequest& request);
  // Of all nodes.
  [[nodiscard]] std::size_t taken() const;
  void expect_nothing_held();

  Bytes& outbox(NodeId node) override;
  void redial(NodeId node, Dial purpose) override;
  void hang_up(NodeId /*node*/) override {}

  render::Stage& stage;
  ops::Version version;
  std::mt19937_64 random;
  Time now = Time(1h);
  std::vector<std::unique_ptr<Node>> nodes;
  Gather gather{*this, {}};

 private:
  void pump();

  std::multimap<Time, Task> events_;
};

class RenderSite::Node : node::SessionHost, node::Extents {
 public:
  Node(RenderSite& site, NodeId id) : site_(site), id_(id) {}

  void receive(ByteView frames) {
    at(inbound_at_ = std::max(inbound_at_, site_.now + jitter()), [this, bytes = Bytes(frames)] {
      each_frame(bytes.view(), [&](wire::Kind kind, ByteView body) {
        const auto number = ByteReader(body).get<std::uint32_t>();
        if (kind == wire::Kind::ping) return send(wire::Pong{number, revision}.frame().view());
        if (revision == wire::kRevision) return MT_CHECK(session_->on_frame(kind, body));
        Bytes refusal;
        wire::Failure{number, {Code::unavailable, "upgrade the nodes"}}.append_to(refusal);
        if (kind == wire::Kind::ask) send(refusal.view());
      });
    });
  }
  void take_turn() { session_->take_turn(); }

  node::Renderer renderer{16 * kMiB, 1};
  Bytes outbox;
  bool frozen = false;  // For good.
  bool dead = false;
  bool stalled = false;  // Its client takes nothing.
  int full_one_in = 0;   // Of the look-ups, which then find no room in the cache.
  std::function<bool(ExtentId)> has_lost;
  Duration step_time{};  // Of the renderer's threads.
  wire::Revision revision = wire::kRevision;
  std::ptrdiff_t pins = 0;
  std::size_t taken = 0;  // Extents, from the cache or past it.

 private:
  static void each_frame(ByteView bytes, const std::function<void(wire::Kind, ByteView)>& visit) {
    for (ByteReader in(bytes); !in.done();) {
      const auto header = in.get<std::uint32_t>();
      visit(static_cast<wire::Kind>(header >> 24), in.take(header & 0xFFFFFF));
    }
  }
  Duration jitter() { return 50us + (site_.random() % 300 * 1us); }
  void at(Time time, Task task) {
    site_.events_.emplace(time, [this, task = std::move(task)]() mutable {
      if (!frozen && !dead) task();
    });
  }

  void send(ByteView frames) override {
    at(outbound_at_ = std::max(outbound_at_, site_.now + jitter()), [this, bytes = Bytes(frames)] {
      site_.gather.on_heard(id_, site_.now);
      each_frame(bytes.view(), [&](wire::Kind kind, ByteView body) {
        EXPECT_LE(body.size(), 512 * kKiB);
        EXPECT_TRUE(site_.gather.on_frame(id_, kind, body, site_.now));
      });
      site_.pump();
    });
  }
  [[nodiscard]] std::size_t backlog() const override { return stalled ? 1 : 0; }
  void schedule_turn(Duration delay) override {
    at(site_.now + delay, [this, turn = ++turns_] {
      if (turn == turns_) take_turn();
    });
  }
  [[nodiscard]] Time now() const override { return site_.now; }
  [[nodiscard]] double load() const override { return 0; }
  [[nodiscard]] const node::RayHost* ray_host() const override { return &rays_; }

  [[nodiscard]] bool has(ExtentId extent) const {
    return site_.version->placement->holders(extent).contains(id_) && !(has_lost && has_lost(extent));
  }
  void get(const node::Demand& demand, std::span<const ExtentId> extents,
           std::vector<geometry::ExtentView>& cached) override {
    EXPECT_TRUE(demand.bulk);
    for (const ExtentId extent : extents) {
      using Kind = node::Arrival::Kind;
      const bool full = full_one_in > 0 && site_.random() % full_one_in == 0;
      const Kind kind = full ? Kind::retry : has(extent) ? Kind::ready : Kind::missing;
      const geometry::ExtentView view{extent, kind == Kind::ready ? site_.stage.extent(extent) : nullptr};
      pins += kind == Kind::ready ? 1 : 0;
      ++taken;
      if (kind == Kind::ready && site_.random() % 2 == 0) {
        cached.push_back(view);
        continue;
      }
      at(site_.now + jitter(), [=, this] {
        if (const auto waiter = demand.waiter.lock()) return waiter->arrive({demand.task, kind, view});
        pins -= kind == Kind::ready ? 1 : 0;
      });
    }
  }
  void get_stored(const node::Demand& demand, std::span<const ExtentId> extents) override {
    taken += extents.size();
    for (const ExtentId extent : extents) {
      at(site_.now + jitter(), [=, this] {
        const auto kind = has(extent) ? node::Arrival::Kind::ready : node::Arrival::Kind::missing;
        if (const auto waiter = demand.waiter.lock())
          waiter->arrive({demand.task, kind, {extent}, true, site_.stage.blob(extent).view()});
      });
    }
  }
  void unpin(std::span<const geometry::ExtentView> extents) override { pins -= std::ssize(extents); }
  void prefetch(const node::Demand& /*demand*/, std::span<const ExtentId> /*extents*/) override {}

  RenderSite& site_;
  const NodeId id_;
  Time inbound_at_;
  Time outbound_at_;
  Time cast_at_;
  std::uint64_t turns_ = 0;
  const node::RayHost rays_{*this, renderer, [this](Task work, Task then) {
                              cast_at_ = std::max(cast_at_, site_.now) + step_time + jitter();
                              at(cast_at_, [work = std::move(work), then = std::move(then)]() mutable {
                                work();
                                then();
                              });
                            }};
  const std::shared_ptr<node::TileSession> session_ =
      std::make_shared<node::TileSession>(static_cast<SessionHost&>(*this), wire::Principal{},
                                          static_cast<Extents&>(*this), ops::all_operations());
};

inline RenderSite::RenderSite(std::uint64_t seed, render::Stage& scan, const catalog::Layout& layout)
    : stage(scan), random(seed) {
  const geometry::Shape& shape = stage.shape;
  version = std::make_shared<const ops::OpenVersion>(catalog::ScanRecord{
      .info = {.name = "a", .volume = {.dims = shape.dims, .type = shape.type}, .levels = shape.levels},
      .nonce = seed,
      .layout = layout});
  for (const NodeId id : layout.nodes()) nodes.push_back(std::make_unique<Node>(*this, id));
  gather.set_members(layout.nodes());
}

inline RenderSite::~RenderSite() { events_.clear(); }

inline std::shared_ptr<RenderSite::Drawing> RenderSite::start(const RenderRequest& request) {
  const auto drawing = std::make_shared<Drawing>(render::Scene::make(stage.shape, request).value());
  auto job = ops::RenderJob::make(version, render::encode_scene(stage.shape, request).view(), drawing->scene,
                                  drawing, drawing)
                 .value();
  job->deadline = {now};
  drawing->job = gather.start(std::move(job));
  pump();
  return drawing;
}

inline void RenderSite::run_for(Duration span) {
  for (const Time end = now + span; now < end; pump()) {
    const Time tick = std::min(end, now + Gather::kTick);
    while (!events_.empty() && events_.begin()->first <= tick) {
      auto event = events_.extract(events_.begin());
      now = std::max(now, event.key());
      event.mapped()();
    }
    now = tick;
  }
}

inline std::shared_ptr<RenderSite::Drawing> RenderSite::draw(const RenderRequest& request) {
  const auto drawing = start(request);
  for (const Time end = now + 60s; !drawing->outcome && now < end;) run_for(Gather::kTick);
  return drawing;
}

inline std::size_t RenderSite::taken() const {
  std::size_t count = 0;
  for (const auto& node : nodes) count += node->taken;
  return count;
}

inline void RenderSite::expect_nothing_held() {
  run_for(1s);
  for (const auto& node : nodes) {
    if (node->dead || node->frozen) continue;
    EXPECT_EQ(node->pins, 0);
    EXPECT_EQ(node->renderer.leased(), 0);
    EXPECT_EQ(node->renderer.casts, 0);
  }
}

inline Bytes& RenderSite::outbox(NodeId node) { return nodes[node]->outbox; }

inline void RenderSite::redial(NodeId node, Dial /*purpose*/) {
  outbox(node).append(wire::number_frame(wire::Kind::ping).view());
}

inline void RenderSite::pump() {
  gather.pump(now);
  for (NodeId id = 0; id < nodes.size(); ++id) {
    const Bytes frames = std::exchange(outbox(id), {});
    if (frames.empty()) continue;
    nodes[id]->receive(frames.view());
    if (nodes[id]->dead)
      events_.emplace(now + 1ms, [this, id] { gather.on_lost(id, {Code::unavailable, "refused"}, now); });
  }
}

}  // namespace microtome::flow
