#include "flow/sim_site.h"

#include <numeric>

#include "base/cube_name.h"
#include "catalog/fill.h"
#include "client/motion.h"
#include "flow/lag.h"
#include "geometry/piece.h"
#include "node/popularity.h"
#include "node/tile_session.h"
#include "ops/lattice.h"
#include "ops/loan.h"

namespace microtome::flow {
namespace {

using wire::Kind;

// As measured for peak slices of the phantom, with TLS.
constexpr double kCutNsPerPixel = 5.5;
constexpr double kWireBytesPerPixel = 0.87;
constexpr double kPieceCost = 0.65;      // Of cutting the same pixels as tiles.
constexpr Duration kReceiveTime = 20us;  // For each message, on a node.
constexpr Duration kSendTime = 30us;
constexpr Duration kCodingTime = 25us;  // To code or decode a blob.
constexpr std::size_t kBlobBytes = 30'000;
constexpr Duration kDiskLatency = 200us;
constexpr std::size_t kSocketBytes = 512 * kKiB;

// The parameters of a slice.
struct Tile {
  std::uint32_t pixels = 0;
  std::uint32_t cut_ns = 0;
  std::uint64_t line = 0;  // Of the trace. A node finds the slice's cubes by it.
};

Duration time_for(std::size_t amount, double per_s) {
  return static_cast<std::int64_t>(1e9 * static_cast<double>(amount) / per_s) * 1ns;
}

template <class Visit>
void each_frame(ByteView bytes, Visit visit) {
  for (ByteReader in(bytes); !in.done();) {
    const auto header = in.get<std::uint32_t>();
    visit(static_cast<Kind>(header >> 24), in.take(header & 0xFFFFFF));
  }
}

// An extent's voxels are its version's id, as a disk or a loan gave it.
std::uint32_t mark_of(const geometry::ExtentView& extent) {
  return (ByteReader({extent.voxels, sizeof(VersionId)}).get<VersionId>() >> 32) + extent.id;
}

}  // namespace

// A piece lists the marks of its extents. A slice that has ended has no extents left.
class SimSite::PieceLeaf : public ops::CubeLeaf {
 public:
  using Charge = std::function<geometry::Work(std::size_t extents)>;

  PieceLeaf(std::shared_ptr<const Cubes> cubes, Charge charge)
      : cubes_(std::move(cubes)), charge_(std::move(charge)) {}

  [[nodiscard]] Result<std::vector<ExtentId>> extents_of(ExtentId cube) const override {
    return cubes_ ? cubes_->at(named_.emplace_back(cube)) : std::vector<ExtentId>();
  }
  [[nodiscard]] ExtentId cube_of(ExtentId extent) const override {
    return *std::ranges::find_if(
        named_, [&](ExtentId cube) { return std::ranges::binary_search(cubes_->at(cube), extent); });
  }
  Result<geometry::Work> cut(ExtentId /*cube*/, std::span<const geometry::ExtentView> extents,
                             std::span<const ExtentId> /*all*/, Bytes& out) const override {
    for (const geometry::ExtentView& extent : extents) out.put(std::array{extent.id, mark_of(extent)});
    return charge_(extents.size());
  }

 private:
  const std::shared_ptr<const Cubes> cubes_;
  const Charge charge_;
  mutable std::vector<ExtentId> named_;
};

// A node's network thread. It reads its sockets between turns.
struct SimSite::Thread {
  std::deque<Step> inbox;
  std::deque<Step> turns;
  Time clock;  // Runs ahead of the site's during a step.
  bool scheduled = false;
  double load = 0;
  Pauses pauses;
};

// A Gather with its connections: a viewer's, or that of a node's loans.
struct SimSite::Caller : Port {
  Caller(SimSite& owner, double rate, const Node* home)
      : site(owner),
        gather(*this, {.seed = owner.random_.next()}),
        bytes_per_s(rate),
        node(home),
        outboxes(owner.options_.nodes),
        connections(owner.options_.nodes) {
    gather.set_members(site.members());
  }

  Bytes& outbox(NodeId id) override {
    if (outboxes[id].empty()) unflushed.push_back(id);
    return outboxes[id];
  }
  void redial(NodeId /*id*/, Dial /*purpose*/) override {}
  void hang_up(NodeId id) override {
    outboxes[id].clear();
    connections[id] = nullptr;
  }
  [[nodiscard]] bool runs() const;
  void pump();

  SimSite& site;
  Gather gather;
  const std::shared_ptr<Pacer> pacer = std::make_shared<Pacer>();
  const double bytes_per_s;
  const Node* const node;
  SimQueue inbound;  // Its link and its thread, as one.
  std::vector<Bytes> outboxes;
  std::vector<NodeId> unflushed;
  std::vector<Connection*> connections;
  std::map<NodeId, Time> path_awake_at;
  bool ticking = false;
};

struct SimSite::Node : node::Extents {
  using Outcome = node::Arrival::Kind;
  struct Cached {
    VersionId content = 0;
    std::uint32_t weight = 1;
    std::vector<bool> resident;
    boost::unordered_flat_map<ExtentId, std::vector<std::pair<Thread*, node::Demand>>> loading;
  };

