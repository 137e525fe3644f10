// Reads through ports that event loops own.
#include <poll.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <future>
#include <map>
#include <set>

#include "store/fixture.h"
#include "store/memory_files.h"

namespace microtome::store {
namespace {

namespace fs = std::filesystem;

bool becomes_readable(int descriptor, int timeout_ms) {
  pollfd watched{descriptor, POLLIN};
  int count = 0;
  while ((count = ::poll(&watched, 1, timeout_ms)) < 0) {
  }
  return count > 0;
}

// An event loop that calls `complete` only when the descriptor says so.
struct Loop {
  explicit Loop(Store& store) : port(store.open_port().value()) {}

  void ask(std::span<const ExtentId> extents, Priority priority = Priority::slice, bool may_be_late = false,
           VersionId version = 7, std::uint64_t client = 1) {
    const auto done = for_each([=, this](const Found& found) {
      EXPECT_EQ(std::this_thread::get_id(), owner);
      EXPECT_FALSE(asking);
      EXPECT_TRUE(found.outcome != Outcome::ok || text_of(found.blob) == blob_of(version, found.extent));
      ++answers[found.outcome];
      order.push_back(found.extent);
    });
    asked += extents.size();
    asking = true;
    port->read({version, {extents.begin(), extents.end()}, priority, may_be_late, client, done});
    asking = false;
  }
  // Each for another client, so that none are joined and most have to wait.
  void ask_apart(std::span<const ExtentId> extents, Priority priority = Priority::slice) {
    for (const ExtentId& extent : extents) ask({&extent, 1}, priority, false, 7, extent);
  }
  [[nodiscard]] bool readable(int timeout_ms) const {
    return becomes_readable(port->descriptor(), timeout_ms);
  }
  void run_until(std::size_t answered) {
    while (order.size() < answered) {
      ASSERT_TRUE(readable(30'000));
      port->complete();
    }
  }
  void run() { run_until(asked); }

  const std::thread::id owner = std::this_thread::get_id();
  bool asking = false;
  std::size_t asked = 0;
  std::map<Outcome, std::size_t> answers;
  std::vector<ExtentId> order;
  std::unique_ptr<ReadPort> port;
};

std::set<int> open_timers() {
  std::set<int> timers;
  for (const auto& entry : fs::directory_iterator("/proc/self/fd")) {
    std::error_code closed;
    if (fs::read_symlink(entry, closed) == "anon_inode:[timerfd]")
      timers.insert(std::stoi(entry.path().filename()));
  }
  return timers;
}

// Keeps the store's own I/O thread in a callback, so that whatever would wake it leaves its `timer` readable.
class HeldIoThread {
 public:
  HeldIoThread(Store& store, int timer) : store_(store), timer_(timer) {
    // The second read is posted by the thread itself, so no ring is outstanding when that is answered.
    const auto entered = std::make_shared<std::promise<void>>();
    const std::future<void> held = entered->get_future();
    post([this, entered, released = released_.get_future().share()] {
      post([=] {
        entered->set_value();
        released.wait();
      });
    });
    held.wait();
    std::uint64_t expiries = 0;
    EXPECT_EQ(::read(timer_, &expiries, sizeof expiries), sizeof expiries);
  }
  ~HeldIoThread() { released_.set_value(); }

  void post(const std::function<void()>& done) {
    store_.read({8, {0}, Priority::slice, false, 1, [done](std::span<const Found>) { done(); }});
  }
  [[nodiscard]] bool woken(int timeout_ms) const { return becomes_readable(timer_, timeout_ms); }

 private:
  Store& store_;
  const int timer_;
  std::promise<void> released_;
};

class PortTest : public testing::TestWithParam<std::string_view> {
 protected:
  void SetUp() override {
    std::string pattern = (GetParam() == "tmpfs" ? "/dev/shm" : fs::temp_directory_path()) / "port-XXXXXX";
    ASSERT_NE(::mkdtemp(pattern.data()), nullptr);
    root = pattern;
    restart();
    ASSERT_TRUE(put(*store, 7, all));
  }
  void TearDown() override {
    store.reset();
    fs::remove_all(root);
  }
  void restart() {
    IoMethod method = GetParam() == "aio" ? IoMethod::aio : IoMethod::io_uring;
    if (GetParam() == "threads") method = IoMethod::threads;
    store.reset();
    store = Store::open({.cluster_id = "c",
                         .disks = {root / "0", root / "1", root / "2"},
                         .scrub_rest = 1h,
                         .io_method = method})
                .value();
  }
  void throttle(const Throttle& throttle) {
    for (std::size_t disk = 0; disk < 3; ++disk) ASSERT_TRUE(store->set_throttle(disk, throttle));
  }
  // Afterwards the scheduler knows the disks to be slow, so most reads wait in its queues.
  void slow_down() {
    throttle({.latency_ms = 5, .serial = true});
    ASSERT_TRUE(put(*store, 9, range(0, 40)));
    ASSERT_EQ(readable(*store, 9, range(0, 40)).size(), 40);
  }

  const std::vector<ExtentId> all = range(0, 150);
  Path root;
  std::unique_ptr<Store> store;
};

INSTANTIATE_TEST_SUITE_P(Backends, PortTest, testing::Values("io_uring", "aio", "threads", "tmpfs"),
                         [](const auto& about) { return std::string(about.param); });

TEST_P(PortTest, TheOwnerRunsEveryCallbackAndThenSleeps) {
  store.reset();
  const std::set<int> others = open_timers();
  restart();
  std::set<int> timers = open_timers();
  std::erase_if(timers, [&](int timer) { return others.contains(timer); });
  ASSERT_EQ(timers.size(), 1);
  Loop loop(*store);
  EXPECT_FALSE(loop.readable(0));
  loop.ask(range(0, 200));  // These wait for the index.
  loop.ask(all, Priority::slice, false, 8);
  loop.run();
  HeldIoThread io_thread(*store, *timers.begin());
  for (int round = 0; round < 20; ++round) {
    loop.ask(range(round, round + 5));
    loop.run();
  }
  EXPECT_FALSE(io_thread.woken(20));
  io_thread.post([] {});
  EXPECT_TRUE(io_thread.woken(30'000));
  EXPECT_EQ(loop.answers, (std::map<Outcome, std::size_t>{{Outcome::ok, 250}, {Outcome::missing, 200}}));
  loop.port->complete();
  EXPECT_FALSE(loop.readable(20));
}

TEST_P(PortTest, ACallbackMayReadAgain) {
  Loop loop(*store);
  loop.port->read({7, {0}, Priority::slice, false, 1, [&](std::span<const Found>) { loop.ask(all); }});
  loop.run_until(all.size());
  EXPECT_EQ(loop.answers[Outcome::ok], all.size());
}

TEST_P(PortTest, PortsAndPrioritiesShareOneThrottle) {
  ASSERT_EQ(store->extents(7), all);
  throttle({.mb_per_s = 30});
  const Time began = Clock::now();
  {
    std::vector<std::jthread> threads;
    for (const Priority priority : {Priority::slice, Priority::prefetch, Priority::bulk}) {
      threads.emplace_back([&, priority] {
        Loop loop(*store);
        for (std::size_t first = 0; first < all.size(); first += 10) {
          loop.ask(std::span(all).subspan(first, 10), priority);
          loop.run();
        }
        EXPECT_EQ(loop.answers[Outcome::missing], 0);
        EXPECT_TRUE(loop.answers[Outcome::late] == 0 || priority == Priority::prefetch);
      });
    }
    EXPECT_EQ(readable(*store, 7, all), all);
  }
  const double spent_ms = to_ms(Clock::now() - began);
  for (const DiskStatus& disk : store->status()) {
    EXPECT_GT(disk.read_bytes, 3 * disk.used_bytes);
    EXPECT_GE(spent_ms, 0.95 * static_cast<double>(disk.read_bytes) / 30'000);
  }
}

TEST_P(PortTest, ASliceAndAHurriedPrefetchOvertakeQueuedWork) {
  ASSERT_EQ(store->extents(7), all);
  slow_down();
  Loop loop(*store);
  loop.ask_apart(range(0, 100), Priority::bulk);
  loop.ask_apart(range(100, 149), Priority::prefetch);
  loop.ask(range(149, 150));
  loop.port->hurry(7, range(148, 149));
  loop.run_until(60);
  for (const ExtentId extent : {148, 149}) EXPECT_EQ(std::ranges::count(loop.order, extent), 1);
}

TEST_P(PortTest, WithdrawnReadsOfASliceAreLateAndNeverMade) {
  ASSERT_EQ(store->extents(7), all);
  slow_down();
  Loop loop(*store);
  Loop other(*store);
  loop.ask_apart(range(0, 140));
  other.ask_apart(range(100, 150), Priority::bulk);
  other.port->withdraw(7, range(100, 150));
  loop.run();
  other.run();
  EXPECT_GE(loop.answers[Outcome::ok], 100);
  EXPECT_GT(loop.answers[Outcome::late], 0);
  EXPECT_EQ(other.answers[Outcome::ok], 50) << "other work goes on";
}

TEST_P(PortTest, AVerySlowDiskGivesUpItsReads) {
  Loop loop(*store);
  loop.ask(all);
  loop.run();
  ASSERT_TRUE(store->set_throttle(2, {.latency_ms = 250}));
  for (int round = 0; round < 20 && loop.answers[Outcome::late] == 0; ++round) {
    loop.ask(all, Priority::slice, true);
    loop.run();
  }
  EXPECT_GT(loop.answers[Outcome::late], 0);
}

TEST_P(PortTest, ClosingAnswersItsOwnReadsOnceAndLeavesAnothers) {
  for (const bool index_cached : {true, false}) {
    restart();
    if (index_cached) ASSERT_EQ(store->extents(7), all);
    slow_down();
    Loop leaving(*store);
    Loop staying(*store);
    leaving.ask_apart(all);
    staying.ask_apart(all);
    leaving.port.reset();
    EXPECT_EQ(leaving.order.size(), all.size());
    EXPECT_GT(leaving.answers[Outcome::late], 0);
    staying.run();
    EXPECT_EQ(staying.answers[Outcome::ok], all.size());
  }
}

TEST_P(PortTest, SimulatedFaultsShowAndPass) {
  ASSERT_TRUE(store->set_throttle(0, {.full = true}));
  ASSERT_TRUE(store->set_throttle(1, {.unreadable = true}));
  EXPECT_EQ(store->status()[0].state, "full");
  EXPECT_LT(readable(*store, 7, all).size(), all.size());
  throttle({});
  EXPECT_TRUE(eventually([&] { return store->extents(7) == all && store->status()[0].writable(); }));
}

TEST(Port, AHungDiskHoldsUpOnlyItsOwnReads) {
  spdlog::set_level(spdlog::level::off);
  const auto files = std::make_shared<MemoryFiles>();
  files->threaded = true;
  const auto store = Store::open({.cluster_id = "c",
                                  .disks = {"a", "b"},
                                  .hung_after = 1s,
                                  .io_method = IoMethod::threads,
                                  .files = files})
                         .value();
  const auto all = range(0, 60);
  ASSERT_TRUE(put(*store, 7, all));
  ASSERT_EQ(store->extents(7), all);
  Loop loop(*store);
  files->hang("b", MemoryFiles::Hang::reads_and_writes);
  loop.ask(all);
  loop.run_until(15);
  EXPECT_EQ(loop.answers[Outcome::ok], loop.order.size());
  loop.run();
  EXPECT_GT(loop.answers[Outcome::missing], 15);
  EXPECT_EQ(store->status()[1].state, "failed");

  files->hang("b", MemoryFiles::Hang::never);
  EXPECT_TRUE(eventually([&] {
    if (loop.readable(0)) loop.port->complete();
    return store->extents(7) == all;
  }));
  EXPECT_EQ(loop.order.size(), all.size());
}

}  // namespace
}  // namespace microtome::store
