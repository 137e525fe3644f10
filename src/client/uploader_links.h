// The uploader's state for each node, and its calls to them. Only the uploader's own files include this.
#pragma once

#include <set>

#include "client/uploader.h"
#include "flow/group.h"
#include "flow/window.h"

namespace microtome::client {

inline constexpr Duration kCallTimeout =
    120s;  // For a slow disk. A dead or frozen node is found much sooner.
inline constexpr std::uint32_t kFewExtents = 64;

// The nodes that have a share, in rising order. A placement names more than a scan of a few extents needs.
inline std::vector<NodeId> holders_in(const catalog::ScanRecord& record, const catalog::Layout& layout) {
  const auto placement = record.placement(layout);
  const ExtentId extents = geometry::extent_count(record.shape());
  if (extents > kFewExtents) return placement->nodes();
  std::set<NodeId> nodes;
  for (ExtentId extent = 0; extent < extents; ++extent) {
    for (const NodeId holder : placement->holders(extent)) nodes.insert(holder);
  }
  return {nodes.begin(), nodes.end()};
}

// A call's credit with its node, and with a window that all nodes share. It may outlive the caller, so it
// keeps that window.
struct Turn {
  std::shared_ptr<flow::Window> turns;
  flow::Window::Credit of_link;
  flow::Window::Credit of_turns;
};

// Shared with the calls in flight, which may outlive the uploader.
struct Uploader::Link {
  explicit Link(std::size_t credits) : window(credits) {}

  [[nodiscard]] wire::Peer peer() const {
    const std::scoped_lock lock(address_mutex);
    return {node, address};
  }

  wire::Rpc* sender = nullptr;
  NodeId node = kAnyNode;
  mutable std::mutex address_mutex;
  std::string address;
  flow::Window window;
  std::mutex batch_mutex;
  Bytes batch;

  std::atomic<bool> failed = false;
  Error error;  // Written on the Rpc's thread, before `failed`.
  Json reply;   // The last one. Read only while no call is in flight.

  std::atomic<bool> used = false;     // It has been called. A small scan never needs most nodes.
  std::atomic<bool> writing = false;  // It has been asked to open a writer, and not yet to seal it.
  std::atomic<bool> pinged = false;   // A keep-alive is in flight.
  std::atomic<bool> answers = false;  // It has answered a keep-alive since it last failed.
  std::atomic<bool> has_sealed = false;
  std::atomic<int> calls = 0;    // In flight, besides keep-alives.
  std::atomic<int> returns = 0;  // Since its last checkpoint.
};

struct Uploader::Shared {
  explicit Shared(std::size_t bytes) : in_flight(bytes) {}

  flow::Window in_flight;              // The bytes of all nodes' batches.
  std::atomic<bool> troubled = false;  // A node of the layout has failed.
  // Rises by one when the writers are open, and again before they seal.
  std::atomic<std::uint32_t> phase = 0;

  // On the thread of the link's Rpc.
  void drop(Link& link, Error why) {
    if (link.failed) return;
    link.error = std::move(why);
    link.answers = false;
    link.failed = true;
    troubled = true;
  }
};

template <wire::Request R>
void Uploader::post(const std::shared_ptr<Link>& link, const R& request, Bytes data,
                    std::shared_ptr<void> credit) const {
  ++link->calls;
  link->sender->call_async(
      link->peer(), R::kMethod, wire::message_of(request, std::move(data)), kCallTimeout,
      [link, shared = shared_, credit = std::move(credit)](Result<wire::Message> reply) mutable {
        if (reply) {
          link->reply = std::move(reply->fields);
        } else {
          shared->drop(*link, std::move(reply).error());
        }
        --link->calls;
        credit.reset();
      });
}

// For calls whose outcome changes nothing here. They take none of the links' credit, which a slow node may be
// holding.
template <wire::Request R>
void Uploader::tell(std::span<const NodeId> nodes, const R& request, Duration timeout,
                    const std::stop_token& stop) {
  const auto calls = std::make_shared<flow::Window>(nodes.size());
  for (const NodeId node : nodes) {
    const Link& link = *links_.at(node);
    link.sender->call_async(link.peer(), R::kMethod, wire::message_of(request), timeout,
                            [turn = Turn{calls, nullptr, calls->take(1)}](
                                const Result<wire::Message>&) mutable { turn.of_turns.reset(); });
  }
  calls->take(nodes.size(), stop);
}

// Returns the replies of the nodes that have not failed.
template <wire::Request R>
Result<std::map<NodeId, typename R::Reply>> Uploader::ask_all(std::span<const NodeId> nodes, const R& request,
                                                              std::size_t at_once,
                                                              const std::stop_token& stop) {
  MT_TRY(drain(stop));
  const auto turns = std::make_shared<flow::Window>(at_once);
  for (const NodeId node : nodes) {
    const auto& link = links_.at(node);
    if (link->failed) continue;
    link->used = true;
    auto turn = turns->take(1, stop);
    if (!turn) return flow::cancelled();
    post(link, request, {}, std::make_shared<Turn>(turns, link->window.take(1), std::move(turn)));
  }
  MT_TRY(drain(stop));
  std::map<NodeId, typename R::Reply> replies;
  for (const NodeId node : nodes) {
    if (const Link& link = *links_.at(node); !link.failed)
      replies.emplace(node, MT_TRY(wire::reply_to<R>(link.reply)));
  }
  return replies;
}

}  // namespace microtome::client
