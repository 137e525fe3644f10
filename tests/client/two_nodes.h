#pragma once

#include <gtest/gtest.h>

#include <cstdlib>

#include "cluster/local/local.h"

namespace microtome {

// A real cluster, whose two nodes are the holders of every extent.
class TwoNodes : public testing::Test {
 protected:
  void SetUp() override {
    ::setenv("MICROTOME_BIN", PROGRAM, 1);  // NOLINT(concurrency-mt-unsafe)
    const auto cluster =
        cluster::LocalCluster::create(folder_, {.nodes = 2, .disks = 1, .cache_mb = 16, .gateway = false});
    ASSERT_TRUE(cluster) << cluster.error().message;
    const auto up = cluster->up();
    ASSERT_TRUE(up) << up.error().message;
  }
  void TearDown() override {
    if (const auto cluster = open()) (void)cluster->down();
    remove_all(folder_);
  }

  [[nodiscard]] Result<cluster::LocalCluster> open() const { return cluster::LocalCluster::open(folder_); }

  const Path folder_ = Path(testing::TempDir()) / fmt::format("microtome-client-{}", ::getpid());
};

}  // namespace microtome
