// A cluster at and past its capacity: the production Gather of each viewer on 240 nodes, whose threads, disks
// and links are plain queues. Slices and nodes are both scaled down, so that about 60 viewers fit.
#pragma once

#include <gtest/gtest.h>

#include <list>
#include <numeric>
#include <random>

#include "flow/gather.h"

namespace microtome::flow::zz {

using wire::Kind;

inline constexpr NodeId kNodes = 240;
inline constexpr ExtentId kUnits = 64;  // In a slice. Each lies on its own pair of nodes.
inline constexpr ExtentId kUnitExtents = 8;
inline constexpr ExtentId kColumns = kUnits * kUnitExtents;
// A coarse picture has a sixteenth of the pixels, and a little more of the extents. They are four times as
// deep.
inline constexpr ExtentId kCoarseUnits = 6;
inline constexpr ExtentId kCoarseUnitExtents = 6;
inline constexpr ExtentId kLayers = 4096;
inline constexpr std::size_t kTileBytes = 8 * kKiB;
inline constexpr Duration kFrame = 66'667us;

// The time that each stage takes for one extent.
struct Hardware {
  Duration thread = 100us;
  Duration node_link{};
  Duration shared_link{};  // All answers cross it.
  Duration viewer_link{};
  Duration disk{};
  std::size_t cache_extents = 0;  // Of a node. With 0, everything is cached.
  Duration handshake{};           // Of the node's thread, for each new connection.
  Duration round_trip{};          // Viewers are not told of it.
  double stolen = 0;              // The mean part of its time for which a node or a viewer is paused.
  Duration pause = 20ms;          // The mean.
};

class Site {
 public:
  struct Outcome {
    std::size_t viewer = 0;
    Time asked_at;
    Duration took = Duration::max();
    bool whole = false;
    bool coarse = false;

    [[nodiscard]] Duration wait() const { return whole && !coarse ? took : Duration::max(); }
  };
  // Of the slices that were asked for in some span.
  struct Score {
    double asked_per_s = 0;
    double timely_per_s = 0;
    double least_share = 0;  // Of the mean, among viewers.
    double median_ms = 0;
    double p99_ms = 0;  // A slice that was dropped is infinitely late.
    double slowest_end_ms = 0;
    std::size_t dropped = 0;
    std::size_t coarse = 0;     // They count as infinitely late.
    double least_pictures = 1;  // The least part of any viewer's requests that got some picture on time.
  };

  Site(std::uint64_t seed, const Hardware& hardware)
      : hardware_(hardware), random_(seed), nodes_(kNodes), ids_(kNodes) {
    std::iota(ids_.begin(), ids_.end(), 0);
  }

  bool supersedes = true;
  bool shares_lag = false;  // Otherwise the nodes are as those of 0.7.2.
  bool withdraws = false;   // A cancelled ask loses its reads that have not begun.
  bool coarsens = false;    // As WhenBusy::coarsen.
  std::size_t told_drops = 0;
  std::size_t boxes_read = 0;
  std::size_t asked_extents = 0;
  std::size_t moved_extents = 0;  // Those of them that were asked of their second holders.

  // So many ask from now on. Those who join do so within a second.
  void set_viewers(std::size_t count) {
    while (viewers_.size() < count) viewers_.emplace_back(viewers_.size(), random_());
    for (Viewer& viewer : viewers_) {
      if (viewer.id >= count) viewer.asks_at = Time::max();
      if (viewer.id < count && viewer.asks_at == Time::max())
        viewer.asks_at = now_ + (random_() % 1000 * 1ms);
    }
  }
  // Another client keeps many large background jobs running.
  void start_training() {
    Viewer& reader = viewers_.emplace_back(viewers_.size(), random_());
    for (int job = 0; job < 8; ++job) read_box(reader);
  }
  // As when a new layout sends a third of the reads to nodes that have not cached them.
  void chill_a_third() {
    for (NodeId id = 0; id < kNodes; id += 3) {
      nodes_[id].cached.clear();
      nodes_[id].by_use.clear();
    }
  }
  // Its thread takes so many times as long.
  void slow_down(NodeId id, double factor) { nodes_[id].slowness = factor; }
  [[nodiscard]] Strain strain() const { return nodes_.back().strain.get(now_).strain; }
  [[nodiscard]] int busy() const { int s = 0; for (auto& n : nodes_) s += n.strain.get(now_).disks_busy_percent; return s / 240; }
  void kill(NodeId id) {
    nodes_[id].dead = true;
    for (Viewer& viewer : viewers_) viewer.gather.on_lost(id, {Code::unavailable, "closed"}, now_);
  }

