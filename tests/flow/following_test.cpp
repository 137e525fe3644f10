// How a client follows its scans' versions, in single stories on a simulated clock.
#include <gtest/gtest.h>

#include "client/viewer.h"

namespace microtome::client {
namespace {

const SliceRequest kOutside{.origin = {0, 0, -99}, .width = 2, .height = 2};  // It is whole without any tile.

class Following : public testing::Test, Viewer::Host {
 protected:
  explicit Following(std::uint32_t prefetch_steps = 0) : viewer(*this, prefetch_steps, 1600ms) {
    schedule_poll();
  }

  static ops::Version version_of(const std::string& name, std::uint64_t number) {
    catalog::ScanRecord record{.nonce = number, .layout = {{{0}, {1}}}};
    record.info = {.name = name, .version = number};
    record.info.volume.dims = {8, 8, 8};
    return std::make_shared<const ops::OpenVersion>(record);
  }

  void open(const std::string& name) { EXPECT_TRUE(viewer.show(version_of(name, catalog[name] = 1))); }

  void advance(Duration span) {
    const Time end = clock + span;
    while (!events_.empty() && events_.begin()->first <= end) {
      auto event = events_.extract(events_.begin());
      clock = std::max(clock, event.key());
      event.mapped()();
    }
    clock = end;
  }

  // The version that was cut, or the error's name. It sets `took`.
  std::string slice(
      const std::string& name, const SliceOptions& options = {},
      const std::function<void()>& meanwhile = [] {}) {
    std::string outcome;
    const Time start = clock;
    viewer.slice(name, kOutside, options, [&](const Result<Slice>& cut) {
      outcome = cut ? std::to_string(cut->scan->version) : code_name(cut.error().code);
    });
    meanwhile();
    while (outcome.empty()) advance(1ms);
    took = clock - start;
    return outcome;
  }

  Viewer viewer;
  Time clock = Time(1h);
  Duration took{};
  std::map<std::string, std::uint64_t> catalog;
  std::optional<catalog::ScanHint> stale_hint;  // What the nodes say of every name, if it is not the truth.
  bool quorum = true;
  Duration failure_time = 1500ms;  // Of a look-up without a quorum.
  Duration read_time = 5ms;        // Of one with a quorum, if it waits so long.
  Duration round_trip = 0s;        // Added to each answer of the nodes.
  bool holders = true;             // Whether a slice gets its extents.
  int look_ups = 0;
  std::size_t hints_asked = 0;

 private:
  void after(Duration delay, Task task) { events_.emplace(clock + delay, std::move(task)); }
  [[nodiscard]] Time now() const override { return clock; }
  void post(Task task) override { after(0s, std::move(task)); }
  void cancel(flow::JobId /*job*/, const Error& /*reason*/) override {}
  void schedule_poll() override {
    after(Viewer::kPollInterval, [this] { viewer.poll(); });
  }
  void schedule_wake(Time time) override {
    after(time - clock, [this] { viewer.wake(); });
  }
  flow::JobId run(std::unique_ptr<flow::Job> job) override {
    post([this, job = std::move(job)] { job->finish(holders ? Result<>() : fail(Code::unavailable, "no")); });
    return 1;
  }

  void look_up(const std::string& name, Duration extra,
               std::function<void(const Result<ops::Version>&)> done) override {
    ++look_ups;
    Result<ops::Version> found = fail(quorum ? Code::not_found : Code::unavailable, "no");
    if (quorum && catalog.contains(name)) found = version_of(name, catalog[name]);
    if (read_time > 1600ms + extra) found = fail(Code::unavailable, "slow");
    after(quorum ? std::min<Duration>(read_time, 1600ms + extra) + round_trip : failure_time,
          [done, found] { done(found); });
  }
  void ask_hints(std::vector<std::string> names,
                 std::function<void(std::span<const catalog::ScanHint>)> done) override {
    std::vector<catalog::ScanHint> hints(names.size());
    hints_asked += names.size();
    std::ranges::transform(names, hints.begin(), [&](const std::string& name) {
      return stale_hint.value_or(catalog.contains(name) ? catalog::ScanHint{catalog[name]}
                                                        : catalog::ScanHint{1, 0, true});
    });
    after(2ms + round_trip, [done, hints] { done(hints); });
  }

