// A node's book of tokens while the disk on which it is being saved hangs.
#include "cluster/token_service.h"

#include <spdlog/spdlog.h>

#include <future>

#include "cluster/scratch.h"
#include "store/fixture.h"
#include "store/memory_files.h"
#include "wire/server.h"

namespace microtome::cluster {
namespace {

using store::eventually;
using Hang = store::MemoryFiles::Hang;

access::Grant revoked(access::Grant grant) {
  grant.revoked = true;
  return grant;
}

class HungSave : public testing::Test {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    ASSERT_TRUE(book.keep_on(*disks));
    files->hang("a", Hang::syncs);
  }
  [[nodiscard]] bool filed_as_revoked(const access::Grant& grant) const {
    return access::TokenBook(scratch.path / "book", "key", {}).revoked(grant.id);
  }

  const Scratch scratch;
  const std::shared_ptr<store::MemoryFiles> files = std::make_shared<store::MemoryFiles>();
  // Like the node's own folder, its disk is never given up.
  const std::unique_ptr<store::Store> disks =
      store::Store::open(
          {.cluster_id = "c", .disks = {"a"}, .scrub_mb_per_s = 0, .hung_after = 1h, .files = files})
          .value();
  const access::Grant ann = access::new_grant("ann", "read");
  const access::Grant bo = access::new_grant("bo", "read");
  access::TokenBook book{scratch.path / "book", "key", {ann, bo}, 100ms};
};

TEST_F(HungSave, KeepsNoRevocationFromTheNode) {
  access::TokenBook theirs(scratch.path / "theirs", "key", {revoked(ann), bo});
  NodeConfig config = NodeConfig::under(Charter::make({"127.0.0.1:1"}).value());
  config.tls = false;
  config.address = "127.0.0.1:2";
  const auto admit = [](const std::string&) { return wire::Principal{"node", wire::Role::node}; };
  const auto other =
      wire::Server::bind(
          {.id = 1, .listen = "127.0.0.1:0", .credentials = config.credentials(), .authenticate = admit})
          .value();
  other->on("token.sync", wire::Role::node, wire::Lane::quick,
            [&](const wire::Principal&, const wire::Message&) -> Result<wire::Message> {
              return wire::Message{{{"grants", theirs.grants()}}};
            });
  other->start();
  config.founders = {fmt::format("127.0.0.1:{}", other->port())};
  const auto rpc = wire::Rpc::start(config.credentials()).value();
  catalog::EtcdHttp http({});
  EtcdSupervisor supervisor(scratch.path, config, {}, *rpc, http);
  TokenService service(
      book, config, supervisor, *rpc, [] { return catalog::Roster(3); },
      [] { return access::unix_seconds() * 1000; }, [] { return 2U; });
  service.start();

  EXPECT_TRUE(eventually([&] { return filed_as_revoked(ann); }));  // The note comes next, and hangs.
  EXPECT_TRUE(theirs.merge({revoked(bo)}));
  EXPECT_TRUE(eventually([&] { return book.revoked(bo.id); }));
  files->hang("a", Hang::never);
  EXPECT_TRUE(eventually([&] { return filed_as_revoked(bo); }));
  service.stop();
  other->stop();
}

// This machine's clock is a year ahead of the others'.
TEST(TokenService, JudgesExpiryByTheTimeThatMostNodesHave) {
  constexpr std::int64_t kDayS = 24LL * 3600;
  const Scratch scratch;
  const std::int64_t agreed_s = access::unix_seconds() - (365 * kDayS);
  access::TokenBook book(scratch.path / "book", "key", {});
  NodeConfig config = NodeConfig::under(Charter::make({"127.0.0.1:1"}).value());
  const auto rpc = wire::Rpc::start(config.credentials()).value();
  catalog::EtcdHttp http({});
  EtcdSupervisor supervisor(scratch.path, config, {}, *rpc, http);
  TokenService service(
      book, config, supervisor, *rpc, [] { return catalog::Roster(3); }, [&] { return agreed_s * 1000; },
      [] { return 2U; });
  service.start();
  EXPECT_TRUE(eventually([&] { return book.unix_s() < agreed_s + kDayS; }));
  service.stop();

  book.set_doubtful(false);
  access::Grant ann = access::new_grant("ann", "read");
  ann.expires_unix_s = agreed_s + (90 * kDayS);
  ASSERT_TRUE(book.merge({ann}));
  EXPECT_EQ(book.grants(), std::vector{ann});  // So `revoke` finds it.
  EXPECT_TRUE(book.authenticate(access::sign_token(ann, "key")));
  book.set_time(ann.expires_unix_s * 1000);
  EXPECT_FALSE(book.authenticate(access::sign_token(ann, "key")));
}

TEST_F(HungSave, KeepsNoOtherThreadForGood) {
  auto first = std::async(std::launch::async, [&] { return book.merge({revoked(ann)}); });
  EXPECT_TRUE(eventually([&] { return filed_as_revoked(ann); }));
  auto second = std::async(std::launch::async, [&] { return book.merge({revoked(bo)}); });
  EXPECT_EQ(second.wait_for(30s), std::future_status::ready);
  files->hang("a", Hang::never);
  EXPECT_TRUE(first.get());
  EXPECT_FALSE(second.get());
  EXPECT_TRUE(book.revoked(bo.id));
  EXPECT_TRUE(book.merge({}));
  EXPECT_TRUE(filed_as_revoked(bo));
}

}  // namespace
}  // namespace microtome::cluster
