#include <gtest/gtest.h>

#include <fstream>

#include "audit/log_line.h"
#include "audit/log_reader.h"
#include "audit/seal.h"
#include "audit/search.h"
#include "cluster/scratch.h"
#include "wire/audit.h"

namespace microtome::audit {
namespace {

using cluster::Scratch;

constexpr std::int64_t kNowMs = 1'772'375'400'007;

std::string logged(const wire::Principal& who, std::string_view deed) {
  std::string line;
  wire::AuditLog([&](const std::string& text) {
    line = "2026-03-01T14:30:00.007Z info " + text + "\n";
  }).change(who, deed);
  return line;
}

TEST(LogLine, NoCallersTextIsTakenForAnotherField) {
  for (const std::string text :
       {"a", "x; token ", R"("; token "1" from "2)", "a\\", "\" version 3", "é\u202e of \"b\""}) {
    const wire::Principal who{.name = text, .token_id = "1a", .address = "10.0.0.2", .origin = text};
    EXPECT_EQ(events_in(logged(who, "viewed " + dump(text))),
              (std::vector<Event>{{kNowMs, kUse, text, "viewed", text, "", "1a", "10.0.0.2", text}}));
  }
}

TEST(LogLine, EachDeedHasItsActionAndScans) {
  for (const auto& [deed, expected] : std::map<std::string, std::string>{
           {R"(ingested "a" version 1)", "change ingested a;"},
           {R"(gave the name "b" to "a" version 1)", "change renamed a;change renamed b;"},
           {R"(brought back version 1 as "a" version 3)", "change undeleted a;"},
           {R"(lifted the protection of "a" version 1)", "change unprotected a;"},
           {R"(made a link to "a" version 1 for 5 s)", "use linked a;"},
           {R"(was refused "scan.open" of "a": "no")", "use refused a;"},
           {R"(was refused entry: "no")", "use refused ;"},
           {R"(removed the group "a")", "change managed ;"},
           {"listed the scans", "use listed ;"}}) {
    std::string found;
    for (const Event& event : events_in(logged({"ann"}, deed)))
      found += fmt::format("{} {} {};", event.kind, event.action, event.scan);
    EXPECT_EQ(found, expected);
  }
  EXPECT_TRUE(events_in("2026-03-01T14:30:00.007Z warning x " + logged({"ann"}, "listed the scans")).empty());
}

class Reading : public testing::Test {
 protected:
  void log(const std::string& scan) const {
    std::ofstream(logs[0], std::ios::app) << logged({"ann"}, "viewed " + dump(scan));
  }
  void restart(std::int64_t now_ms = kNowMs) { reader.emplace(logs, scratch.path / "place", 0, now_ms); }
  // The scans of the new events.
  std::string drain() {
    std::string scans;
    for (bool more = true; more;) {
      const auto batch = reader->read(kNowMs).value();
      for (std::string_view rest = batch.lines; !rest.empty();) {
        const Event event = *Event::parse(take_line(rest));
        scans += event.scan;
        if (event.kind == kMark) ids.insert(event.token);
      }
      reader->pass(batch);
      more = batch.more;
    }
    return scans;
  }

