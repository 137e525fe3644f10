// The leaf of the gather graphs: the extent cache, and cutting tiles for each connection in turn.
#pragma once

#include <cstddef>
#include <memory>

#include "node/neighbours.h"
#include "store/store.h"
#include "wire/server.h"

namespace microtome::node {

// Serves the server's tile streams, "tiles.count" and the admin methods "tiles.load" and "cache.drop". To
// shut down, stop the server, then destroy this, then the store.
class TileService {
 public:
  // Fails if the version, which a token asks for by `name`, has left that token's prefix. It must not block.
  using NameCheck = std::function<Result<>(const wire::Principal& who, Time connected_at,
                                           std::string_view name, VersionId id)>;

  static Result<std::unique_ptr<TileService>> install(wire::Server& server, store::Store& store,
                                                      std::size_t cache_bytes, const std::string& pass_key,
                                                      Neighbours neighbours = {},
                                                      NameCheck check_name = nullptr);
  virtual ~TileService() = default;
};

// The threads of this process that have served tiles.
std::int64_t tile_threads();

}  // namespace microtome::node
