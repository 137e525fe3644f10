#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "catalog/directory.h"
#include "sim/stage.h"

namespace microtome::sim {
namespace {

// Its thread is held up a few times, and its one node answers 1.9 s after the start.
class StarvedRpc : public wire::Rpc {
 public:
  StarvedRpc(Runtime& runtime, int delays) : runtime_(runtime), delays_(delays) {}

  void call_async(const wire::Peer&, const std::string& method, wire::Message, Duration, Done done) override {
    if (method == "cluster.roster") waiting_ = std::move(done);
  }
  Duration catch_up() override {
    if (waiting_ && runtime_.now() >= answers_at_)
      std::exchange(waiting_, nullptr)(wire::Message{.fields = {{"nodes", Json::array()}}});
    const Duration delay = delays_-- > 0 ? 250ms : 0ms;
    runtime_.sleep(delay);
    return delay;
  }

 private:
  Runtime& runtime_;
  int delays_;
  const Time answers_at_ = runtime_.now() + 1900ms;
  Done waiting_;
};

TEST(Directory, HurriesOnlyAClientThatHasBeenRunning) {
  play(3, [](Stage& stage) {
    for (const int delays : {1, 3}) {
      StarvedRpc rpc(stage.admin.process, delays);
      const auto directory = catalog::Directory::make(rpc, {"a"}, stage.admin.process, 1450ms);
      EXPECT_EQ(directory->roster().has_value(), delays == 3);
    }
  });
}

// In a rush, a command takes over a second to start, and the catalog is slow too. Every node is healthy.
TEST(Directory, ACommandInARushThatSlowsTheCatalogOpensItsScan) {
  play(5, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    stage.world.weather.read_delay = 800ms;
    for (const Duration start_up : {0ms, 900ms, 1400ms, 1700ms, 4000ms}) {
      const Time asked_at = stage.admin.process.now();
      stage.clock.sleep(start_up);
      EXPECT_TRUE(stage.directory().within({.asked_at = asked_at})->open("a")) << to_ms(start_up);
    }
  });
}

TEST(Directory, ASlowCatalogIsAwaitedForAsLongAsItsQuorumRuns) {
  play(5, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    stage.world.weather.read_delay = 6s;
    EXPECT_TRUE(stage.directory().open("a"));
    const Time lost_at = stage.admin.process.now() + 2s;
    stage.world.scheduler.after(2s, [&] { stage.world.weather.without_quorum = {0, 1, 2, 3, 4}; });
    EXPECT_EQ(code_of(stage.directory().open("a")), Code::unavailable);
    EXPECT_LT(stage.admin.process.now() - lost_at, 1800ms);
  });
}

// Each of the two votes takes 500 to 950 ms, and the roll is called every 200 ms.
TEST(Directory, ACommandOutlastsATiedElection) {
  for (Duration seen = 500ms; seen <= 1150ms; seen += 50ms) {
    play(4, [&](Stage& stage) {
      stage.start_all();
      stage.ingest("a");
      Weather& weather = stage.world.weather;
      weather.without_quorum = {0, 1, 2, 3};
      stage.world.scheduler.after(seen, [&] { weather.tie_seen_at = stage.admin.process.now(); });
      stage.world.scheduler.after(1500ms, [&] { weather.without_quorum.clear(); });
      const auto command =
          catalog::Directory::make(*stage.admin.rpc, {"0", "1", "2"}, stage.admin.process, 1450ms);
      EXPECT_EQ(code_of(command->open("a")), std::nullopt) << seen / 1ms;
    });
  }
}

TEST(Directory, TimeThatARequestHasLostToAnOutageCountsAgainstIt) {
  play(5, [](Stage& stage) {
    stage.start_all();
    stage.world.weather.without_quorum = {0, 1, 2, 3, 4};
    const Time asked_at = stage.admin.process.now();
    for (int open = 0; open < 2; ++open)
      EXPECT_EQ(code_of(stage.directory().within({.asked_at = asked_at})->open("a")), Code::unavailable);
    EXPECT_LT(stage.admin.process.now() - asked_at, 1800ms);
  });
}

// Only one node answers.
class OneNodeRpc : public wire::Rpc {
 public:
  void call_async(const wire::Peer& peer, const std::string&, wire::Message, Duration, Done done) override {
    if (peer.address == awake) done(wire::Message{.fields = {{"hints", Json::array()}}});
  }
  Duration catch_up() override { return {}; }

