// Gives a name to every committed version that nothing has ended.
//
// A name can have two histories that know nothing of each other: the cluster was founded again, or rebuilt by
// force, while all nodes that knew the name were away. The later commit records then outrank the earlier, but
// the records beside the extents stay. If the two began apart, the earlier gets the name back, unless an
// operator gave it up. Otherwise the higher number has it. The other's version becomes a scan of its own,
// unless it has ended.
#pragma once

#include "control/names/version_records.h"

namespace microtome::control {

// The nodes that hold each version which no scan, ingest or order accounts for.
using Unaccounted = std::map<VersionId, NodeSet>;

// The newest record of each version that the nodes have listed.
class RecordIndex {
 public:
  void add(NodeId node, const HeldVersion& held);
  // Reads all that have the same name as the version's, by version. Empty if it has no record.
  [[nodiscard]] Result<std::map<VersionId, CommitRecord>> read_namesakes(const Context& context,
                                                                         VersionId id) const;

 private:
  std::map<VersionId, std::pair<RecordTag, NodeId>> records_;
};

// The name that a version gets if another keeps `name`. It starts alike, so that a token's prefix still
// covers it.
std::string rival_name(std::string name, VersionId id);

// Names those of the versions that nothing has ended, and takes them out of `versions`.
// `records` must be from all nodes but one, or a version could seem to be the newest and not be.
Result<> name_rivals(const Context& context, const RecordIndex& records, Unaccounted& versions);

}  // namespace microtome::control
