// An export whose output has stopped, against a real cluster.
#include <gtest/gtest-spi.h>

#include <atomic>
#include <csignal>
#include <future>
#include <mutex>
#include <thread>

#include "catalog/directory.h"
#include "client/two_nodes.h"
#include "formats/phantom_source.h"
#include "microtome/files.h"

namespace microtome {
namespace {

class BlockedSink : public Sink {
 public:
  BlockedSink(std::promise<void>& entered, std::atomic_flag& released, bool interruptible)
      : entered_(entered), released_(released), interruptible_(interruptible) {}

  [[nodiscard]] Access access() const override { return Access::any_box; }
  Result<> write(std::uint32_t /*level*/, const Box& /*box*/,
                 std::span<const std::byte> /*voxels*/) override {
    std::call_once(first_, [this] { entered_.set_value(); });
    released_.wait(false);
    return {};
  }
  Result<> finish() override { return {}; }
  void interrupt() override {
    if (!interruptible_) return;
    released_.test_and_set();
    released_.notify_all();
  }

 private:
  std::once_flag first_;
  std::promise<void>& entered_;
  std::atomic_flag& released_;
  const bool interruptible_;
};

// A real output on a file system that hangs: its writes neither return nor notice `interrupt`.
class HungOutput : public Sink {
 public:
  struct Gate {
    std::atomic_flag entered;
    std::atomic_flag released;
  };

  HungOutput(std::unique_ptr<Sink> output, std::shared_ptr<Gate> gate)
      : gate_(std::move(gate)), output_(std::move(output)) {}

  [[nodiscard]] Access access() const override { return output_->access(); }
  [[nodiscard]] Dims alignment() const override { return output_->alignment(); }
  [[nodiscard]] bool self_contained() const override { return output_->self_contained(); }
  Result<> write(std::uint32_t level, const Box& box, std::span<const std::byte> voxels) override {
    const Bytes before(voxels);
    MT_TRY(output_->write(level, box, voxels));
    gate_->entered.test_and_set();
    gate_->released.wait(false);
    EXPECT_TRUE(std::ranges::equal(voxels, before.view()));
    return {};
  }
  Result<> finish() override { return output_->finish(); }
  void interrupt() override { output_->interrupt(); }

 private:
  std::shared_ptr<Gate> gate_;
  std::unique_ptr<Sink> output_;
};

bool eventually(const std::function<bool()>& condition) {
  for (const Time end = Clock::now() + 60s; Clock::now() < end; std::this_thread::sleep_for(50ms)) {
    if (condition()) return true;
  }
  return false;
}

class BlockedExport : public TwoNodes {
 protected:
  void signal_nodes(int signal) const {
    for (const NodeId node : {0, 1}) {
      const auto pid = open().value().node_pid(node);
      EXPECT_TRUE(pid && ::kill(*pid, signal) == 0);
    }
  }