  Node(SimSite& owner, NodeId own_id)
      : site(owner),
        id(own_id),
        threads(owner.options_.threads),
        loans(owner, owner.options_.node_bytes_per_s, this) {
    const SimHost host = site.draw_host(SimHost::kOfNodes);
    for (Thread& thread : threads) thread.pauses = {site.hosts_.next(), kStart, host};
    outbound.pauses = loans.inbound.pauses = threads.front().pauses;  // One core also serves the link.
  }

  SimQueue& link() const {
    return site.nodes_[id % (site.options_.nodes / std::max<NodeId>(site.options_.nodes_per_tunnel, 1))]
        ->outbound;
  }

  void post(Thread& thread, std::deque<Step> Thread::* queue, Step step) {
    if (stopped) return;
    (thread.*queue).push_back(std::move(step));
    if (!std::exchange(thread.scheduled, true)) site.at(thread.clock, [this, &thread] { work(thread); });
  }
  void work(Thread& thread) {
    if (stopped) return;
    if (const Time woken_at = thread.pauses.finish(site.now_, 0s); woken_at > site.now_)
      return site.at(woken_at, [this, &thread] { work(thread); });
    const Duration idle = site.now_ - std::exchange(thread.clock, site.now_);
    running = this;
    current = &thread;
    for (; !thread.inbox.empty(); thread.inbox.pop_front()) thread.inbox.front()();
    if (!thread.turns.empty()) {
      thread.turns.front()();
      thread.turns.pop_front();
    }
    site.totals.cpu += thread.clock - site.now_;
    thread.clock = thread.pauses.finish(site.now_, thread.clock - site.now_);
    const Duration busy = thread.clock - site.now_;
    thread.load = ((thread.load * 60) + to_ms(busy)) / (60 + to_ms(busy + idle));
    thread.scheduled = !thread.inbox.empty() || !thread.turns.empty();
    if (thread.scheduled) site.at(thread.clock, [this, &thread] { work(thread); });
  }

  std::uint32_t count_ask(const node::Demand& demand, std::span<const ExtentId> extents, Time now) override {
    if (const auto next = rounds.next(members, id, site.now_); next && site.options_.nodes_connected) {
      loans.gather.greet(*next, site.now_);
      loans.pump();
    }
    return popularity.count(demand.version, extents, demand.client, now, demand.lenders != nullptr);
  }
  void get(const node::Demand& demand, std::span<const ExtentId> extents,
           std::vector<geometry::ExtentView>& found) override {
    site.totals.dealt += demand.lenders ? extents.size() : 0;
    look_up(demand, extents, &found);
  }
  void prefetch(const node::Demand& demand, std::span<const ExtentId> extents) override {
    look_up(demand, extents, nullptr);
  }
  void unpin(std::span<const geometry::ExtentView> /*extents*/) override {}
  void get_stored(const node::Demand& /*demand*/, std::span<const ExtentId> /*extents*/) override {}

  static geometry::ExtentView view_of(const Cached& cached, ExtentId extent) {
    return {extent, reinterpret_cast<const std::byte*>(&cached.content)};
  }

  void look_up(const node::Demand& demand, std::span<const ExtentId> extents,
               std::vector<geometry::ExtentView>* found) {
    Cached& cached = cache[demand.version];
    const ops::OpenVersion& version = *site.versions_.at(demand.version);
    if (cached.resident.empty()) {
      cached.weight = site.weight_of(version);
      cached.resident.resize(geometry::extent_count(version.record.shape()));
    }
    ops::Lenders lenders;
    for (const ExtentId extent : extents) {
      if (cached.resident[extent]) {
        if (found != nullptr) found->push_back(view_of(cached, extent));
        continue;
      }
      const auto [load, added] = cached.loading.try_emplace(extent);
      if (found != nullptr) load->second.emplace_back(current, demand);
      if (!added) continue;
      if (version.placement->holders(extent).contains(id)) {
        site.totals.disk_reads += cached.weight;
        const Duration reading = time_for(cached.weight * kBlobBytes, site.options_.disk_bytes_per_s);
        const Time read_at = disks.at(mix64(extent + id) % disks.size()).take(current->clock, reading);
        end_load(read_at + kDiskLatency, *current, cached, extent, demand.version);
      } else if (demand.may_borrow) {
        lenders.of.emplace(extent, demand.lenders->of.at(extent).from(id, members, extent));
      } else {
        site.totals.declined += found != nullptr ? 1 : 0;
        end_load(current->clock, *current, cached, extent, std::nullopt);
      }
    }
    if (!lenders.of.empty()) borrow(demand, cached, std::move(lenders));
  }

