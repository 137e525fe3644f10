// Copies extents from other nodes to this one: the one operation under repair, growth, drain and the
// top-up of an ingest.
#pragma once

#include <array>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "catalog/directory.h"
#include "catalog/fill.h"
#include "flow/window.h"
#include "node/courtesy.h"
#include "node/stalled_sources.h"
#include "ops/engine.h"
#include "store/store.h"

namespace microtome::node {

// The extents that `target` assigns to a node. They can be read from the holders in `record`.
struct Share {
  catalog::ScanRecord record;
  catalog::Layout target;
  std::vector<std::array<ExtentId, 2>> ranges;  // Only extents from the first of a pair to before the second.

  // From the fields `record`, `target` and, unless all extents are meant, `ranges`.
  static Result<Share> parse(const Json& fields);
};

// Thread-safe; every method may block.
class ShareFiller {
 public:
  struct Progress {
    std::size_t missing = 0;
    std::size_t copied = 0;
    std::optional<Error> stuck;  // Set if all that is missing is out of reach.
  };

  ShareFiller(store::Store& store, NodeId self, wire::Credentials credentials, catalog::Directory& directory,
              Courtesy& courtesy)
      : store_(store),
        self_(self),
        credentials_(std::move(credentials)),
        directory_(directory),
        courtesy_(courtesy) {}

  // Those of the share that this node has no good copy of, in rising order.
  std::vector<ExtentId> missing(const Share& share);
  // Copies and seals missing extents for about two seconds.
  Result<Progress> fill(const Share& share);
  // The same for the extents of an order, first to last. One that cannot be read is passed over.
  Result<catalog::FillReply> fill(const catalog::FillOrder& order);

 private:
  struct Copied {
    catalog::FillReply reply;
    std::optional<Error> unread;  // The last failure to read.
  };
  struct Source {
    catalog::ScanRecord record;  // Its layout names the nodes to read from.
    std::vector<ExtentId> extents;
    std::optional<flow::Deadline>
        deadline{};  // Without it, each chunk waits for a holder as a new request does.
  };

  Result<Copied> copy(std::span<const Source> sources, std::size_t nodes, StalledSources& stalled);
  Result<ops::Engine*> engine(const catalog::Layout& sources);

  store::Store& store_;
  const NodeId self_;
  const wire::Credentials credentials_;
  catalog::Directory& directory_;
  Courtesy& courtesy_;
  flow::Window fills_{4};   // Each holds one chunk of blobs.
  StalledSources stalled_;  // Of the orders.
  std::mutex mutex_;
  std::unique_ptr<ops::Engine> engine_;  // Started by the first fill that needs it.
};

}  // namespace microtome::node
