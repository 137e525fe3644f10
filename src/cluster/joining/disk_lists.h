// Other nodes remember each node's list of disks. A folder that is put back from a backup may name no disk
// that has the later list in its label, and none beside one. Their copy says only where to look: the labels
// still decide which list counts.
#pragma once

#include <functional>
#include <set>

#include "catalog/record.h"
#include "cluster/ticker.h"
#include "store/store.h"
#include "wire/rpc.h"

namespace microtome::cluster {

// Those that keep the node's list: the hubs, and the next few of the roster.
std::set<std::string> keepers_of(NodeId self, const catalog::Roster& roster, std::set<std::string> hubs);

// Serves "node.disks" to nodes, and keeps what it is told as notes.
class DiskLists {
 public:
  DiskLists(wire::Rpc& rpc, NodeId self, store::DiskList own)
      : rpc_(rpc), self_(self), own_(std::move(own)), latest_(own_) {}

  // Tells this node's list to those of the nodes that have not yet taken it. Returns the latest list that any
  // has answered with. Not after `start`.
  store::DiskList tell(std::set<std::string> addresses);
  // `store` must outlive the handler and `stop`.
  void install(wire::Router& router, store::Store& store);
  // Goes on telling the keepers. `on_later` is called, on another thread, with any list that is news.
  void start(const std::function<std::set<std::string>()>& keepers,
             const std::function<void(const store::DiskList&)>& on_later);
  void stop() { ticker_.stop(); }

 private:
  wire::Rpc& rpc_;
  const NodeId self_;
  const store::DiskList own_;
  store::DiskList latest_;
  std::set<std::string> told_;
  std::mutex mutex_;
  std::map<std::string, store::DiskList> kept_;  // By the note's key. Under `mutex_`.
  Ticker ticker_;
};

}  // namespace microtome::cluster
