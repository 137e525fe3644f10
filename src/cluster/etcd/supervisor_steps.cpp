// What EtcdSupervisor does on its own thread: it meets other nodes, and starts and tends this node's member.
#include <spdlog/spdlog.h>

#include "catalog/etcd.h"
#include "cluster/call_all.h"
#include "cluster/etcd/supervisor.h"

namespace microtome::cluster {
namespace {

constexpr Duration kBusyPause = 50ms;
constexpr Duration kBeatPeriod = 1s;
constexpr Duration kSearchPause = 250ms;
constexpr Duration kIdlePause = 3s;
constexpr Duration kHasteLimit = 15s;
constexpr Duration kFreeingPeriod = 3s;
constexpr Duration kComparePeriod = 10s;
constexpr int kCompareShare =
    100;  // A large catalog is compared so seldom that it takes a hundredth of the time.

}  // namespace

Duration EtcdSupervisor::step() {
  {
    const std::scoped_lock lock(member_mutex_);
    member_.supervise();
    if (member_.running() || !member_.seat()) waiting_since_ = Clock::now();
    if (!member_.running()) unsettled_since_ = Clock::now();
  }
  const Situation now = exchange_with_contacts();
  note_loss(now);
  const Step next = choose_step(now, Clock::now() - waiting_since_);
  if (next.act == Act::rest) return kIdlePause;
  if (next.act != Act::search) return step_seated(now, next);
  ++turn_;
  return kSearchPause;
}

Situation EtcdSupervisor::exchange_with_contacts() {
  const bool first =
      last_statuses_.empty();  // If every node sampled at its start, handshakes would slow them all.
  Situation known{config_.address, std::move(last_statuses_), known_hosts()};
  known.statuses[config_.address] = own_status();
  auto [asked, told, sample] = choose_contacts(known, turn_);
  for (const std::string& address : told)
    rpc_.call_async({.address = address}, "catalog.meet", {known.own()}, kExchangeTimeout,
                    [](const auto&) {});
  if (sample && (!first || known.own().seat)) asked.merge(some_nodes());
  if (known.own().seat) look_around(asked);
  last_statuses_ = known.statuses = exchange_status(asked);
  return known;
}

void EtcdSupervisor::note_loss(const Situation& now) {
  {
    const std::scoped_lock lock(view_mutex_);
    lost_view_ = quorum_is_lost(now.own().view, now.statuses) ? now.own().view : Membership();
    gone_ = now.own().view.voters;
    std::erase_if(gone_, [&](const std::string& voter) {
      return !now.hosts.contains(voter) || !now.hosts.at(voter).forgotten;
    });
  }
  const Result<> usable = check_catalog();
  if (!std::exchange(told_to_found_, !usable) && !usable)
    spdlog::warn("waiting: {}. NODE_DIR is {} here", usable.error().message, dir_.string());
}

Duration EtcdSupervisor::step_seated(const Situation& now, const Step& next) {
  std::unique_lock lock(member_mutex_);
  const auto& seat = member_.seat();
  const auto& decided_on = now.own().seat;
  if (!seat || !decided_on || seat->mark != decided_on->mark) return 0s;  // An invitation came in between.
  if (next.act == Act::give_up_seat) {
    member_.give_up_seat(next.reason);
    return 0s;
  }
  if (next.act == Act::tend_member && (Clock::now() >= next_beat_ || !seat->has_log)) {
    if (const auto saved = member_.beat(); !saved) spdlog::error("catalog: {}", saved.error().message);
    next_beat_ = Clock::now() + kBeatPeriod * 9 / 10;
  }
  lock.unlock();
  if (next.act == Act::tend_member) return tend_member(decided_on->mark.generation, now.statuses);
  if (next.act == Act::start_member) start_member(now.statuses);
  return now.own().failing || Clock::now() - waiting_since_ > 2 * kPeerPatience ? kBeatPeriod : kBusyPause;
}

// Members that were cut off during a reset keep their quorum, and may share no node with the new catalog's.
// So now and then one more node is met, without waiting for it.
void EtcdSupervisor::look_around(const std::set<std::string>& peers) {
  if (Clock::now() < next_look_) return;
  next_look_ = Clock::now() + kIdlePause;
  if (look_.valid() && look_.wait_for(0s) == std::future_status::ready) {
    if (const auto answer = look_.get())
      learn(decode<MemberStatus>(answer->fields).value_or(MemberStatus()).view);
  }
  std::vector<std::string> others;
  std::ranges::set_difference(some_nodes(), peers, std::back_inserter(others));
  if (others.empty()) return;
  look_ = start_call(rpc_, others[turn_++ % others.size()], "catalog.meet", own_status(), kExchangeTimeout);
}

Duration EtcdSupervisor::tend_member(std::uint64_t generation, const MemberStatuses& statuses) {
  const auto status = etcd_.status();
  if (status || !excused_) {
    const std::scoped_lock lock(member_mutex_);
    member_.note_status(status);
  }
  if (status && status->alarms.contains("NOSPACE")) free_space();
  if (status && status->leader != 0) compare_member(statuses);
  if (const Membership known = view();
      status && status->leader == status->self && log_is_rewound(*status, known)) {
    const std::scoped_lock lock(view_mutex_);
    rewound_view_ = known;
  }
  const bool busy =
      !status || member_.run() == 0 || reconciler_.step(*status, generation, view(), statuses).value_or(true);
  if (!busy) unsettled_since_ = Clock::now();
  // Trouble that lasts is not worth haste.
  return busy && Clock::now() - unsettled_since_ < kHasteLimit ? kBusyPause : kBeatPeriod;
}

// The barrier rules out a leader that has been deposed, whose log only lags.
bool EtcdSupervisor::log_is_rewound(const catalog::EtcdStatus& status, const Membership& known) {
  if (known.index <= status.committed || !catalog::pass_barrier(http_, member_.endpoint())) return false;
  const auto now = etcd_.status();
  const auto seat = own_status().seat;
  return now && known.index > now->committed && seat && seat->mark.generation == known.generation;
}

Result<Membership> EtcdSupervisor::listed_voters() {
  if (!catalog::pass_barrier(http_, member_.endpoint())) return fail(Code::unavailable, "there is no quorum");
  Membership listed{.index = MT_TRY(etcd_.status()).applied};
  for (const catalog::EtcdMember& member : MT_TRY(etcd_.members())) {
    if (!member.learner) listed.voters.insert(MT_TRY(Address::of_peer_url(member.peer_url)).text());
  }
  return listed;
}

void EtcdSupervisor::compare_member(const MemberStatuses& statuses) {
  const Membership known = view();
  const Time start = Clock::now();
  if (member_.run() != 0 && start < next_comparison_) return;
  Membership asked =
      known;  // A learner may have been promoted after the view. One that has not cannot be compared.
  asked.voters.insert(config_.address);
  std::unique_lock lock(member_mutex_);
  if (!member_.seat()) return;
  const Incarnation mark = member_.seat()->mark;
  lock.unlock();
  const std::set<std::string> members = hubs();
  std::vector<std::string> others(members.begin(), members.end());
  std::erase(others, config_.address);
  std::ranges::partition(others, [&](const std::string& voter) {
    return statuses.contains(voter) && statuses.at(voter).running;
  });
  const auto own = Address::parse(config_.address);
  const std::string part = next_compared_key_;
  std::map<std::string, bool> agrees;
  for (const std::string& other : others) {
    const auto address = Address::parse(other);
    if (!own || !address || accord_of(asked, statuses, agrees) == Accord::agreed) continue;
    std::string from = part;
    const auto same = member_.run() == 0 ? catalog::members_agree(http_, *own, *address)
                                         : catalog::members_agree_in_part(http_, *own, *address, from);
    if (same) agrees[other] = *same;
    if (same.value_or(false)) next_compared_key_ = from;
  }
  // The last voter has nobody to be compared with once it has removed a forgotten one.
  const std::set<std::string> gone = own_status().gone;
  const bool may_be_last =
      known.voters == asked.voters && std::ranges::all_of(known.voters, [&](const auto& voter) {
        return voter == config_.address || gone.contains(voter);
      });
  if (member_.run() == 0 && (!agrees.empty() || may_be_last) &&
      accord_of(asked, statuses, agrees) == Accord::unknown)
    asked = after_removal(asked, listed_voters().value_or(Membership()));
  next_comparison_ = start + std::max(kComparePeriod, (Clock::now() - start) * kCompareShare);
  lock.lock();
  // Any of them may have taken a seat in another catalog meanwhile.
  if (member_.seat() && member_.seat()->mark == mark && view() == known)
    member_.note_accord(accord_of(asked, statuses, agrees));
}

void EtcdSupervisor::free_space() {
  if (Clock::now() < next_freeing_) return;
  const Result<> freed = etcd_.free_space();
  next_freeing_ = Clock::now() + kFreeingPeriod;
  spdlog::warn("catalog: etcd ran out of space; {}", freed ? "it has room again" : freed.error().message);
}

void EtcdSupervisor::start_member(const MemberStatuses& statuses) {
  const auto attempt = [&]() -> Result<> {
    std::unique_lock lock(member_mutex_);
    MT_TRY(member_.beat());
    lock.unlock();
    // Peers sync the new incarnation before they answer, so from here on any earlier copy of the folder is
    // old.
    std::set<std::string> witnesses;
    for (const std::string& hub : hubs()) {
      if (statuses.contains(hub)) witnesses.insert(hub);
    }
    const bool witnessed = may_start(view(), exchange_status(witnesses), true);
    lock.lock();
    return witnessed ? member_.start() : Result<>();
  };
  if (const auto started = attempt(); !started) spdlog::error("catalog: {}", started.error().message);
}

}  // namespace microtome::cluster
