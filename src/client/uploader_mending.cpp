// How an uploader drops failed nodes, takes back those that return, and has all of them complete their
// shares.
#include <spdlog/spdlog.h>

#include "base/shared_state.h"
#include "base/sleep.h"
#include "client/uploader_links.h"

namespace microtome::client {
namespace {

constexpr int kMostFruitlessFills = 3;
constexpr int kMostReturns = 3;  // A node that answers but keeps failing, as with full disks, stays dropped.
constexpr Duration kRedialPatience = 5s;  // For the other nodes to reach it, once it is back.

// Whether the error would be the same at any node.
bool ends_ingest(const Error& error) {
  return error.code == Code::conflict || error.code == Code::denied || error.code == Code::invalid;
}

}  // namespace

// The nodes' answers to one round of fills.
struct Uploader::Round {
  bool all_answered = true;
  bool copied = false;
  std::map<NodeId, std::string> short_nodes;  // Those that still lack extents, with their reasons.
  Ranges lacked;                              // At least what the nodes that copied nothing lack.
  Ranges lacked_twice;                        // The part of that which two or more of them reported.
};

// Mending at once, and not at the end, lets the ingest outlive one failure after another.
Result<> Uploader::mend(const std::stop_token& stop) {
  if (stop.stop_requested()) return flow::cancelled();
  if (!health_ || !shared_->troubled || !writing_ || !placement_) return health_;
  health_ = seal_writers(stop);
  if (health_) health_ = top_up({}, stop);
  if (health_) health_ = open_writers(stop);
  if (health_) ++shared_->phase;
  return health_;
}

// A node that returns keeps what it had sealed, and the top-up brings it the rest of its share.
Result<> Uploader::take_back(const std::stop_token& stop) {
  std::vector<NodeId> returned;
  for (const auto& [node, link] : links_) {
    if (!link->failed || !link->answers || link->returns == kMostReturns || ends_ingest(link->error))
      continue;
    if (!link->window.take(credits_, stop)) return flow::cancelled();
    ++link->returns;
    link->batch.clear();
    link->failed = false;
    left_surplus_ = true;
    returned.push_back(node);
  }
  // If only the connection had broken, as while this client slept, the node still has its writer.
  tell(returned, ops::SealWriter(writer_, false), kCallTimeout, stop);
  return {};
}

// That a node answers the client again does not show that it reaches the others. If it cannot fetch its
// share, it has failed after all. Returns whether any has.
bool Uploader::give_up_on(const Round& round) {
  bool any = false;
  for (const auto& [node, reason] : round.short_nodes) {
    Link& link = *links_.at(node);
    if (link.returns == 0) continue;
    link.returns = kMostReturns;
    link.error = {Code::unavailable, reason.empty() ? "it cannot fetch its share" : reason};
    link.failed = any = true;
  }
  return any;
}

// Leaves the extents for the caller to send again, if it can. Returns whether there were any.
bool Uploader::write_off(const Ranges& lacked, std::vector<Placed>& placed) {
  if (!resends_) return false;
  const Ranges extents = lacked.coarsened(ops::kMostLackingRuns);
  Ranges lost;
  for (Placed& some : placed) {
    lost.add(some.extents.within(extents));
    some.extents = some.extents.without(extents);
  }
  const std::scoped_lock lock(sent_mutex_);
  lost_.add(lost);
  return !lost.empty();
}

Result<> Uploader::adopt(std::span<const catalog::Sealed> sealed, const std::stop_token& stop) {
  const std::scoped_lock alone(layout_mutex_);
  MT_CHECK(!writing_);
  std::vector<Placed> placed;
  for (const catalog::Sealed& some : sealed) {
    if (some.extents.empty()) continue;
    placed.push_back({some.layout(begun_with_), some.extents});
    for (const NodeId node : placed.back().layout.nodes()) {
      if (links_.contains(node)) links_.at(node)->has_sealed = true;
    }
  }
  if (placed.empty()) return {};
  health_ = top_up(placed, stop);
  left_surplus_ |=
      std::ranges::any_of(placed, [&](const Placed& some) { return some.layout != record_.layout; });
  return health_;
}

Result<> Uploader::take_over(const catalog::Layout& narrower, const Ranges& extents,
                             const std::stop_token& stop) {
  const std::scoped_lock alone(layout_mutex_);
  const std::vector<NodeId> holders = narrower.nodes();
  for (const auto& [node, link] : links_) {
    link->has_sealed = std::ranges::binary_search(holders, node);
    link->returns = link->has_sealed ? 0 : 1;  // A newcomer that cannot fetch its share is dropped.
  }
  health_ = top_up({{narrower, extents}}, stop);
  return health_;
}

Result<catalog::Layout> Uploader::survivors() const {
  catalog::Layout layout = granted_;
  layout.members.clear();
  std::optional<Error> last;
  for (const auto& member : granted_.members) {
    const Link& link = *links_.at(member.node);
    if (!link.failed) {
      layout.members.push_back(member);
      continue;
    }
    if (ends_ingest(link.error)) return std::unexpected(link.error);
    last = {link.error.code == Code::overloaded ? Code::overloaded : Code::unavailable,
            fmt::format("node {}: {}", member.node, link.error.message)};
    const SharedStateUse logging;
    spdlog::debug("ingest drops {}", last->message);
  }
  if (last && layout.members.size() < layout.copies()) {
    return fail(last->code, "fewer than {} nodes can store the scan; {}",
                layout.copies() == 3 ? "three" : "two", last->message);
  }
  return layout;
}

Result<Uploader::Round> Uploader::fill(std::span<const Placed> placed, const catalog::Layout& target,
                                       const std::stop_token& stop) {
  const std::vector<NodeId> nodes = holders_in(record_, target);
  Round round;
  for (const auto& [layout, extents] : placed) {
    if (extents.empty()) continue;
    const ops::TopUp request({record_.info, record_.nonce, layout}, target, extents);
    const auto replies = MT_TRY(ask_all(nodes, request, links_.size(), stop));
    round.all_answered &= replies.size() == nodes.size();
    for (const auto& [node, reply] : replies) {
      round.copied |= reply.copied > 0;
      if (reply.missing > 0) round.short_nodes[node] = reply.stuck;
      round.lacked_twice.add(reply.lacking.within(round.lacked).within(extents));
      round.lacked.add(reply.lacking.within(extents));
    }
  }
  return round;
}

// Afterwards `placed` and all that was sent before are sealed on all of their holders in a layout without the
// failed nodes, or else have been written off.
Result<> Uploader::top_up(std::vector<Placed> placed, const std::stop_token& stop) {
  placed.push_back({record_.layout, sent()});
  Time progressed = Clock::now();
  Time hope_ends{};
  for (int fruitless = 0;;) {
    if (fruitless > 0 && !sleep_for(100ms, stop)) return flow::cancelled();
    if (shared_->troubled) MT_TRY(take_back(stop));
    const Result<catalog::Layout> target = survivors();
    if (!target && ends_ingest(target.error())) return std::unexpected(target.error());
    // A node that is restarting may have the only copy of what it sealed, or be needed as the second node.
    const auto awaited = [&](const auto& item) {
      const Link& link = *item.second;
      return link.failed && !link.answers && (link.has_sealed || !target);
    };
    if (std::ranges::any_of(links_, awaited))
      hope_ends = std::min(Clock::now() + kRedialPatience, progressed + catalog::kIngestPatience);
    const Round round = target ? MT_TRY(fill(placed, *target, stop)) : Round{};
    if (!round.all_answered) continue;  // Another node has failed.
    if (target && round.short_nodes.empty()) {
      record_.layout = *target;
      break;
    }
    fruitless = round.copied ? 0 : fruitless + 1;
    if (fruitless >= kMostFruitlessFills && Clock::now() >= hope_ends) {
      if (!target) return std::unexpected(target.error());
      // What one node alone lacks is more likely that node's failure than a loss.
      if (!write_off(round.lacked_twice, placed) && !give_up_on(round) && !write_off(round.lacked, placed))
        return copies_lost();
      fruitless = 0;
    }
    if (round.copied) progressed = Clock::now();
  }
  placement_ = record_.placement();
  shared_->troubled = false;
  const std::scoped_lock lock(sent_mutex_);
  sent_ = {};
  for (const Placed& some : placed) sent_.add(some.extents);
  return {};
}

std::unexpected<Error> Uploader::copies_lost() const {
  std::string nodes;
  for (const auto& member : record_.layout.members) {
    const Link& link = *links_.at(member.node);
    if (link.failed || link.returns > 0) nodes += fmt::format(" {}", member.node);
  }
  return fail(Code::unavailable, "both copies of some extents were lost during the ingest; failed nodes:{}",
              nodes.empty() ? " none" : nodes);
}

}  // namespace microtome::client
