// What all of a node's control code works with.
#pragma once

#include <functional>

#include "base/runtime.h"
#include "control/kv/table.h"
#include "control/members/cluster_view.h"
#include "wire/calls.h"

namespace microtome::control {

// A node that takes longer to answer a heartbeat is down.
inline constexpr Duration kSilence = 1500ms;

inline constexpr Duration kMakeRoomTime = 15s;

// The bytes that are about to be written to each node.
using Needs = std::map<NodeId, std::uint64_t>;

// The controller lists the copies of so many extents of a version at once.
inline constexpr ExtentId kPartExtents = 1U << 21;

class NameBatches;

struct Context {
  static constexpr Duration kBriefWait = 200ms;
  static constexpr Duration kLongestProbe = 10s;
  static constexpr Duration kBusyThread = 10ms;

  NodeId self;
  Runtime& runtime;
  catalog::Kv& kv;
  wire::Rpc& rpc;
  SharedView& view;
  std::string pass_key{};  // See ScanRecord::add_pass.
  ExtentId part_extents = kPartExtents;
  Time started = runtime.now();
  NameBatches* name_batches = nullptr;  // If it is set, `read_name` goes through it.

  [[nodiscard]] wire::Calls calls() const { return {rpc, runtime}; }
  [[nodiscard]] Duration uptime() const { return runtime.now() - started; }

  // Calls the nodes at once, and returns the replies of those that succeeded in time.
  template <class T = Json>
  [[nodiscard]] std::map<NodeId, T> ask(const NodeSet& nodes, const std::string& method, const Json& fields,
                                        Duration timeout) const {
    const auto known = view.get();
    auto all = calls();
    for (const NodeId node : nodes) all.start(known->peer(node), method, fields, timeout);
    return gather<T>(all);
  }

  // Asks the nodes how they are. The wait is shorter for those that the controller believes down, and longer
  // while this node is itself behind, as it is when it must first shake hands with hundreds.
  template <class T = Json>
  [[nodiscard]] std::map<NodeId, T> probe(const NodeSet& nodes, const std::string& method,
                                          const Json& fields = Json::object()) const {
    const auto known = view.get();
    const NodeSet down = view.last_heartbeat().down;
    auto all = calls();
    for (const NodeId node : nodes)
      all.start(known->peer(node), method, fields, down.contains(node) ? kBriefWait : kLongestProbe);
    std::map<NodeId, T> replies = gather<T>(all, runtime.now() + kSilence);
    for (bool busy = true; busy && all.in_flight() > 0;) {
      const std::size_t awaited = all.in_flight();
      busy = rpc.catch_up() > kBusyThread;
      replies.merge(gather<T>(all, runtime.now() + (busy ? kBriefWait : 0s)));
      busy = busy || all.in_flight() < awaited;
    }
    return replies;
  }

  template <class T>
  static std::map<NodeId, T> gather(wire::Calls& all, Time until = Time::max()) {
    std::map<NodeId, T> replies;
    while (auto answer = all.next(until)) {
      if (auto reply = reply_as<T>(*answer)) replies.emplace(answer->peer.id, *std::move(reply));
    }
    return replies;
  }

  template <class T>
  static Result<T> reply_as(const wire::Calls::Answer& answer) {
    return decode<T>(MT_TRY(answer.fields));
  }

  // Brings the view's members up to date from the catalog.
  Result<> read_members(Freshness freshness = Freshness::linearizable) const;
  // The same, and returns a view whose duties are those that were read, or later ones.
  [[nodiscard]] Result<ClusterView> current_view() const;
  // Reads the members if this node remembers nothing of the cluster, and so knows only the nodes in its
  // configuration.
  Result<> discover_members() const;
};

// Registers a method whose request and reply are JSON. If it fails as `unavailable`, a client gets a reply
// that says so, and can tell that from a dead node.
using Method = std::function<Result<Json>(const wire::Principal&, const Json&)>;
void serve(wire::Router& router, const std::string& name, wire::Role role, wire::Lane lane, Method method);

}  // namespace microtome::control
