#include "cluster/joining/clone_guard.h"

#include <spdlog/spdlog.h>

#include "cluster/call_all.h"

namespace microtome::cluster {
namespace {

constexpr Duration kCallBackTimeout = 500ms;
constexpr Duration kClaimTimeout = 2 * kCallBackTimeout;

}  // namespace

std::map<std::string, Process> processes_at(wire::Rpc& rpc, const std::set<std::string>& addresses,
                                            Duration timeout) {
  std::map<std::string, Process> found;
  for (const auto& [address, answer] : call_all(rpc, addresses, "node.process", Json::object(), timeout)) {
    if (auto process = decode<Process>(answer)) found[address] = *std::move(process);
  }
  return found;
}

void CloneGuard::install(wire::Router& router, std::function<catalog::Roster()> roster) {
  using wire::Lane, wire::Message, wire::Principal, wire::Role;
  router.on("node.process", Role::node, Lane::quick,
            [this](const Principal&, const Message&) { return Message{own()}; });
  router.on("node.claim", Role::node, Lane::control,
            [this, roster = std::move(roster)](const Principal&, const Message& request) -> Result<Message> {
              MT_TRY(judge(request.fields.get<Process>(), roster()));
              return Message{};
            });
}

Result<bool> CloneGuard::claim(const std::set<std::string>& judges) {
  bool answered = false;
  for (const auto& [address, outcome] : try_all(rpc_, judges, "node.claim", own(), kClaimTimeout)) {
    if (!outcome && outcome.error().code == Code::conflict) return std::unexpected(outcome.error());
    answered |= outcome.has_value();
  }
  return answered;
}

Process CloneGuard::own() const {
  return {config_.id, config_.address, nonce_, (Clock::now() - started_) / 1ms};
}

Result<> CloneGuard::judge(const Process& claimant, const catalog::Roster& roster) {
  std::set<std::string> addresses{claimant.address};
  for (const catalog::NodeAddress& node : roster) {
    if (node.id == claimant.id) addresses.insert(node.address);
  }
  std::unique_lock lock(mutex_);
  if (const auto last = accepted_.find(claimant.id); last != accepted_.end()) {
    if (last->second.nonce == claimant.nonce && addresses.size() == 1) return {};
    addresses.insert(last->second.address);
  }
  lock.unlock();
  for (const auto& [address, other] : processes_at(rpc_, addresses, kCallBackTimeout)) {
    if (other.id != claimant.id || other.nonce == claimant.nonce) continue;
    if (address != claimant.address && other.uptime_ms <= claimant.uptime_ms) continue;
    spdlog::warn("refused a clone of node {}, which runs at {}", other.id, address);
    return fail(
        Code::conflict,
        "node {} already runs at {}, so this is a clone of it; to make this machine a node of its own, "
        "remove its node folder and join again with its own address",
        other.id, address);
  }
  lock.lock();
  accepted_[claimant.id] = claimant;
  return {};
}

}  // namespace microtome::cluster