  void borrow(const node::Demand& demand, Cached& cached, ops::Lenders lenders) {
    lenders.scan = demand.lenders->scan;
    lenders.nonce = demand.lenders->nonce;
    auto job = std::make_unique<ops::LoanJob>(
        ops::LoanJob::Terms{demand.version}, std::move(lenders),
        [this, &cached, &thread = *current](ExtentId extent, ByteView blob) {
          if (blob.empty()) return end_load(site.now_, thread, cached, extent, std::nullopt);
          ++borrowed;
          site.totals.borrowed += cached.weight;
          end_load(site.now_, thread, cached, extent, ByteReader(blob).get<VersionId>());
        });
    job->deadline = {site.now_};
    loans.gather.start(std::move(job));
    loans.pump();
  }

  void end_load(Time time, Thread& thread, Cached& cached, ExtentId extent,
                std::optional<VersionId> content) {
    const auto decode = [=, this, &cached] {
      if (content) current->clock += cached.weight * kCodingTime;
      cached.content = content.value_or(cached.content);
      cached.resident[extent] = content.has_value();
      for (const auto& [waiting, demand] : cached.loading.at(extent)) {
        const node::Arrival arrival{demand.task, content ? Outcome::ready : Outcome::late,
                                    view_of(cached, extent)};
        post(*waiting, &Thread::inbox, [arrival, waiter = demand.waiter.lock()] { waiter->arrive(arrival); });
      }
      cached.loading.erase(extent);
    };
    site.at(time, [this, &thread, decode] { post(thread, &Thread::inbox, decode); });
  }

  // Charges for each extent, and has `answer` append it.
  template <class Answer>
  ops::Leaf leaf(geometry::Work work, Duration time, std::size_t bytes, Answer answer) {
    const auto run = [=, this](std::span<geometry::ExtentView> extents, geometry::Allowance left,
                               Bytes& out) {
      const std::size_t count = std::min(extents.size(), (left.work / work) + 1);
      for (const geometry::ExtentView& extent : extents.first(count)) answer(extent, out);
      current->clock += static_cast<int>(count) * time;
      session->unsent_bytes += count * bytes;
      return geometry::Progress{count, count * work};
    };
    return {.work = work, .on_voxels = run};
  }
  Result<ops::Leaf> slice_leaf(ByteView parameters) {
    const auto [pixels, cut_ns, line] = ByteReader(parameters).get<Tile>();
    return leaf(pixels, cut_ns * 1ns, static_cast<std::size_t>(pixels * kWireBytesPerPixel),
                [](const geometry::ExtentView& extent, Bytes& out) {
                  out.put(std::array<std::uint32_t, 3>{extent.id, sizeof(std::uint32_t), mark_of(extent)});
                });
  }
  Result<ops::Leaf> piece_leaf(ByteView parameters) {
    const auto tile = ByteReader(parameters).get<Tile>();
    const auto charge = [this, tile](std::size_t extents) {
      current->clock += std::lround(kPieceCost * static_cast<double>(extents * tile.cut_ns)) * 1ns;
      session->unsent_bytes +=
          static_cast<std::size_t>(kWireBytesPerPixel * static_cast<double>(extents * tile.pixels));
      return geometry::Work{extents * tile.pixels};
    };
    const auto cubes = site.cubes_.find(tile.line);
    return ops::Leaf{.work = tile.pixels,
                     .on_cubes = std::make_shared<PieceLeaf>(
                         cubes != site.cubes_.end() ? cubes->second : nullptr, charge)};
  }
  Result<ops::Leaf> loan_leaf(ByteView parameters) {
    const VersionId version = MT_TRY(ops::LoanJob::Terms::parse(parameters)).version;
    const std::uint32_t weight = site.weight_of(*site.versions_.at(version));
    return leaf(weight * MT_TRY(ops::LoanJob::leaf(parameters)).work, weight * 2 * kCodingTime,
                weight * kBlobBytes, [=, this](const geometry::ExtentView& extent, Bytes& out) {
 sent[site.versions_.at(version)->placement->holders(extent.id).contains(id) ? 0 : 1] += weight * kBlobBytes / 1e6;
                  ops::LoanJob::answer(version, extent.id, out,
                                       [&] { out.append({extent.voxels, sizeof version}); });
                });
  }

  struct Session {
    std::size_t unsent_bytes = 0;  // What its answers since the last send stand for.
  };

  static inline Node* running = nullptr;  // For operations, which are plain functions.

