// A draft is a pending ingest whose progress is saved in the catalog, so that other processes can join it:
// the same command after a failure, or the other shares of one scan. See journal/drafts-and-shares.md.
#pragma once

#include <functional>

#include "base/ranges.h"
#include "catalog/directory.h"
#include "catalog/voxel_summary.h"

namespace microtome {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DraftInfo, name, total_bytes, saved_bytes, shares,
                                                missing_shares, active_unix_ms, kept_until_unix_ms)
}  // namespace microtome

namespace microtome::catalog {

inline constexpr std::uint32_t kMostShares = 1024;

// Extents that were synced on all of their holders in the draft's layout without the `absent` nodes.
struct Sealed {
  std::vector<NodeId> absent;  // In rising order.
  Ranges extents;

  [[nodiscard]] Layout layout(Layout of_draft) const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Sealed, absent, extents)

struct DraftProgress {
  Ranges layers;  // The layers of full-resolution extents that `summary` covers.
  VoxelSummary summary;
  // Only a hint, since nodes may have lost copies since. No two have an extent in common.
  std::vector<Sealed> sealed;
  std::uint64_t saved_bytes = 0;    // Of the layers that are both summarised and sealed.
  Ranges ended_shares;              // Each has sealed its part, and then found its source unchanged.
  std::vector<std::string> doubts;  // Those that any client's source has raised.

  void add(const Sealed& more);
  void forget(const Ranges& extents);
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DraftProgress, layers, summary, sealed, saved_bytes,
                                                ended_shares, doubts)

struct DraftState {
  bool saved;  // False if nothing was sent, or if another client's save came first.
  std::uint64_t serial;
  DraftProgress progress;
  DraftInfo info;
  // Those that ended in an earlier draft of the same key, which then expired. Their users think them done.
  Ranges expired_shares;
  MT_FIELDS(DraftState, saved, serial, progress, info, expired_shares)
};

// A compare-and-swap on the progress, or without `progress` a read. The first save makes an ingest a draft.
// Fails as `conflict` if the ingest is no longer pending.
struct SaveDraft {
  PendingIngest ingest;
  std::string key;
  std::uint64_t serial;  // Of the progress that this one was made from.
  std::optional<DraftProgress> progress;
  MT_REQUEST(SaveDraft, "draft.save", DraftState, ingest, key, serial, progress)
};

struct DraftList {
  std::vector<DraftInfo> drafts;
  MT_FIELDS(DraftList, drafts)
};

struct ListDrafts {
  std::string prefix;
  MT_REQUEST(ListDrafts, "draft.list", DraftList, prefix)
};

struct RemoveDrafts {
  std::string name;
  std::optional<std::set<std::uint64_t>> nonces;  // See EditTicket::drafts. If it is absent, all go.
  MT_REQUEST(RemoveDrafts, "draft.remove", wire::Done, name, nonces)
};

// One client's view of a draft. For one thread at a time.
class Draft {
 public:
  // It may be applied again, to its own result or to another client's, and must then add nothing twice.
  using Update = std::function<void(DraftProgress&)>;

  Draft(PendingIngest ingest, std::string key) : ingest_(std::move(ingest)), key_(std::move(key)) {}

  // Reads what others have saved.
  Result<> load(Directory& directory);
  // Applies the update to the newest progress, and stores the result. This view has it even after a failure.
  Result<> save(Directory& directory, const Update& update);
  // Applies it to this view alone.
  void note(const Update& update) { update(progress_); }

  [[nodiscard]] bool in_catalog() const { return ingest_.is_draft; }
  [[nodiscard]] const DraftProgress& progress() const { return progress_; }
  [[nodiscard]] const DraftInfo& info() const { return info_; }
  // For a share that has ended. If it would have been the last but for an expiry, gives those that nobody may
  // know to run again. If all had ended before the expiry, only the first to end again gets them.
  [[nodiscard]] Ranges shares_to_repeat(std::uint32_t share) const;

 private:
  Result<bool> exchange(Directory& directory, std::optional<DraftProgress> progress);

  PendingIngest ingest_;
  std::string key_;
  std::uint64_t serial_ = 0;
  DraftProgress progress_;
  DraftInfo info_;
  Ranges expired_shares_;
};

}  // namespace microtome::catalog
