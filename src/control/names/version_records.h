// What the versions on this node's disks say of themselves.
//
// Beside its share of a version, a node keeps a record: the commit record that committed the version or last
// moved it, or else the one that replaced or removed it. Only replicated commit records are sent here, so a
// record never describes an ingest that did not commit. Records outlast the loss of the catalog and of a
// name's metadata replicas.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <mutex>

#include "control/context.h"
#include "store/records.h"
#include "store/store.h"

namespace microtome::control {

// What is known of a record without reading it.
struct RecordTag {
  std::uint64_t name_hash = 0;
  Rank rank;
};

// A version of which a node has extents, a record, or both.
struct HeldVersion {
  VersionId id = 0;
  bool has_extents = false;  // On a disk that can free them.
  std::optional<RecordTag> record;
  bool unfreeable = false;  // It has extents, but only on read-only disks.
};

// Serves records.put, records.get, records.committed, records.list and records.ranks. Thread-safe.
class VersionRecords {
 public:
  VersionRecords(wire::Router& router, store::Store& store);

  // What records.put does.
  Result<> put(VersionId id, const CommitRecord& commit, bool as_replica);
  // Lists the disks again, as after one has failed or returned.
  void reload();
  // Call it once the version's extents are freed. A tombstone stays, so that its number is not given again.
  void release(VersionId id);

  // The rank of the name's newest record. Never blocks.
  std::optional<Rank> rank_of(const std::string& name);
  // The versions whose records are of that name, with a lower rank. Never blocks.
  std::vector<VersionId> ids_below(const std::string& name, const Rank& rank);
  // The name whose scan the version's record shows it to be, or to have been until a replacement about
  // `since` or later. Only a record that has been written or reviewed in this run can tell. Never blocks.
  std::optional<std::string> name_of(VersionId id, Time since);
  // Brings `name_of` up to date with what other nodes know of these versions, in case this node has missed a
  // change. It does not use the catalog, and writes nothing. Each version comes with the name by which it is
  // read, and it returns those names that no scan has.
  std::set<std::string> review(const Context& context,
                               const std::set<std::pair<std::string, VersionId>>& claims);
  std::optional<CommitRecord> read(VersionId id);
  std::optional<CommitRecord> newest(const std::string& name);
  // The newest record of any name.
  std::optional<CommitRecord> latest();

 private:
  struct Voucher {
    Rank rank;  // Of the record, or of a later one on another node.
    std::string name;
    Time until;
  };

  static Voucher next_voucher(VersionId id, const CommitRecord& commit, const std::optional<Voucher>& before);
  void vouch(VersionId id, Voucher voucher);
  std::optional<Voucher> voucher_of(VersionId id);
  Json list(VersionId first);
  std::optional<RecordTag> tag_of(VersionId id);
  std::optional<std::pair<Rank, VersionId>> find_newest(const std::string& name);
  void index(VersionId id, const std::optional<RecordTag>& tag);
  std::mutex& mutex_of(VersionId id) { return version_mutexes_.at(id % version_mutexes_.size()); }

  store::Store& store_;
  std::array<std::mutex, 16> version_mutexes_;  // Held while a record's files are used. Before `mutex_`.
  std::atomic<std::uint64_t> loss_stamp_ = 0;   // The store's, before the last reload.
  std::mutex mutex_;
  std::map<VersionId, RecordTag> tags_;
  std::set<std::pair<std::uint64_t, VersionId>> by_name_;
  std::map<VersionId, Voucher> vouchers_;
};

// The nodes to which the record's layout gives at least one extent.
NodeSet holders_of(const catalog::ScanRecord& record);

// Has the nodes keep `commit`, which must be replicated, as their record of the version. Returns those that
// did not confirm it in time.
NodeSet send_record(const Context& context, VersionId id, const CommitRecord& commit, const NodeSet& nodes,
                    Duration timeout);

// Sends a change to the holders of the version that it ended and of the one that it made, before the change
// is acknowledged. It waits only briefly, and of a wide layout reaches only some. The OrphanScan does the
// rest. A tombstone goes to the name's metadata replicas too, whose commit records do not show that it took
// effect.
void tell_holders(const Context& context, const std::optional<catalog::ScanRecord>& ended,
                  const ScanEntry& entry);

// The same for the old name of a version that has been renamed.
void tell_departure(const Context& context, const catalog::ScanRecord& departed, const ScanEntry& entry);

// Passes on what each node holds, a page at a time. Returns the nodes that answered to the end.
NodeSet list_held(const Context& context, const NodeSet& nodes,
                  const std::function<void(NodeId, const std::vector<HeldVersion>&)>& visit);

}  // namespace microtome::control
