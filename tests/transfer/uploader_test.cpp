// An ingest's dealings with nodes that fail and return, against nodes that only give answers.
#include "client/uploader.h"

#include <gtest/gtest.h>

#include "geometry/grid.h"

namespace microtome::client {
namespace {

constexpr NodeId kCutOff = 2;

// One node is out of reach until `client_reaches_it`. Even then it can fetch nothing from the others.
struct Nodes final : wire::Rpc {
  void call_async(const wire::Peer& peer, const std::string& method, wire::Message /*request*/,
                  Duration /*timeout*/, Done done) override {
    if (peer.id == kCutOff && !client_reaches_it) return done(fail(Code::unavailable, "cut off"));
    const bool fill = method == "ingest.fill";
    const bool first = fill && before_fill;  // The first round leaves work, as it does in any large scan.
    if (first) std::exchange(before_fill, {})();
    const bool stuck = fill && (peer.id == kCutOff || data_is_lost);
    done(wire::Message{{{"missing", int{first || stuck}}, {"copied", int{first}}}});
  }

  bool client_reaches_it = true;
  bool data_is_lost = false;
  std::function<void()> before_fill;
};

Result<catalog::Layout> ingest_beside_a_cut(bool data_is_lost) {
  Nodes nodes;
  const std::array<wire::Rpc*, 1> senders{&nodes};
  const ScanInfo info{.name = "a", .volume = {.dims = {200, 200, 200}}};
  Uploader uploader(senders, {"a", 7, {{{0}, {1}, {kCutOff}, {3}}}}, info, {}, 64 * kMiB, false);
  MT_TRY(uploader.open({}));
  for (ExtentId extent = 0; extent < geometry::extent_count(geometry::shape_of(info)); ++extent)
    MT_TRY(uploader.send(extent, bytes_of("a blob"), {}));
  nodes.data_is_lost = data_is_lost;
  // The node misses its last batch and the seal, and answers again by the time that its share is copied.
  nodes.client_reaches_it = false;
  nodes.before_fill = [&] {
    nodes.client_reaches_it = true;
    uploader.keep_alive();
  };
  MT_TRY(uploader.confirm({}));
  return uploader.record().layout;
}

TEST(Uploader, GoesOnWithoutANodeThatReturnsButCannotFetchItsShare) {
  const auto layout = ingest_beside_a_cut(false);
  ASSERT_TRUE(layout) << layout.error().message;
  EXPECT_EQ(layout->members.size(), 3);
  EXPECT_EQ(std::ranges::count(layout->members, kCutOff, &catalog::Layout::Member::node), 0);
}

TEST(Uploader, FailsIfNoNodeCanFetchItsShare) {
  const auto layout = ingest_beside_a_cut(true);
  ASSERT_FALSE(layout);
  EXPECT_TRUE(layout.error().message.starts_with("both copies")) << layout.error().message;
}

}  // namespace
}  // namespace microtome::client
