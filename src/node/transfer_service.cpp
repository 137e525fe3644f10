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

Result<catalog::PendingIngest> ingest_of(const Principal& caller, const Message& request) {
  catalog::PendingIngest ingest{request.fields.at("name"), request.fields.at("nonce")};
  MT_TRY(caller.may_touch(ingest.name));
  return ingest;
}

class Service final : public TransferService {
 public:
  Service(wire::Router& router, store::Store& store, NodeId self, const wire::Credentials& credentials,
          catalog::Directory& directory)
      : writers_(store, directory), filler_(store, self, credentials, directory, courtesy_) {
    const auto serve = [&](const char* method, Role role, auto handler) {
      router.on(method, role, wire::Lane::bulk, std::bind_front(handler, this));
    };
    serve("ingest.open", Role::ingest, &Service::open);
    serve("ingest.put", Role::ingest, &Service::put);
    serve("ingest.seal", Role::ingest, &Service::seal);
    serve("ingest.discard", Role::ingest, &Service::discard);
    serve("ingest.fill", Role::ingest, &Service::fill);
    serve("version.fill", Role::node, &Service::pull);
  }

 private:
  Result<Message> open(const Principal& caller, const Message& request) {
    catalog::PendingIngest ingest = MT_TRY(ingest_of(caller, request));
    ingest.layout = request.fields.at("layout");  // Its size decides how the store deals extents to disks.
    MT_TRY(writers_.open(ingest));
    return Message{};
  }

  Result<Message> put(const Principal& caller, const Message& request) {
    const catalog::PendingIngest ingest = MT_TRY(ingest_of(caller, request));
    if (request.fields.at("crc32") != crc32(request.data.view())) {
      return fail(Code::damaged, "a batch of extents was damaged on its way");
    }
    std::this_thread::sleep_for(courtesy_.before_ingest(request.data.size(), Clock::now()));
    MT_TRY(writers_.put(ingest, request.data.view()));
    ingested_bytes_ += std::ssize(request.data);
    return Message{};
  }

  Result<Message> seal(const Principal& caller, const Message& request) {
    MT_TRY(writers_.seal(MT_TRY(ingest_of(caller, request))));
    return Message{};
  }

  Result<Message> discard(const Principal& caller, const Message& request) {
    writers_.discard(MT_TRY(ingest_of(caller, request)));
    return Message{};
  }

  // An ingest drops a node whose call fails, so extents that are out of reach are part of the answer.
  Result<Message> fill(const Principal& caller, const Message& request) {
    const Share share = MT_TRY(Share::parse(request.fields));
    MT_TRY(caller.may_touch(share.record.stored_name()));
    if (share.record.renames > 0 || share.record.withheld_levels > 0)
      return fail(Code::invalid, "that is not the record of an ingest");
    const ShareFiller::Progress progress = MT_TRY(filler_.fill(share));
    filled_extents_ += static_cast<std::int64_t>(progress.copied);
    Message reply{{{"missing", progress.missing}, {"copied", progress.copied}}};
    if (progress.stuck) reply.fields["stuck"] = progress.stuck->message;
    return reply;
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
