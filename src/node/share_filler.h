// Copies extents from other nodes to this one: the one operation under repair, growth, drain and the
// top-up of an ingest.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "catalog/directory.h"
#include "catalog/fill.h"
#include "node/puller.h"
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
        puller_(self, std::move(credentials), std::bind_front(&catalog::Directory::roster_for, &directory),
                courtesy) {}

  // Those of the share that this node has no good copy of, in rising order.
  std::vector<ExtentId> missing(const Share& share);
  // Copies and seals missing extents for about two seconds.
  Result<Progress> fill(const Share& share);
  // The same for the extents of an order. One that cannot be read is passed over.
  Result<catalog::FillReply> fill(const catalog::FillOrder& order);

 private:
  struct Copied : Puller::Pulled {
    std::size_t sealed = 0;  // All that were read, unless some could not be written.
    std::optional<std::string> unwritable{};
  };

  // Those of the extents, which must rise, that this node has no good copy of.
  std::vector<ExtentId> lacked(VersionId version, std::span<const ExtentId> extents);
  Result<Copied> copy(std::span<const Puller::Part> parts, const store::Arrangement& arrangement,
                      Puller::Purpose purpose);

  store::Store& store_;
  const NodeId self_;
  Puller puller_;
};

}  // namespace microtome::node
