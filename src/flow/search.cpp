// The last resort for an extent that a holder lacks and the other cannot give: any other node may have a
// copy. Full nodes, swapped disks and a move during a split all leave copies where no layout puts them.
#include "flow/run.h"

namespace microtome::flow {
namespace {

constexpr std::size_t kSearchWidth = 16;  // Nodes that one job waits for at a time.

}  // namespace

// A job searches for one batch of extents at a time, and takes no credit for it. It is held meanwhile, so if
// an extent is nowhere, each node is asked once. Repair names its own sources.
void Gather::search(Run& run) {
  if (run.stuck.empty() || !run.lacked || run.job->salvages) return;
  std::erase_if(run.sought, [&](std::uint32_t index) { return run.tokens[index].done; });
  if (run.sought.empty()) {
    run.searched.clear();
    std::ranges::copy_if(run.stuck, std::back_inserter(run.sought),
                         [&](std::uint32_t index) { return run.tokens[index].lacks != 0; });
    if (run.sought.empty()) return;
  }
  std::size_t awaited = std::ranges::count_if(run.searched, [&](const auto& asked) {
    return asks_.contains(asked.second) && peers_[asked.first].in_reach();
  });
  for (const NodeId node : members_) {
    if (awaited >= kSearchWidth) break;
    if (run.searched.contains(node)) continue;
    Peer& peer = peers_[node];
    std::vector<std::uint32_t> tokens = run.sought;
    std::erase_if(tokens, [&](std::uint32_t index) { return run.tokens[index].holders.contains(node); });
    if (!peer.in_reach() || tokens.empty()) continue;
    Ask& ask = open_ask(run, peer, wire::Ask::Mode::must_answer);
    ask.tokens = std::move(tokens);
    ask.size = ask.tokens.size();
    ask.cost = 0;
    ask.searches = ask.hedged = true;
    peer.bystander |= std::ranges::count(run.job->nodes(), node) == 0;
    run.searched[node] = run.asks.back();
    ++awaited;
  }
  send(run);
}

// Whether the job has an ask in the queue of a node that is sending copies, to this job or to earlier ones.
bool Gather::awaits_copies(const Run& run) {
  return std::ranges::any_of(run.searched, [&](const auto& asked) {
    return asks_.contains(asked.second) && now_ - peers_[asked.first].gave_copy_at < Deadline::kWait;
  });
}

// Those that have had a copy stay at the front.
void Gather::set_members(std::span<const NodeId> nodes) {
  spread_.set_members(nodes);
  std::erase_if(members_, [&](NodeId node) { return std::ranges::count(nodes, node) == 0; });
  for (const NodeId node : nodes) {
    if (std::ranges::count(members_, node) == 0) members_.push_back(node);
  }
}

void Gather::search_first(NodeId node) {
  if (const auto found = std::ranges::find(members_, node); found != members_.end())
    std::rotate(members_.begin(), found, found + 1);
}

}  // namespace microtome::flow