  std::string awake;
};

TEST(Directory, FindsTheOneNodeThatIsNotSilent) {
  play(3, [](Stage& stage) {
    std::vector<std::string> seeds;
    while (seeds.size() < 12) seeds.push_back(std::to_string(seeds.size()));
    OneNodeRpc rpc;
    for (const std::string& awake : seeds) {
      rpc.awake = awake;
      const Time start = stage.clock.now();
      EXPECT_TRUE(catalog::Directory::make(rpc, seeds, stage.admin.process)->hints({"a"})) << awake;
      EXPECT_LE(stage.clock.now() - start, 1101ms) << awake;
    }
  });
}

// Nodes keep saying that handshakes queue. Only the first has let this client in.
class RushRpc : public wire::Rpc {
 public:
  explicit RushRpc(Runtime& runtime) : runtime_(runtime) {}

  void call_async(const wire::Peer& peer, const std::string& method, wire::Message, Duration,
                  Done done) override {
    if (first_.empty()) first_ = peer.address;
    if (peer.address != first_) return;
    if (method == "cluster.hello") return done(wire::Message{.fields = Json::object()});
    if (excuses) done(wire::Message{.fields = {{"catalog_unavailable", "no quorum answered"}}});
  }
  Duration catch_up() override { return {}; }
  [[nodiscard]] wire::Delays delays() const override {
    return {.queued_until = runtime_.now() + 400ms, .awaited_until = runtime_.now() + 1s};
  }

  bool excuses = true;

 private:
  Runtime& runtime_;
  std::string first_;
};

TEST(Directory, ARushThatNeverEndsIsNoOutage) {
  play(3, [](Stage& stage) {
    RushRpc rpc(stage.admin.process);
    rpc.excuses = false;
    EXPECT_EQ(code_of(catalog::Directory::make(rpc, {"a", "b", "c"}, stage.admin.process)->open("x")),
              Code::overloaded);
  });
}

// The verdict on one open that is not repeated, which must come at its deadline.
std::optional<Code> first_verdict(Stage& stage, wire::Rpc& rpc, std::vector<std::string> seeds) {
  const Time start = stage.clock.now();
  const auto directory = catalog::Directory::make(rpc, std::move(seeds), stage.admin.process, 1600ms, {}, 0s);
  const auto code = code_of(directory->open("a"));
  EXPECT_LE(to_ms(stage.clock.now() - start), 1601);
  return code;
}

// The others may have a quorum, as in Rush.IsWaitedOutWhileANodeThatMayHaveAQuorumIsSilent.
TEST(Directory, ARushPutsOffNoVerdictThoughOnlyOneNodeIsHeard) {
  play(3, [](Stage& stage) {
    RushRpc rpc(stage.admin.process);
    EXPECT_EQ(first_verdict(stage, rpc, {"a", "b", "c"}), Code::overloaded);
  });
}

// By default that verdict is not shown, and the open is repeated.
TEST(KnownIssues, ARushPutsOffNoNewsOfALostQuorumThoughOnlyOneNodeIsHeard) {
  play(3, [](Stage& stage) {
    RushRpc rpc(stage.admin.process);
    const Time start = stage.clock.now();
    const auto code = code_of(catalog::Directory::make(rpc, {"a", "b", "c"}, stage.admin.process)->open("x"));
    EXPECT_EQ(code, Code::overloaded);
    const double told_ms = to_ms(stage.clock.now() - start);
    EXPECT_LT(told_ms, 30'500);
    EXPECT_NONFATAL_FAILURE(EXPECT_LT(told_ms, 2000), "told_ms");
  });
}

TEST(Directory, NothingMovesTheDeadlineOfAnOpenThatIsNotRepeated) {
  play(5, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    const auto verdict = [&] { return first_verdict(stage, *stage.admin.rpc, {"0", "1", "2"}); };
    stage.world.weather.read_delay = 1s;
    EXPECT_EQ(verdict(), std::nullopt);
    stage.world.weather.read_delay = 6s;
    EXPECT_EQ(verdict(), Code::overloaded);
    stage.world.weather.without_quorum = {0, 1, 2, 3, 4};
    stage.clock.sleep(1s);
    EXPECT_EQ(verdict(), Code::unavailable);
    for (auto& [node, machine] : stage.world.machines) machine.running->process.pause(5s);
    EXPECT_EQ(verdict(), Code::unavailable);
  });
}

