// The controller's hands on a node's store: counting, trimming and discarding versions.
#pragma once

#include <array>
#include <map>
#include <mutex>
#include <stop_token>

#include "control/context.h"
#include "control/names/version_records.h"
#include "control/repair/audit_memo.h"
#include "control/repair/copies.h"
#include "store/store.h"
#include "wire/request.h"

namespace microtome::control {

// Asks how many extents of its share a node lacks, and how many copies it has that it does not need.
struct AuditRequest {
  static constexpr std::uint32_t kNoShare = ~0U;

  struct Version {
    VersionId id = 0;
    geometry::Shape shape;
    std::uint32_t layout = 0;  // An index into `layouts`, or kNoShare if it gives the node nothing.
    NLOHMANN_DEFINE_TYPE_INTRUSIVE(Version, id, shape, layout)
  };
  std::vector<catalog::Layout> layouts;
  std::vector<Version> versions;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AuditRequest, layouts, versions)

struct AuditReply {
  std::uint64_t loss_stamp = 0;  // Taken before counting.
  std::vector<std::uint32_t> missing;
  std::vector<std::uint32_t> spares;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AuditReply, loss_stamp, missing, spares)

// Asks which extents those are, for one version.
struct LocateRequest {
  catalog::Placed version;
  ExtentId from = 0;
  ExtentId end = ~ExtentId{0};  // A node of release 0.5 ignores it, and may answer for later extents too.
  bool read = false;            // An extent is lacking unless it can be read now. For a few dozen at a time.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LocateRequest, version, from, end, read)

struct LocateReply {
  Holding holding;
  ExtentId end = 0;              // It says nothing of the extents from here on.
  std::uint32_t duplicates = 0;  // Of these extents, and perhaps of some later ones. See store::Held.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LocateReply, holding, end, duplicates)

// Stands for the set of a version's extents that are not on all of their holders.
std::uint64_t hash_shortfall(const catalog::ExtentList& unconfirmed);

// Asks the nodes at once, waiting as long as `waits` says for each. Returns the answers that are complete.
std::map<NodeId, Holding> locate(const Context& context, LocateRequest request,
                                 const std::map<NodeId, Duration>& waits);

struct Room {
  std::uint64_t room_bytes = 0;  // What the node can take before it is full.
  std::uint64_t held_bytes = 0;  // Of the version that was named.
  std::uint64_t held_extents = 0;
  bool read_only = false;             // See Vitals. It then has no room, and can free none.
  bool hidden_room = false;           // See Vitals.
  std::uint64_t at_risk_extents = 0;  // Among those held. See store::Held.

  // What only a read-only disk has cannot be freed. Such extents are at risk.
  [[nodiscard]] std::uint64_t freeable_extents() const {
    return held_extents - (hidden_room ? at_risk_extents : 0);
  }
  [[nodiscard]] std::uint64_t freeable_bytes() const {
    return freeable_extents() == held_extents ? held_bytes : held_bytes / held_extents * freeable_extents();
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Room, room_bytes, held_bytes, held_extents, read_only,
                                                hidden_room, at_risk_extents)

struct AskRoom {
  VersionId id;
  ExtentId extents;  // The version's, so that the node can add them up in ranges. 0 if unknown.
  MT_REQUEST(AskRoom, "holdings.room", Room, id, extents)
};

struct Claim {
  std::uint64_t ticket;
  MT_FIELDS(Claim, ticket)
};

// See Holdings for these two.
struct ClaimVersion {
  VersionId id;
  MT_REQUEST(ClaimVersion, "holdings.claim", Claim, id)
};

struct TellShortfall {
  VersionId id;
  std::uint64_t shortfall;
  MT_REQUEST(TellShortfall, "holdings.shortfall", wire::Done, id, shortfall)
};

// See Context::ask.
template <wire::Request R>
auto ask_each(const Context& context, const NodeSet& nodes, const R& request, Duration timeout) {
  return context.ask<typename R::Reply>(nodes, R::kMethod, request.to_fields(), timeout);
}

// Frees what a node has outside its share.
struct TrimRequest {
  catalog::Placed version;
  catalog::ExtentList unconfirmed;  // These stay.
  std::uint64_t ticket = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TrimRequest, version, unconfirmed, ticket)

// Serves holdings.audit, .locate, .room, .claim, .trim and .discard. Thread-safe.
//
// A trim needs the ticket from the node's latest claim of that version. A controller claims, confirms in the
// catalog that no move is announced, and then trims. A move is announced, then claims, and then copies. So a
// trim that was decided before a move either ends before the move's claim or is refused, however late it is.
// In the same way, a trim may count on a spare only if it has claimed that spare's node.
// No claim is granted while a trim runs. A trim can take minutes, and relies on what the holders had at its
// start. So a repair tells the nodes which extents are short of copies now, and a trim stops if that has
// changed.
class Holdings {
 public:
  Holdings(wire::Router& router, const Context& context, store::Store& store, VersionRecords& records,
           AuditMemo& memo);

 private:
  // Versions share slots. That can only refuse a trim, which is then tried again.
  struct Slot {
    std::uint64_t ticket = 0;
    std::optional<VersionId> trimming{};
    std::stop_source stop{std::nostopstate};  // Of that trim.
    std::uint64_t shortfall = 0;              // When that trim began.
    // The last that a repair has told since the claim, for a trim that is still on its way.
    std::optional<std::pair<VersionId, std::uint64_t>> told{};
  };

  struct Counts {
    std::uint32_t missing = 0;
    std::uint32_t spares = 0;
  };
  // The count of a huge version, which may outlast the call that started it.
  struct LongCount {
    std::uint64_t inputs = 0;  // A digest of the layout and of the store's state at the start.
    Time began;
    std::optional<Counts> result{};  // Absent while the count runs.
  };

  Result<AuditReply> audit(const AuditRequest& request);
  Counts count(const catalog::Placed& version);
  // Shares one count of a huge version among its callers. Fails as `overloaded` if another's is taking long.
  Result<Counts> count_once(const catalog::Placed& version, std::uint64_t inputs);
  LocateReply compare(const LocateRequest& request);
  Result<std::uint64_t> claim(VersionId id);
  void stop_outdated_trim(VersionId id, std::uint64_t shortfall);
  Result<> trim(const TrimRequest& request);
  void forget(VersionId id);

  const Context& context_;
  store::Store& store_;
  VersionRecords& records_;
  AuditMemo& memo_;
  std::mutex mutex_;
  std::array<Slot, 256> slots_{};
  std::uint64_t stamp_ = 0;
  std::uint64_t frees_ = 0;                      // Counts trims and discards, to spot one during an audit.
  std::map<VersionId, std::uint64_t> complete_;  // Under `stamp_`: the hash of a layout that it matched.
  std::map<VersionId, LongCount> long_counts_;   // Until a reply that was in time has carried the result.
};

}  // namespace microtome::control
