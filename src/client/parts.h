// What the graphs behind Client share.
#pragma once

#include <atomic>
#include <memory>

#include "catalog/directory.h"
#include "client/senders.h"
#include "client/viewer_host.h"
#include "ops/engine.h"

namespace microtome {

struct Client::Parts {
  wire::Credentials credentials;
  std::unique_ptr<wire::Rpc> rpc;
  client::Senders senders;
  std::unique_ptr<catalog::Directory> directory;
  std::unique_ptr<ops::Engine> engine;
  std::unique_ptr<client::ViewerHost> host;
  client::Viewer* viewer = nullptr;         // The host's.
  std::atomic<std::uint64_t> ingested = 0;  // Scans that it has committed.
  std::uint64_t slices_taken = 0;           // From `slice_async`. For the engine's thread.

  // These block.

  // Reads the catalog, raises the floor, and gives the engine the record's nodes.
  Result<catalog::ScanRecord> open(const std::string& name, const CallOptions& call) const;
  // The record of `scan`'s version. Fails as `conflict` if this client knows of a newer one.
  Result<catalog::ScanRecord> find(const ScanInfo& scan, const CallOptions& call) const;
  // Fails as `conflict` if this client has shown a newer version than `scan`.
  Result<> check_floor(const ScanInfo& scan) const;
};

namespace client {
// JSON has no form for a number that is not finite, so a record with one could not be read back.
Result<> check_numbers(const Volume& volume);
}  // namespace client

}  // namespace microtome
