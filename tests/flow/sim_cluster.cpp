#include "flow/sim_cluster.h"

#include <numeric>

#include "wire/knock.h"

namespace microtome::flow {
namespace {

using wire::Kind;

constexpr std::byte kVoxel{};
constexpr std::size_t kSocketBytes = 256 * kKiB;
constexpr std::size_t kReaderFrameBytes = 512 * kKiB;  // A node hangs up on a longer one.

Result<ops::Leaf> echo(ByteView /*parameters*/) {
  return ops::Leaf{.on_voxels = [](std::span<geometry::ExtentView> extents, geometry::Allowance, Bytes& out) {
    for (const auto& extent : extents) {
      constexpr std::uint32_t kLength = SimCluster::kTileBytes - sizeof(wire::Answer);
      out.put(wire::Answer{extent.id, kLength});
      out.put(extent.id);
      out.resize(out.size() + kLength - sizeof extent.id);
    }
    return geometry::Progress{extents.size()};
  }};
}

// A run of extents, in cubes of so many.
struct CubeRun {
  ExtentId first = 0;
  ExtentId end = 0;
  std::uint32_t each = 0;

  [[nodiscard]] ExtentId cube_of(ExtentId extent) const { return cube_from(extent / each * each); }
  [[nodiscard]] std::vector<ExtentId> extents_of(ExtentId cube) const {
    std::vector<ExtentId> found;
    for (ExtentId extent = std::max(first, first_extent(cube)); extent < end && cube_of(extent) == cube;
         ++extent)
      found.push_back(extent);
    return found;
  }
};

// A piece has a tile's bytes for each of its extents.
struct EchoCubes : ops::CubeLeaf {
  explicit EchoCubes(ByteView parameters) : run(ByteReader(parameters).get<CubeRun>()) {}

  [[nodiscard]] Result<std::vector<ExtentId>> extents_of(ExtentId cube) const override {
    return run.extents_of(cube);
  }
  [[nodiscard]] ExtentId cube_of(ExtentId extent) const override { return run.cube_of(extent); }
  Result<geometry::Work> cut(ExtentId /*cube*/, std::span<const geometry::ExtentView> extents,
                             std::span<const ExtentId> /*all*/, Bytes& out) const override {
    for (const auto& extent : extents) {
      out.put(extent.id);
      out.resize(out.size() + SimCluster::kTileBytes - sizeof extent.id);
    }
    return 0;
  }

  CubeRun run;
};

Result<ops::Leaf> echo_cubes(ByteView parameters) {
  return ops::Leaf{.on_cubes = std::make_shared<EchoCubes>(parameters)};
}

// Returns how many bytes were whole frames.
std::size_t each_frame(ByteView bytes, const std::function<void(Kind, ByteView)>& visit) {
  std::size_t used = 0;
  for (ByteReader in(bytes);;) {
    const auto header = in.get<std::uint32_t>();
    const ByteView body = in.take(header & 0xFFFFFF);
    if (!in.ok()) return used;
    visit(static_cast<Kind>(header >> 24), body);
    used = bytes.size() - in.rest().size();
  }
}

}  // namespace

// Both ends of one connection, and the node's disks as its session sees them.
struct SimCluster::Connection : node::SessionHost, node::Extents, std::enable_shared_from_this<Connection> {
  Connection(SimCluster& owner, NodeId node_id) : cluster(owner), id(node_id), node(owner.nodes[node_id]) {
    static const ops::Operations earlier{{"echo", echo}};
    static const ops::Operations operations{{"echo", echo}, {"echo cubes", echo_cubes}};
    session = std::make_shared<node::TileSession>(*this, wire::Principal{}, *this,
                                                  node.revision < wire::kCubesSince ? earlier : operations);
  }
  ~Connection() override { session.reset(); }

  // Runs `step` unless the connection has gone, and not while the node is frozen, unless `anyway`.
  void at(Time time, const std::function<void()>& step, bool anyway = false) {
    cluster.events_.emplace(time, [self = shared_from_this(), step, anyway] {
      const auto guarded = [self, step] {
        if (self->open && !self->node.dead) step();
      };
      self->node.frozen && !anyway ? self->node.held.push_back(guarded) : guarded();
    });
  }