  const Scratch scratch;
  const std::vector<Path> logs{scratch.path / "0", scratch.path / "1"};
  std::optional<LogReader> reader{std::in_place, logs, scratch.path / "place", 0, kNowMs};
  std::set<std::string> ids;
};

TEST_F(Reading, MissesNoLineAcrossARotationARestartAndAPowerCut) {
  log("a");
  EXPECT_EQ(drain(), "a");
  ASSERT_TRUE(reader->save());
  log("b");
  rename(logs[0], logs[1]);
  log("c");
  restart();
  EXPECT_EQ(drain(), "bc");
  const auto synced_bytes = file_size(logs[0]);
  log("d");
  EXPECT_EQ(drain(), "d");
  ASSERT_TRUE(reader->save());
  resize_file(logs[0], synced_bytes);
  log("e");
  restart();
  EXPECT_EQ(drain(), "ce");
  EXPECT_EQ(drain(), "");
  EXPECT_EQ(ids.size(), 1);
}

TEST_F(Reading, WaitsForTheEndOfALineAndPassesOverJunk) {
  std::ofstream(logs[0]) << std::string(3 * kMiB, 0) << "\n"
                         << logged({"ann"}, R"(viewed "a")").substr(0, 50);
  EXPECT_EQ(drain(), "");
  std::ofstream(logs[0], std::ios::app) << logged({"ann"}, R"(viewed "a")").substr(50);
  EXPECT_EQ(drain(), "a");
}

TEST_F(Reading, TakesANewIdWhenItsFileIsGone) {
  log("a");
  drain();
  remove(logs[0]);
  log("b");
  EXPECT_EQ(drain(), "b");
  EXPECT_EQ(ids.size(), 2);
}

TEST_F(Reading, TakesOnlyTheChangesFromAnOldLog) {
  log("a");
  std::ofstream(logs[0], std::ios::app) << logged({"ann"}, R"(purged "b" version 1)");
  restart(kNowMs + (2 * kDayMs));
  EXPECT_EQ(drain(), "b");
}

std::string line_at(int day) {
  return Event{kNowMs + (day * kDayMs), kChange, "ann", "tagged", std::to_string(day)}.line();
}

TEST(Trail, GivesUpItsOldestPartsForRoomAndDoesNotFetchThemAgain) {
  const Scratch scratch;
  std::uint64_t budget = 20 * kKiB;
  Trail trail(scratch.path / "trail", [&](std::uint64_t) { return budget; });
  Listing all;
  for (int day = 0; day < 9; ++day) all.insert(trail.append(line_at(day), kNowMs + (day * kDayMs)).value());
  EXPECT_EQ(trail.listing(), Listing(std::prev(all.end(), 4), all.end()));
  EXPECT_TRUE(trail.lacking(all).empty());
  EXPECT_FALSE(trail.extend(all.begin()->first, 0, line_at(0)));
  budget = 0;
  EXPECT_FALSE(trail.append(line_at(9), kNowMs + (9 * kDayMs)));
  EXPECT_EQ(trail.listing().size(), 4);
  EXPECT_TRUE(trail.tidy(kNowMs));
  EXPECT_EQ(trail.listing().size(), 1);
  budget = kMiB;
  EXPECT_EQ(trail.lacking(all).size(), 8);
}

TEST(Trail, ADamagedPartShowsAsAGapUntilItIsCopiedAgain) {
  const Scratch scratch;
  Trail trail(scratch.path / "trail", [](std::uint64_t) { return kMiB; });
  const auto part = trail.append(line_at(0), kNowMs).value();
  const auto found = [&] {
    return search({part}, [&](const auto& name) { return trail.read(name); }, {.scan = "0"});
  };
  std::fstream(scratch.path / "trail" / (part.first + ".log")).seekp(20) << '#';
  EXPECT_EQ(found().gaps.size(), 1);
  EXPECT_EQ(trail.lacking({part}), (Listing{{part.first, 0}}));
  ASSERT_TRUE(trail.extend(part.first, 0, line_at(0)));
  ASSERT_TRUE(trail.tidy(kNowMs + kDayMs));  // That compresses it.
  EXPECT_EQ(found().lines, line_at(0));
  EXPECT_TRUE(found().gaps.empty());
}

TEST(Seal, OpensOnlyAsThatPartUnderThatKey) {
  const std::string sealed = seal("key", "part", line_at(0));
  EXPECT_EQ(unseal("key", "part", sealed), line_at(0));
  EXPECT_FALSE(sealed.contains("ann") || unseal("other", "part", sealed) || unseal("key", "other", sealed) ||
               unseal("key", "part", "x"));
}

}  // namespace
}  // namespace microtome::audit
