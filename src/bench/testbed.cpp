#include "bench/testbed.h"

#include <algorithm>

namespace microtome::bench {

Result<Testbed> Testbed::reach(const std::string& path) {
  Testbed testbed{.path = path, .config = MT_TRY(ClientConfig::load(path))};
  testbed.rpc = MT_TRY(wire::Rpc::start({.token = testbed.config.token, .ca_pem = testbed.config.ca_pem}));
  testbed.directory = catalog::Directory::make(*testbed.rpc, testbed.config.seeds);
  testbed.roster = MT_TRY(testbed.directory->roster());
  return testbed;
}

Result<Json> Testbed::call(NodeId node, const std::string& method, Json fields, Duration timeout) const {
  const auto found = std::ranges::find(roster, node, &catalog::NodeAddress::id);
  if (found == roster.end()) return fail(Code::invalid, "the cluster has no node {}", node);
  return MT_TRY(rpc->call({node, found->address}, method, {.fields = std::move(fields)}, timeout)).fields;
}

}  // namespace microtome::bench
