// The node's checks on what an ingest sends, over a real store.
#include "node/transfer_service.h"

#include <gtest/gtest.h>

#include <future>
#include <map>

#include "base/checksum.h"
#include "base/sleep.h"
#include "catalog/fill.h"
#include "ops/blob_batch.h"
#include "ops/ingest_calls.h"

namespace microtome::node {
namespace {

// A catalog that knows only whether the ingest is pending, and no node's address.
struct FakeDirectory final : catalog::Directory {
  std::unique_ptr<catalog::Directory> through(wire::Rpc& /*rpc*/) override { return nullptr; }
  std::unique_ptr<catalog::Directory> within(const CallOptions& request) override {
    auto copy = std::make_unique<FakeDirectory>(*this);
    copy->stop = request.stop;
    return copy;
  }
  void close() override {}
  bool pending = true;
  bool silent = false;
  std::stop_token stop;
  catalog::Layout needed;  // By the last request for a roster.

  static auto unused() { return fail(Code::internal, "unused"); }
  Result<> renew_ingest(const catalog::PendingIngest&) override {
    if (silent && !sleep_for(20s, stop)) return fail(Code::superseded, "cancelled");
    return pending ? Result<>() : fail(Code::conflict, "ended");
  }
  Result<catalog::Roster> roster_for(const catalog::Layout& layout) override {
    needed = layout;
    return fail(Code::unavailable, "a node is too new to be known");
  }
  Result<catalog::ScanRecord> open(const std::string&) override { return unused(); }
  Result<std::vector<catalog::ScanHint>> hints(const std::vector<std::string>&) override { return unused(); }
  Result<ScanPage> list(const ListOptions&) override { return unused(); }
  Result<> remove(const std::string&) override { return unused(); }
  Result<Json> change(const std::string&, const std::string&, const Json&) override { return unused(); }
  Result<catalog::PendingIngest> begin_ingest(const std::string&, bool, const catalog::IngestPlan&) override {
    return unused();
  }
  Result<catalog::ScanRecord> commit_ingest(const catalog::PendingIngest&, const ScanInfo&) override {
    return unused();
  }
  Result<> abandon_ingest(const catalog::PendingIngest&) override { return unused(); }
  Result<Json> call(const std::string&, const Json&) override { return unused(); }
  [[nodiscard]] Duration round_trip() const override { return {}; }
  [[nodiscard]] Time busy_until(Time began) const override { return began; }
  void note_turn(Time) override {}
};

class Transfer : public testing::Test, public wire::Router {
 public:
  Transfer() {
    EXPECT_NE(::mkdtemp(folder_.data()), nullptr);
    store_ = store::Store::open({.cluster_id = "test", .disks = {Path(folder_) / "disk"}}).value();
    service_ = TransferService::install(*this, *store_, 0, {}, directory_).value();
  }
  ~Transfer() override {
    service_.reset();
    store_.reset();
    std::filesystem::remove_all(folder_);
  }

 protected:
  void on(const std::string& method, wire::Role, wire::Lane, Handler handler) override {
    handlers_[method] = std::move(handler);
  }

  // The error's name, or "queued", or "ok".
  std::string_view call(const std::string& method, wire::Message request = {}) {
    request.fields.update(
        {{"writer", ops::WriterId{"ct-1", nonce_, session_}}, {"nodes", layout_.members.size()}});
    const Result<wire::Message> reply = handlers_.at(method)(caller_, std::move(request));
    if (!reply) return code_name(reply.error().code);
    return reply->fields.value("queued", false) ? "queued" : "ok";
  }

  static wire::Message batch(ExtentId extent) {
    wire::Message put;
    ops::append_blob(put.data, extent, bytes_of("a blob"));
    put.fields["crc32"] = crc32(put.data.view());
    return put;
  }

  std::vector<ExtentId> sealed() { return store_->extents(catalog::version_id("ct-1", nonce_)); }

