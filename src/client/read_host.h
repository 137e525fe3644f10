// What a long read needs of the client or gateway that runs it.
#pragma once

#include "ops/engine.h"

namespace microtome::client {

// The scan of `used` as it is now, which may have moved or been replaced. Unless it `may_wait`, it gives only
// what is already known. Several threads call it.
using Newest = std::function<Result<ops::Version>(const ops::Version& used, bool may_wait)>;

struct ReadHost {
  ops::Engine& engine;
  wire::Rpc& rpc;
  Newest newest;
  std::function<void(flow::Job&)> prepare{};  // On the engine's thread, before each job starts.
};

}  // namespace microtome::client