  SimSite& site;
  const NodeId id;
  std::deque<Thread> threads;
  Thread* current = nullptr;
  Session* session = nullptr;  // The one that takes its turn.
  Caller loans;
  const std::vector<NodeId> members = site.members();
  std::array<double, 3> sent{};
  Rounds rounds;
  const ops::Operations operations{
      {"slice", [](ByteView parameters) { return running->slice_leaf(parameters); }},
      {"cubes", [](ByteView parameters) { return running->piece_leaf(parameters); }},
      {ops::LoanJob::kName, [](ByteView parameters) { return running->loan_leaf(parameters); }}};
  node::Popularity popularity;
  MeanLag mean_lag;
  std::unordered_map<VersionId, Cached> cache;
  std::array<SimQueue, 8> disks;
  SimQueue outbound;
  SimQueue lobby;
  std::size_t borrowed = 0;
  bool stopped = false;
  bool dead = false;
};

struct SimSite::Connection : node::SessionHost, Node::Session {
  Connection(Caller& from, Node& to)
      : site(from.site),
        caller(from),
        node(to),
        thread(to.threads[site.random_.below(to.threads.size())]),
        session(std::make_shared<node::TileSession>(*this, wire::Principal{}, to, to.operations)) {
    if (caller.node == nullptr && site.options_.viewers_connected) return;
    if (caller.node != nullptr && site.options_.nodes_connected) return;
    site.totals.handshakes += caller.node != nullptr ? 1 : 0;
    // Key exchanges run on two threads, which get a third of their time while the node is busy cutting.
    const Duration work = site.options_.handshake;
    const Time greeted_at = caller.inbound.take(site.now_, work);
    inbound_at =
        std::max(greeted_at, node.lobby.take(site.now_, thread.load > 0.8 ? work * 3 / 2 : work / 2)) +
        (4 * site.latency());
    if (caller.node == nullptr || site.options_.first_contact == 0s) return;
    const auto delay = -std::log(1 - site.hosts_.between(0, 1)) * site.options_.first_contact;
    const Time awake_at = site.now_ + std::chrono::duration_cast<Duration>(delay);
    inbound_at = std::max(inbound_at, caller.path_awake_at.try_emplace(node.id, awake_at).first->second);
  }

  [[nodiscard]] bool open() const { return caller.connections[node.id] == this; }

  void to_node(Bytes frames) {
    if (node.dead) return close();
    if (site.apart_ && caller.node != nullptr) return;
    inbound_at = std::max(inbound_at, site.now_ + site.latency());
    site.at(inbound_at, [this, frames = std::move(frames)]() mutable {
      node.post(thread, &Thread::inbox, [this, frames = std::move(frames), came = site.now_] {
        came_at = came;
        thread.clock += kReceiveTime;
        each_frame(frames.view(), [&](Kind kind, ByteView body) {
          site.totals.pings += kind == Kind::ping ? 1 : 0;
          if (kind == Kind::ping)
            return send(wire::Pong{.number = ByteReader(body).get<std::uint32_t>(),
                                   .mean_lag_percent = mean_lag_percent(), .stolen_percent = stolen_percent()}
                            .frame()
                            .view());
          MT_CHECK(session->on_frame(kind, body));
        });
      });
    });
  }

  void close() {
    site.at(site.now_ + (2 * site.latency()), [this] {
      caller.gather.on_lost(node.id, {Code::unavailable, "refused"}, site.now_);
      caller.pump();
    });
  }

  void send(ByteView frames) override {
    const std::size_t bytes = frames.size() + std::exchange(unsent_bytes, 0);
    Bytes copy(frames);
    if (caller.node != nullptr && bytes > frames.size() && site.damage_one_in_ > 0 &&
        site.random_.below(site.damage_one_in_) == 0)
      copy.span().back() ^= std::byte{1};
    queued_bytes += bytes;
    if (caller.node == nullptr) node.sent[2] += bytes / 1e6;
    thread.clock += kSendTime;
    const Time sent_at = node.link().take(
        thread.clock, site.options_.message_time + time_for(bytes, site.options_.node_bytes_per_s));
    ++site.totals.messages;
    site.at(sent_at, [this, bytes, copy = std::move(copy)]() mutable {
      const bool was_full = backlog() > 0;
      queued_bytes -= bytes;
      if (was_full && backlog() == 0) schedule_turn(0s);
      if (caller.node != nullptr && site.options_.nodes_per_tunnel > 0)
        caller.node->link().take(site.now_, time_for(bytes, site.options_.node_bytes_per_s));
      const Duration work = site.options_.caller_time + time_for(bytes, caller.bytes_per_s);
      site.at(caller.inbound.take(site.now_ + site.latency(), work),
              [this, bytes, copy = std::move(copy)] { to_caller(copy.view(), bytes); });
    });
  }

