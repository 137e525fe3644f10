// The markers that this node keeps, as notes in its store.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "control/view.h"
#include "store/store.h"
#include "wire/rpc.h"

namespace microtome::control {

// One page of a node's markers.
struct RankPage {
  std::map<std::string, Rank> ranks;
  bool more = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RankPage, ranks, more)

// Takes in the members that a reply of marker.ranks or marker.list adds for an asker that knows of fewer.
void learn_members(SharedView& view, const Json& reply);

// What a sweep leaves on every node, against changes from a catalog that has been lost.
struct Fence {
  // A change stamped before this is not taken for the first time. If it is real, it is stamped again.
  std::int64_t stamp_ms = 0;
  std::vector<VersionId> swept;  // The latest. They may not commit, though an old catalog shows them pending.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Fence, stamp_ms, swept)

// How far a node that has joined has got. See Newcomer.
enum class Standing : std::uint8_t { stranger, introduced, settled };

// Serves marker.put, marker.ranks, marker.list, marker.get, marker.seal, marker.fence and marker.swept. A
// marker is only ever replaced by a newer one. Thread-safe.
//
// The seal is a note that is written when the node holds no data that the catalog does not mention, or the
// catalog is known to mention all that is live. A node without it may have lost its notes and kept its
// segments.
class MarkerShelf {
 public:
  MarkerShelf(wire::Router& router, store::Store& store, const SharedView& view);

  // Returns the rank now held.
  Result<Rank> put(const Marker& marker);
  // Writes again the markers that the disks have lost.
  void mend();
  [[nodiscard]] bool sealed() const { return sealed_; }
  [[nodiscard]] Standing standing() const { return standing_; }
  void set_standing(Standing standing) { standing_ = standing; }

 private:
  struct Kept {
    Rank rank;
    std::string text;
  };

  Result<Json> offer(const Marker& marker, bool first);
  Result<Rank> put_locked(const Marker& marker);
  Result<> raise_fence(const Fence& fence);
  Result<> seal();
  RankPage ranks(const std::vector<std::string>& names);
  RankPage list(const std::string& prefix, const std::string& after);
  Json get(const std::vector<std::string>& names);

  store::Store& store_;
  std::atomic<bool> sealed_ = false;
  std::atomic<Standing> standing_ = Standing::settled;
  std::mutex writing_;  // Held while a note is written. Taken before `mutex_`.
  std::mutex mutex_;    // `kept_` and `fence_` change only under both.
  std::map<std::string, Kept> kept_;
  Fence fence_;
};

}  // namespace microtome::control