  [[nodiscard]] bool fails_in_time(bool interruptible) const {
    const auto client = Client::connect(open().value().client_config().value()).value();
    EXPECT_TRUE(client->ingest("a", *formats::phantom_source(1, {150, 140, 90})));
    std::promise<void> entered;
    std::atomic_flag released;
    const auto make_sink = [&](const ScanInfo&) {
      return Result<std::unique_ptr<Sink>>(std::make_unique<BlockedSink>(entered, released, interruptible));
    };
    ExportOptions options;
    options.memory_bytes = 4 * kMiB;  // So that most of the scan has yet to be read.
    auto exporting =
        std::async(std::launch::async, [&] { return client->export_scan("a", make_sink, options); });
    EXPECT_EQ(entered.get_future().wait_for(30s), std::future_status::ready);

    signal_nodes(SIGSTOP);
    const bool ended_in_time = exporting.wait_for(2s) == std::future_status::ready;
    released.test_and_set();
    released.notify_all();
    const Result<ScanInfo> exported = exporting.get();
    signal_nodes(SIGCONT);

    EXPECT_TRUE(!exported && exported.error().code == Code::unavailable);
    return ended_in_time;
  }
};

TEST_F(BlockedExport, InterruptsItsSinkAndFailsWithinTwoSecondsWhenBothHoldersFreeze) {
  EXPECT_TRUE(fails_in_time(true));
}

// Or it would search the cluster for every block once the old copies are freed.
TEST_F(BlockedExport, FollowsItsScanToANewNode) {
  auto cluster = open().value();
  const ClientConfig config = cluster.client_config().value();
  const auto client = Client::connect(config).value();
  ASSERT_TRUE(client->ingest("a", *formats::phantom_source(1, {300, 280, 180})));
  std::promise<void> entered;
  std::atomic_flag released;
  const auto make_sink = [&](const ScanInfo&) {
    return Result<std::unique_ptr<Sink>>(std::make_unique<BlockedSink>(entered, released, true));
  };
  std::atomic<int> ticks = 0;
  ExportOptions options;
  options.memory_bytes = 4 * kMiB;
  options.progress = [&](std::uint64_t, std::uint64_t) { ++ticks; };
  auto exporting =
      std::async(std::launch::async, [&] { return client->export_scan("a", make_sink, options); });
  EXPECT_EQ(entered.get_future().wait_for(30s), std::future_status::ready);

  EXPECT_TRUE(cluster.add_nodes(1) && cluster.up());
  const auto rpc = wire::Rpc::start({config.token, config.ca_pem}).value();
  const auto directory = catalog::Directory::make(*rpc, config.seeds, Runtime::real());
  EXPECT_TRUE(eventually([&] {
    const auto record = directory->open("a");
    return record && record->layout.members.size() == 3 && client->open("a");
  }));
  EXPECT_TRUE(eventually([&, seen = ticks.load()] { return ticks > seen + 2; }));
  released.test_and_set();
  released.notify_all();
  EXPECT_TRUE(exporting.get());
  EXPECT_TRUE(eventually(
      [&] { return read_file(cluster.node_dir(2) / "node.log").value_or("").contains(R"(copied "a")"); }));
}

TEST_F(BlockedExport, FailsWithinTwoSecondsWhenBothHoldersFreeze) {
  const ClientConfig config = open().value().client_config().value();
  const auto client = Client::connect(config).value();
  ASSERT_TRUE(client->ingest("a", *formats::phantom_source(1, {150, 140, 400})));
  const Path outputs = folder_ / "outputs";
  create_directory(outputs);
  std::vector<std::shared_ptr<HungOutput::Gate>> gates;
  std::vector<std::future<Result<ScanInfo>>> exports;
  for (const char* file : {"a.nii", "a.nii.gz", "a.zarr"}) {
    const auto gate = gates.emplace_back(std::make_shared<HungOutput::Gate>());
    const auto make_sink = [=](const ScanInfo& scan) -> Result<std::unique_ptr<Sink>> {
      return std::make_unique<HungOutput>(MT_TRY(create_sink(outputs / file, scan)), gate);
    };
    exports.push_back(std::async(std::launch::async, [&, make_sink] {
      return client->export_scan("a", make_sink, {{.memory_bytes = 4 * kMiB}});
    }));
    EXPECT_TRUE(eventually([&] { return gate->entered.test(); }));
  }

  signal_nodes(SIGSTOP);
  const Time limit = Clock::now() + 2s;
  for (const auto& exporting : exports) EXPECT_EQ(exporting.wait_until(limit), std::future_status::ready);
  EXPECT_TRUE(eventually([&] { return is_empty(outputs); }));
  for (const auto& gate : gates) {
    gate->released.test_and_set();
    gate->released.notify_all();
  }
  for (auto& exporting : exports) {
    const Result<ScanInfo> exported = exporting.get();
    EXPECT_TRUE(!exported && exported.error().code == Code::unavailable);
  }
  signal_nodes(SIGCONT);
  for (const auto& gate : gates) EXPECT_TRUE(eventually([&] { return gate.use_count() == 1; }));
}

// A known fault. A sink that is not self-contained may use its caller's memory, so the export waits for it.
TEST_F(BlockedExport, FailsInTimeThoughItsSinkBorrowsMemoryAndIgnoresInterrupt) {
  const bool ended_in_time = fails_in_time(false);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(ended_in_time), "ended_in_time");
}

TEST_F(BlockedExport, CanBeCancelledWhileItsOutputHangs) {
  const auto client = Client::connect(open().value().client_config().value()).value();
  ASSERT_TRUE(client->ingest("a", *formats::phantom_source(1, {40, 40, 40})));
  const auto gate = std::make_shared<HungOutput::Gate>();
  const auto make_sink = [&](const ScanInfo& scan) -> Result<std::unique_ptr<Sink>> {
    return std::make_unique<HungOutput>(MT_TRY(create_sink(folder_ / "a.nii", scan)), gate);
  };
  const std::stop_source stop;
  auto exporting = std::async(
      std::launch::async, [&] { return client->export_scan("a", make_sink, {{.stop = stop.get_token()}}); });
  EXPECT_TRUE(eventually([&] { return gate->entered.test(); }));
  stop.request_stop();
  EXPECT_EQ(exporting.wait_for(20s), std::future_status::ready);
  gate->released.test_and_set();
  gate->released.notify_all();
  const Result<ScanInfo> exported = exporting.get();
  EXPECT_TRUE(!exported && exported.error().code == Code::superseded);
  EXPECT_TRUE(eventually([&] { return gate.use_count() == 1; }));
}

}  // namespace
}  // namespace microtome
