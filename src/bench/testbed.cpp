#include "bench/testbed.h"

#include <algorithm>

#include "base/parallel.h"
#include "bench/timeline.h"

namespace microtome::bench {
namespace {

constexpr Duration kCallTimeout = 10s;
constexpr std::size_t kCallsAtOnce = 32;

Result<Json> call(const Testbed& testbed, NodeId node, const std::string& method, Json fields) {
  const auto found = std::ranges::find(testbed.roster, node, &catalog::NodeAddress::id);
  if (found == testbed.roster.end()) return fail(Code::invalid, "the cluster has no node {}", node);
  return MT_TRY(
             testbed.rpc->call({node, found->address}, method, {.fields = std::move(fields)}, kCallTimeout))
      .fields;
}

Result<> reset_node(const Testbed& testbed, NodeId node, const Scenario& scenario) {
  MT_TRY(call(testbed, node, "cache.drop", Json::object()));
  for (std::uint32_t disk = 0; disk < scenario.disks_per_node; ++disk) {
    MT_TRY(testbed.throttle(node, disk, scenario.disk));
  }
  return {};
}

}  // namespace

Result<Testbed> Testbed::reach(const std::string& path) {
  Testbed testbed{.path = path, .config = MT_TRY(ClientConfig::load(path))};
  testbed.rpc = MT_TRY(wire::Rpc::start({.token = testbed.config.token, .ca_pem = testbed.config.ca_pem}));
  testbed.directory = client::Directory::make(*testbed.rpc, testbed.config.seeds);
  testbed.roster = MT_TRY(testbed.directory->roster());
  return testbed;
}

Result<> Testbed::throttle(NodeId node, std::uint32_t disk, const store::Throttle& throttle) const {
  MT_TRY(call(*this, node, "disk.throttle",
              {{"disk", disk},
               {"mb_per_s", throttle.mb_per_s},
               {"latency_ms", throttle.latency_ms},
               {"serial", throttle.serial}}));
  return {};
}

Result<> Testbed::reset(const Scenario& scenario) const {
  std::vector<Result<>> results(roster.size());
  parallel_each(roster.size(), kCallsAtOnce,
                [&](std::size_t i) { results[i] = reset_node(*this, roster[i].id, scenario); });
  for (const Result<>& result : results) MT_TRY(result);
  return {};
}

}  // namespace microtome::bench
