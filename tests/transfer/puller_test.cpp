#include "node/puller.h"

#include <gtest/gtest.h>

#include <set>

#include "wire/socket.h"

namespace microtome::node {
namespace {

// The nodes are ports that never answer, so the batch stays late until it fails.
TEST(Puller, ARepairConnectsOnlyToTheHoldersOfWhatItCopies) {
  constexpr NodeId kNodes = 12;
  catalog::ScanRecord record{{"ct-1", 1, {.dims = {400, 400, 400}}}, 7};
  catalog::Roster roster;
  std::vector<Fd> ports;
  for (NodeId node = 0; node < kNodes; ++node) {
    record.layout.members.push_back({node});
    ports.push_back(wire::listen_on("127.0.0.1:0", false).value());
    roster.push_back({node, fmt::format("127.0.0.1:{}", wire::local_port(ports.back()))});
  }
  Courtesy courtesy;
  Puller puller(kNodes, {}, [&](const catalog::Layout&) { return roster; }, courtesy);
  const Puller::Part part{record, {5}};
  const auto pulled = puller.pull({&part, 1}, Puller::Purpose::repair, 60s, [](ByteView) { return true; });
  EXPECT_EQ(pulled.value().unread, part.extents);

  std::set<NodeId> dialled;
  for (NodeId node = 0; node < kNodes; ++node) {
    if (wire::accept_from(ports[node])) dialled.insert(node);
  }
  const Holders holders = record.placement()->holders(5);
  EXPECT_EQ(dialled, std::set(holders.begin(), holders.end()));
}

}  // namespace
}  // namespace microtome::node
