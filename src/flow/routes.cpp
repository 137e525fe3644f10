// The choice of routes: which node is asked for each extent, first and when hedging.
#include <fmt/format.h>

#include "flow/run.h"

namespace microtome::flow {
namespace {

using Mode = wire::Ask::Mode;

constexpr std::uint64_t kLots = 1024;

}  // namespace

bool Gather::can_give(const Token& token, Place place) {
  return !token.is_lacked_at(place) && peers_[token.holders[place]].in_reach();
}

bool Gather::some_holder_can_give(const Token& token, Place except) {
  for (Place place = 0; place < token.holders.size(); ++place) {
    if (place != except && can_give(token, place)) return true;
  }
  return false;
}

// An extent stays with the earlier holder, so that it is cached once, unless the later one has a greater
// share. A client draws one lot for each unit, so what has moved stays where it is.
bool Gather::prefers_later(const Token& token, Place earlier, Place later) {
  const Peer& first = peers_[token.holders[earlier]];
  const Peer& second = peers_[token.holders[later]];
  if (first.silent != second.silent) return first.silent;
  if (token.is_late_at(earlier) != token.is_late_at(later)) return token.is_late_at(earlier);
  if (!options_.shift_replicas && !first.avoided) return false;
  const auto lot = static_cast<float>(mix64(options_.seed + token.unit) % kLots + 1) / kLots;
  return first.share() < lot * second.share();
}

// The holder to ask, if any can be.
std::optional<Source> Gather::choose_holder(const Token& token) {
  std::optional<Source> best;
  for (Place place = 0; place < token.holders.size(); ++place) {
    const Peer& peer = peers_[token.holders[place]];
    if (peer.down || token.is_lacked_at(place)) continue;
    if (!best && token.late == 0 && peer.share() == 1) return Source{peer.id, place};
    if (!best || prefers_later(token, best->place, place)) best = Source{peer.id, place};
  }
  return best;
}

// Puts the extent into an ask. Returns false if no holder can be asked.
bool Gather::route(Run& run, std::uint32_t index) {
  const std::optional<Source> holder = choose_holder(run.tokens[index]);
  if (holder) assign(run, index, *holder);
  return holder.has_value();
}

void Gather::assign(Run& run, std::uint32_t index, Source source) {
  Token& token = run.tokens[index];
  // A node may decline only what has somewhere else to go.
  const bool last_resort = !options_.shift_replicas || (token.out | token.late | token.lacks) != 0 ||
                           (peers_.out_of_reach() > 0 && !some_holder_can_give(token, source.place));
  const Mode mode = last_resort ? Mode::must_answer : Mode::may_decline;
  Ask*& ask = filling_[(std::uint64_t{source.node} << 8) | std::to_underlying(mode)];
  if (ask == nullptr || ask->tokens.size() == wire::Ask::kMaxExtents)
    ask = &open_ask(run, peers_[source.node], mode);
  ask->tokens.push_back(index);
  token.out |= Token::bit(source.place);
}

// Whether a holder other than `node` has been asked for the extent, and still answers.
bool Gather::is_covered(const Token& token, NodeId node) {
  for (Place place = 0; place < token.holders.size(); ++place) {
    if (!token.is_out_at(place) || token.holders[place] == node) continue;
    if (const Peer& other = peers_[token.holders[place]]; other.in_reach() && !other.avoided) return true;
  }
  return false;
}

// A node starts only a few thousand reads ahead, so it is sent one ask of them at most.
void Gather::read_ahead(const Run& run, std::span<const ExtentId> extents) {
  boost::unordered_flat_map<NodeId, std::vector<ExtentId>> by_node;
  for (auto extent = extents.begin(); const Route& route : run.job->route(extents)) {
    const std::optional<Source> holder = choose_holder(Token(route));
    if (holder && peers_[holder->node].in_reach()) by_node[holder->node].push_back(*extent);
    ++extent;
  }
  for (auto& [node, batch] : by_node) {
    batch.resize(std::min(batch.size(), wire::Ask::kMaxExtents));
    wire::Ask::append(port_.outbox(node), 0, Mode::prefetch, run.job->order, batch);
  }
}

// Why no holder gives the extent, as in "node 3 is down and node 5 lacks it".
std::string Gather::excuses(const Token& token) {
  std::string text;
  for (Place place = 0; place < token.holders.size(); ++place) {
    const Peer& peer = peers_[token.holders[place]];
    const char* reason = peer.down ? "is down" : "does not answer";
    if (place > 0) text += place + 1 < token.holders.size() ? ", " : " and ";
    text += fmt::format("node {} {}", peer.id, token.is_lacked_at(place) ? "lacks it" : reason);
  }
  return text;
}

}  // namespace microtome::flow
