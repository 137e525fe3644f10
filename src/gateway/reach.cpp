#include "gateway/reach.h"

namespace microtome::gateway {
namespace {

constexpr Duration kRound = 500ms;
constexpr std::uint64_t kRoundsOfProof = flow::Deadline::kWait / kRound;

}  // namespace

bool Reach::cut_off() {
  std::call_once(started_, [this] {
    engine_.loop().post([this] { round_.emplace(engine_.loop(), [this] { knock(); }).after(0s); });
  });
  return unanswered_rounds_ > kRoundsOfProof;
}

void Reach::knock() {
  if (round_) round_->after(kRound);
  if (engine_.roster().empty()) return;
  const std::uint64_t missed = unanswered_rounds_++;
  // A connection that owes an answer may be backing off, but one to a far node needs time to open.
  if (missed % kRoundsOfProof == 1) knockers_.clear();
  for (const catalog::NodeAddress& node : engine_.roster()) {
    if (missed == 0 && node.address != answered_) {
      knockers_.erase(node.address);
      continue;
    }
    const auto on_answer = [this, address = node.address](Time) {
      unanswered_rounds_ = 0;
      answered_ = address;
    };
    knockers_.try_emplace(node.address, engine_.loop(), node.address, engine_.has_tls(), on_answer)
        .first->second.knock();
  }
}

}  // namespace microtome::gateway
