// Which nodes hold the catalog's members, and when a member may vote. No sockets, files or clocks.
//
// Raft is safe only while a voter remembers its votes and its log. So a node holds a member only with a
// seat: a record inside the member's folder, whose incarnation rises at each start and each second after it.
// The other members remember the highest incarnation that they have seen. A folder that is empty has no seat,
// and one that is old has a lower incarnation than its peers remember. Neither is started; the leader removes
// that member and adds it again as a learner. An old folder may have run on while those who remember were
// away. So each run of a node skips a random number of incarnations, and a peer that remembers one of those
// shows it too.
//
// A folder can also be wrong in ways that no incarnation shows. So each run of a member is compared with the
// other voters, and its answers count only once a quorum is known to hold the same.
#pragma once

#include <compare>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/json.h"
#include "base/types.h"

namespace microtome::cluster {

// The members, each named by its node's address.
struct Membership {
  std::uint64_t generation = 0;  // Rises when an empty catalog is founded. 0 before the first.
  std::uint64_t index = 0;       // It reflects the generation's log at least this far.
  std::set<std::string> voters;
  std::set<std::string> learners;

  [[nodiscard]] bool newer_than(const Membership& other) const {
    return std::tie(generation, index) > std::tie(other.generation, other.index);
  }
  [[nodiscard]] bool has(const std::string& address) const {
    return voters.contains(address) || learners.contains(address);
  }
  [[nodiscard]] std::size_t quorum() const { return voters.size() / 2 + 1; }
  bool operator==(const Membership&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Membership, generation, index, voters, learners)

struct Incarnation {
  std::uint64_t generation = 0;
  std::uint64_t index = 0;  // Of the log, when the seat was given. 0 for a seed.
  std::uint64_t beat = 0;   // Synced before it is shown to anyone.

  auto operator<=>(const Incarnation&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Incarnation, generation, index, beat)

struct Seat {
  std::string cluster_id;
  std::string address;
  Incarnation mark;
  std::uint64_t member_id = 0;        // etcd's. 0 for a seed.
  std::set<std::string> first_peers;  // All members when the seat was given.
  bool has_log = false;               // etcd has made its log, so a missing log is a lost one.
  std::map<std::string, Incarnation> witnessed;
  std::map<std::uint64_t, std::uint64_t> skips{};  // The latest pairs of beats between which it had none.

  // Whether the incarnation can be of this folder's own past.
  [[nodiscard]] bool follows(const Incarnation& seen) const;
  void skip(std::uint64_t random);
  // Remembers a peer's incarnation, unless the one that it remembers shows that peer's folder to be old.
  void witness(const Seat& peer);
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Seat, cluster_id, address, mark, member_id, first_peers,
                                                has_log, witnessed, skips)

// What a node tells another when they meet.
struct MemberStatus {
  std::string address;
  NodeId id = 0;
  std::uint32_t rack = 0;
  Membership view;
  std::optional<Seat> seat;
  bool running = false;  // Its etcd process.
  bool ready = false;    // Its etcd answered when last asked, which it does only after it has met a quorum.
  bool unborn = false;   // It has a seat, and its etcd has yet to make a log.
  bool failing =
      false;  // Its etcd keeps ending by itself, or differs from another and has yet to agree with any.
  std::set<std::string> alarms;  // As its etcd last reported them.
  bool recorded = false;   // The catalog records this run of its etcd. See control/recovery/continuity.h.
  bool remembers = false;  // Its folder, its disks or another node have told it of a founded cluster.
  bool rewound = false;    // Its etcd leads, with a log that ends before `view` does.
  std::set<std::string> gone{};  // The voters whose nodes it knows to be forgotten, or to have moved.
  bool stopping = false;         // Its node has been told to stop.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MemberStatus, address, id, rack, view, seat, running, ready,
                                                unborn, failing, alarms, recorded, remembers, rewound, gone,
                                                stopping)

// Of the nodes that answered, by address. A node's own is among them.
using MemberStatuses = std::map<std::string, MemberStatus>;

// Why the seat's member must never run again, if so.
std::optional<std::string> why_void(const Seat& seat, const Membership& view, const MemberStatuses& statuses);

// Whether enough witnesses have answered for a seat that is not void to be used: all voters, or a
// quorum of them once the node is `out_of_patience`.
bool may_start(const Membership& view, const MemberStatuses& statuses, bool out_of_patience);

// Whether so many voters say that they have no seat that the generation can never commit again.
// Silence counts only for those that are known to be `gone`.
bool quorum_is_lost(const Membership& view, const MemberStatuses& statuses,
                    const std::set<std::string>& gone = {});

// Whether the members were restored from before a change of members that another node remembers. No view that
// they publish would be newer than that node's, so their members could never change.
bool is_rewound(const Membership& view, const MemberStatuses& statuses);

enum class Accord : std::uint8_t {
  unknown,
  agreed,    // With the member, a quorum holds the same.
  disputed,  // Another differs, and the rest have not settled which is wrong.
  outvoted,  // No quorum can hold what it holds.
};

// `agrees` has the other voters with which a voter has been compared.
Accord accord_of(const Membership& view, const MemberStatuses& statuses,
                 const std::map<std::string, bool>& agrees);

// The view without the one voter that etcd has removed since, if all nodes stopped before that was published.
// `listed` has etcd's own voters, and an index at which they were. Any other difference changes nothing.
Membership after_removal(Membership view, const Membership& listed);

std::size_t ready_voters(const Membership& view, const MemberStatuses& statuses);

// Of two catalogs that meet, the one with the higher generation stays. A cluster that is declared new by
// mistake must displace no other, so its generation is below all earlier ones.
std::uint64_t first_generation(std::uint64_t now_unix_ms);
// Any other catalog replaces the `last` one, and earlier ones that only silent nodes know.
std::uint64_t next_generation(std::uint64_t last, std::uint64_t now_unix_ms);

}  // namespace microtome::cluster
