#pragma once

#include <gtest/gtest.h>

#include "access/certificates.h"
#include "base/files.h"

namespace microtome::cluster {

// A folder that lasts as long as a test.
struct Scratch {
  const Path path = Path(testing::TempDir()) / ("microtome-" + access::random_hex(8));

  Scratch() { std::filesystem::create_directory(path); }
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  ~Scratch() {
    std::error_code error;
    std::filesystem::remove_all(path, error);
  }
};

}  // namespace microtome::cluster