  void to_caller(ByteView frames, std::size_t bytes) {
    if (node.dead || !open() || !caller.runs()) return;
    caller.gather.on_heard(node.id, site.now_);
    caller.gather.on_received(bytes, site.now_);
    // Gather counts only the frames' own bytes, and not the tiles that they stand for.
    caller.pacer->received_bytes += bytes - frames.size();
    each_frame(frames, [&](Kind kind, ByteView body) {
      MT_CHECK(caller.gather.on_frame(node.id, kind, body, site.now_));
    });
    caller.pump();
  }

  void schedule_turn(Duration delay) override {
    const auto queue_turn = [this, turn = ++turns] {
      node.post(thread, &Thread::turns, [this, turn] {
        node.session = this;
        if (turn == turns && open()) session->take_turn();
      });
    };
    delay > 0s ? site.at(now() + delay, queue_turn) : queue_turn();
  }
  [[nodiscard]] std::size_t backlog() const override {
    return queued_bytes - std::min(queued_bytes, kSocketBytes);
  }
  [[nodiscard]] Time now() const override { return std::max(thread.clock, site.now_); }
  [[nodiscard]] double load() const override { return thread.load; }
  [[nodiscard]] Duration unread_for() const override { return now() - came_at; }
  [[nodiscard]] std::uint8_t stolen_percent() const override { return node.outbound.pauses.told_percent(); }
  void on_lag(std::uint8_t percent) override { node.mean_lag.add(percent, now()); }
  [[nodiscard]] std::uint8_t mean_lag_percent() const override { return node.mean_lag.percent(now()); }

  SimSite& site;
  Caller& caller;
  Node& node;
  Thread& thread;
  std::shared_ptr<node::TileSession> session;
  Time inbound_at;  // Keeps the caller's frames in order, and behind the handshake.
  Time came_at;
  std::size_t queued_bytes = 0;  // For the node's link.
  std::uint64_t turns = 0;
};

bool SimSite::Caller::runs() const { return node == nullptr || !node->stopped; }

void SimSite::Caller::pump() {
  if (!runs()) return;
  gather.pump(site.now_);
  for (const NodeId id : std::exchange(unflushed, {})) {
    if (connections[id] == nullptr)
      connections[id] =
          site.connections_.emplace_back(std::make_unique<Connection>(*this, *site.nodes_[id])).get();
    connections[id]->to_node(std::move(outboxes[id]));
  }
  if (gather.idle() || std::exchange(ticking, true)) return;
  site.at(site.now_ + Gather::kTick, [this] {
    ticking = false;
    pump();
  });
}

struct SimSite::Viewer {
  explicit Viewer(SimSite& site) : caller(site, site.options_.viewer_bytes_per_s, nullptr) {
    const SimHost host = site.draw_host(SimHost::kOfViewers);
    caller.inbound.pauses = {site.hosts_.next(), kStart, host};
  }

  Caller caller;
  client::Motion motion;
  std::size_t newest_line = 0;                                  // Of the trace.
  Duration hears_after = caller.site.random_.below(500) * 1ms;  // Of a new version.
};

class SimSite::SliceJob : public ops::VersionJob {
 public:
  SliceJob(SimSite& site, Viewer& viewer, const ops::Version& version, const bench::Request& request)
      : VersionJob(version, "slice", {}),
        site_(site),
        viewer_(viewer),
        plane_(request.plane),
        line_(site.outcomes.size() - 1) {
    memory_bytes = std::size_t{2} * plane_.width * plane_.height;
    loan_cost =
        site.options_.spreads ? site.weight_of(*version) * geometry::extent_bytes(VoxelType::uint16) : 0;
    deadline = {site.now_};
    pacer = viewer.caller.pacer;
    watched = site.options_.supersedes;
    audience = site.in_crowd(request.viewer) ? site.options_.claimed.value_or(request.audience) : 1;
    viewer.newest_line = line_;
    replaced = [this] { return watched && viewer_.newest_line != line_; };
  }

  // The plan on a coarser grid. Each of its extents is named after a corner, so placement is unchanged.
  static std::vector<ExtentId> extents_of(const ops::Version& version, SliceRequest plane,
                                          std::uint32_t coarseness) {
    geometry::Shape shape = version->record.shape();
    const geometry::Grid fine = geometry::grid_of(shape, 0);
    for (std::uint32_t& side : shape.dims) side /= coarseness;
    for (Vec3* vector : {&plane.origin, &plane.u, &plane.v}) {
      for (double& voxels : *vector) voxels /= coarseness;
    }
    std::vector<ExtentId> extents = geometry::Cut::make(shape, plane).value().plan();
    if (coarseness == 1) return extents;
    const geometry::Grid coarse = geometry::grid_of(shape, 0);
    for (ExtentId& extent : extents) {
      const auto [x, y, z] = coarse.cell(extent);
      extent = fine.id({x * coarseness, y * coarseness, z * coarseness});
    }
    return extents;
  }

