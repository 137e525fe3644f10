#include "flow/stand_ins.h"

#include <cstdlib>

#include "base/cube_name.h"

namespace microtome::flow {
namespace {

double trial(const char* name, double otherwise) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::atof(text) : otherwise;
}

const auto kStandIns = static_cast<std::size_t>(trial("STAND_INS", 4));
const auto kWell = static_cast<float>(trial("STAND_IN_BELOW", 0.3));  // A weight.
constexpr Duration kMemory = 20s;  // A stand-in keeps an idle copy for longer.

// By what all clients know, so that they turn to the same stand-in.
bool is_well(const Peer& peer) { return peer.in_reach() && !peer.leaving && peer.shared_weight >= kWell; }

}  // namespace

StandIns::Choice StandIns::choose(const Job& job, ExtentId extent, std::uint32_t unit, const Peer& holder,
                                  Time now) {
  if (job.loan_cost == 0 || job.order.background || kStandIns == 0) return {};
  if (now - swept_at_ > kMemory) {
    swept_at_ = now;
    boost::unordered::erase_if(known_, [&](const auto& entry) { return now - entry.second.used_at > kMemory; });
  }
  const Key key{job.order.nonce, unit};
  const bool needed = holder.shared_weight < kWell;
  if (!needed && !known_.contains(key)) return {};
  Known& known = known_[key];
  if (known.used_at == Time()) {
    known.order = job.stand_ins(first_extent(extent), kStandIns);
    known.warm_until.resize(known.order.nodes.size());
  }
  if (needed || known.used_at == Time()) known.used_at = now;
  // Two cubes of a huge scan may have one unit.
  if (known.order.nodes.empty() || !known.order.cube.contains(first_extent(extent))) return {};
  Choice choice{known.order.cube};
  for (std::size_t place = 0; place < known.order.nodes.size(); ++place) {
    Peer& peer = peers_[known.order.nodes[place]];
    if (now < known.warm_until[place] && peer.in_reach()) {
      if (choice.warm == nullptr || peer.share() > choice.warm->share()) choice.warm = &peer;
      if (is_well(peer)) return {choice.cube, &peer};
    } else if (needed && choice.cold == nullptr && is_well(peer)) {
      choice.cold = &peer;
    }
  }
  if (choice.cold != nullptr) choice.cold->bystander |= !std::ranges::binary_search(job.nodes(), choice.cold->id);
  return choice;
}

void StandIns::note(const Job& job, std::uint32_t unit, NodeId node, bool warm, Time now) {
  const auto found = known_.find(Key{job.order.nonce, unit});
  if (found == known_.end()) return;
  Known& known = found->second;
  const auto place = std::ranges::find(known.order.nodes, node);
  if (place == known.order.nodes.end()) return;
  known.warm_until[place - known.order.nodes.begin()] = warm ? now + kMemory : Time();
  if (warm) known.used_at = now;
}

}  // namespace microtome::flow
