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

// A committed version. Each of its extents was synced on both of the holders that `layout` names.
struct ScanRecord {
  ScanInfo info;
  std::uint64_t nonce = 0;  // Random for each ingest.
  Layout layout;
  std::uint64_t layout_epoch = 0;  // Rises each time that the version moves to another layout.
  std::string stored_as{};         // The name under which it was ingested, if it has had to take another.

  [[nodiscard]] const std::string& stored_name() const { return stored_as.empty() ? info.name : stored_as; }
  [[nodiscard]] VersionId id() const { return version_id(stored_name(), nonce); }
  [[nodiscard]] geometry::Shape shape() const { return geometry::shape_of(info); }
  [[nodiscard]] std::shared_ptr<const Placement> placement() const { return placement(layout); }
  [[nodiscard]] std::shared_ptr<const Placement> placement(const Layout& other) const {
    return Placement::of(other, id(), shape());
  }
};
void to_json(Json& out, const ScanRecord& record);
void from_json(const Json& in, ScanRecord& record);

// How to reach a node.
struct NodeAddress {
  NodeId id = 0;
  std::string address;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeAddress, id, address)

using Roster = std::vector<NodeAddress>;

}  // namespace microtome::catalog