  // Returns the span.
  std::pair<Time, Time> run_for(Duration span) {
    for (const Time end = now_ + span; now_ < end;) {
      const Time tick = now_ + 2ms;
      while (!events_.empty() && events_.begin()->first <= tick) {
        auto event = events_.extract(events_.begin());
        now_ = event.key();
        event.mapped()();
      }
      now_ = tick;
      for (Viewer& viewer : viewers_) {
        if (viewer.asks_at <= now_) ask(viewer);
        if (!viewer.gather.idle() && runs_at(viewer) == now_) pump(viewer);
      }
    }
    return {now_ - span, now_};
  }

  [[nodiscard]] Score score(std::pair<Time, Time> span) const {
    Score score;
    std::vector<Duration> waits;
    std::map<std::size_t, double> timely;
    std::map<std::size_t, std::pair<double, double>> pictures;  // Timely, and asked for.
    for (const Outcome& each : outcomes) {
      if (each.asked_at < span.first || each.asked_at >= span.second) continue;
      waits.push_back(each.wait());
      timely[each.viewer] += each.wait() <= kTimely ? 1 : 0;
      pictures[each.viewer].first += each.whole && each.took <= kTimely ? 1 : 0;
      ++pictures[each.viewer].second;
      score.coarse += each.coarse ? 1 : 0;
      score.dropped += each.whole ? 0 : 1;
      score.slowest_end_ms = std::max(score.slowest_end_ms, to_ms(each.took));
    }
    for (const auto& [viewer, counts] : pictures)
      score.least_pictures = std::min(score.least_pictures, counts.first / counts.second);
    std::ranges::sort(waits);
    const double seconds = to_ms(span.second - span.first) / 1000;
    const auto all_timely = static_cast<double>(std::ranges::upper_bound(waits, kTimely) - waits.begin());
    const double least =
        std::ranges::min_element(timely, {}, [](const auto& entry) { return entry.second; })->second;
    score.asked_per_s = static_cast<double>(waits.size()) / seconds;
    score.timely_per_s = all_timely / seconds;
    score.least_share = least * static_cast<double>(timely.size()) / all_timely;
    score.median_ms = to_ms(waits[waits.size() / 2]);
    score.p99_ms = to_ms(waits[waits.size() * 99 / 100]);
    return score;
  }

  std::deque<Outcome> outcomes;

 private:
  // Its present or next pause.
  struct Machine {
    Time paused_at;
    Time resumes_at;
    double stolen = 0;
  };
  struct Viewer : Port, Machine {
    Viewer(std::size_t number, std::uint64_t seed)
        : id(number), gather(*this, {.seed = seed}), turn(std::make_shared<Turn>(seed)) {}
    Bytes& outbox(NodeId node) override { return unsent[node]; }
    void redial(NodeId /*node*/, Dial /*purpose*/) override {}

    std::size_t id;
    Gather gather;
    std::shared_ptr<Turn> turn;
    std::shared_ptr<Pacer> coarse_pacer = std::make_shared<Pacer>();
    std::map<NodeId, Bytes> unsent;
    std::array<Time, kNodes> connected_at{};
    Time link_free_at;
    Time asks_at = Time::max();
    std::size_t asked = 0;
    double depth = 0;  // In layers of extents.
    double speed = 0;
  };
  struct Ask {
    Viewer* viewer = nullptr;
    NodeId node = 0;
    wire::Ask frame;
    Time came_at;
    std::size_t unread = 0;
    Time answered_at = came_at;
  };
  using AskPtr = std::shared_ptr<Ask>;
  struct Node : Machine {
    bool dead = false;
    Time thread_free_at;
    Time link_free_at;
    Time lobby_free_at;
    double load = 0;
    double slowness = 1;
    MeanLag mean_lag;
    MeanStrain strain;
    double disk_busy_s = 0;
    std::deque<AskPtr> reading;  // They take turns at the disk.
    std::list<ExtentId> by_use;
    boost::unordered_flat_map<ExtentId, std::list<ExtentId>::iterator> cached;
  };

