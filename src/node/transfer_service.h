// The leaf of the ingest graph, and the pulls by which a node comes to hold its share of a version.
#pragma once

#include <memory>

#include "catalog/directory.h"
#include "store/store.h"
#include "wire/rpc.h"

namespace microtome::node {

// Serves "ingest.open", "ingest.put", "ingest.seal", "ingest.discard", "ingest.fill" and "version.fill".
// To shut down, stop the server, then destroy this, then the store and the directory.
class TransferService {
 public:
  static Result<std::unique_ptr<TransferService>> install(wire::Router& router, store::Store& store,
                                                          NodeId self, const wire::Credentials& credentials,
                                                          catalog::Directory& directory);
  virtual ~TransferService() = default;
};

}  // namespace microtome::node
