// The production Gather against simulated nodes, on a simulated network and clock.
#pragma once

#include <gtest/gtest.h>

#include <map>
#include <optional>
#include <random>
#include <set>

#include "flow/gather.h"
#include "geometry/cut.h"

namespace microtome::flow {

// What a simulated job saw.
struct Record {
  std::vector<ExtentId> extents;
  std::map<ExtentId, int> merges;
  std::optional<Result<>> outcome;
  int finishes = 0;
  Time started;
  Time ended;
  SliceStats stats;
};

class SimCluster : public Gather::Port {
 public:
  struct Node {
    bool dead = false;    // Refuses connections.
    bool frozen = false;  // Or cut off: what is sent either way waits.
    bool empty = false;   // Lacks every extent.
    bool slow_disk = false;
    bool hung_disk = false;  // Answers pings and nothing else.
    Duration read_time{};    // Reads queue, one after another. Pings do not wait for them.
    Time disk_free_at;
    std::uint64_t connection = 0;
    bool connected = false;
    Time free_at;  // Keeps its replies in order.
    std::size_t asked = 0;
    std::vector<std::function<void()>> held;
  };

  SimCluster(std::uint64_t seed, std::size_t count, std::size_t window_bytes = 4 * kMiB)
      : random(seed), nodes(count), gather(*this, window_bytes, true) {}

  [[nodiscard]] Holders holders(ExtentId extent) const {
    const std::uint64_t hash = mix64(extent + 1);
    const auto first = static_cast<NodeId>(hash % nodes.size());
    return {first, static_cast<NodeId>((first + 1 + (hash >> 32) % (nodes.size() - 1)) % nodes.size())};
  }

  std::pair<JobId, std::shared_ptr<Record>> start(ExtentId first, std::size_t count, Duration spent = {}) {
    auto record = std::make_shared<Record>(Record{.started = now});
    for (std::size_t k = 0; k < count; ++k) record->extents.push_back(first + k);
    auto job = std::make_unique<SimJob>(*this, record);
    job->spent = spent;
    const JobId id = gather.start(std::move(job), now);
    pump();
    return {id, record};
  }

  void kill(NodeId id) {
    nodes[id].dead = true;
    nodes[id].frozen = false;
    nodes[id].held.clear();
    if (nodes[id].connected) refuse(id);
  }
  void thaw(NodeId id) {
    nodes[id].frozen = false;
    for (auto& step : std::exchange(nodes[id].held, {})) step();
  }

  void run_for(Duration span) {
    const Time end = now + span;
    while (now < end) {
      const Time tick = std::min(end, now + Gather::kTick);
      while (!events_.empty() && events_.begin()->first <= tick) {
        auto event = events_.extract(events_.begin());
        now = event.key();
        event.mapped()();
        pump();
      }
      now = tick;
      pump();
    }
  }

  // The client is too busy to look at its sockets until the end of the span.
  void run_blind(Duration span) {
    now += span;
    for (auto due = events_.upper_bound(now); events_.begin() != due; due = events_.upper_bound(now))
      events_.extract(events_.begin()).mapped()();
    pump();
  }

  void ask(NodeId id, JobId job, bool insist, const wire::Order& /*order*/,
           std::span<const ExtentId> asked) override {
    nodes[id].asked += asked.size();
    to_node(id, [=, this, extents = std::vector(asked.begin(), asked.end())] {
      if (nodes[id].hung_disk) return;
      for (const ExtentId extent : extents) {
        const bool late = nodes[id].slow_disk && !insist && extent % 4 == 0;
        if (nodes[id].empty || late) {
          to_client(id, 8, [=, this] { gather.on_declined(id, {job, late, {extent}}); });
        } else if (const auto send =
                       [=, this] { to_client(id, kTileBytes, [=, this] { answer(id, job, extent); }); };
                   nodes[id].read_time > 0s) {
          nodes[id].disk_free_at = std::max(nodes[id].disk_free_at, now) + nodes[id].read_time;
          on_connection(id, nodes[id].disk_free_at, send);
        } else {
          send();
        }
      }
    });
  }
  void withdraw(NodeId /*id*/, JobId /*job*/) override {}  // Late answers must be harmless.
  void ping(NodeId id) override {
    to_node(id, [=, this] { to_client(id, 8, [=, this] { gather.on_pong(id); }); });
  }
  void hang_up(NodeId id) override {
    ++nodes[id].connection;
    nodes[id].connected = false;
  }

  static constexpr std::size_t kTileBytes = 1024;

  std::mt19937_64 random;
  std::vector<Node> nodes;
  Gather gather;
  Time now = Time(1h);
  double link_bytes_per_s = 1e9;  // Shared by all replies.
  Duration one_way{};

 private:
  class SimJob : public Job {
   public:
    SimJob(SimCluster& cluster, std::shared_ptr<Record> record)
        : cluster_(cluster), record_(std::move(record)) {}
    std::vector<ExtentId> split() override { return record_->extents; }
    [[nodiscard]] std::vector<Holders> route(std::span<const ExtentId> extents) const override {
      std::vector<Holders> all;
      for (const ExtentId extent : extents) all.push_back(cluster_.holders(extent));
      return all;
    }
    Result<> merge(ExtentId extent, ByteView answer) override {
      EXPECT_EQ(ByteReader(answer).get<ExtentId>(), extent);
      ++record_->merges[extent];
      return {};
    }
    void finish(Result<> outcome) override {
      record_->outcome = std::move(outcome);
      record_->ended = cluster_.now;
      record_->stats = stats;
      ++record_->finishes;
    }

   private:
    SimCluster& cluster_;
    std::shared_ptr<Record> record_;
  };

  void pump() { gather.pump(now); }
  Duration delay() { return one_way + 100us + random() % 2000 * 1us; }

  void answer(NodeId id, JobId job, ExtentId extent) {
    Bytes tile;
    tile.put(geometry::TileHeader{extent, sizeof extent});
    tile.put(extent);
    EXPECT_TRUE(gather.on_answers(id, job, tile.view()));
  }

  void refuse(NodeId id) {
    events_.emplace(now + delay(), [=, this, connection = nodes[id].connection] {
      if (nodes[id].connection != connection) return;
      hang_up(id);
      gather.on_lost(id, {Code::unavailable, "refused"}, now);
    });
  }

  // Runs `step` unless the connection has gone, and not while the node is frozen.
  void on_connection(NodeId id, Time at, const std::function<void()>& step) {
    events_.emplace(at, [=, this, connection = nodes[id].connection] {
      const auto guarded = [=, this] {
        if (nodes[id].connection == connection && !nodes[id].dead) step();
      };
      if (nodes[id].frozen) {
        nodes[id].held.emplace_back(guarded);
      } else {
        guarded();
      }
    });
  }

  void to_node(NodeId id, const std::function<void()>& step) {
    if (nodes[id].dead) return refuse(id);
    nodes[id].connected = true;
    on_connection(id, now + delay(), step);
  }

  void to_client(NodeId id, std::size_t bytes, const std::function<void()>& step) {
    link_free_at_ = std::max(link_free_at_, now) +
                    static_cast<std::int64_t>(1e9 * static_cast<double>(bytes) / link_bytes_per_s) * 1ns;
    nodes[id].free_at = std::max(nodes[id].free_at, link_free_at_ + delay());
    on_connection(id, nodes[id].free_at, [=, this] {
      gather.on_heard(id, now);
      step();
    });
  }

  std::multimap<Time, std::function<void()>> events_;
  Time link_free_at_;
};

}  // namespace microtome::flow