  void to_node(ByteView frames) {
    if (!admitted) return early.append(frames);
    Time& left_at = cluster.uplink_free_at_ = std::max(cluster.uplink_free_at_, cluster.now);
    if (const auto rate = cluster.uplink_bytes_per_s)
      left_at += static_cast<std::int64_t>(1e9 * static_cast<double>(frames.size()) / *rate) * 1ns;
    node_free_at = std::max({node_free_at, stalled_until, left_at + cluster.delay()});
    at(node_free_at, [this, bytes = std::string(text_of(frames))] {
      each_frame(bytes_of(bytes), [&](Kind kind, ByteView body) {
        const auto number = ByteReader(body).get<std::uint32_t>();
        if (kind == Kind::ping || kind == Kind::hello) {
          const std::size_t padding = kind == Kind::hello && narrow ? wire::Hello::kPathTestBytes : 0;
          return send(wire::Pong{number, node.revision}.frame(padding).view());
        }
        if (kind == Kind::ask && node.revision < wire::kRevision && cluster.needs > node.revision) {
          Bytes refusal;
          wire::Failure{number, {Code::unavailable, "upgrade the nodes"}}.append_to(refusal);
          return send(refusal.view());
        }
        EXPECT_TRUE(session->on_frame(kind, body));
      });
    });
  }

  void send(ByteView frames) override {
    if (sent == queue.size()) queue.resize(sent = 0);
    queue.append(frames);
    wait_for_link();
  }
  void wait_for_link() {
    if (std::exchange(waiting, true)) return;
    cluster.sending_.push_back(shared_from_this());
    cluster.transmit();
  }
  [[nodiscard]] std::size_t backlog() const override {
    return queue.size() - sent - std::min(kSocketBytes, queue.size() - sent);
  }
  void schedule_turn(Duration delay) override {
    at(cluster.now + std::max(delay, node.turn_wait), [this, turn = ++turns] {
      if (turn == turns) session->take_turn();
    });
  }
  [[nodiscard]] Time now() const override { return cluster.now; }
  [[nodiscard]] double load() const override { return node.load; }
  [[nodiscard]] std::uint8_t stolen_percent() const override { return node.stolen_percent; }
  void on_lag(std::uint8_t percent) override { node.mean_lag->add(percent, cluster.now); }
  [[nodiscard]] std::uint8_t mean_lag_percent() const override { return node.mean_lag->percent(cluster.now); }

  [[nodiscard]] bool has(ExtentId extent) const {
    if (node.has_lost && node.has_lost(extent)) return false;
    const bool shares = !node.empty && std::ranges::count(cluster.holders(extent), id) > 0;
    return shares || (node.has_spare && node.has_spare(extent));
  }
  void get(const node::Demand& demand, std::span<const ExtentId> extents,
           std::vector<geometry::ExtentView>& cached) override {
    using Outcome = node::Arrival::Kind;
    node.pins -= std::ssize(cached);
    for (const ExtentId extent : extents) {
      const auto arrive = [=, this, self = shared_from_this()](Outcome outcome, Time time) {
        at(time, [=, this] {
          const bool pinned = outcome == Outcome::ready;
          node.pins += pinned ? 1 : 0;
          session->arrive({demand.task, outcome, {extent, pinned ? &kVoxel : nullptr}});
        });
      };
      if (node.hung_disk) {
        node.hung.emplace_back([=, this] { arrive(Outcome::ready, cluster.now); });
      } else if (!has(extent)) {
        arrive(Outcome::missing, cluster.now);
      } else if (node.full_disk || (node.slow_disk && !demand.insist && extent % 4 == 0)) {
        node.declined_at = std::max(node.declined_at, cluster.now) + node.decline_time;
        arrive(Outcome::late, node.declined_at);
      } else if (node.cache_extents > 0) {
        const Time ready_at = node.look_up(extent, cluster.now);
        ready_at <= cluster.now ? cached.push_back({extent}) : arrive(Outcome::ready, ready_at);
      } else if (node.read_time > 0s) {
        node.disk_free_at = std::max(node.disk_free_at, cluster.now) + node.read_time;
        arrive(Outcome::ready, node.disk_free_at);
      } else {
        cached.push_back({extent});
      }
    }
    node.pins += std::ssize(cached);
  }
  void unpin(std::span<const geometry::ExtentView> extents) override { node.pins -= std::ssize(extents); }
  void prefetch(const node::Demand& /*demand*/, std::span<const ExtentId> extents) override {
    cluster.read_ahead += extents.size();
  }
  void get_stored(const node::Demand& /*demand*/, std::span<const ExtentId> /*extents*/) override {}