  static Route route_of(ExtentId extent) {
    const ExtentId unit = extent / kLayers / kUnitExtents;
    const std::uint64_t hash = mix64(unit);
    // Loads differ by about a tenth from node to node, as they do at full size.
    const auto first = static_cast<NodeId>((hash % 8 == 0 ? hash >> 8 : unit) % kNodes);
    return {{first, static_cast<NodeId>((first + 1 + (hash >> 32) % (kNodes - 1)) % kNodes)}, unit};
  }

  class Slice : public Job {
   public:
    Slice(const Site& site, const Viewer& viewer, bool coarse, std::function<void(const Result<>&)> done)
        : site_(site), done_(std::move(done)) {
      answer_cost = 20 * kKiB;
      deadline = {site.now_};
      for (ExtentId column = 0; column < kColumns; ++column) {
        const ExtentId unit = column / kUnitExtents;
        if (coarse &&
            ((unit + viewer.id) % kUnits >= kCoarseUnits || column % kUnitExtents >= kCoarseUnitExtents))
          continue;
        const double depth = coarse ? (viewer.depth / 4) + (kLayers / 2.0) : viewer.depth;
        const auto layer = static_cast<ExtentId>(depth + (static_cast<double>(mix64(column) % 31) / 31));
        extents_.push_back((((viewer.id * kColumns) + column) * kLayers) + (layer % kLayers));
      }
      memory_bytes = extents_.size() * answer_cost;
    }
    std::vector<ExtentId> split() override { return extents_; }
    [[nodiscard]] std::vector<Route> route(std::span<const ExtentId> extents) const override {
      std::vector<Route> routes;
      std::ranges::transform(extents, std::back_inserter(routes), route_of);
      return routes;
    }
    [[nodiscard]] std::span<const NodeId> nodes() const override { return site_.ids_; }
    Result<> merge(ExtentId /*extent*/, ByteView /*answer*/) override { return {}; }
    void finish(Result<> outcome) override {
      EXPECT_TRUE(outcome || outcome.error().code == Code::superseded) << outcome.error().message;
      done_(outcome);
    }

   private:
    const Site& site_;
    std::vector<ExtentId> extents_;
    std::function<void(const Result<>&)> done_;
  };

  // Queues `work` at a stage that serves in order, and returns when it is done.
  [[nodiscard]] Time occupy(Time& free_at, Duration work) const {
    return free_at = std::max(free_at, now_) + work;
  }
  double uniform(double low, double high) {
    return low + ((high - low) * static_cast<double>(random_() % 1000) / 1000);
  }

  // The first time from now on at which it is not paused.
  Time runs_at(Machine& machine) {
    if (hardware_.stolen == 0) return now_;
    if (machine.stolen == 0) machine = {now_, now_, hardware_.stolen * uniform(0.1, 1.9)};
    const auto draw = [&](double scale) {
      return std::chrono::duration_cast<Duration>(hardware_.pause * scale * -std::log(uniform(0.001, 1)));
    };
    while (machine.resumes_at <= now_) {
      machine.paused_at = machine.resumes_at + 1us + draw((1 / machine.stolen) - 1);
      machine.resumes_at = machine.paused_at + draw(1);
    }
    return now_ < machine.paused_at ? now_ : machine.resumes_at;
  }

  // A person scrubs in gestures of uneven speed, and now and then jumps.
  void ask(Viewer& viewer) {
    if (viewer.speed == 0 || random_() % 24 == 0) viewer.speed = 0.035 * std::exp2(uniform(-2, 2));
    viewer.depth += random_() % 170 == 0 ? 5 : viewer.speed;
    viewer.asks_at += std::chrono::duration_cast<Duration>(kFrame * uniform(0.9, 1.1));
    Outcome& outcome = outcomes.emplace_back(viewer.id, now_);
    outcome.coarse = coarsens && viewer.turn->is_out(now_);
    auto slice =
        std::make_unique<Slice>(*this, viewer, outcome.coarse, [this, &outcome](const Result<>& result) {
          outcome.took = now_ - outcome.asked_at;
          outcome.whole = result.has_value();
        });
    slice->watched = supersedes;
    if (coarsens) slice->turn = viewer.turn;
    slice->in_turn = coarsens && !outcome.coarse;
    if (outcome.coarse) slice->pacer = viewer.coarse_pacer;
    if (supersedes) slice->replaced = [&viewer, number = ++viewer.asked] { return viewer.asked > number; };
    viewer.gather.start(std::move(slice));
  }

