#include "client/drafts/sending.h"

#include "base/shared_state.h"
#include "client/patience.h"
#include "client/uploader.h"
#include "ops/blob_batch.h"

namespace microtome::client {
namespace {

constexpr Duration kRenewalPeriod = 1s;
constexpr std::size_t kBatchesBytes = 32 * kMiB;

}  // namespace

Result<> send_extents(Client::Parts& parts, catalog::PendingIngest& ingest, const catalog::ScanRecord& shaped,
                      const std::stop_token& stop,
                      const std::function<Result<>(const SendExtent&, const std::stop_token&)>& produce) {
  const catalog::Roster roster = MT_TRY(patiently(stop, [&] {
    return parts.host->opener().recent_roster(*parts.directory->within({stop}), ingest.layout);
  }));
  ScanInfo info = shaped.info;
  info.name = ingest.name;
  info.levels += shaped.withheld_levels;
  wire::Rpc* const sender = parts.rpc.get();
  Uploader uploader({&sender, 1}, ingest, info, roster, kBatchesBytes, false, shaped.patch);
  flow::Group work(stop);
  const std::jthread renewer = start_thread([&](const std::stop_token& done) {
    const auto directory = parts.directory->within({done});
    while (sleep_for(kRenewalPeriod, done)) {
      uploader.keep_alive();
      const Result<> renewed = directory->renew_ingest({ingest.name, ingest.nonce});
      if (!renewed && renewed.error().code == Code::conflict) work.abort(renewed.error());
    }
  });
  work.spawn([&]() -> Result<> {
    MT_TRY(uploader.open(work.stop()));
    MT_TRY(produce([&](ExtentId extent, ByteView blob) { return uploader.send(extent, blob, work.stop()); },
                   work.stop()));
    return uploader.confirm(work.stop());
  });
  MT_TRY(work.wait());
  ingest.layout = uploader.record().layout;
  ingest.surplus = uploader.left_surplus();
  return {};
}

Result<> fetch_extents(Client::Parts& parts, const catalog::ScanRecord& record, std::vector<ExtentId> extents,
                       const std::stop_token& stop, const SendExtent& use) {
  Bytes blobs;
  const auto keep = [&](ExtentId extent, ByteView blob) {
    ops::append_blob(blobs, extent, blob);
    return Result<>();
  };
  MT_TRY(parts.engine->fetch(record, std::move(extents), keep, {.stop = stop}));
  blobs.spare(64);
  return ops::for_each_blob(blobs.view(), std::cref(use));
}

}  // namespace microtome::client