  SimCluster& cluster;
  const NodeId id;
  Node& node;
  std::shared_ptr<node::TileSession> session;
  bool open = true;
  bool spare = false;  // It only shows that the node runs.
  bool narrow = false;
  bool admitted = false;  // Its handshake is over.
  Bytes early;
  std::optional<Time> prompted_at;  // Its hello or its knock has yet to be answered.
  bool waiting = false;             // For its turn on the link.
  std::uint64_t turns = 0;
  Time stalled_until;
  Time node_free_at;  // These two keep each direction in order.
  Time client_free_at;
  Bytes queue;
  std::size_t sent = 0;
  std::size_t burst = 15'000;  // What slow start allows in this round trip.
  std::size_t burst_sent = 0;
  Bytes received;  // Less than a frame.
  std::vector<std::uint32_t> asks;
};

class SimCluster::SimJob : public Job {
 public:
  SimJob(SimCluster& cluster, std::shared_ptr<Record> record)
      : cluster_(cluster), record_(std::move(record)), steps_(cluster.own_steps) {
    order.operation = "echo";
    if (cluster.cube_extents > 0 && !record_->extents.empty()) {
      run_ = {record_->extents.front(), record_->extents.back() + 1, cluster.cube_extents};
      for_cubes = {"echo cubes", std::string(text_of(std::as_bytes(std::span(&run_, 1))))};
    }
    memory_bytes = record_->extents.size() * kTileBytes;
  }
  bool plan() override { return step_towards(steps_); }
  void catch_up() override { behind = !step_towards(2 * steps_); }
  bool complete() override { return step_towards(3 * steps_); }
  std::vector<ExtentId> split() override {
    std::vector<ExtentId> names = record_->extents;
    if (run_.each == 0) return names;
    for (ExtentId& name : names) name = run_.cube_of(name);
    names.erase(std::ranges::unique(names).begin(), names.end());
    return names;
  }
  std::vector<ExtentId> extents_of(ExtentId cube) override {
    std::vector<ExtentId> owed = run_.extents_of(cube);
    std::erase_if(owed, [&](ExtentId extent) { return record_->merges.contains(extent); });
    return owed;
  }
  std::vector<ExtentId> begin(std::span<const ExtentId> /*listed*/) override {
    record_->begun_as = ++cluster_.jobs_begun_;
    std::vector<ExtentId> ahead(cluster_.extents_ahead);
    std::iota(ahead.begin(), ahead.end(), 0);
    return ahead;
  }
  [[nodiscard]] std::vector<Route> route(std::span<const ExtentId> extents) const override {
    std::vector<Route> all;
    for (const ExtentId name : extents) {
      Route& route =
          all.emplace_back(cluster_.holders(first_extent(name)), cluster_.unit_of(first_extent(name)));
      if (!names_cube(name)) continue;
      route.cube_extents = run_.each;  // Too many, at the ends of the run.
      route.striped = cluster_.stripes > 1;
    }
    return all;
  }
  [[nodiscard]] std::span<const NodeId> nodes() const override { return cluster_.ids_; }
  Result<> merge(ExtentId extent, ByteView answer) override {
    if (cluster_.out_of_memory) throw std::bad_alloc();
    if (names_cube(extent)) {
      ++record_->pieces;
      for (; !answer.empty(); answer = answer.subspan(kTileBytes)) {
        EXPECT_EQ(run_.cube_of(ByteReader(answer).get<ExtentId>()), extent);
        record_->merges.try_emplace(ByteReader(answer).get<ExtentId>(), 1);
      }
    } else {
      EXPECT_EQ(ByteReader(answer).get<ExtentId>(), extent);
      // A tile may repeat a piece's extent, but not another tile's.
      int& merges = record_->merges[extent];
      merges = record_->tiles.insert(extent).second ? 1 : merges + 1;
    }
    behind = record_->steps < 2 * steps_;
    return {};
  }
  void finish(Result<> outcome) override {
    record_->outcome = std::move(outcome);
    record_->ended = cluster_.now;
    record_->stats = stats;
    for (const Span& span : trace)
      record_->traced_extents += std::string_view(span.stage) == "extract" ? span.extents : 0;
    ++record_->finishes;
  }

 private:
  bool step_towards(int steps) { return (record_->steps = std::min(record_->steps + 1, steps)) == steps; }

