#include "cluster/etcd/membership.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace microtome::cluster {
namespace {

template <class Test>
std::size_t count_voters(const Membership& view, const MemberStatuses& statuses, Test test) {
  return std::ranges::count_if(view.voters, [&](const std::string& voter) {
    const auto member_status = statuses.find(voter);
    return member_status != statuses.end() && test(member_status->second);
  });
}

}  // namespace

bool Seat::follows(const Incarnation& seen) const {
  if (seen.generation != mark.generation || seen.index != mark.index) return seen < mark;
  const auto skip = skips.lower_bound(seen.beat);
  return seen <= mark && (skip == skips.begin() || std::prev(skip)->second <= seen.beat);
}

void Seat::skip(std::uint64_t random) {
  constexpr std::size_t kMostSkips = 32;
  constexpr std::uint64_t kLongestSkip = std::uint64_t{1} << 40;
  const std::uint64_t from = std::exchange(mark.beat, mark.beat + 1 + (random % kLongestSkip));
  skips[from] = mark.beat;
  if (skips.size() > kMostSkips) skips.erase(skips.begin());
}

void Seat::witness(const Seat& peer) {
  if (peer.follows(witnessed[peer.address])) witnessed[peer.address] = peer.mark;
}

std::optional<std::string> why_void(const Seat& seat, const Membership& view,
                                    const MemberStatuses& statuses) {
  if (view.generation > seat.mark.generation) return "a new catalog has been founded";
  if (view.generation == seat.mark.generation && view.index >= seat.mark.index && !view.has(seat.address)) {
    return "it has been replaced";
  }
  for (const auto& [address, member_status] : statuses) {
    if (!member_status.seat) continue;
    const auto seen = member_status.seat->witnessed.find(seat.address);
    if (seen != member_status.seat->witnessed.end() && !seat.follows(seen->second)) {
      return fmt::format("its folder is older than {} remembers", address);
    }
  }
  return std::nullopt;
}

bool may_start(const Membership& view, const MemberStatuses& statuses, bool out_of_patience) {
  const std::size_t answered = count_voters(view, statuses, [](const MemberStatus&) { return true; });
  // A learner counts, since it may have been promoted after the view.
  const std::size_t seated = std::ranges::count_if(statuses, [&](const auto& entry) {
    return view.has(entry.first) && entry.second.seat && !why_void(*entry.second.seat, view, statuses);
  });
  return seated >= view.quorum() && (answered == view.voters.size() || out_of_patience);
}

bool quorum_is_lost(const Membership& view, const MemberStatuses& statuses,
                    const std::set<std::string>& gone) {
  const std::size_t lost = std::ranges::count_if(view.voters, [&](const std::string& voter) {
    if (!statuses.contains(voter)) return gone.contains(voter);
    // A status from before the view says nothing: its node may have been given a seat since.
    return !statuses.at(voter).seat && !view.newer_than(statuses.at(voter).view);
  });
  return view.voters.size() - lost < view.quorum();
}

bool is_rewound(const Membership& view, const MemberStatuses& statuses) {
  return count_voters(view, statuses, [&](const MemberStatus& member_status) {
           return member_status.rewound && member_status.view == view;
         }) > 0;
}

Accord accord_of(const Membership& view, const MemberStatuses& statuses,
                 const std::map<std::string, bool>& agrees) {
  const std::size_t same = std::ranges::count(agrees | std::views::values, true);
  if (same + 1 >= view.quorum()) return Accord::agreed;
  if (same == agrees.size()) return Accord::unknown;
  const std::size_t gone = count_voters(view, statuses, [&](const MemberStatus& member_status) {
    return member_status.view.generation == view.generation && !member_status.seat &&
           !agrees.contains(member_status.address);
  });
  const std::size_t against = agrees.size() - same + gone;
  return view.voters.size() - against < view.quorum() ? Accord::outvoted : Accord::disputed;
}

Membership after_removal(Membership view, const Membership& listed) {
  const bool one_fewer =
      listed.voters.size() + 1 == view.voters.size() && std::ranges::includes(view.voters, listed.voters);
  if (one_fewer && listed.index > view.index) view.voters = listed.voters;
  return view;
}

std::size_t ready_voters(const Membership& view, const MemberStatuses& statuses) {
  return count_voters(view, statuses, [](const MemberStatus& member_status) { return member_status.ready; });
}

// Releases up to 0.4 counted foundings above the bits of the time, and their first is the same as this one.
std::uint64_t first_generation(std::uint64_t now_unix_ms) {
  constexpr std::uint64_t kTimeBits = (std::uint64_t{1} << 44) - 1;
  return kTimeBits + 1 + (~now_unix_ms & kTimeBits);
}

std::uint64_t next_generation(std::uint64_t last, std::uint64_t now_unix_ms) {
  constexpr std::uint64_t kAboveAnyCount = std::uint64_t{1} << 62;
  // The uneven step keeps two successors apart even if their nodes' clocks are behind.
  return std::max(kAboveAnyCount + now_unix_ms, last + 1 + (now_unix_ms % 1000));
}

}  // namespace microtome::cluster
