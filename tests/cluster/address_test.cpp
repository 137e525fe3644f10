#include "base/address.h"

#include <gtest/gtest.h>

#include "cluster/local/ports.h"

namespace microtome::cluster {
namespace {

TEST(Address, ReadsNamesAndIps) {
  EXPECT_EQ(Address::parse("store-3.example")->text(), "store-3.example:7470");
  EXPECT_EQ(Address::parse("127.0.0.3:9000")->url(Service::catalog), "https://127.0.0.3:9001");
  EXPECT_EQ(Address::parse("[::1]")->text(), "[::1]:7470");
  EXPECT_EQ(Address::of_peer_url("https://[::1]:9002")->text(), "[::1]:9000");
  EXPECT_EQ(Address::of_peer_url(Address::parse("a:65532")->url(Service::catalog_peer)).value().port, 65532);
  EXPECT_FALSE(Address::parse("127.example")->is_loopback());
}

TEST(Address, RefusesWhatWouldChangeAUrlOrACertificate) {
  for (const char* text :
       {"", ":1", "a:", "a:0", "a:65533", "a:1x", "a,DNS:b", "a/b", "a=b", "a b", "::1", "[a]"}) {
    EXPECT_FALSE(Address::parse(text)) << text;
  }
}

TEST(Ports, TwoHoldersNeverChooseTheSameBlock) {
  PortHolder one;
  PortHolder other;
  std::set<std::uint16_t> chosen;
  for (int count = 0; count < 100; ++count) {
    EXPECT_TRUE(chosen.insert(one.hold_free({}).value()).second);
    EXPECT_TRUE(chosen.insert(other.hold_free({}).value()).second);
  }
}

TEST(Ports, NoneIsOneThatBrowsersRefuse) {
  std::set<std::uint16_t> above;
  for (int port = 10081; port < 65536; ++port) above.insert(port);
  EXPECT_FALSE(PortHolder().hold_free(above));
}

}  // namespace
}  // namespace microtome::cluster
