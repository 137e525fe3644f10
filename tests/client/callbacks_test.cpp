// An exception from a callback that runs on one of the library's threads ends no program.
#include <future>

#include "client/two_nodes.h"
#include "formats/phantom_source.h"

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

}  // namespace
}  // namespace microtome