  void read_box(Viewer& reader) {
    reader.depth += 5;
    auto box = std::make_unique<Slice>(*this, reader, false, [this, &reader](const Result<>&) {
      ++boxes_read;
      read_box(reader);
    });
    box->order.background = true;
    reader.gather.start(std::move(box));
  }

  void pump(Viewer& viewer) {
    viewer.gather.pump(now_);
    for (const auto& [id, frames] : std::exchange(viewer.unsent, {})) {
      Node& node = nodes_[id];
      Time& connected_at = viewer.connected_at.at(id);
      if (node.dead) {
        viewer.gather.on_lost(id, {Code::unavailable, "refused"}, now_);
        continue;
      }
      if (connected_at == Time()) {
        connected_at = occupy(node.lobby_free_at, 4 * hardware_.handshake);  // It gets a quarter of the core.
        events_.emplace(connected_at,
                        [this, &node] { (void)occupy(node.thread_free_at, hardware_.handshake); });
        for (Time at = now_ + 25ms; at < connected_at; at += 200ms)
          events_.emplace(at, [this, &viewer, id] { viewer.gather.on_queued(id, now_); });
      }
      if (connected_at < now_ && runs_at(node) == now_) {
        receive(viewer, id, frames.view());
      } else {
        events_.emplace(std::max(connected_at, runs_at(node)),
                        [this, &viewer, id, copy = std::string(text_of(frames.view()))] {
                          receive(viewer, id, bytes_of(copy));
                        });
      }
    }
  }

  void receive(Viewer& viewer, NodeId id, ByteView frames) {
    for (ByteReader in(frames); !in.rest().empty();) {
      const auto header = in.get<std::uint32_t>();
      const auto kind = static_cast<Kind>(header >> 24);
      const ByteView body = in.take(header & 0xFFFFFF);
      if (kind == Kind::ping) send(viewer, id, Kind::pong, body, 0);
      if (kind == Kind::vote)
        nodes_[id].strain.add(ByteReader(body).get<Strain>(), nodes_[id].disk_busy_s, now_);
      if (kind == Kind::cancel && withdraws)
        withdraw(nodes_[id], viewer, ByteReader(body).get<std::uint32_t>());
      if (kind == Kind::ask)
        look_up(std::make_shared<Ask>(&viewer, id, wire::Ask::parse(body).value(), now_));
    }
  }

  void look_up(const AskPtr& ask) {
    Node& node = nodes_[ask->node];
    const wire::Remarks& remarks = ask->frame.remarks;
    told_drops += remarks.dropped;
    if (remarks.lag_percent && shares_lag) node.mean_lag.add(*remarks.lag_percent, now_);
    asked_extents += ask->frame.extents.size();
    for (const ExtentId extent : ask->frame.extents)
      moved_extents += route_of(extent).holders[0] != ask->node ? 1 : 0;
    if (hardware_.cache_extents == 0) return cut(ask);
    for (const ExtentId extent : ask->frame.extents) {
      const auto [entry, missed] = node.cached.try_emplace(extent);
      missed ? void(++ask->unread) : void(node.by_use.erase(entry->second));
      entry->second = node.by_use.insert(node.by_use.end(), extent);
      if (node.cached.size() <= hardware_.cache_extents) continue;
      node.cached.erase(node.by_use.front());
      node.by_use.pop_front();
    }
    if (ask->unread == 0) return cut(ask);
    node.reading.push_back(ask);
    if (node.reading.size() == 1) read(node);
  }

  // The ask keeps one read, which may have begun, and ends after that.
  static void withdraw(Node& node, const Viewer& viewer, std::uint32_t number) {
    for (const AskPtr& ask : node.reading) {
      if (ask->viewer != &viewer || ask->frame.id != number) continue;
      for (; ask->unread > 1; --ask->unread) {
        const auto entry = node.cached.find(ask->frame.extents[ask->unread - 1]);
        if (entry == node.cached.end()) continue;
        node.by_use.erase(entry->second);
        node.cached.erase(entry);
      }
    }
  }

