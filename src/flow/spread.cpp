#include "flow/spread.h"

#include <algorithm>

namespace microtome::flow {
namespace {

double trial(const char* name, double otherwise) {
  return std::getenv(name) != nullptr ? std::atof(std::getenv(name)) : otherwise;
}
// In a cluster of so few nodes, the holders of one unit are nearly all of them, and steering is enough.
constexpr std::size_t kFewMembers = 8;
// A crowd that wants less from one holder is left there, unless the client already waits. In credit.
constexpr double kBearableBytesPerS = 128e6;
constexpr Duration kSlowAsk = 40ms;
constexpr Duration kPayback = 500ms;  // An extent stays in a moving plane for about twice as long.
const double kLeastPaybacks = trial("PAY", 2.5);  // Of a stand-in's loans in that time. A jump needs them all at once.
const double kProof = trial("PROOF", 20);
constexpr double kLeastCrowd = 80;  // Asks a second: about six viewers.
constexpr double kHysteresis = 2;
// For each job. Every jump hides the crowd for a moment, since nobody has asked for the new extents.
constexpr double kCooling = 0.2;
constexpr Duration kLongestRest = 5s;

// The popularity at which the answers from an extent outweigh its transfer within kPayback.
double break_even(const Job& job) {
  return static_cast<double>(job.loan_cost) / static_cast<double>(job.answer_cost) * (1s / kPayback);
}

double least_crowd(const Job& job) { return std::max(kLeastCrowd, kHysteresis * break_even(job)); }

}  // namespace

void Spread::set_members(std::span<const NodeId> nodes) {
  members_.assign(nodes.begin(), nodes.end());
  std::ranges::sort(members_);
}

bool Spread::may_spread(const Job& job) const {
  return job.loan_cost > 0 && !job.order.background && members_.size() > kFewMembers;
}

std::uint32_t Spread::decline_from(const Job& job, const Peer& holder, std::size_t extents,
                                   Duration waited) const {
  // A deal helps only a holder that has far more of the crowd's work than the deal would give it.
  if (!may_spread(job) || extents * members_.size() < 2 * std::size_t{job.stats.extents}) return 0;
  const bool strained = holder.weight < 1 || std::max(waited, peers_.usual_wait()) > kSlowAsk;
  const double bearable = strained ? 0 : kBearableBytesPerS / static_cast<double>(extents * job.answer_cost);
  return static_cast<std::uint32_t>(std::max(bearable, least_crowd(job)));
}

std::uint32_t Spread::borrow_from(const Job& job) {
  return static_cast<std::uint32_t>(std::min(kProof, break_even(job)));
}

void Spread::on_crowd(const Job& job, std::uint32_t popularity, Time now) {
  boost::unordered::erase_if(hot_,
                             [&](const auto& entry) { return now - entry.second.used_at > kLongestRest; });
  Heat& heat = hot_[job.order.nonce];
  heat = {std::max<double>(heat.popularity, popularity), now};
}

void Spread::on_dealt_ask(const Job& job, std::size_t extents, double popularity, Time now) {
  const auto found = hot_.find(job.order.nonce);
  if (found == hot_.end()) return;
  const double before = found->second.popularity;
  const double part = std::min(static_cast<double>(extents) / job.stats.extents, 1.0);
  found->second = {before + (part * (popularity > before ? 1 : kCooling) * (popularity - before)), now};
}

std::unique_ptr<Deal> Spread::deal(const Job& job, JobId id, std::span<const Token> tokens, Time now) {
  const auto found = may_spread(job) ? hot_.find(job.order.nonce) : hot_.end();
  if (found == hot_.end() || job.stats.extents == 0) return nullptr;
  const auto [popularity, used_at] = found->second;
  if (popularity < least_crowd(job) / kHysteresis || now - used_at > kLongestRest) {
    hot_.erase(found);
    return nullptr;
  }
  // A client keeps its lot, so that it needs few connections. A gateway stands for many viewers.
  const Deal::Terms terms{.salt = job.order.nonce,
                          .lot = mix64(seed_ + (job.order.caller ? id : 0)),
                          .striped = job.striped,
                          .least_part = static_cast<float>(std::max(kLeastPaybacks * break_even(job), kLeastCrowd / kHysteresis) / popularity)};
  return std::make_unique<Deal>(terms, peers_, members_, tokens);
}

}  // namespace microtome::flow
