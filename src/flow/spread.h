// Spreads a crowd's work over the whole cluster. Nodes measure how often each extent is asked for. When a
// crowd would overload a holder, its version is hot, and the client deals its extents to caching nodes, which
// borrow them from the holders. journal/hot-scans.md has the measurements.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <span>
#include <vector>

#include "flow/job.h"
#include "flow/peers.h"
#include "flow/sharing.h"
#include "flow/token.h"

namespace microtome::flow {

// Shares one job's extents evenly among a team of nodes. A holder that is in the team keeps as much of its
// own as it has room for. The rest is dealt by consistent hashing with bounded loads, so clients with nearly
// the same extents make nearly the same deal, and the team caches an extent about once.
class Deal {
 public:
  Deal(std::uint64_t salt, std::vector<Peer*> team, std::size_t teams, bool striped,
       std::span<const ExtentId> extents, std::span<const Token> tokens, const Sharing* sharing = nullptr, float level = 0);

  // The index of the holder that lends the extent. Every holder of a unit lends about as much of it.
  [[nodiscard]] Place lender_of(ExtentId extent, const Holders& holders) const;

  // The node that cuts the extent for this job, or probably will for a later one. None if few nodes are well.
  [[nodiscard]] Peer* node_for(ExtentId extent, const Holders& holders) const;

 private:
  static constexpr std::size_t kStripes = 6;     // Of each copy but the first, if they are striped.
  static constexpr std::size_t kLotsOfCopy = 8;  // If they are whole.

  using Seat = std::uint8_t;  // A position in the team.
  static constexpr Seat kNoSeat = UINT8_MAX;
  // Extents that are dealt together. They have the same holders and the same lender.
  struct Lot {
    std::uint32_t extents : 22 = 0;
    std::uint32_t lender : 2 = 0;  // A Place.
    Seat seat : 8 = kNoSeat;
  };
  // All the extents that have the same holders.
  struct Pile {
    std::uint64_t key = 0;
    Holders holders;
    std::array<Lot, kLotsOfCopy * Holders::kMaxCopies> lots;
  };

  [[nodiscard]] std::size_t lots_for(std::size_t holders) const;
  [[nodiscard]] std::size_t lot_of(ExtentId extent, const Holders& holders) const;
  [[nodiscard]] Place lender_of_lot(std::size_t lot) const;
  [[nodiscard]] std::uint64_t key_of(const Holders& holders) const;
  [[nodiscard]] bool has_room(Seat seat, std::uint32_t extents) const;
  [[nodiscard]] Seat seat_of(NodeId node) const;
  [[nodiscard]] Seat hashed_seat(const Holders& holders, std::size_t lot, std::uint32_t extents) const;
  [[nodiscard]] Seat dealt_seat(const Holders& holders, std::size_t lot) const;
  void choose_lenders(std::span<Pile* const> piles);
  void share_room(std::size_t extents, std::size_t teams);
  void leave_room(const Sharing& sharing, float level, std::size_t extents, std::size_t teams);
  void give(Lot& lot, Seat seat);

  std::uint64_t salt_;
  bool striped_;
  bool spills_ = false;
  std::vector<Peer*> team_;  // In rising order.
  std::vector<float> room_;  // In extents, for each seat.
  boost::unordered_flat_map<std::uint64_t, Pile> piles_;
};

// Which versions are hot, for one client. Popularity is in asks a second for one extent at one node.
class Spread {
 public:
  Spread(Peers& peers, std::uint64_t seed) : peers_(peers), seed_(mix64(seed)) {}

  void set_members(std::span<const NodeId> nodes);

  // The popularity from which a holder is to decline an ask for so many of the job's extents. 0 is never.
  // The client's oldest open ask has `waited` so long.
  [[nodiscard]] std::uint32_t decline_from(const Job& job, const Peer& holder, std::size_t extents,
                                           Duration waited, Time now) const;
  // The popularity from which a copy on a caching node pays for its transfer.
  [[nodiscard]] static std::uint32_t borrow_from(const Job& job);

  // A holder has declined an ask of the job for its popularity.
  void on_crowd(const Job& job, Time now);
  // A holder has ended an ask for so many extents of a job that has no deal.
  void on_held_ask(const Job& job, std::size_t extents, std::uint32_t popularity, Time now);
  // Whether the job's version has so many viewers on one plane that all holders should serve them. That moves
  // nothing between nodes, so it suits a far smaller crowd than a deal does.
  [[nodiscard]] bool is_shared(const Job& job, Time now) const;
  // A caching node has ended an ask for so many of the job's extents.
  void on_cached_ask(const Job& job, std::size_t extents, std::uint32_t popularity, Time now);

  [[nodiscard]] bool is_hot(const Job& job, Time now);
  // For a job whose version is. Its cubes are left out.
  [[nodiscard]] std::unique_ptr<Deal> deal(const Job& job, JobId id, std::span<const ExtentId> extents,
                                           std::span<const Token> tokens, const Sharing* sharing, float room);
  // How many of the job's extents one node may cut for its whole crowd. None if it has no crowd.
  [[nodiscard]] std::optional<float> room_for(const Job& job, Time now);
  [[nodiscard]] std::uint64_t seed() const { return seed_; }

 private:
  [[nodiscard]] std::size_t teams_of(const Job& job) const;
  struct Heat {
    // In jobs. It rises while nodes see a crowd and falls while they do not. At 0 the version cools.
    double credit = 0;
    Time used_at;
  };

  using Heats = boost::unordered_flat_map<std::uint64_t, Heat>;  // By nonce.

  static Heat& heat_of(Heats& heats, const Job& job, Time now);
  [[nodiscard]] bool may_spread(const Job& job) const;
  [[nodiscard]] bool is_steerable(const Job& job) const;
  [[nodiscard]] std::size_t teams_for(std::size_t extents) const;

  Peers& peers_;
  const std::uint64_t seed_;
  std::vector<NodeId> members_;  // In rising order.
  Heats shared_;
  Heats hot_;
};

}  // namespace microtome::flow