  std::vector<ExtentId> split() override {
    std::vector<ExtentId> extents = extents_of(version(), plane_, site_.coarseness_of(*version()));
    answer_cost = memory_bytes * 15 / 16 / std::max(extents.size(), 1UZ);  // The rest is outside the scan.
    // In a deep zoom a node sends the extent, and not its larger tile.
    answer_cost =
        std::min(answer_cost, site_.weight_of(*version()) * geometry::extent_bytes(VoxelType::uint16));
    const auto pixels = static_cast<std::uint32_t>(answer_cost / 2);
    const double cost = order.scan == site_.crowd_scan_ ? site_.options_.crowd_cut_cost : 1;
    const Tile tile{pixels, static_cast<std::uint32_t>(pixels * kCutNsPerPixel * cost), line_};
    order.parameters = text_of(std::as_bytes(std::span(&tile, 1)));
    for_cubes = {"cubes", order.parameters};
    listed_ = extents;
    std::ranges::sort(listed_);
    merged_.resize(listed_.size());
    return site_.options_.by_cubes && !striped ? name_cubes(geometry::kMaxPiecePixels / pixels) : extents;
  }
  [[nodiscard]] std::vector<Route> route(std::span<const ExtentId> names) const override {
    std::vector<ExtentId> firsts(names.size());
    std::ranges::transform(names, firsts.begin(), first_extent);
    std::vector<Route> routes = VersionJob::route(firsts);
    for (std::size_t k = 0; k < names.size(); ++k) {
      if (names_cube(names[k])) routes[k].cube_extents = cubes_->at(names[k]).size();
    }
    return routes;
  }
  [[nodiscard]] std::uint32_t lot_of(ExtentId extent) const override {
    Dims cell = grid_.cell(extent);
    for (std::uint32_t& at : cell) at /= coarseness_;
    return ops::lattice_lot(cell, stats.extents);
  }
  std::vector<ExtentId> extents_of(ExtentId cube) override {
    std::vector<ExtentId> owed = cubes_->at(cube);
    std::erase_if(owed, [&](ExtentId extent) { return merged_[place_of(extent)]; });
    return owed;
  }
  std::vector<ExtentId> begin(std::span<const ExtentId> /*listed*/) override {
    const std::optional<SliceRequest> next = viewer_.motion.predict(plane_, 2);
    if (!next) return {};
    std::vector<bool> is_listed(geometry::extent_count(version()->record.shape()));
    for (const ExtentId extent : listed_) is_listed[extent] = true;
    std::vector<ExtentId> ahead = extents_of(version(), *next, site_.coarseness_of(*version()));
    std::erase_if(ahead, [&](ExtentId extent) { return is_listed[extent]; });
    return ahead;
  }
  Result<> merge(ExtentId name, ByteView answer) override {
    for (ByteReader in(answer); !in.done();) {
      const ExtentId extent = names_cube(name) ? in.get<ExtentId>() : name;
      MT_CHECK(in.get<std::uint32_t>() == mark_of({extent, reinterpret_cast<const std::byte*>(&id_)}));
      MT_CHECK(cubes_ || !merged_[place_of(extent)]);  // Only pieces may overlap.
      merged_[place_of(extent)] = true;
    }
    return {};
  }
  void finish(Result<> result) override {
    MT_CHECK(!result || std::ranges::count(merged_, false) == 0);
    site_.cubes_.erase(line_);
    Outcome& outcome = site_.outcomes[line_];
    outcome.wait = site_.now_ - deadline.asked_at;
    outcome.nodes = stats.nodes;
    outcome.phases = stats.phases;
    if (!result) outcome.error = result.error();
  }

 private:
  // A unit of the placement is a cube. One with over `most` extents is parted.
  std::vector<ExtentId> name_cubes(std::size_t most) {
    std::vector<ExtentId> names;
    Cubes cubes;
    boost::unordered_flat_map<std::uint32_t, ExtentId> filling;
    for (auto next = listed_.begin(); const Route& route : VersionJob::route(listed_)) {
      ExtentId& name = filling[route.unit];
      if (name == 0 || cubes[name].size() >= most) name = names.emplace_back(cube_from(*next));
      cubes[name].push_back(*next++);
    }
    site_.cubes_[line_] = cubes_ = std::make_shared<const Cubes>(std::move(cubes));
    return names;
  }
  [[nodiscard]] std::size_t place_of(ExtentId extent) const {
    const auto found = std::ranges::lower_bound(listed_, extent);
    MT_CHECK(found != listed_.end() && *found == extent);
    return found - listed_.begin();
  }

