// A new client whose cluster is slow to tell its roster.
#include <gtest/gtest.h>
#include <poll.h>

#include <cstdlib>

#include "base/files.h"
#include "client/known_nodes.h"
#include "client/viewer_host.h"
#include "wire/socket.h"

namespace microtome::client {
namespace {

TEST(NewClient, GreetsTheNodesThatItRemembersWhileItWaitsForTheRoster) {
  const Path cache = Path(testing::TempDir()) / fmt::format("microtome-cache-{}", ::getpid());
  ::setenv("XDG_CACHE_HOME", cache.c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
  std::vector<Fd> listeners;
  catalog::Roster roster;
  for (NodeId id = 0; id < 20; ++id) {
    listeners.push_back(wire::listen_on("127.0.0.1:0", false).value());
    roster.push_back({id, fmt::format("127.0.0.1:{}", wire::local_port(listeners.back()))});
  }
  remember_nodes("an authority", roster);

  const auto rpc = wire::Rpc::start({}).value();
  const auto directory = catalog::Directory::make(*rpc, {});
  const auto engine = ops::Engine::start({}, {}).value();
  ViewerHost host(*engine, *directory, "an authority", {});
  EXPECT_TRUE(std::ranges::all_of(listeners, [](const Fd& listener) {
    pollfd waiting{listener.get(), POLLIN};
    return ::poll(&waiting, 1, 10'000) == 1;
  }));
  host.stop();
  std::filesystem::remove_all(cache);
}

}  // namespace
}  // namespace microtome::client
