// What all of a gateway's connections share. It lives until the process ends.
#pragma once

#include "base/parallel.h"
#include "gateway/budget.h"
#include "gateway/dicomweb/names.h"
#include "gateway/idlers.h"
#include "gateway/origins.h"
#include "gateway/reach.h"
#include "gateway/readers.h"
#include "gateway/token_watch.h"
#include "gateway/turns.h"

namespace microtome::gateway {

class Presentations;
class SharedCuts;
struct SignOn;

struct Commons {
  // Network threads never block, and do no work that grows with a slice's size but to send it.
  Pool& encoders(Weight weight) { return weight == Weight::light ? light_encoders : heavy_encoders; }

  Cluster& cluster;
  Budget budget;
  Origins origins;
  std::string neuroglancer;   // As in LinkSites.
  SignOn* sign_on = nullptr;  // Null without a provider.
  Presentations* presentations = nullptr;
  SharedCuts* shared_cuts = nullptr;
  Visitors visitors{cluster};
  Turns connections{16384, 1};  // Their tokens are not known yet, so together they get half.
  Idlers idlers{};
  TokenWatch tokens{};
  dicomweb::Names dicom_names{};
  Turns streams{10240, 1};
  Turns requests{2048, 1};     // HTTP requests, until their answers are ready.
  Turns forms{128 * kMiB, 1};  // The large bodies of requests, in bytes. As with connections, all get half.
  // Light slices that are being cut, in bytes. They fit the lanes' windows, so none waits inside a lane.
  Turns cuts{cluster.lanes(Weight::light).size() * Cluster::kWindowBytes, 3};
  // Bulk boxes and Zarr chunks, until they are coded. They leave most of the heavy lanes to slices.
  Turns copies{cluster.lanes(Weight::heavy).size() * Cluster::kWindowBytes / 2, 3};
  Turns measurements{8, 1};  // Each has a thread of the next pool.
  Pool measurers{8};
  Turns renderings{16, 1};  // Likewise.
  Pool renderers{16};
  Pool mark_reads{16};
  Pool mark_changes{16};
  Pool region_changes{8};  // They read voxels, and so can take long.
  Pool lookouts{8};
  Pool rebuilders{4};  // Of the lost extents of downloads.
  Reach reach{*cluster.lanes(Weight::light).front().engine, cluster.seeds()};
  Pool light_encoders{std::min(usable_cores(), 16U)};
  Pool heavy_encoders{cluster.lanes(Weight::heavy).size()};
  std::atomic<std::uint64_t> next_connection = 0;
};

// One accepted connection.
struct Guest {
  Turns::Turn place;
  std::uint64_t id = 0;
  bool secure = false;  // It speaks TLS.
  std::string origin;   // As in wire::Caller.

  // A token that no cluster could have issued is replaced by a short one, which the nodes refuse.
  [[nodiscard]] wire::Caller caller(const std::string& token) const {
    constexpr std::size_t kMaxTokenBytes = 4096;
    return {token.size() > kMaxTokenBytes ? "too long" : token, origin};
  }
};

}  // namespace microtome::gateway
