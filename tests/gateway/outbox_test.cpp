#include "gateway/outbox.h"

#include <gtest/gtest.h>

#include "gateway/focus.h"
#include "gateway/repeats.h"

namespace microtome::gateway {
namespace {

class Sending : public testing::Test {
 protected:
  // Each part is one byte: the request's id as a digit.
  void add(Wanted wanted, std::size_t parts, std::uint64_t version = 1) {
    std::string& bytes = payloads.emplace_back(parts, static_cast<char>('0' + wanted.id));
    Parcel parcel{.slice = {.scan = std::make_shared<ScanInfo>(ScanInfo{.name = "a", .version = version})}};
    if (wanted.tiles) {
      parcel.tiles =
          std::make_shared<ops::Tiles>(ops::Tiles{.parts = std::vector(parts, bytes_of(bytes).first(1))});
    } else {
      parcel.slice.pixels = std::as_writable_bytes(std::span(bytes));
    }
    wanted.scan = "a";
    outbox.add_slice(wanted, parcel, first_head(wanted, parcel), 1);
  }

  // A text is T, and a full stop follows a slice's last part.
  std::string send(int most = 100) {
    std::string sent;
    for (std::optional<Outbox::Message> message; most-- > 0 && (message = outbox.next());) {
      sent += message->parcel ? text_of(message->payload) : "T";
      if (message->ends) sent += '.';
    }
    return sent;
  }

  std::list<std::string> payloads;
  Outbox outbox;
};

TEST_F(Sending, PanesTakeTurnsAndBackgroundWaits) {
  add({.id = 1, .pane = 5, .urgency = Urgency::background, .tiles = true}, 2);
  add({.id = 2, .pane = 0, .tiles = true}, 3);
  add({.id = 3, .pane = 0, .tiles = true}, 1);
  add({.id = 4, .pane = 1, .tiles = true}, 2);
  EXPECT_EQ(send(), "T2424.2.3.11.");
}

TEST_F(Sending, OnlyTheForegroundPassesTheReadersWindow) {
  add({.id = 1, .pane = 1, .urgency = Urgency::bulk, .tiles = true}, 2);
  add({.id = 2, .pane = 1, .urgency = Urgency::bulk, .tiles = true}, 1);
  add({.id = 3, .pane = 2, .urgency = Urgency::background, .tiles = true}, 2);
  outbox.allow_until(1);
  EXPECT_EQ(send(), "T3");
  add({.id = 4, .tiles = true}, 2);
  EXPECT_EQ(send(), "44.");
  outbox.hurry(1);
  EXPECT_EQ(send(), "11.");
  outbox.allow_until(kMiB);
  EXPECT_EQ(send(), "3.2.");
}

TEST_F(Sending, TilesGoOutwardsFromTheFocusInMessagesOfTheUsualSize) {
  Bytes row;  // Of six extents along x. Each tile is its extent's digit.
  for (ExtentId extent = 0; extent < 6; ++extent) {
    row.put(geometry::TileHeader{extent, 1});
    row.put(static_cast<char>('0' + extent));
  }
  const auto scan = std::make_shared<ScanInfo>();
  scan->volume.dims = {6 * geometry::kExtentStep, 9, 9};
  const Wanted wanted{.tiles = true, .focus = Vec3{130, 0, 0}};
  const Parcel parcel{.slice = {.scan = scan},
                      .tiles = std::make_shared<ops::Tiles>(
                          nearest_first({.part_bytes = 18, .parts = {row.view()}}, *scan, 0, {130, 0, 0}))};
  outbox.add_slice(wanted, parcel, first_head(wanted, parcel), 1);
  std::string sent;
  while (const auto message = outbox.next()) {
    if (!message->parcel) continue;
    const std::string whole = message->head + std::string(text_of(message->payload));
    ByteReader in(bytes_of(whole));
    in.take(in.get<std::uint32_t>());
    while (!in.done()) sent += text_of(in.take(in.get<geometry::TileHeader>().bytes));
    sent += message->ends ? '.' : ' ';
  }
  EXPECT_EQ(sent, "4 35 21 0.");
}

TEST(Repeats, KeepsItsOwnCopyOfOnePixelForTheSameRequestOnly) {
  std::string tile = "old";
  const Parcel parcel{.tiles = std::make_shared<ops::Tiles>(ops::Tiles{.parts = {bytes_of(tile)}})};
  const Wanted wanted{.scan = "a", .request = {.width = 1, .height = 1}, .tiles = true};
  Repeats repeats;
  repeats.keep(wanted, parcel);
  tile = "new";
  ASSERT_NE(repeats.find(wanted), nullptr);
  EXPECT_EQ(text_of(repeats.find(wanted)->tiles->parts.at(0)), "old");

  std::vector others(7, wanted);
  others[0].scan = "b";
  others[1].tiles = false;
  others[2].request.origin[2] = 1;
  others[3].request.level = 1;
  others[4].request.slab = SlabMode::max;
  others[5].request.fill = 1;
  others[6].request.width = 2;
  repeats.keep(others[6], parcel);
  for (const Wanted& other : others) EXPECT_EQ(repeats.find(other), nullptr);
}

TEST_F(Sending, TilesStopWhenCancelledAndPixelsAreNeverInterrupted) {
  add({.id = 1, .tiles = true}, 3);
  add({.id = 2, .pane = 1}, 3);
  EXPECT_EQ(send(3), "T12");
  outbox.add_text("{}");
  EXPECT_TRUE(outbox.cancel(1));
  EXPECT_FALSE(outbox.cancel(2));
  EXPECT_EQ(send(), "22.T");
}

TEST_F(Sending, ASliceThatWasOvertakenByANewerVersionNeverBegins) {
  add({.id = 1, .urgency = Urgency::background, .tiles = true}, 1, 1);
  add({.id = 2, .pane = 1, .tiles = true}, 1, 2);
  EXPECT_FALSE(outbox.take_outdated());
  EXPECT_EQ(send(), "T2.");
  EXPECT_EQ(outbox.floor("a"), 2);
  EXPECT_EQ(outbox.take_outdated().value_or(Wanted()).id, 1);
}

}  // namespace
}  // namespace microtome::gateway
