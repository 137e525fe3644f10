// What stories about commit records share: who keeps a name, and what those nodes answer.
#pragma once

#include "control/kv/table.h"
#include "control/members/cluster_view.h"
#include "sim/stage.h"

namespace microtome::sim {

// The holders' records would give a forgetful catalog away, and hide a fault of the commit records. A small
// scan has too few holders for that. So the story is played with records, and again without.
inline void play_both_ways(NodeId nodes, const std::function<void(Stage&)>& story) {
  for (const bool keeps_records : {true, false}) {
    play(nodes, [&](Stage& stage) {
      SCOPED_TRACE(keeps_records ? "with records" : "without records");
      stage.world.keeps_records = keeps_records;
      story(stage);
    });
  }
}

inline NodeId controller(Stage& stage) { return stage.status().at("controller"); }

// The nodes in the order in which they would keep the name's commit record.
inline std::vector<NodeId> order_among(NodeId nodes, const std::string& name) {
  control::ClusterView view;
  for (NodeId node = 0; node < nodes; ++node) view.members[node] = {node};
  return view.replicas(name, nodes);
}

inline std::vector<NodeId> order_of(const Stage& stage, const std::string& name) {
  return order_among(stage.world.initial_nodes, name);
}

// Asks one node, where a directory would choose.
inline Json ask(Stage& stage, NodeId node, const std::string& method, const Json& fields) {
  return stage.admin.rpc->call({node, std::to_string(node)}, method, {fields}, 10s).value().fields;
}

// A name whose first four metadata replicas do not include the controller.
inline std::string name_away_from_controller(Stage& stage) {
  const NodeId spared = controller(stage);
  for (std::string name = "a";; name += "a") {
    const auto order = order_of(stage, name);
    if (std::ranges::find(order, spared) - order.begin() >= 4) return name;
  }
}

inline void expect_closed(Stage& stage, const std::string& name) {
  for (int round = 0; round < 10; ++round) {  // Well past the delay after which the nodes are lost.
    EXPECT_EQ(code_of(stage.directory().open(name)), Code::unavailable) << "round " << round;
    EXPECT_EQ(code_of(stage.directory().begin_ingest(name, true)), Code::unavailable);
    EXPECT_EQ(code_of(stage.directory().list({})), Code::unavailable);
  }
  stage.clock.sleep(100s);
  EXPECT_EQ(code_of(stage.directory().open(name)), Code::unavailable);
}

}  // namespace microtome::sim
