// A simulated cluster for a scripted story.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "sim/oracle.h"

namespace microtome::sim {

struct Stage {
  Stage(Scheduler& clock, NodeId nodes)
      : clock(clock), world(clock, nodes), oracle(world), admin(world, {"admin", wire::Role::admin}) {}

  void start_all() {
    for (NodeId node = 0; node < world.initial_nodes; ++node) world.start(node);
    clock.sleep(5s);
  }

  Result<catalog::ScanRecord> ingest_as(catalog::Directory& directory, const std::string& name) {
    const auto pending = MT_TRY(directory.begin_ingest(name, true));
    EXPECT_TRUE(world.upload(pending, small_scan()));
    return directory.commit_ingest(pending, small_scan());
  }
  catalog::ScanRecord ingest(const std::string& name) { return ingest_as(directory(), name).value(); }
  [[nodiscard]] catalog::Directory& directory() const { return *admin.directory; }
  Json status() { return directory().call("cluster.status", Json::object()).value(); }

  // The calls made during the next `duration`.
  std::map<std::string, std::uint64_t> calls_during(Duration duration) {
    world.counts.clear();
    clock.sleep(duration);
    return world.counts;
  }

  Scheduler& clock;
  World world;
  Oracle oracle;
  Client admin;
};

inline void play(NodeId nodes, const std::function<void(Stage&)>& story) {
  spdlog::set_level(spdlog::level::off);
  Scheduler clock(1);
  clock.run([&] {
    Stage stage(clock, nodes);
    story(stage);
    EXPECT_EQ(stage.oracle.violation, std::nullopt);
  });
}

template <class T>
std::optional<Code> code_of(const Result<T>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

}  // namespace microtome::sim
