// The catalog as a client sees it: calls to whichever node answers. Thread-safe; every call blocks.
// With no node or no quorum in reach, a call fails as `unavailable`.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "catalog/record.h"
#include "catalog/wait.h"
#include "microtome/client.h"
#include "wire/request.h"

namespace microtome::catalog {

// How long each step of an ingest waits for the catalog, or for nodes that it needs.
inline constexpr Duration kIngestPatience = 60s;

// These two refuse a volume that `needs_level_2`.
inline std::unexpected<Error> needs_upgrade(const Volume& volume) {
  if (volume.type == VoxelType::uint64)
    return fail(Code::invalid, "labels of 64 bits can be stored only once every node has run release 0.8");
  return fail(Code::invalid,
              "time points and channels can be stored together only once every node has run release 0.8; "
              "until then, choose one with --time and --channel");
}

inline std::unexpected<Error> needs_client(Code code, const ScanInfo& scan) {
  return fail(code, "version {} of {} has {}, which need a client of release 0.8 or later", scan.version,
              dump(scan.name),
              scan.volume.type == VoxelType::uint64 ? "labels of 64 bits" : "time points or channels");
}

// An ingest that has begun. It is abandoned unless it is renewed every few seconds.
struct PendingIngest {
  std::string name;
  std::uint64_t nonce = 0;
  Layout layout;         // The live nodes of one stripe group.
  bool surplus = false;  // At the commit: they may also hold extents that are not their share.
  // At the commit: the version that must be current, or 0 if none may be. If another is, the commit fails as
  // `conflict` and the ingest stays pending.
  std::optional<std::uint64_t> replaces{};
  std::uint64_t base = 0;       // Stands for the name's version when the ingest began.
  bool is_draft = false;        // The catalog holds its progress. See drafts.h.
  bool committed = false;       // It is a share of the current version, so there is nothing to do.
  std::vector<NodeId> unfit{};  // Members of a draft's layout that have since been lost or drained.
  // At the commit: the keys of the attributes that the ingest sets or removes. It inherits the others from
  // the version that is current then. If this is absent, it inherits none.
  std::optional<std::set<std::string>> stated{};
  std::uint32_t format_level = 1;  // The highest that the cluster wrote when the ingest began.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PendingIngest, name, nonce, layout, surplus, replaces, base,
                                                is_draft, committed, unfit, stated, format_level)

// What is known of an ingest before it begins.
struct IngestPlan {
  std::uint64_t bytes = 0;  // Of its voxels. Deleted versions are freed to make room for them.
  bool mends = false;  // It may repeat the current version, so a protection is checked only at the commit.
  std::string key{};   // A hash of its source and options. It joins the name's draft with that key, if any.
  std::uint32_t shares = 1;
  // For a second attempt. It fails as `conflict` unless the name still has this PendingIngest::base.
  std::optional<std::uint64_t> base{};
  bool must_join = false;  // It fails as `conflict` unless the draft is still there.
  // The nonce of a commit that must not count as `committed`, since the client has found it wanting.
  std::optional<std::uint64_t> spent_receipt{};
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(IngestPlan, bytes, mends, key, shares, base, must_join,
                                                spent_receipt)

// What a name's metadata replicas say of it.
struct ScanHint {
  std::uint64_t version = 0;
  std::uint64_t layout_epoch = 0;
  bool removed = false;
  bool unsure = false;  // Too few of them answered, so there may be a later change.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ScanHint, version, layout_epoch, removed, unsure)

// The fields of scan.list.
Json list_request(const ListOptions& options);

class Directory {
 public:
  // `rpc` must outlive it. A read follows Wait, with the two patiences. Until it has a roster, it asks
  // `spare_seeds` after the seeds.
  static std::unique_ptr<Directory> make(wire::Rpc& rpc, std::vector<std::string> seeds,
                                         Runtime& runtime = Runtime::real(),
                                         Duration patience = ClientOptions().open_patience,
                                         const std::vector<std::string>& spare_seeds = {},
                                         Duration busy_patience = ClientOptions().busy_patience);
  virtual ~Directory() = default;

  // One that calls through another `rpc`, and shares what this one knows of the nodes.
  virtual std::unique_ptr<Directory> through(wire::Rpc& rpc) = 0;
  // The same for one request: all of its calls count from `asked_at`, and end within a moment of a stop.
  virtual std::unique_ptr<Directory> within(const CallOptions& request) = 0;

  // These three do not block.
  [[nodiscard]] virtual Duration round_trip() const = 0;
  // For a Wait that `began` then: until this time, the nodes are known to be busy or far rather than dead.
  [[nodiscard]] virtual Time busy_until(Time began) const = 0;
  // An open's turn has come in a queue. If others were answered meanwhile, the cluster is busy.
  virtual void note_turn(Time queued_at) = 0;

  // Needs no quorum. Afterwards the directory uses all of these nodes, not just the seeds.
  Result<Roster> roster() { return roster_for({}); }
  // The same, from a node that has heard of every node of the layout. New nodes take seconds to be known.
  virtual Result<Roster> roster_for(const Layout& layout) = 0;
  // Linearizable. A silent node costs a read only a short delay before another is asked.
  virtual Result<ScanRecord> open(const std::string& name) = 0;
  // Cheap enough for every client to ask twice a second. One for each name. With no names it
  // only checks the token, and waits behind no other call.
  virtual Result<std::vector<ScanHint>> hints(const std::vector<std::string>& names) = 0;
  virtual Result<ScanPage> list(const ListOptions& options) = 0;
  virtual Result<> remove(const std::string& name) = 0;

  // Fails as `conflict` if the name exists and `replace` is false.
  virtual Result<PendingIngest> begin_ingest(const std::string& name, bool replace,
                                             const IngestPlan& plan = {}) = 0;
  // Fails as `conflict` once the ingest has been abandoned.
  virtual Result<> renew_ingest(const PendingIngest& ingest) = 0;
  // Every node of `ingest.layout` has sealed its share. The catalog sets the version and the time.
  // Repeating it is safe, and it settles an unclear outcome by itself where it can.
  virtual Result<ScanRecord> commit_ingest(const PendingIngest& ingest, const ScanInfo& info) = 0;
  virtual Result<> abandon_ingest(const PendingIngest& ingest) = 0;

  // Any other method, on any node that answers.
  virtual Result<Json> call(const std::string& method, const Json& fields) = 0;
  template <wire::Request R>
  Result<typename R::Reply> call(const R& request) {
    return wire::reply_to<R>(call(R::kMethod, request.to_fields()));
  }

  // The same for a method that changes `name`. An error means that the change was not made and never will be,
  // unless it says that it cannot tell.
  virtual Result<Json> change(const std::string& name, const std::string& method, const Json& fields) = 0;

  // Makes calls give up within a moment, now and from now on, also in the directories made from this one.
  virtual void close() = 0;
};

}  // namespace microtome::catalog