  std::string folder_ = testing::TempDir() + "transfer-XXXXXX";
  std::uint64_t nonce_ = 7;
  std::uint64_t session_ = 1;
  catalog::Layout layout_{{{0}, {1}}};
  wire::Principal caller_{"user", {wire::Role::ingest, "ct-"}};
  FakeDirectory directory_;
  std::map<std::string, Handler> handlers_;
  std::unique_ptr<store::Store> store_;
  std::unique_ptr<TransferService> service_;
};

TEST_F(Transfer, ExtentsCountOnlyOnceSealed) {
  ASSERT_EQ(call("ingest.open"), "ok");
  ASSERT_EQ(call("ingest.put", batch(1)), "ok");
  EXPECT_TRUE(sealed().empty());
  ASSERT_EQ(call("ingest.seal"), "ok");
  EXPECT_EQ(sealed(), std::vector<ExtentId>{1});
  EXPECT_EQ(call("ingest.put", batch(2)), "not_found");
}

TEST_F(Transfer, InAWideLayoutBothCopiesGoToDisksOfTheSameNumber) {
  const auto bytes_by_disk = [&](NodeId node, NodeId nodes) {
    store::StoreOptions options{.cluster_id = "test", .node = node};
    for (int disk = 0; disk < 4; ++disk)
      options.disks.push_back(Path(folder_) / fmt::format("{}-{}-{}", nodes, node, disk));
    service_.reset();
    store_ = store::Store::open(options).value();
    service_ = TransferService::install(*this, *store_, node, {}, directory_).value();
    layout_.members.clear();
    for (NodeId member = 0; member < nodes; ++member) layout_.members.push_back({member});
    EXPECT_EQ(call("ingest.open"), "ok");
    for (ExtentId extent = 0; extent < 64; ++extent) {
      wire::Message put;
      ops::append_blob(put.data, extent, bytes_of(std::string((extent + 1) * 512UL, 'x')));
      put.fields["crc32"] = crc32(put.data.view());
      EXPECT_EQ(call("ingest.put", std::move(put)), "ok");
    }
    EXPECT_EQ(call("ingest.seal"), "ok");
    std::vector<std::uint64_t> used;
    for (const store::DiskStatus& disk : store_->status()) used.push_back(disk.used_bytes);
    return used;
  };
  EXPECT_EQ(bytes_by_disk(1, 24), bytes_by_disk(2, 24));
  EXPECT_NE(bytes_by_disk(1, 6), bytes_by_disk(2, 6));
}

TEST_F(Transfer, ANodeWaitsForASilentCatalogOnlyWhileTheIngestNeedsIt) {
  for (const char* method : {"ingest.open", "ingest.seal"}) {
    directory_.silent = false;
    ASSERT_EQ(call("ingest.open"), "ok");
    directory_.silent = true;
    auto waiting = std::async(std::launch::async, [&] { return call(method); });
    const auto ends_after_sign = [&](bool dispensable) {
      call("ingest.put", {{{"crc32", crc32({})}, {"dispensable", dispensable}}});
      return waiting.wait_for(2ms) == std::future_status::ready;
    };
    for (int sign = 0; sign < 40; ++sign) EXPECT_FALSE(ends_after_sign(sign % 4 != 0));
    while (!ends_after_sign(true)) {
    }
    EXPECT_EQ(waiting.get(), "unavailable");
  }
}

TEST_F(Transfer, NothingIsAddedOnceTheIngestHasEnded) {
  ASSERT_EQ(call("ingest.open"), "ok");
  directory_.pending = false;
  ASSERT_EQ(call("ingest.put", batch(1)), "ok");
  EXPECT_EQ(call("ingest.seal"), "conflict");
  EXPECT_EQ(call("ingest.open"), "conflict");
  EXPECT_EQ(call("ingest.put", batch(1)), "not_found");
  EXPECT_TRUE(sealed().empty());
}

TEST_F(Transfer, ATokenReachesOnlyItsPrefix) {
  ASSERT_EQ(call("ingest.open"), "ok");
  caller_.rights = {wire::Role::ingest, "mr-"};
  for (const char* method : {"ingest.open", "ingest.put", "ingest.seal", "ingest.discard"}) {
    EXPECT_EQ(call(method, batch(1)), "denied") << method;
  }
}

TEST_F(Transfer, ADamagedBatchIsRefusedWhole) {
  ASSERT_EQ(call("ingest.open"), "ok");
  wire::Message flipped = batch(1);
  flipped.data.data()[0] ^= std::byte{2};
  EXPECT_EQ(call("ingest.put", std::move(flipped)), "damaged");
  wire::Message ragged = batch(1);
  ragged.data.put(ExtentId{2});
  ragged.fields["crc32"] = crc32(ragged.data.view());
  EXPECT_EQ(call("ingest.put", std::move(ragged)), "damaged");
  ASSERT_EQ(call("ingest.seal"), "ok");
  EXPECT_TRUE(sealed().empty());
}

TEST_F(Transfer, AFillWantsARosterThatKnowsItsSources) {
  const catalog::ScanRecord record{{"ct-1", 1, {.dims = {8, 8, 8}}}, nonce_, {.members = {{1}, {7}}}};
  EXPECT_EQ(call("version.fill", {catalog::FillOrder{record, 2, {{.extents = {{0}}}}}}), "unavailable");
  EXPECT_EQ(directory_.needed, record.layout);
}

TEST_F(Transfer, WritersPastTheLimitAreAdmittedInTurn) {
  const auto as = [&](std::uint64_t nonce, const std::string& method) {
    nonce_ = nonce;
    return call(method, batch(1));
  };
  for (int nonce = 0; nonce < 64; ++nonce) ASSERT_EQ(as(nonce, "ingest.open"), "ok");
  EXPECT_EQ(as(64, "ingest.open"), "queued");
  EXPECT_EQ(as(64, "ingest.put"), "not_found");
  EXPECT_EQ(as(65, "ingest.open"), "queued");
  ASSERT_EQ(as(0, "ingest.discard"), "ok");
  EXPECT_EQ(as(65, "ingest.open"), "queued");
  EXPECT_EQ(as(64, "ingest.open"), "ok");
  ASSERT_EQ(as(1, "ingest.seal"), "ok");
  EXPECT_EQ(as(65, "ingest.open"), "ok");
}

TEST_F(Transfer, SessionsOfOneVersionSealApartAndMayGoOn) {
  for (session_ = 1; session_ <= 2; ++session_) {
    ASSERT_EQ(call("ingest.open"), "ok");
    ASSERT_EQ(call("ingest.put", batch(session_)), "ok");
  }
  session_ = 1;
  ASSERT_EQ(call("ingest.seal", {{{"keep_open", true}}}), "ok");
  ASSERT_EQ(call("ingest.put", batch(3)), "ok");
  EXPECT_EQ(sealed(), std::vector<ExtentId>{1});
  ASSERT_EQ(call("ingest.seal"), "ok");
  session_ = 2;
  ASSERT_EQ(call("ingest.seal"), "ok");
  EXPECT_EQ(sealed(), (std::vector<ExtentId>{1, 2, 3}));
}

}  // namespace
}  // namespace microtome::node
