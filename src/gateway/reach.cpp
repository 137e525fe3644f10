#include "gateway/reach.h"

namespace microtome::gateway {
namespace {

constexpr Duration kRound = 250ms;
constexpr std::uint64_t kRoundsOfProof = flow::Deadline::kWait / kRound;

}  // namespace

bool Reach::cut_off() {
  std::call_once(started_, [this] {
    engine_.loop().post([this] { round_.emplace(engine_.loop(), [this] { knock(); }).after(0s); });
  });
  return unanswered_rounds_ > kRoundsOfProof;
}

Async<bool> Reach::refuses_request() { return verdict(kRoundsOfProof - 1); }
Async<bool> Reach::explains_failure() { return verdict(2); }

Async<bool> Reach::verdict(std::uint64_t doubtful_rounds) {
  constexpr Duration kLookInterval = 10ms;
  while (!cut_off() && unanswered_rounds_ >= doubtful_rounds) {
    boost::asio::steady_timer timer(co_await own_executor(), kLookInterval);
    co_await timer.async_wait(boost::asio::use_awaitable);
  }
  co_return cut_off();
}

void Reach::knock() {
  if (round_) round_->after(kRound);
  std::vector<std::string> addresses;
  for (const catalog::NodeAddress& node : engine_.roster()) addresses.push_back(node.address);
  if (addresses.empty()) addresses = seeds_;
  const std::uint64_t missed = unanswered_rounds_++;
  // A connection that owes an answer may be backing off, but one to a far node needs time to open.
  if (missed % kRoundsOfProof == 1) knockers_.clear();
  for (const std::string& address : addresses) {
    if (missed == 0 && !answered_.empty() && address != answered_) {
      knockers_.erase(address);
      continue;
    }
    const auto on_answer = [this, address](Time) {
      unanswered_rounds_ = 0;
      answered_ = address;
    };
    knockers_.try_emplace(address, engine_.loop(), address, engine_.has_tls(), on_answer)
        .first->second.knock();
  }
}

}  // namespace microtome::gateway
