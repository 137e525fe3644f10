#include "catalog/attempts.h"

#include <algorithm>
#include <ranges>

namespace microtome::catalog {
namespace {

void greet(wire::Calls& calls, const wire::Peer& peer, Duration timeout) {
  calls.start(peer, "cluster.hello", Json::object(), timeout);
}

std::vector<std::string> voters_in(const wire::Calls::Answer& hello) {
  using Addresses = std::vector<std::string>;
  if (!hello.fields->contains("voters")) return {};
  return decode<Addresses>(hello.fields->at("voters")).value_or(Addresses());
}

std::optional<Duration> quorum_age_in(const wire::Calls::Answer& hello) {
  if (!hello.fields->contains("quorum_seen_ms_ago")) return {};
  return decode<std::uint32_t>(hello.fields->at("quorum_seen_ms_ago")).value_or(UINT32_MAX) * 1ms;
}

}  // namespace

bool lacks_controller(const wire::Calls::Answer& hello) {
  return hello.fields && hello.fields->contains("controller_silent");
}

void Attempts::start(const std::string& method, const Json& fields, Duration timeout,
                     std::ptrdiff_t max_silent) {
  if (untried_.empty() || runtime_.now() < patient_until_ || asked_.size() + passed_over_ >= kMaxHedged ||
      (full() && count(Sign::alive) > 0))
    return;
  const wire::Peer peer{kAnyNode, untried_.front()};
  untried_.pop_front();
  placed_.insert(peer.address);
  const bool light = method.starts_with("cluster.");  // It costs a node no more than a hello.
  Sign sign = light || count(Sign::none) + count(Sign::probed) < max_silent ? Sign::none : Sign::greeted;
  if (full()) sign = Sign::greeted;
  if (const auto awake = awake_.extract(peer.address)) sign = awake.mapped();
  if (sign == Sign::alive) patient_until_ = runtime_.now() + kBusyDelay;
  asked_[peer.address] = sign;
  sign == Sign::greeted ? greet(calls_, peer, timeout) : calls_.start(peer, method, fields, timeout);
}

std::optional<wire::Calls::Answer> Attempts::await(Time deadline) {
  const Time start = runtime_.now();
  const auto within = [&](Duration delay) { return calls_.next(std::min(deadline, start + delay), stop_); };
  auto answer = within(kHedgeDelay / 2);
  if (!answer) {
    probe(deadline);
    answer = within(kHedgeDelay);
  }
  heard_ |= answer && answer->fields;
  if (answer && (asked_.extract(answer->peer.address).mapped() != Sign::greeted || !answer->fields)) {
    patient_until_ = {};
    if (const auto seen = sightings_.extract(answer->peer.address); seen && answer->fields)
      answered_with_quorum_ |= runtime_.now() - seen.mapped() < 3 * kBusyDelay;
    return answer;
  }
  if (answer) {
    bring_forward_voters(*answer);
    note_start(*answer);
  }
  if (answer && lacks_controller(*answer) && full()) {
    ++passed_over_;
  } else if (answer) {
    untried_.push_front(answer->peer.address);
    awake_[answer->peer.address] = sign_in(*answer);
  }
  if (hear_probes()) patient_until_ = start + kBusyDelay;
  return std::nullopt;
}

bool Attempts::all_starting() const {
  return any() && std::ranges::includes(starting_, asked_ | std::views::keys);
}

bool Attempts::note_start(const wire::Calls::Answer& hello) {
  starting_.erase(hello.peer.address);
  return hello.fields->contains("starting") && starting_.insert(hello.peer.address).second;
}

std::ptrdiff_t Attempts::count(Sign sign) const {
  return std::ranges::count(asked_ | std::views::values, sign);
}

void Attempts::bring_forward_voters(const wire::Calls::Answer& hello) {
  const std::vector<std::string> voters = voters_in(hello);
  voters_ = std::max(voters_, std::ssize(voters));
  for (const std::string& voter : voters | std::views::reverse) {
    if (std::ranges::count(seeds_, voter) > 0 || !placed_.insert(voter).second) continue;
    std::erase(untried_, voter);
    untried_.push_front(voter);
  }
}

void Attempts::probe(Time deadline) {
  const Time last_call = deadline - (2 * kHedgeDelay);
  for (auto& [address, sign] : asked_) {
    const auto due = probe_at_.find(address);
    if (sign != Sign::none) {
      if (due == probe_at_.end()) continue;
      const bool heard_before = due->second - kBusyDelay < last_call;
      if (runtime_.now() < (heard_before ? std::min(due->second, last_call) : due->second)) continue;
    }
    greet(probes_, {kAnyNode, address}, kBriefCall);
    probe_at_.erase(address);
    if (sign == Sign::none) sign = Sign::probed;
  }
}

bool Attempts::hear_probes() {
  bool heard = false;
  while (const auto probe = probes_.next(runtime_.now())) {
    const auto found = asked_.find(probe->peer.address);
    if (!probe->fields || found == asked_.end() || found->second == Sign::greeted) continue;
    const Sign before = std::exchange(found->second, sign_in(*probe));
    bring_forward_voters(*probe);
    const auto age = quorum_age_in(*probe);
    if (age) sightings_[found->first] = runtime_.now() - *age;
    if (age && !answered_with_quorum_) quorum_seen_at_ = std::max(quorum_seen_at_, runtime_.now() - *age);
    if (note_start(*probe) || age || found->second == Sign::alive)
      probe_at_[found->first] = runtime_.now() + kBusyDelay;
    heard |= found->second == Sign::alive && before != Sign::alive;
    heard_ = true;
  }
  return heard;
}

}  // namespace microtome::catalog
