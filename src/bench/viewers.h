// Replays a trace in open loop, with one client for each viewer.
#pragma once

#include <map>
#include <memory>

#include "base/pool.h"
#include "bench/history.h"
#include "bench/relay_client.h"
#include "bench/timeline.h"
#include "microtome/client.h"

namespace microtome::bench {

class Viewers {
 public:
  // `scenario` must outlive it.
  Viewers(const Scenario& scenario, const Share& share);

  // Connects the share's viewers, and opens the initial scans that each will look at. Those that the scenario
  // makes late connect during the replay. If there are gateways, the viewers are dealt out among them.
  Result<> connect(const ClientConfig& config, const ClientOptions& options,
                   std::span<const GatewayAddress> gateways);

  // Returns once every slice has ended. Viewers that are still stalled or slowed long after the last
  // request are released, and what is unfinished long after that ends as `internal`.
  std::vector<SliceRecord> replay(const Timeline& timeline);

  // These two are thread-safe, and do nothing for a viewer that is not here.
  void throttle(std::uint32_t viewer, double mb_per_s);
  void stall(std::uint32_t viewer, Duration duration);  // Blocks for as long as the stall lasts.

  [[nodiscard]] double crc_cpu_s() const { return crc_cpu_s_; }

 private:
  struct Viewer {
    std::unique_ptr<Client> client;
    std::unique_ptr<RelayClient> relay;  // In its place.
    std::vector<std::size_t> records;    // Indexes into records_, in time order.
    std::optional<GatewayAddress> gateway;
    double mb_per_s = kNoLimit;
    int stalls = 0;

    void limit_reading(double bytes_per_s) const {
      if (relay) relay->limit_reading(bytes_per_s);
      if (client) client->limit_reading(bytes_per_s);
    }
  };

  Result<> dial(std::uint32_t id);
  void send_requests(std::uint32_t id, const Timeline& timeline);
  void receive(SliceRecord& record, Result<Slice> slice);
  void checksum(SliceRecord& record, const Slice& slice);
  void drain(const Timeline& timeline);
  void apply_limit(std::uint32_t viewer);

  const Scenario& scenario_;
  ClientConfig config_;
  ClientOptions options_;
  std::atomic<bool> closing_ = false;
  std::vector<SliceRecord> records_;  // Each is written by one thread at a time.
  std::atomic<std::size_t> unfinished_ = 0;

  std::atomic<double> crc_cpu_s_ = 0;
  Pool checksums_;  // Keeps the CRC off the clients' threads.

  std::mutex mutex_;  // Guards the viewers' limits and new clients, and `released_`.
  std::condition_variable changed_;
  bool released_ = false;
  std::map<std::uint32_t, Viewer> viewers_;
};

}  // namespace microtome::bench
