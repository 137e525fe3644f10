#pragma once

#include "sim/stage.h"

namespace microtome::sim {

// Stores a scan as a client of release 0.7 would. Later versions of the name are striped too.
inline catalog::ScanRecord ingest_striped(Stage& stage, const std::string& name) {
  const catalog::PendingIngest pending =
      stage.directory().call("ingest.begin", {{"name", name}, {"replace", true}}).value().at("ingest");
  EXPECT_TRUE(stage.world.upload(pending, small_scan()));
  return stage.directory().commit_ingest(pending, small_scan()).value();
}

}  // namespace microtome::sim
