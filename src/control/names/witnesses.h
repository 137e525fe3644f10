// Asks those who would know if the catalog had forgotten a change: a name's metadata replicas, and the
// controller.
#pragma once

#include <span>

#include "catalog/directory.h"
#include "control/context.h"

namespace microtome::control {

// The controller's word that the catalog has forgotten nothing.
struct Assurance {
  std::uint64_t epoch = 0;  // See Kv::epoch.
  std::map<std::string, Rank> ranks;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Assurance, epoch, ranks)

// Absent if there is no controller, or it is not sure.
std::optional<Assurance> seek_assurance(const Context& context, const std::vector<std::string>& names);

// Whether the controller, or the runs of its members, show that the catalog has forgotten nothing.
bool is_assured(const Context& context);

struct Inquiry {
  std::string name;
  NodeSet replicas;  // Give those that the catalog names. Today's are added, and the nodes that stand in for
                     // them.
  NodeSet asked{};
  NodeSet answered{};
  NodeSet newcomers{};  // Among those that answered.
  Rank newest{};
  bool vouched = false;
  bool heard_enough = false;  // The quorums tolerate those that are silent.

  // Those of `replicas` that did not answer.
  [[nodiscard]] NodeSet silent() const;
  // No acknowledged commit record is newer than `newest`, even if one of the nodes has lost its own.
  [[nodiscard]] bool conclusive() const { return vouched || heard_enough; }
};

// Asks the metadata replicas, and then seeks assurance about the names that they leave in doubt.
void inquire(const Context& context, std::span<Inquiry> inquiries);

// The newest commit records that the names' metadata replicas hold. It does not use the catalog.
std::vector<catalog::ScanHint> ask_hints(const Context& context, const std::vector<std::string>& names);

// The error for `what`, which these silent nodes leave in doubt.
// A node that remembers no cluster may not know of the nodes that matter, so it advises giving up none.
std::unexpected<Error> unwitnessed(const ClusterView& view, const std::string& what, const NodeSet& silent);

}  // namespace microtome::control
