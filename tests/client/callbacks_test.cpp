// An exception from a callback neither ends the program nor comes out of the call.
#include <future>

#include "client/two_nodes.h"
#include "formats/phantom_source.h"
#include "microtome/statistics.h"

namespace microtome {
namespace {

using Callbacks = TwoNodes;

TEST_F(Callbacks, AnExceptionAtACheckpointFailsItsIngest) {
  struct Lingering : Source {
    [[nodiscard]] const Volume& volume() const override { return described; }
    [[nodiscard]] Access access() const override { return Access::any_box; }
    [[nodiscard]] std::string fingerprint() const override { return "ones"; }
    Result<> read(const Box& /*box*/, std::span<std::byte> voxels) override {
      std::ranges::fill(voxels, std::byte{1});
      return {};
    }
    Result<> finish() override {
      std::ignore = first_save.wait_for(120s);
      return {};
    }
    Volume described{.dims = {4, 4, 4}};
    std::future<void> first_save;
  } source;
  std::promise<void> saved;
  source.first_save = saved.get_future();
  IngestOptions options;
  options.on_draft = [&](const DraftInfo&) {
    saved.set_value();
    throw std::runtime_error("the log is full");
  };
  const auto client = Client::connect(open().value().client_config().value()).value();
  const Result<ScanInfo> stored = client->ingest("a", source, options);
  ASSERT_FALSE(stored);
  EXPECT_EQ(stored.error().code, Code::internal);
  EXPECT_EQ(stored.error().message, "the log is full");
  EXPECT_EQ(client->drafts().value().size(), 1);
}

TEST_F(Callbacks, AnExceptionFromInterruptLeavesTheExportItsError) {
  struct Broken : Sink {
    [[nodiscard]] Access access() const override { return Access::any_box; }
    Result<> write(std::uint32_t /*level*/, const Box& /*box*/,
                   std::span<const std::byte> /*voxels*/) override {
      throw std::runtime_error("write");
    }
    Result<> finish() override { return {}; }
    void interrupt() override { throw std::runtime_error("interrupt"); }
  };
  const auto client = Client::connect(open().value().client_config().value()).value();
  ASSERT_TRUE(client->ingest("a", *formats::phantom_source(1, {8, 8, 8})));
  const Result<ScanInfo> exported = client->export_scan(
      "a", [](const ScanInfo&) -> Result<std::unique_ptr<Sink>> { return std::make_unique<Broken>(); });
  ASSERT_FALSE(exported);
  EXPECT_EQ(exported.error().message, "write");
}

// Throws from the one place that it is given, with that place's name.
struct Thrower {
  void at(const std::string& here) const {
    if (here == place) throw std::runtime_error(here);
  }
  template <class Options>
  [[nodiscard]] Options options() const {
    Options made;
    made.progress = [this](std::uint64_t /*done*/, std::uint64_t /*total*/) { at("progress"); };
    return made;
  }
  template <class T>
  void expect_failure(const Result<T>& result) const {
    ASSERT_FALSE(result) << place;
    EXPECT_EQ(result.error().code, Code::internal) << place;
    EXPECT_EQ(result.error().message, place);
  }
  std::string place;
};

TEST_F(Callbacks, AnExceptionOnTheCallersThreadFailsAnIngest) {
  struct Throwing : Source {
    explicit Throwing(const char* place) : thrower(place) {}
    [[nodiscard]] const Volume& volume() const override { return described; }
    [[nodiscard]] Access access() const override { return Access::any_box; }
    [[nodiscard]] std::string fingerprint() const override {
      thrower.at("fingerprint");
      return {};
    }
    Result<> read(const Box& /*box*/, std::span<std::byte> voxels) override {
      std::ranges::fill(voxels, std::byte{1});
      return {};
    }
    Result<> finish() override {
      thrower.at("finish");
      return {};
    }
    Thrower thrower;
    Volume described{.dims = {4, 4, 4}};
  };
  const auto client = Client::connect(open().value().client_config().value()).value();
  for (const char* place : {"fingerprint", "progress", "finish"}) {
    Throwing source(place);
    source.thrower.expect_failure(client->ingest("a", source, source.thrower.options<IngestOptions>()));
    EXPECT_EQ(client->open("a").error().code, Code::not_found) << place;
  }
  Throwing sound("nowhere");
  EXPECT_TRUE(client->ingest("a", sound));
}

TEST_F(Callbacks, AnExceptionOnTheCallersThreadFailsARead) {
  struct Throwing : Sink {
    explicit Throwing(Thrower given) : thrower(std::move(given)) { thrower.at("make_sink"); }
    [[nodiscard]] Access access() const override { return Access::any_box; }
    Result<> write(std::uint32_t /*level*/, const Box& /*box*/,
                   std::span<const std::byte> /*voxels*/) override {
      // Only the export's failure ends this write.
      if (thrower.place == "progress") EXPECT_EQ(ended.wait_for(60s), std::future_status::ready);
      return {};
    }
    Result<> finish() override {
      thrower.at("finish");
      return {};
    }
    void interrupt() override { interrupted.set_value(); }
    Thrower thrower;
    std::promise<void> interrupted;
    std::shared_future<void> ended = interrupted.get_future();
  };
  const auto client = Client::connect(open().value().client_config().value()).value();
  ASSERT_TRUE(client->ingest("a", *formats::phantom_source(1, {8, 8, 8})));
  for (const char* place : {"make_sink", "progress", "finish"}) {
    const Thrower thrower(place);
    const auto make_sink = [&](const ScanInfo&) -> Result<std::unique_ptr<Sink>> {
      return std::make_unique<Throwing>(thrower);
    };
    thrower.expect_failure(client->export_scan("a", make_sink, thrower.options<ExportOptions>()));
  }
  const Thrower thrower("progress");
  thrower.expect_failure(client->statistics("a", thrower.options<StatisticsOptions>()));
}

}  // namespace
}  // namespace microtome
