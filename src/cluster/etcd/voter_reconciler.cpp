#include "cluster/etcd/voter_reconciler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/address.h"

namespace microtome::cluster {
namespace {

constexpr Duration kSilentLearnerLimit = 5s;  // A learner has no vote, so dropping one risks nothing.
constexpr Duration kBirthLimit = 30s;         // etcd makes its log before it fetches any data.
constexpr Duration kCatchUpLimit = 120s;
constexpr Duration kRecordLimit =
    10s;  // The controller cannot record the run of a node that it does not hear.
// A node that does not come to vote waits twice as long for each further seat, up to about 17 minutes.
constexpr Duration kFirstBackOff = 1s;
constexpr unsigned kMostDoublings = 10;

bool is_ready(const std::string& address, const MemberStatuses& statuses) {
  return statuses.contains(address) && statuses.at(address).ready;
}

// An operator has forgotten its node. An address that a node has merely left is not `leaving`.
bool is_retired(const std::string& address, const Hosts& hosts) {
  return hosts.contains(address) && hosts.at(address).leaving && hosts.at(address).forgotten;
}

// It never leaves one voter. If that one restarted before it had published the change, it would wait for ever
// to be compared with the other. `retire` may, since a forgotten voter is not waited for.
bool keeps_quorum_without(const std::string& address, Membership view, const MemberStatuses& statuses) {
  if (view.voters.erase(address) > 0 && view.voters.size() < 2) return false;
  return ready_voters(view, statuses) >= view.quorum();
}

// While many nodes are silent, names are read on the proof that the recorded runs go on. Removing a running
// voter ends its run, so the proof survives one more failure only if the runs of the others are recorded.
bool keeps_proof_without(const std::string& address, const Membership& view, const MemberStatuses& statuses) {
  const auto covered = [&](const std::string& voter) {
    return voter == address || (statuses.contains(voter) && statuses.at(voter).recorded);
  };
  return !is_ready(address, statuses) || std::ranges::all_of(view.voters, covered);
}

}  // namespace

Result<bool> VoterReconciler::step(const catalog::EtcdStatus& status, std::uint64_t generation,
                                   const Membership& known, const MemberStatuses& statuses) {
  if (known.generation > generation) return true;  // Its members are not those of the new catalog.
  if (status.leader != status.self) {
    std::erase_if(troubles_, [&](const auto& member) { return member.first != status.leader; });
    promoted_at_ = peers_.now();
    MT_TRY(watch_leader(status, statuses));
    return status.leader == 0;
  }
  Membership view{known.generation, status.applied};  // The index is read first, so the list is no older.
  Members members;
  for (const catalog::EtcdMember& member : MT_TRY(etcd_.members())) {
    const std::string address = MT_TRY(Address::of_peer_url(member.peer_url)).text();
    (member.learner ? view.learners : view.voters).insert(address);
    members[address] = member;
    if (!member.learner && is_ready(address, statuses)) attempts_.erase(address);
  }
  if (view.voters != known.voters || view.learners != known.learners) {
    peers_.publish(view);
    return true;  // The statuses may lack a new member.
  }
  for (const auto& [address, member] : members) {
    if (member.id == status.self) continue;
    const auto reason = why_remove(address, member, view, statuses);
    if (!reason || !keeps_quorum_without(address, view, statuses)) continue;
    spdlog::warn("catalog: removing the member on {}, because {}", address, *reason);
    MT_TRY(etcd_.remove(member.id));
    troubles_.erase(member.id);
    return true;
  }
  if (view.learners.empty()) {
    const Hosts hosts = peers_.hosts();
    const std::size_t wanted = wanted_voters(hosts);
    if (view.voters.size() > wanted) return shrink(view, members, statuses, status.self);
    const bool may_move = ready_voters(view, statuses) == view.voters.size();
    if ((view.voters.size() < wanted || may_move) && MT_TRY(grow(view))) return true;
    return may_move ? retire(view, members, hosts, status.self) : false;
  }
  const std::string& learner = *view.learners.begin();
  // Until its status shows it running, a new voter would be taken for the surplus one.
  if (is_ready(learner, statuses) && etcd_.promote(members[learner].id)) {
    spdlog::info("catalog: the member on {} has caught up and now votes", learner);
    troubles_.erase(members[learner].id);
    promoted_at_ = peers_.now();
  }
  return true;
}

// etcd can lead while its node does nothing, and then nobody would replace it. The lead is taken early, and
// the silence so far counts towards the replacement.
Result<> VoterReconciler::watch_leader(const catalog::EtcdStatus& status, const MemberStatuses& statuses) {
  for (const catalog::EtcdMember& member : MT_TRY(etcd_.members())) {
    if (member.id != status.leader) continue;
    const Address address = MT_TRY(Address::of_peer_url(member.peer_url));
    const bool answers = statuses.contains(address.text());
    if (unwell_for(member.id, answers, answers) <= replace_after_ / 2) break;
    spdlog::warn("catalog: taking the lead from the member on {}, because its node is silent",
                 address.text());
    return etcd_.at(address.text(Service::catalog)).hand_over(status.self);
  }
  return {};
}

// It counts from the first look that found it so, since this node may have been paused before that. The
// silence of a node that now answers does not count against its etcd, which needs a moment to rejoin.
Duration VoterReconciler::unwell_for(std::uint64_t member, bool answers, bool well) {
  if (well) {
    troubles_.erase(member);
    return {};
  }
  const Time now = peers_.now();
  Trouble& trouble = troubles_.try_emplace(member, now).first->second;
  if (answers && !trouble.answered) trouble.answered = now;
  return now - (answers ? trouble.answered.value_or(now) : trouble.began);
}

std::optional<std::string> VoterReconciler::why_remove(const std::string& address,
                                                       const catalog::EtcdMember& member,
                                                       const Membership& view,
                                                       const MemberStatuses& statuses) {
  const Duration unwell =
      unwell_for(member.id, statuses.contains(address), !member.learner && is_ready(address, statuses));
  const auto found = statuses.find(address);
  if (found == statuses.end()) {
    Membership rest = view;
    rest.learners.insert(rest.voters.extract(address));
    const Hosts hosts = peers_.hosts();
    const bool forgotten = hosts.contains(address) && hosts.at(address).forgotten;
    // Of five voters, four are left meanwhile, so one need not be awaited once its node's data is not.
    const bool overdue = unwell > replace_after_ ||
                         (view.voters.size() >= 5 && hosts.contains(address) && hosts.at(address).lost());
    const bool replace =
        member.learner ? unwell > kSilentLearnerLimit : forgotten || (overdue && find_host(rest).has_value());
    return replace ? std::optional<std::string>("its node is silent") : std::nullopt;
  }
  const auto& seat = found->second.seat;
  if (!seat || seat->mark.generation != view.generation ||
      (seat->member_id != 0 && seat->member_id != member.id)) {
    return "its folder is empty, old or foreign";
  }
  if (found->second.failing) return "its etcd keeps ending, or differs from another";
  if (member.learner) {
    const Duration limit = found->second.unborn ? kBirthLimit : kCatchUpLimit;
    return unwell > limit ? std::optional<std::string>("it does not catch up") : std::nullopt;
  }
  return unwell > replace_after_ ? std::optional<std::string>("its etcd does not answer") : std::nullopt;
}

std::optional<std::string> VoterReconciler::find_host(const Membership& view) {
  Hosts hosts = peers_.hosts();
  for (const auto& [address, attempts] : attempts_) {
    if (const auto host = hosts.find(address); host != hosts.end()) host->second.failures = attempts.count;
  }
  std::vector<std::string> ranked = rank_hosts(view, hosts);
  std::erase_if(ranked, [&](const std::string& host) {
    return is_retired(host, hosts) || (attempts_.contains(host) && peers_.now() < attempts_[host].next_at);
  });
  return ranked.empty() ? std::nullopt : peers_.find_host(ranked);
}

Result<bool> VoterReconciler::shrink(const Membership& view, const Members& members,
                                     const MemberStatuses& statuses, std::uint64_t self) {
  const auto leader = std::ranges::find(members, self, [](const auto& entry) { return entry.second.id; });
  if (leader == members.end()) return true;
  const std::string surplus = surplus_voter(view, peers_.hosts(), statuses, leader->first);
  if (!keeps_proof_without(surplus, view, statuses) && peers_.now() < promoted_at_ + kRecordLimit)
    return true;
  if (surplus == leader->first) {  // All are running, so any other can take over and remove this one.
    MT_TRY(etcd_.hand_over((leader == members.begin() ? std::next(leader) : members.begin())->second.id));
  } else if (keeps_quorum_without(surplus, view, statuses)) {
    spdlog::info("catalog: removing the member on {}, which has a successor", surplus);
    MT_TRY(etcd_.remove(members.at(surplus).id));
    troubles_.erase(members.at(surplus).id);
  }
  return true;
}

// Forgotten nodes may stop at any moment, so a quorum that needs them does not wait for their successors.
Result<bool> VoterReconciler::retire(const Membership& view, const Members& members, const Hosts& hosts,
                                     std::uint64_t self) {
  std::vector<std::string> staying;
  std::vector<std::string> forgotten;
  for (const std::string& voter : view.voters)
    (is_retired(voter, hosts) ? forgotten : staying).push_back(voter);
  if (staying.empty() || staying.size() >= view.quorum()) return false;
  const auto leads = [&](const std::string& voter) { return members.at(voter).id == self; };
  if (std::ranges::any_of(forgotten, leads)) {
    MT_TRY(etcd_.hand_over(members.at(staying.front()).id));
  } else {
    spdlog::info("catalog: removing the member on {}, whose node is forgotten", forgotten.front());
    MT_TRY(etcd_.remove(members.at(forgotten.front()).id));
    // etcd stores that an entry is committed only with the next. Without that, a last voter that restarts
    // would wait for the removed one's vote.
    MT_TRY(etcd_.fill_log(0));
  }
  return true;
}

Result<bool> VoterReconciler::grow(const Membership& view) {
  const auto host = find_host(view);
  if (!host) return false;
  Attempts& attempts = attempts_[*host];
  attempts.next_at = peers_.now() + kFirstBackOff * (1 << std::min(attempts.count++, kMostDoublings));
  spdlog::info("catalog: adding a learner on {}", *host);
  Seat seat{.address = *host, .first_peers = view.voters};
  seat.first_peers.insert(*host);
  seat.member_id = MT_TRY(etcd_.add_learner(MT_TRY(Address::parse(*host)).url(Service::catalog_peer)));
  seat.mark = {view.generation, MT_TRY(etcd_.status()).committed};
  MT_TRY(peers_.invite(view, seat));  // If this fails, the next step removes the learner.
  return true;
}

}  // namespace microtome::cluster