  SimCluster& cluster_;
  std::shared_ptr<Record> record_;
  const int steps_;
  CubeRun run_;
};

Time SimCluster::Node::look_up(ExtentId extent, Time now) {
  const auto [entry, missed] = cache.try_emplace(extent);
  entry->second.used = ++look_ups;
  if (!missed) return entry->second.ready_at;
  ++reads;
  entry->second.ready_at = disk_free_at = std::max(disk_free_at, now) + read_time;
  if (cache.size() > cache_extents)
    cache.erase(std::ranges::min_element(cache, {}, [](const auto& other) { return other.second.used; }));
  return disk_free_at;
}

SimCluster::SimCluster(std::uint64_t seed, std::size_t count, std::size_t window_bytes)
    : random(seed),
      nodes(count),
      gather(*this, {.window_bytes = window_bytes, .seed = seed, .stopwatch = [] { return Time(); }}),
      ids_(count) {
  std::iota(ids_.begin(), ids_.end(), 0);
  gather.set_members(ids_);
}

// The sessions unpin what they have in their nodes.
SimCluster::~SimCluster() {
  for (Node& node : nodes) {
    for (const auto& connection : node.connections) connection->session.reset();
  }
  events_.clear();
  sending_.clear();
  unread_.clear();
}

std::pair<JobId, std::shared_ptr<Record>> SimCluster::start(ExtentId first, std::size_t count,
                                                            Duration spent) {
  auto record = std::make_shared<Record>(Record{.started = now});
  for (std::size_t k = 0; k < count; ++k) record->extents.push_back(first + k);
  auto job = std::make_unique<SimJob>(*this, record);
  job->deadline = {now - spent};
  job->salvages = salvaging;
  job->order.needs = needs;
  if (prepare) prepare(*job);
  const JobId id = gather.start(std::move(job));
  pump();
  return {id, record};
}

void SimCluster::kill(NodeId id) {
  Node& node = nodes[id];
  node.dead = true;
  node.frozen = false;
  node.held.clear();
  if (!node.connected()) return;
  for (const auto& connection : node.connections) connection->open = false;
  events_.emplace(now + delay(), [this, id, first = node.connections.front()] {
    if (!nodes[id].connected() || nodes[id].connections.front() != first) return;
    hang_up(id);
    gather.on_lost(id, {Code::unavailable, "refused"}, now);
  });
}

void SimCluster::thaw(NodeId id) {
  nodes[id].frozen = false;
  for (auto& step : std::exchange(nodes[id].held, {})) step();
}

void SimCluster::stall_connection(NodeId id, Duration span) {
  if (nodes[id].connected()) nodes[id].connections.front()->stalled_until = now + span;
}

void SimCluster::refuse_asks(NodeId id, const Error& error) {
  Connection& connection = *nodes[id].connections.front();
  Bytes frame;
  wire::Failure{connection.asks.back(), error}.append_to(frame);
  connection.send(frame.view());
}

void SimCluster::step() {
  auto event = events_.extract(events_.begin());
  now = event.key();
  event.mapped()();
}

void SimCluster::run_for(Duration span) {
  for (const Time end = now + span; now < end;) {
    for (Node& node : nodes) {
      if (node.hung_disk) continue;
      for (auto& read : std::exchange(node.hung, {})) read();
    }
    const Time tick = std::min(end, now + Gather::kTick);
    while (!events_.empty() && events_.begin()->first <= tick) {
      step();
      if (std::exchange(news_, false)) pump();
    }
    now = tick;
    pump();
  }
}

void SimCluster::run_blind(Duration span) {
  const Time end = now + span;
  blind_ = true;
  while (!events_.empty() && events_.begin()->first <= end) step();
  blind_ = false;
  now = end;
  for (auto& read : std::exchange(unread_, {})) read();
  pump();
}

Bytes& SimCluster::outbox(NodeId node) {
  if (nodes[node].outbox.empty()) unflushed_.push_back(node);
  return nodes[node].outbox;
}

void SimCluster::pump() {
  gather.pump(now);
  for (const NodeId id : std::exchange(unflushed_, {})) {
    Node& node = nodes[id];
    if (!node.connected()) dial(id);
    Connection& connection = *node.connections.front();
    each_frame(node.outbox.view(), [&](Kind kind, ByteView body) {
      EXPECT_LE(body.size(), kReaderFrameBytes);
      if (kind != Kind::ask) return;
      const wire::Ask ask = wire::Ask::parse(body).value();
      node.asked += ask.extents.size();
      connection.asks.push_back(ask.id);
    });
    sent_bytes += node.outbox.size();
    connection.to_node(node.outbox.view());
    node.outbox.clear();
  }
  for (const auto& [id, purpose] : std::exchange(to_dial_, {})) dial(id, purpose);
}

void SimCluster::dial(NodeId id, Dial purpose) {
  Node& node = nodes[id];
  const auto idle = [](const auto& each) { return each->spare && each->admitted && !each->prompted_at; };
  if (const auto spare = std::ranges::find_if(node.connections, idle);
      purpose == Dial::probe && spare != node.connections.end())
    return greet(**spare);
  ++dials;
  narrow_dials += purpose == Dial::narrow ? 1 : 0;
  Connection& added = *node.connections.emplace_back(std::make_shared<Connection>(*this, id));
  added.spare = purpose == Dial::probe && node.connections.size() > 1;
  added.narrow = purpose == Dial::narrow;
  added.stalled_until = now + node.dial_delay;
  if (node.dead) return kill(id);
  if (handshake_round_trips == 0) return greet(added);
  const Duration handshake = 2 * one_way * (added.spare ? 1 : handshake_round_trips);
  added.at(added.stalled_until + handshake, [this, &added] { greet(added); });
}

void SimCluster::greet(Connection& connection) {
  if (!connection.spare && now < connection.node.lobby_busy_until) {
    gather.on_queued(connection.id, now);
    return connection.at(std::min(now + wire::kKnockInterval, connection.node.lobby_busy_until),
                         [this, &connection] { greet(connection); });
  }
  if (!connection.spare && handshake_round_trips > 0) gather.on_handshake(connection.id, now);
  connection.admitted = true;
  connection.prompted_at = now;
  connection.to_node(wire::number_frame(Kind::hello).view());
  if (!connection.early.empty()) connection.to_node(std::exchange(connection.early, {}).view());
}

void SimCluster::close_all_but(NodeId id, const Connection* kept) {
  std::erase_if(nodes[id].connections, [&](const auto& connection) {
    connection->open = connection.get() == kept || (kept != nullptr && connection->spare);
    return !connection->open;
  });
  std::ranges::partition(nodes[id].connections, [](const auto& connection) { return !connection->spare; });
}

// Sends one packet of the connection whose turn it is. On a fast link a packet is longer, to save time.
void SimCluster::transmit() {
  if (transmitting_ || sending_.empty()) return;
  const std::shared_ptr<Connection> from = sending_.front();
  sending_.pop_front();
  if (!from->open) return transmit();
  const bool drops = from->narrow ? from->node.drops_small : from->node.drops_large;
  if (drops && from->queue.size() - from->sent >= kTileBytes) from->stalled_until = now + 1h;
  if ((from->node.frozen && !kernels_run) || now < from->stalled_until) {
    from->at(
        std::max(now, from->stalled_until),
        [from = from.get()] {
          from->waiting = false;
          from->wait_for_link();
        },
        kernels_run);
    return transmit();
  }
  const std::size_t length =
      std::min(from->queue.size() - from->sent,
               std::max<std::size_t>(1500, static_cast<std::size_t>(link_bytes_per_s / 1e5)));
  const bool was_blocked = from->backlog() > 0;
  const std::string packet(text_of(from->queue.view().subspan(from->sent, length)));
  from->sent += length;
  from->burst_sent += length;
  if (slow_start && from->burst_sent >= from->burst) {
    from->burst += std::exchange(from->burst_sent, 0);
    from->stalled_until = now + (2 * one_way);
  }
  if (was_blocked && from->backlog() == 0) from->schedule_turn(0s);
  const Time sent_at =
      now + (static_cast<std::int64_t>(1e9 * static_cast<double>(length) / link_bytes_per_s) * 1ns);
  from->client_free_at = std::max(from->client_free_at, sent_at + delay());
  from->at(
      from->client_free_at, [this, from = from.get(), packet] { receive(*from, bytes_of(packet)); },
      kernels_run);
  transmitting_ = true;
  events_.emplace(sent_at, [this, from] {
    transmitting_ = from->waiting = false;
    if (from->sent < from->queue.size()) from->wait_for_link();
    transmit();
  });
}

void SimCluster::receive(Connection& connection, ByteView bytes) {
  if (blind_) {
    unread_.emplace_back([this, from = connection.shared_from_this(), copy = std::string(text_of(bytes))] {
      if (from->open) receive(*from, bytes_of(copy));
    });
    return;
  }
  const NodeId id = connection.id;
  auto& all = nodes[id].connections;
  if (const auto prompted_at = std::exchange(connection.prompted_at, {})) gather.on_alive(id, *prompted_at);
  if (connection.spare) return;
  if (all.front().get() != &connection) gather.on_reconnected(id);
  if (all.size() > 1) close_all_but(id, &connection);
  gather.on_received(bytes.size(), now);
  gather.on_heard(id, now);
  connection.received.append(bytes);
  const std::size_t used = each_frame(connection.received.view(), [&](Kind kind, ByteView body) {
    EXPECT_TRUE(gather.on_frame(id, kind, body, now));
  });
  if (used > 0) connection.received = Bytes(connection.received.view().subspan(used));
  news_ = true;
}

}  // namespace microtome::flow
