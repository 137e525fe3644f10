// Giving ids to nodes that join.
//
// The catalog's counter settles races between joins. Since the catalog can be lost or put back, an id is also
// saved by the members' nodes and by those with the lowest ids before it is given, and they are asked first.
//
// Blank machines in place of the first ones know of no id, so only a node that remembers the cluster gives
// one.
#pragma once

#include <functional>
#include <mutex>
#include <set>

#include "base/files.h"
#include "catalog/kv.h"
#include "control/kv/schema.h"
#include "store/store.h"
#include "wire/rpc.h"

namespace microtome::cluster {

// The first id that a catalog gives. If it is new, the silent nodes may have the old one's quorum, and go on
// giving ids. So it skips some, but stays in the same stripe group. They may have made a new catalog too,
// so the gap depends on the lowest id among the nodes that answer, which no two sides share.
NodeId first_id(NodeId unused, std::size_t silent, NodeId lowest);

// What `join` asks with "node.enrol". The answer is {id, rack, nodes}.
struct Application {
  std::string address;
  std::optional<NodeId> former_id;  // From the machine's node folder, or else from its disks.
  bool has_folder = false;          // It then keeps that id or is refused.
  std::string nonce{};              // The same in all requests of one `join`.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Application, address, former_id, has_folder, nonce)

struct Admission {
  NodeId id = 0;
  std::uint32_t rack = 0;  // That the node had.
};

// Serves "node.enrol" and "node.ids" to nodes. A machine keeps its former id, or
// else takes that of the node whose address it has, unless that node is forgotten or has moved. Thread-safe.
class Enrolment {
 public:
  struct Cluster {
    std::function<std::vector<control::Member>()> members;  // Forgotten ones too, in order of id.
    std::function<std::set<std::string>()> hubs;
    std::function<bool()> founded;
  };

  // `kv` and `rpc` must outlive this.
  Enrolment(const Path& dir, catalog::Kv& kv, wire::Rpc& rpc, Cluster cluster);

  // Also keeps the used ids on the data disks, and takes in what those have. Call it before `install`.
  void keep_on(store::Store& store);
  void install(wire::Router& router);
  Result<Admission> enrol(const Application& application);

 private:
  struct Used {
    NodeId below = 0;
    std::size_t silent = 0;  // The nodes that were asked, and may know of more.
    NodeId lowest = 0;       // Of those that answered.
  };

  Result<> check_vacant(const control::Member& member, const std::string& address);
  Result<NodeId> allocate(const Application& application, const Used& used);
  void note_move(const control::Member& member, const std::string& address);
  bool has_left(const control::Member& member);
  // Each takes an id below which all are used, and returns the highest such id that is known.
  Result<NodeId> note_used(NodeId below);
  Result<Used> share_used(NodeId below);
  [[nodiscard]] catalog::Roster contacts() const;

  const Path file_;
  catalog::Kv& kv_;
  wire::Rpc& rpc_;
  const Cluster cluster_;
  std::timed_mutex allocating_;  // Only spares this node's callers from spoiling one another's transactions.
  std::mutex saving_;
  store::Store* store_ = nullptr;
  NodeId saved_ = 0;
};

}  // namespace microtome::cluster
