#include "node/transfer_service.h"

#include <thread>

#include "base/checksum.h"
#include "base/metrics.h"
#include "node/ingest_writers.h"
#include "node/share_filler.h"

namespace microtome::node {
namespace {

using wire::Message;
using wire::Principal;
using wire::Role;

class Service final : public TransferService {
 public:
  Service(wire::Router& router, store::Store& store, NodeId self, const wire::Credentials& credentials,
          catalog::Directory& directory)
      : writers_(store, self, directory), filler_(store, self, credentials, directory, courtesy_) {
    const auto serve = [&](const char* method, Role role, auto handler) {
      router.on(method, role, wire::Lane::bulk, std::bind_front(handler, this));
    };
    serve_writer<ops::OpenWriter>(router,
                                  [this](const auto& request, ByteView) { return writers_.open(request); });
    serve_writer<ops::PutBatch>(router, std::bind_front(&Service::put, this));
    serve_writer<ops::SealWriter>(router,
                                  [this](const auto& request, ByteView) { return writers_.seal(request); });
    serve_writer<ops::DiscardWriter>(router, [this](const auto& request, ByteView) {
      writers_.discard(request.writer);
      return Result<>();
    });
    serve(ops::TopUp::kMethod, Role::ingest, &Service::fill);
    serve("version.fill", Role::node, &Service::pull);
  }

 private:
  template <wire::Request R>
  static void serve_writer(wire::Router& router, auto handler) {
    wire::serve<R>(router, Role::ingest, wire::Lane::bulk,
                   [handler](const Principal& caller, const R& request,
                             ByteView data) -> decltype(handler(request, data)) {
                     MT_TRY(caller.may_touch(request.writer.name));
                     return handler(request, data);
                   });
  }

  Result<> put(const ops::PutBatch& request, ByteView batch) {
    if (request.crc32 != crc32(batch))
      return fail(Code::damaged, "a batch of extents was damaged on its way");
    if (batch.empty()) writers_.note_sign_of_life(request.writer, request.dispensable);
    std::this_thread::sleep_for(courtesy_.before_ingest(batch.size(), Clock::now()));
    MT_TRY(writers_.put(request.writer, batch));
    ingested_bytes_ += std::ssize(batch);
    return {};
  }

  // An ingest drops a node whose call fails, so extents that are out of reach are part of the answer.
  Result<Message> fill(const Principal& caller, const Message& request) {
    const Share share = MT_TRY(Share::parse(request.fields));
    MT_TRY(caller.may_touch(share.record.stored_name()));
    if (share.record.renames > 0 || share.record.withheld_levels > 0)
      return fail(Code::invalid, "that is not the record of an ingest");
    const ShareFiller::Progress progress = MT_TRY(filler_.fill(share));
    filled_extents_ += static_cast<std::int64_t>(progress.copied);
    Ranges lacking;
    if (progress.missing > 0 && progress.copied == 0) {
      for (const ExtentId extent : filler_.missing(share)) lacking.add(extent, extent + 1);
    }
    return Message{ops::TopUpReply(progress.missing, progress.copied,
                                   progress.stuck.value_or(Error()).message,
                                   lacking.coarsened(ops::kMostLackingRuns))};
  }

  Result<Message> pull(const Principal& /*caller*/, const Message& request) {
    const catalog::FillReply reply = MT_TRY(filler_.fill(request.fields.get<catalog::FillOrder>()));
    filled_extents_ += static_cast<std::int64_t>(reply.copied);
    return Message{reply};
  }

  IngestWriters writers_;
  Courtesy courtesy_;
  ShareFiller filler_;
  metrics::Number& ingested_bytes_ = metrics::number("ingested_bytes_total", "Bytes received from ingests.");
  metrics::Number& filled_extents_ =
      metrics::number("filled_extents_total", "Extents copied from other nodes.");
};

}  // namespace

Result<std::unique_ptr<TransferService>> TransferService::install(wire::Router& router, store::Store& store,
                                                                  NodeId self,
                                                                  const wire::Credentials& credentials,
                                                                  catalog::Directory& directory) {
  return std::make_unique<Service>(router, store, self, credentials, directory);
}

}  // namespace microtome::node