  void read(Node& node) {
    events_.emplace(now_ + hardware_.disk, [this, &node] {
      const AskPtr ask = node.reading.front();
      node.reading.pop_front();
      node.disk_busy_s += to_ms(hardware_.disk) / 1000;
      --ask->unread == 0 ? cut(ask) : node.reading.push_back(ask);
      if (ask->unread > 0 && now_ - ask->answered_at > 100ms) cut(ask);
      if (!node.reading.empty()) read(node);
    });
  }

  void cut(const AskPtr& ask) {
    Node& node = nodes_[ask->node];
    std::vector<ExtentId>& left = ask->frame.extents;
    const std::vector ready(left.begin() + static_cast<std::ptrdiff_t>(ask->unread), left.end());
    left.resize(ask->unread);
    ask->answered_at = now_;
    const auto work =
        std::chrono::duration_cast<Duration>(hardware_.thread * std::ssize(ready) * node.slowness);
    const Duration idle = std::max(now_ - node.thread_free_at, Duration{});
    node.load = 1 - ((1 - (node.load * std::exp(-to_ms(idle) / 100))) * std::exp(-to_ms(work) / 100));
    const Time cut_at = occupy(node.thread_free_at, work);
    const auto micros = [](Duration span) { return static_cast<std::uint32_t>(span / 1us); };
    const Poll poll = node.strain.get(now_);
    const wire::Answers head{.ask = ask->frame.id,
                             .last = left.empty(),
                             .busy_percent = static_cast<std::uint16_t>(100 * node.load),
                             .held_us = micros(cut_at - ask->came_at),
                             .read_us = micros(now_ - ask->came_at),
                             .queued_us = micros(cut_at - work - now_),
                             .mean_lag_percent = node.mean_lag.percent(now_),
                             .disks_busy_percent = poll.disks_busy_percent,
                             .strain = poll.strain};
    events_.emplace(cut_at, [this, ask, head, ready] {
      Bytes body;
      body.put(head);
      for (const ExtentId extent : ready) body.put(wire::Answer{extent, 0});
      send(*ask->viewer, ask->node, Kind::answers, body.view(), std::ssize(ready));
    });
  }

  // At most one kind of link is a limit in any test.
  void send(Viewer& viewer, NodeId id, Kind kind, ByteView body, std::ptrdiff_t tiles) {
    nodes_[id].link_free_at = std::max(nodes_[id].link_free_at, runs_at(nodes_[id]));
    viewer.link_free_at = std::max(viewer.link_free_at, runs_at(viewer));
    const Time at = std::max({occupy(nodes_[id].link_free_at, hardware_.node_link * tiles),
                              occupy(shared_link_free_at_, hardware_.shared_link * tiles),
                              occupy(viewer.link_free_at, hardware_.viewer_link * tiles)});
    events_.emplace(at + hardware_.round_trip, [=, this, &viewer, copy = std::string(text_of(body))] {
      if (nodes_[id].dead) return;
      viewer.gather.on_received(tiles * kTileBytes, now_);
      viewer.gather.on_heard(id, now_);
      EXPECT_TRUE(viewer.gather.on_frame(id, kind, padded(kind, copy), now_));
    });
  }

  // Gives the last answer of a frame the bytes of all its tiles.
  ByteView padded(Kind kind, const std::string& body) {
    if (kind != Kind::answers) return bytes_of(body);
    const std::size_t bytes = (body.size() - sizeof(wire::Answers)) / sizeof(wire::Answer) * kTileBytes;
    frame_.clear();
    frame_.append(bytes_of(body));
    frame_.patch(body.size() - sizeof(std::uint32_t), static_cast<std::uint32_t>(bytes));
    frame_.resize(body.size() + bytes);
    return frame_.view();
  }

  const Hardware hardware_;
  std::mt19937_64 random_;
  std::vector<Node> nodes_;
  std::vector<NodeId> ids_;
  std::deque<Viewer> viewers_;
  std::multimap<Time, std::function<void()>> events_;
  Time shared_link_free_at_;
  Bytes frame_;
  Time now_ = Time(1h);
};

}  // namespace microtome::flow::zz
