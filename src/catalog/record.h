// What the catalog tells clients about scans and nodes.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/json.h"
#include "catalog/placement.h"

namespace microtome::catalog {

// Binds a version to its scan's name, so that a node can check a token's prefix without the catalog.
VersionId version_id(std::string_view name, std::uint64_t nonce);

// What earlier versions of a scan said of its patient, and this one does not. The values are keyed hashes.
struct FormerPatient {
  Attributes hashes{};
  std::uint64_t salt = 0;
  std::uint32_t voxels_crc32 = 0;  // Of the last version that said any of it.
};

// A committed version. Each of its extents was synced on both of the holders that `layout` names.
struct ScanRecord {
  ScanInfo info;
  std::uint64_t nonce = 0;  // Random for each ingest.
  Layout layout;
  std::uint64_t layout_epoch =
      0;                      // Rises each time that the extents move, or their record changes in any way.
  std::string stored_as{};    // The name under which it was ingested, if a rival has that now.
  std::uint32_t renames = 0;  // From the first on, `nonce` is the id itself, and nothing tells the old name.
  // Levels that are stored and not offered, because they were made for the other value of `labels`.
  std::uint32_t withheld_levels = 0;
  std::string pass{};                   // See `add_pass`. It is never stored.
  std::uint64_t inherited_lineage = 0;  // Or 0 if it begins one.
  bool has_marks = false;               // Its lineage has, or once had, marks.
  FormerPatient former_patient{};       // Only if it had marks then.

  // Stands for the scan through its replacements, corrections and renames. Marks belong to it.
  [[nodiscard]] std::uint64_t lineage() const { return inherited_lineage != 0 ? inherited_lineage : id(); }
  [[nodiscard]] const std::string& stored_name() const { return stored_as.empty() ? info.name : stored_as; }
  [[nodiscard]] VersionId id() const { return renames > 0 ? nonce : version_id(stored_name(), nonce); }
  // What a reader sends to a node beside the nonce. See `identify`.
  [[nodiscard]] std::string claim() const { return renames > 0 ? info.name + '/' + pass : stored_name(); }
  void rename(const std::string& name);
  // Binds a renamed version to its present name, for a client that may read that. `key` is the nodes' secret.
  void add_pass(std::string_view key);
  // Of all that is stored.
  [[nodiscard]] geometry::Shape shape() const {
    geometry::Shape all = geometry::shape_of(info);
    all.levels += withheld_levels;
    return all;
  }
  [[nodiscard]] std::shared_ptr<const Placement> placement() const { return placement(layout); }
  [[nodiscard]] std::shared_ptr<const Placement> placement(const Layout& other) const {
    return Placement::of(other, id(), shape());
  }
};
void to_json(Json& out, const ScanRecord& record);
void from_json(const Json& in, ScanRecord& record);
// The record's `info` as readers get it: with `layout_epoch`, which a stored ScanInfo lacks.
Json description_of(const ScanRecord& record);

inline std::string_view claimed_name(std::string_view claim) { return claim.substr(0, claim.find('/')); }
// The version that a reader asks for. Fails as `denied` unless it has had the name in the claim. Without a
// key, as for another node, no pass is needed.
Result<VersionId> identify(std::string_view claim, std::uint64_t nonce, std::optional<std::string_view> key);

// HMAC-SHA-256, in hex.
std::string keyed_hash(std::string_view key, std::string_view text);

// How to reach a node.
struct NodeAddress {
  NodeId id = 0;
  std::string address;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeAddress, id, address)

using Roster = std::vector<NodeAddress>;

}  // namespace microtome::catalog
