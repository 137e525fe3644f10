// What an ingest asks of the nodes that store its extents.
#pragma once

#include "base/ranges.h"
#include "catalog/fill.h"
#include "wire/request.h"

namespace microtome::ops {

// Several clients may write one version at once, so each draws a `session` of its own.
struct WriterId {
  std::string name;
  std::uint64_t nonce = 0;
  std::uint64_t session = 0;

  auto operator<=>(const WriterId&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WriterId, name, nonce, session)

struct Admission {
  bool queued;  // The node has too many writers. The caller keeps its place for as long as it asks again.
  MT_FIELDS(Admission, queued)
};

struct OpenWriter {
  WriterId writer;
  // These decide how the blobs lie on the node's disks. Clients before revision 7 give only the first.
  std::size_t nodes;  // In the layout.
  catalog::Placed version;
  MT_REQUEST(OpenWriter, "ingest.open", Admission, writer, nodes, version)
};

// The message's data is a batch in the form of blob_batch.h. An empty one is a sign of life.
struct PutBatch {
  WriterId writer;
  std::uint32_t crc32;
  bool dispensable;  // The ingest waits for this node, and could go on without it.
  MT_REQUEST(PutBatch, "ingest.put", wire::Done, writer, crc32, dispensable)
};

// Syncs every batch that has been answered, and lets readers see it.
struct SealWriter {
  WriterId writer;
  bool keep_open;  // Further batches may arrive meanwhile and afterwards.
  MT_REQUEST(SealWriter, "ingest.seal", wire::Done, writer, keep_open)
};

// Drops what is not sealed, or the place in the queue.
struct DiscardWriter {
  WriterId writer;
  MT_REQUEST(DiscardWriter, "ingest.discard", wire::Done, writer)
};

// More would send fewer extents twice, but lengthen every later request and the saved progress.
inline constexpr std::size_t kMostLackingRuns = 256;

struct TopUpReply {
  std::size_t missing;
  std::size_t copied;
  std::string stuck;  // Why nothing more can be copied, if so.
  Ranges lacking;     // If nothing was copied, a superset of the missing extents.
  MT_FIELDS(TopUpReply, missing, copied, stuck, lacking)
};

// The node checks its share of the `ranges` in `target` against its disks, and for about two seconds copies
// what it lacks from the holders in `record`.
struct TopUp {
  catalog::ScanRecord record;
  catalog::Layout target;
  Ranges ranges;
  MT_REQUEST(TopUp, "ingest.fill", TopUpReply, record, target, ranges)
};

}  // namespace microtome::ops