  std::multimap<Time, Task> events_;
};

TEST_F(Following, AWaitForTheCatalogEndsInTimeHoweverLongItsReadIsQueued) {
  quorum = false;
  failure_time = 7s;
  for (const Duration lost : {0ms, 1000ms, 1700ms}) {
    EXPECT_EQ(slice("a", {.asked_at = clock - lost}), "unavailable");
    EXPECT_LE(lost + took, std::max<Duration>(lost + 100ms, 1650ms) + 1ms);
  }
}

TEST_F(Following, StoredScansCostNoPollsUntilUsedAndAreCutWithoutAQuorum) {
  for (char name = 'a'; name <= 'z'; ++name) viewer.keep(version_of({name}, catalog[{name}] = 1));
  advance(10s);
  EXPECT_EQ(hints_asked, 0);
  catalog["y"] = 2;
  EXPECT_EQ(slice("y"), "2");
  quorum = false;
  EXPECT_EQ(slice("z"), "1");
  open("x");
  hints_asked = 0;
  advance(Viewer::kPollInterval + 2ms);
  EXPECT_EQ(hints_asked, 3);
}

TEST_F(Following, FindingAVersionKeepsToWhatAListingHasShown) {
  open("a");
  ScanInfo listed = version_of("a", catalog["a"] = 2)->record.info;
  ASSERT_TRUE(viewer.show(listed));
  std::uint64_t found = 0;
  viewer.find("a", {},
              [&](const Result<ops::Version>& version) { found = version.value()->record.info.version; });
  advance(10ms);
  EXPECT_EQ(found, 2);
}

TEST_F(Following, AHintThatProvesNothingSendsAScanInUseToTheCatalog) {
  open("a");
  for (const catalog::ScanHint hint :
       {catalog::ScanHint{}, catalog::ScanHint{.version = 2, .unsure = true}}) {
    stale_hint = hint;
    const std::string newest = std::to_string(++catalog["a"]);
    const Time replaced_at = clock;
    while (slice("a") != newest && clock - replaced_at < 5s) advance(50ms);
    EXPECT_LT(clock - replaced_at, 1100ms);
  }
}

TEST_F(Following, OneReadOfASlowCatalogBringsAChange) {
  for (const Duration slow : {1000ms, 2500ms}) {
    read_time = slow;
    const std::string name = std::to_string(slow / 1ms);
    open(name);
    for (const std::string outcome : {"2", "3", "removed"}) {
      look_ups = 0;
      outcome == "removed" ? catalog.erase(name) : ++catalog[name];
      advance(Viewer::kPollInterval + slow + 10ms);
      const ops::Version known = viewer.newest(name);
      EXPECT_EQ(known ? std::to_string(known->record.info.version) : "removed", outcome);
      EXPECT_EQ(look_ups, 1);
    }
  }
}

TEST_F(Following, AChangeDuringAReadIsReadBeforeACheckEnds) {
  read_time = 500ms;
  for (const bool removed : {false, true}) {
    const std::string name = removed ? "removed" : "replaced";
    catalog[name] = 2;
    viewer.adopt(version_of(name, 1));
    const auto change_again = [&] {
      advance(5ms);
      removed ? catalog.erase(name) : ++catalog[name];
    };
    EXPECT_EQ(slice(name, {}, change_again), removed ? "not_found" : "3");
  }
}

TEST_F(Following, AnIdleScanThatThePollsCouldNotConfirmGoesStraightToTheCatalog) {
  for (const char* name : {"replaced", "removed"}) open(name);
  stale_hint = {.version = 1, .unsure = true};
  round_trip = 700ms;
  advance(10s);
  catalog = {{"replaced", 2}};
  advance(10s);
  EXPECT_EQ(slice("replaced"), "2");
  EXPECT_EQ(slice("removed"), "not_found");
}

TEST_F(Following, AnIdleScanAmongThousandsIsCheckedBeforeItIsServed) {
  for (int scan = 0; scan < 3000; ++scan, advance(1ms)) open(std::to_string(scan));
  advance(2s);
  for (int scan = 0; scan < 30; scan += 3) {
    catalog[std::to_string(scan)] = 2;
    catalog.erase(std::to_string(scan + 1));
  }
  advance(1100ms);
  for (int scan = 0; scan < 30; ++scan) {
    EXPECT_EQ(slice(std::to_string(scan)), (std::array{"2", "not_found", "1"}.at(scan % 3)));
    EXPECT_LT(took, 10ms);
  }
  EXPECT_EQ(look_ups, 20);
}

TEST_F(Following, AScanThatIsHeldStaysOpenAndIsFollowedAmongThousands) {
  viewer.hold("read");
  for (const char* name : {"read", "idle"}) open(name);
  advance(1ms);
  for (int scan = 0; scan < 4200; ++scan) open(std::to_string(scan));
  EXPECT_FALSE(viewer.newest("idle"));
  ASSERT_TRUE(viewer.newest("read"));
  advance(10s);
  catalog["read"] = 2;
  advance(1s);
  EXPECT_EQ(viewer.newest("read")->record.info.version, 2);
  viewer.release("read");
  advance(1ms);
  for (int scan = 4200; scan < 8400; ++scan) open(std::to_string(scan));
  EXPECT_FALSE(viewer.newest("read"));
}

TEST_F(Following, WhenNobodyCanTellAnOpenScanWaitsOnceAndThenKeepsSlicing) {
  open("a");
  quorum = false;
  stale_hint = {.version = 1, .unsure = true};
  advance(1min);
  EXPECT_EQ(slice("a"), "1");
  EXPECT_LE(took, 1210ms);
  for (int request = 0; request < 20; ++request, advance(2s)) {
    EXPECT_EQ(slice("a"), "1");
    EXPECT_LE(took, 1ms);
  }
}

TEST_F(Following, AVersionFromAnotherReaderNeedsNoCatalogAndIsNotTakenOnTrust) {
  catalog = {{"kept", 1}, {"replaced", 2}};
  for (const char* name : {"kept", "replaced", "removed"}) viewer.adopt(version_of(name, 1));
  EXPECT_EQ(slice("kept"), "1");
  EXPECT_EQ(look_ups, 0);
  EXPECT_EQ(slice("replaced"), "2");
  EXPECT_EQ(slice("removed"), "not_found");
}

TEST_F(Following, ARequestThatHasQueuedIsNotServedUnchecked) {
  const auto by_old_geometry = [](const ScanInfo& info) -> Result<SliceRequest> {
    if (info.version == 1) return fail(Code::invalid, "no affine");
    return kOutside;
  };
  for (const Duration far : {0ms, 60ms, 120ms, 500ms}) {
    round_trip = far;
    for (Duration queued = 0s; queued < 2500ms; queued += 50ms) {
      SCOPED_TRACE(fmt::format("queued for {} ms, {} ms from the nodes", queued / 1ms, far / 1ms));
      const auto adopted = [&, id = clock.time_since_epoch().count()](const char* kind,
                                                                      std::uint64_t newest) {
        const std::string name = fmt::format("{}{}", kind, id);
        if (newest != 0) catalog[name] = newest;
        viewer.adopt(version_of(name, 1));
        return name;
      };
      EXPECT_EQ(slice(adopted("kept", 1), {.asked_at = clock - queued}), "1");
      EXPECT_LT(took, far + 10ms);
      EXPECT_EQ(slice(adopted("replaced", 2), {.asked_at = clock - queued}), "2");
      EXPECT_EQ(slice(adopted("mended", 2), {.asked_at = clock - queued, .place = by_old_geometry}), "2");
      EXPECT_EQ(slice(adopted("removed", 0), {.asked_at = clock - queued}), "not_found");
    }
  }
}

TEST_F(Following, AnIdleScanAmongThousandsIsCheckedForARequestThatHasQueued) {
  for (int scan = 0; scan < 3000; ++scan, advance(1ms)) open(std::to_string(scan));
  advance(2s);
  catalog["0"] = 2;
  catalog.erase("1");
  round_trip = 120ms;
  advance(1100ms);
  EXPECT_EQ(slice("0", {.asked_at = clock - 1700ms}), "2");
  EXPECT_EQ(slice("1", {.asked_at = clock - 1700ms}), "not_found");
}

TEST_F(Following, ACheckDoesNotPutOffTheNewsOfAnOutage) {
  quorum = holders = false;
  round_trip = 7s;
  viewer.adopt(version_of("a", 1));
  EXPECT_EQ(slice("a", {.asked_at = clock - 1700ms}), "unavailable");
  EXPECT_LE(took, 101ms);
}

TEST_F(Following, ARemovedScanWhoseExtentsAreGoneIsNotFound) {
  holders = false;
  round_trip = 80ms;
  viewer.adopt(version_of("a", 1));
  EXPECT_EQ(slice("a", {.asked_at = clock - 1700ms}), "not_found");
}

TEST_F(Following, WhenNobodyCanTellARequestThatHasQueuedIsStillServed) {
  for (int scan = 0; scan < 300; ++scan) {
    viewer.hold(std::to_string(scan));
    open(std::to_string(scan));
  }
  quorum = false;
  stale_hint = {.version = 1, .unsure = true};
  viewer.adopt(version_of("a", 1));
  EXPECT_EQ(slice("a", {.asked_at = clock - 1700ms}), "1");
  EXPECT_LE(took, 1210ms);
}

TEST_F(Following, AVersionThatHasQueuedSinceItWasOpenedConfirmsNothing) {
  ASSERT_TRUE(viewer.show(version_of("removed", 1), clock - 3s));
  EXPECT_EQ(slice("removed"), "not_found");
}

TEST_F(Following, AClientThatWasPausedChecksItsScans) {
  round_trip = 120ms;
  for (Duration phase = 0s; phase < 600ms; phase += 20ms) {
    for (const bool timers_first : {false, true}) {
      open("a");
      advance(1s + phase);
      EXPECT_EQ(slice("a"), "1");
      catalog.erase("a");
      clock += 1100ms;
      if (timers_first) advance(1ms);
      EXPECT_EQ(slice("a"), "not_found") << phase / 1ms;
    }
  }
}

TEST_F(Following, ARequestThatIsPausedDuringItsCheckIsStillChecked) {
  for (const Duration far : {0ms, 120ms, 500ms}) {
    round_trip = far;
    for (const Duration queued : {0ms, 1700ms}) {
      for (Duration phase = 0s; phase <= 2 * far; phase += 40ms) {
        SCOPED_TRACE(
            fmt::format("{} ms away, queued {}, paused at {}", far / 1ms, queued / 1ms, phase / 1ms));
        const auto paused = [&](std::uint64_t newest) {
          const std::string name = std::to_string(clock.time_since_epoch().count());
          if (newest != 0) catalog[name] = newest;
          viewer.adopt(version_of(name, 1));
          return slice(name, {.asked_at = clock - queued}, [&] {
            advance(phase);
            clock += 3s;
          });
        };
        EXPECT_EQ(paused(1), "1");
        EXPECT_EQ(paused(2), "2");
        EXPECT_EQ(paused(0), "not_found");
      }
    }
  }
}

TEST_F(Following, ARequestThatIsPausedDuringItsOpenIsServed) {
  catalog["a"] = 1;
  quorum = false;  // To the read that is under way, the pause looks like the nodes' silence.
  const auto pause = [&] {
    clock += 3s;
    quorum = true;
  };
  EXPECT_EQ(slice("a", {}, pause), "1");
}

TEST_F(Following, AReadFromBeforeAPauseEndsNoCheckAfterIt) {
  round_trip = 120ms;
  open("a");
  viewer.find("a", {.min_version = 2}, [](const Result<ops::Version>& /*version*/) {});
  catalog["a"] = 2;
  clock += 3s;
  EXPECT_EQ(slice("a"), "2");
}

TEST_F(Following, PausesWithoutEndPutOffNoRequestWithoutEnd) {
  quorum = false;
  stale_hint = {.version = 1, .unsure = true};
  viewer.adopt(version_of("open", 1));
  int ended = 0;
  for (const char* name : {"open", "other"})
    viewer.slice(name, kOutside, {}, [&](const Result<Slice>& /*cut*/) { ++ended; });
  for (int pause = 0; pause < 3; ++pause, advance(10ms)) clock += 3s;
  EXPECT_EQ(ended, 2);
}

TEST_F(Following, SlowPollsAreNoPauseAndHoldUpNoScanInUse) {
  open("a");
  quorum = false;
  round_trip = 4s;
  for (const Duration rest : {50ms, 1500ms}) {
    for (const Time end = clock + 15s; clock < end; advance(rest)) {
      EXPECT_EQ(slice("a"), "1");
      EXPECT_LE(took, 1ms);
    }
  }
}

TEST_F(Following, AScanIsNotTrustedBecauseAPollHasBegun) {
  round_trip = 120ms;
  viewer.adopt(version_of("removed", 1));
  advance(Viewer::kPollInterval + 1ms);
  EXPECT_EQ(slice("removed"), "not_found");
}

class FollowingAhead : public Following {
 protected:
  FollowingAhead() : Following(1) {}
};

TEST_F(FollowingAhead, AScanThatIsBeingCheckedMovesToANewVersionAtOnce) {
  catalog["a"] = 2;
  viewer.adopt(version_of("a", 1));
  std::stop_source impatient;
  viewer.slice("a", kOutside, {.stop = impatient.get_token()}, [](const Result<Slice>& /*cut*/) {});
  impatient.request_stop();
  advance(20ms);
  EXPECT_EQ(slice("a"), "2");
}

TEST_F(Following, ARequestThatJoinsACheckHearsOfTheRemoval) {
  round_trip = 40ms;
  viewer.adopt(version_of("removed", 1));
  viewer.slice("removed", kOutside, {}, [](const Result<Slice>& /*cut*/) {});
  advance(60ms);
  EXPECT_EQ(slice("removed", {.asked_at = clock - 1s}), "not_found");
  EXPECT_LT(took, 100ms);
}

}  // namespace
}  // namespace microtome::client
