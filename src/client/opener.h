// Reads the catalog for engines, which must know the addresses of a version's nodes before they read it.
#pragma once

#include <functional>
#include <mutex>
#include <set>

#include "catalog/directory.h"

namespace microtome::client {

// Thread-safe. Each method blocks, but none waits for another's call.
class Opener {
 public:
  // The nodes are also remembered for later programs, under `ca_pem`.
  Opener(std::string ca_pem, std::function<void(const catalog::Roster&)> on_roster)
      : ca_pem_(std::move(ca_pem)), on_roster_(std::move(on_roster)) {}

  // These two also read the roster if that is old, or lacks a node of the version.
  Result<catalog::ScanRecord> open(catalog::Directory& directory, const std::string& name);
  // Empty if no node answers.
  std::vector<catalog::ScanHint> hints(catalog::Directory& directory, const std::vector<std::string>& names);

  Result<catalog::Roster> read_roster(catalog::Directory& directory, const catalog::Layout& layout = {});
  // The same, unless the last one is recent and has the layout's nodes.
  Result<catalog::Roster> recent_roster(catalog::Directory& directory, const catalog::Layout& layout);
  // Whether the caller is to read the roster, which it then counts as read.
  bool roster_is_due(const catalog::Layout& layout = {});

 private:
  const std::string ca_pem_;
  const std::function<void(const catalog::Roster&)> on_roster_;
  std::mutex mutex_;
  std::set<NodeId> known_nodes_;
  std::vector<std::string> remembered_;
  catalog::Roster roster_;
  Time roster_at_;
};

}  // namespace microtome::client
