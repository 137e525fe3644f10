// A draft that is written box by box keeps its boxes on the nodes, under the id of a pending ingest that
// never commits. Whoever commits the draft reads them from there. See journal/edits.md.
#pragma once

#include "catalog/directory.h"

namespace microtome::catalog {

inline constexpr std::size_t kMostStagedBoxes = 4096;
// The numbers of a draft's pieces are placed as the extents of a scan of this size are.
inline constexpr Dims kStagingDims{1489, 1489, geometry::kMaxSide};

// It is cut into pieces where the scan's extents begin, and those are numbered on from `first`, x fastest.
struct StagedBox {
  Box box;
  ExtentId first = 0;
  std::vector<NodeId> absent{};  // As in Sealed.
};
inline void to_json(Json& out, const StagedBox& staged) {
  out = Json::array({staged.box.start, staged.box.size, staged.first, staged.absent});
}
inline void from_json(const Json& in, StagedBox& staged) {
  staged = {{in.at(0), in.at(1)}, in.at(2), in.at(3)};
}

// What a draft starts as.
struct DraftOrigin {
  Volume volume;
  std::uint64_t version = 0;  // 0 if it is blank.
  bool replace = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DraftOrigin, volume, version, replace)

struct Staging {
  DraftOrigin origin;
  ExtentId reserved = 0;           // The numbers below it have been given out.
  std::vector<StagedBox> boxes{};  // In the order of their saves.
  bool closed = false;             // A commit has read the boxes, so no more may be added.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Staging, origin, reserved, boxes, closed)

struct StagingChange {
  std::optional<DraftOrigin> origin{};  // The first call gives it.
  ExtentId reserve = 0;                 // So many numbers, which then are the last that were given out.
  std::vector<StagedBox> add{};
  bool close = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StagingChange, origin, reserve, add, close)

// Answers with the state just after the change. Fails as `conflict` if the
// draft has ended. A catalog that forgets one of these changes ends the draft.
struct UpdateStaging {
  std::string name;
  std::uint64_t nonce;
  StagingChange change;
  MT_REQUEST(UpdateStaging, "draft.stage", Staging, name, nonce, change)
};

}  // namespace microtome::catalog