TEST(Directory, AQueueOfOpensIsBusyOnlyWhileItMovesBehindAnswers) {
  play(3, [](Stage& stage) {
    stage.start_all();
    catalog::Directory& directory = stage.directory();
    const Time queued_at = stage.clock.now();
    const auto verdict = [&] {
      const catalog::Wait wait(queued_at, queued_at, 1600ms);
      return code_of(wait.next(stage.clock.now(), directory.busy_until(queued_at)));
    };
    const auto answer_another = [&](Time its_queued_at) {
      stage.clock.sleep(1s);
      EXPECT_EQ(code_of(directory.open("none")), Code::not_found);
      directory.note_turn(std::min(its_queued_at, stage.clock.now()));
    };
    for (int open = 0; open < 2; ++open) answer_another(Time::max());  // Nobody has waited behind these.
    EXPECT_EQ(verdict(), Code::unavailable);
    while (stage.clock.now() - queued_at < 28s) {
      answer_another(queued_at);
      EXPECT_EQ(verdict(), std::nullopt);
    }
    for (int open = 0; open < 2; ++open) answer_another(queued_at);
    EXPECT_EQ(verdict(), Code::overloaded);
    stage.clock.sleep(1500ms);
    directory.note_turn(queued_at);  // The one before has failed.
    EXPECT_EQ(verdict(), Code::unavailable);
  });
}

// A restarting node takes part in a handshake for 1.3 s, and then nothing more comes.
class HalfStartedRpc : public OneNodeRpc {
 public:
  explicit HalfStartedRpc(Runtime& runtime) : runtime_(runtime) {}
  [[nodiscard]] wire::Delays delays() const override {
    return {.awaited_until = std::min(runtime_.now(), last_word_at_) + 1s};
  }

 private:
  Runtime& runtime_;
  const Time last_word_at_ = runtime_.now() + 1300ms;
};

// Until its last word, such a node sounds like a busy one that will answer.
TEST(Directory, AnOpenHasItsVerdictInTimeThoughAHandshakeHadBegun) {
  play(3, [](Stage& stage) {
    HalfStartedRpc once(stage.admin.process);
    EXPECT_EQ(first_verdict(stage, once, {"a"}), Code::overloaded);
  });
}

TEST(KnownIssues, AnOpenFailsInTimeThoughAHandshakeHadBegun) {
  play(3, [](Stage& stage) {
    HalfStartedRpc repeated(stage.admin.process);
    const Time start = stage.clock.now();
    EXPECT_EQ(code_of(catalog::Directory::make(repeated, {"a"}, stage.admin.process)->open("a")),
              Code::unavailable);
    const double told_ms = to_ms(stage.clock.now() - start);
    EXPECT_LT(told_ms, 1300 + 2000);
    EXPECT_NONFATAL_FAILURE(EXPECT_LT(told_ms, 2000), "told_ms");
  });
}

// Counts the waits of one thread.
class WatchedRuntime : public Runtime {
 public:
  explicit WatchedRuntime(Runtime& inner) : inner_(inner) {}

  Time now() override { return inner_.now(); }
  std::int64_t unix_ms() override { return inner_.unix_ms(); }
  std::uint64_t random() override { return inner_.random(); }
  std::unique_ptr<Signal> signal() override { return std::make_unique<Counted>(inner_.signal(), waits); }
  std::unique_ptr<Thread> spawn(std::function<void()> body) override { return inner_.spawn(std::move(body)); }

  int waits = 0;

 private:
  struct Counted : Signal {
    Counted(std::unique_ptr<Signal> real, int& total) : inner(std::move(real)), count(total) {}
    void notify() override { inner->notify(); }
    bool wait_until(Time time) override {
      ++count;
      return inner->wait_until(time);
    }
    std::unique_ptr<Signal> inner;
    int& count;
  };

  Runtime& inner_;
};

// A process has a thread for each scan that waits, and needs its share of the cores to fail them in time.
TEST(Directory, SleepsWhileItWaitsForSilentNodes) {
  play(3, [](Stage& stage) {
    OneNodeRpc rpc;
    WatchedRuntime runtime(stage.admin.process);
    EXPECT_EQ(code_of(catalog::Directory::make(rpc, {"a"}, runtime)->open("a")), Code::unavailable);
    EXPECT_LE(runtime.waits, 50);
  });
}

}  // namespace
}  // namespace microtome::sim