  SimSite& site_;
  Viewer& viewer_;
  const SliceRequest plane_;
  const std::size_t line_;
  const VersionId id_ = version()->record.id();
  const geometry::Grid grid_ = geometry::grid_of(version()->record.shape(), 0);
  const std::uint32_t coarseness_ = site_.coarseness_of(*version());
  std::vector<ExtentId> listed_;  // In rising order.
  std::vector<bool> merged_;      // One for each of those.
  std::shared_ptr<const Cubes> cubes_;
};

SimSite::SimSite(const SiteOptions& options)
    : options_(options), random_(options.seed), hosts_(~options.seed) {
  for (NodeId id = 0; id < options.nodes; ++id) nodes_.push_back(std::make_unique<Node>(*this, id));
  for (std::uint32_t k = 0; k < options.viewers; ++k) viewers_.push_back(std::make_unique<Viewer>(*this));
  make_trace();
  // The nodes have been making their rounds, and viewers have met most nodes.
  for (const auto& other : nodes_) {
    const Bytes pong = wire::Pong{.stolen_percent = other->outbound.pauses.told_percent()}.frame();
    for (const auto& node : nodes_) {
      if (!options.nodes_connected || node == other) continue;
      each_frame(pong.view(), [&](Kind kind, ByteView body) { MT_CHECK(node->loans.gather.on_frame(other->id, kind, body, now_)); });
    }
    for (const auto& viewer : viewers_) {
      if (options.slow_machines == 0 || hosts_.between(0, 1) > TRIAL(MET, 0.6)) continue;
      each_frame(pong.view(), [&](Kind kind, ByteView body) { MT_CHECK(viewer->caller.gather.on_frame(other->id, kind, body, now_)); });
    }
  }
}

SimSite::~SimSite() = default;

SimHost SimSite::draw_host(SimHost::Theft theft) {
  if (options_.slow_machines > 0)
    return SimHost::shifting(hosts_.next(), {theft.median * options_.slow_machines, theft.most});
  return SimHost::even(std::min(options_.stolen * hosts_.spread(4), 0.4), options_.pause);
}

std::vector<NodeId> SimSite::members() const {
  std::vector<NodeId> all(options_.nodes);
  std::iota(all.begin(), all.end(), 0);
  return all;
}

bool SimSite::in_crowd(std::uint32_t viewer) const {
  return viewer % 4 != 3 && viewer - (viewer / 4) < options_.crowd;
}

ops::Version SimSite::make_version(const std::string& name, const Dims& dims) {
  std::vector<catalog::Layout::Member> members;
  for (NodeId node = 0; node < options_.nodes; ++node)
    members.push_back({node, 1 + (node * 12 / options_.nodes)});
  catalog::ScanRecord record;
  record.info.name = name;
  record.info.volume.dims = dims;
  record.info.volume.type = VoxelType::uint16;
  record.info.levels = 1;
  record.nonce = random_.next();
  record.layout = catalog::founded_on(members, options_.copies, options_.whole_cubes);
  return versions_[record.id()] = std::make_shared<const ops::OpenVersion>(record);
}

// The scans are those of the scenario `full`, with fewer slabs for fewer viewers.
void SimSite::make_trace() {
  std::vector<bench::Phantom> huge{{"cube", {3108, 3108, 3108}}};
  while (huge.size() <= options_.viewers * 3 / 40) {
    huge.push_back({fmt::format("slab-{}", huge.size()), {2800, 2800, 2800}});
    huge.back().dims.at(huge.size() % 3) = 720;
  }
  const bench::Phantom shared = options_.crowd_on_ct ? bench::Phantom{"ct", {512, 512, 600}} : huge.front();
  crowd_scan_ = shared.name;
  bench::Audience audience{
      options_.viewers, to_ms(options_.length), {options_.width, options_.width * 4 / 5, 1}};
  trace_ = bench::make_trace(audience, huge, options_.seed);

  const bench::Crowd crowd{.start_ms = to_ms(options_.crowd_from),
                           .end_ms = to_ms(options_.crowd_until),
                           .one_plane = true,
                           .declared = options_.declared,
                           .size = options_.crowd};
  audience.crowds = options_.classes ? bench::classes_of(crowd, options_.viewers) : std::vector{crowd};
  const auto follows = [&](const bench::Request& request) {
    return std::ranges::any_of(
        audience.crowds, [&](const bench::Crowd& each) { return each.has(request.viewer, request.t_ms); });
  };
  if (options_.crowd_on_ct) audience.viewport.step = options_.ct_step;
  std::erase_if(trace_, follows);
  const auto viewed = options_.classes && !options_.crowd_on_ct ? huge : std::vector{shared};
  std::ranges::copy_if(bench::make_trace(audience, viewed, options_.seed), std::back_inserter(trace_),
                       follows);
  std::ranges::sort(trace_, {},
                    [](const bench::Request& request) { return std::pair(request.t_ms, request.viewer); });

  huge.push_back(shared);
  for (const auto& [name, dims, seed] : huge) scans_[name].version = make_version(name, dims);
}

void SimSite::at(Time time, Step step) {
  if (free_steps_.empty()) {
    free_steps_.push_back(steps_.size());
    steps_.emplace_back();
  }
  steps_[free_steps_.back()] = std::move(step);
  events_.push_back({std::max(time, now_), next_event_++, free_steps_.back()});
  free_steps_.pop_back();
  std::ranges::push_heap(events_, std::greater());
}

void SimSite::run_until(Duration time) {
  for (const Time end = kStart + time;;) {
    const std::size_t line = outcomes.size();
    const Time due = line < trace_.size() ? kStart + (std::lround(trace_[line].t_ms * 1000) * 1us) : end;
    now_ = std::min({end, due, events_.empty() ? end : events_.front().time});
    if (now_ == end) return;
    if (now_ == due) {
      ask(trace_[line]);
      continue;
    }
    std::ranges::pop_heap(events_, std::greater());
    Step step = std::move(steps_[free_steps_.emplace_back(events_.back().step)]);
    events_.pop_back();
    step();
  }
}

void SimSite::ask(const bench::Request& request) {
  outcomes.push_back({now_ - kStart, in_crowd(request.viewer)});
  if (in_crowd(request.viewer) && request.scan == crowd_scan_) crowd_plane_ = request.plane;
  Viewer& viewer = *viewers_[request.viewer];
  const Scan& scan = scans_.at(request.scan);
  const bool replaced = scan.successor && now_ >= scan.replaced_at + viewer.hears_after;
  viewer.caller.gather.start(
      std::make_unique<SliceJob>(*this, viewer, replaced ? scan.successor : scan.version, request));
  viewer.caller.pump();
}

void SimSite::freeze(NodeId id) { nodes_[id]->stopped = true; }

void SimSite::kill(NodeId id) {
  nodes_[id]->stopped = nodes_[id]->dead = true;
  for (const auto& connection : connections_) {
    if (connection->node.id == id) connection->close();
  }
}

void SimSite::clear_caches() {
  for (const auto& node : nodes_) {
    for (auto& [version, cached] : node->cache) cached.resident.assign(cached.resident.size(), false);
  }
}

void SimSite::replace_scan() {
  Scan& scan = scans_.at(crowd_scan_);
  scan.successor = make_version(crowd_scan_, scan.version->record.info.volume.dims);
  scan.replaced_at = now_;
}

Holders SimSite::busiest_holders() const {
  const ops::Version& version = scans_.at(crowd_scan_).version;
  std::map<NodeId, std::vector<Holders>> by_first;
  for (const ExtentId extent : SliceJob::extents_of(version, crowd_plane_, coarseness_of(*version))) {
    const Holders holders = version->placement->holders(extent);
    by_first[holders[0]].push_back(holders);
  }
  const auto& most =
      std::ranges::max_element(by_first, {}, [](const auto& entry) { return entry.second.size(); })->second;
  return most[most.size() / 2];
}

NodeId SimSite::busiest_borrower() const {
  return (*std::ranges::max_element(nodes_, {}, [](const auto& node) { return node->borrowed; }))->id;
}

double SimSite::stolen_from(NodeId id) const { return nodes_[id]->outbound.pauses.stolen(); }

void SimSite::dump() {
  std::string line = fmt::format("T {:.0f}", to_ms(now_ - kStart));
  for (int k = 0; k < 4; ++k) {
    std::vector<std::pair<double, NodeId>> v;
    double sum = 0;
    for (auto& n : nodes_) sum += v.emplace_back(k < 3 ? std::exchange(n->sent[k], 0) : std::max(0.0, to_ms(n->outbound.free_at - now_)), n->id).first;
    std::ranges::sort(v, std::greater());
    line += fmt::format(" | {} mean {:.1f} p90 {:.1f} top", std::array{"held", "relay", "tiles", "queue ms"}[k], sum / 240, v[24].first);
    for (int j = 0; j < 3; ++j) line += fmt::format(" {:.1f}(n{} s{:.0f})", v[j].first, v[j].second, 100 * stolen_from(v[j].second));
  }
  fmt::print("{}\n", line);
}
int SimSite::lag_of(NodeId id) const { return nodes_[id]->mean_lag.percent(now_); }
double SimSite::wait_ms(double quantile, bool of_crowd, Duration from, Duration until) const {
  std::vector<Duration> waits;
  for (const Outcome& outcome : outcomes) {
    if (outcome.of_crowd == of_crowd && outcome.asked_at >= from && outcome.asked_at < until)
      waits.push_back(outcome.error ? 1h : outcome.wait.value_or(1h));
  }
  if (waits.empty()) return NAN;
  std::ranges::sort(waits);
  return to_ms(waits[static_cast<std::size_t>(quantile * static_cast<double>(waits.size() - 1))]);
}

}  // namespace microtome::flow
