// A node's disks, as one map from (version, extent) to a checksummed blob. The store chooses the disk,
// so nothing outside the node knows about disks. Every method is thread-safe.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/dealing.h"
#include "base/files.h"
#include "base/types.h"
#include "store/disk_list.h"
#include "store/records.h"

namespace microtome::store {

// Makes a folder behave like a slower or faulty disk. Reads and writes share the bandwidth.
struct Throttle {
  double mb_per_s = 0;  // 0 is unlimited.
  double latency_ms = 0;
  bool serial = false;  // One operation at a time, as on a hard disk. Otherwise latencies overlap.
  // Faults for tests, which no file saves.
  bool unreadable = false;  // Every read fails with EIO.
  bool full = false;        // It reports no free space.
};

class FileSystem;
struct ComputedBlob;

// How the id of a test cluster begins, whose disks compute phantoms. See computed_files.h.
inline constexpr std::string_view kComputedCluster = "computed-";
inline bool has_computed_disks(std::string_view cluster_id) {
  return cluster_id.starts_with(kComputedCluster);
}

// From the cheapest. Containers often forbid io_uring, and allow Linux's older asynchronous I/O.
enum class IoMethod : std::uint8_t { io_uring, aio, threads };

struct StoreOptions {
  std::string cluster_id;  // A disk labelled for another cluster is neither read nor written.
  NodeId node = 0;
  std::vector<Path> disks;
  Throttle throttle;
  // Where the node remembers its disks' mounts. With it, a disk whose folder is absent has failed. Without
  // it the store is for scratch use, and makes the folders.
  Path mounts_file;
  double scrub_mb_per_s = 4;         // The least pace, for the whole node.
  Duration scrub_rest = 30s;         // Before the first pass, and the least between two.
  Duration retry_failed_after = 1s;  // Grows each time that a disk fails again.
  Duration hung_after = 10s;         // A disk that keeps a call this long has failed, until it answers.
  Duration label_interval = 30s;     // Between reads of a disk's label, which show that an idle one has died.
  Duration listing_interval = 30s;   // Between listings of a folder that looks unchanged. Segments add to it.
  std::size_t index_cache_bytes = 128 * kMiB;
  IoMethod io_method = IoMethod::io_uring;  // If the kernel refuses it, the next is tried.
  std::shared_ptr<FileSystem> files;        // The real one if null.
  // When `disks` was chosen. If one of them has a later list of this node's disks, that is used instead.
  // Without it the labels keep no list.
  std::optional<std::int64_t> disks_stamp_ms{};
  // Those of `disks` that only such a list names. Their mounts are unknown, so a blank one may be unmounted.
  std::vector<Path> need_labels{};
  // Given such a list if all of its disks can be read, so that the next start does not depend on the labels.
  std::function<void(const DiskList&)> keep_list{};
  // Where else the node may have disks. A later list is sought in and beside these too.
  std::vector<Path> rumoured_disks{};
};

// Slices go first. Bulk work (ingest, export, repair, scrub) keeps a minimum share.
enum class Priority : std::uint8_t { slice, prefetch, bulk };

enum class Outcome : std::uint8_t {
  ok,
  missing,  // Not here, damaged, or unreadable for now.
  late,     // Not read, because its disk is far behind the node's others, the queue is full, or it was
            // withdrawn.
};

struct Found {
  ExtentId extent = 0;
  Outcome outcome = Outcome::ok;
  ByteView blob;  // At least 64 readable bytes follow it.
};

// Extents of one version that one caller wants on the same terms. The more there are, the less each costs,
// and those that lie together on a disk may be read together.
struct Reads {
  VersionId version = 0;
  std::vector<ExtentId> extents;
  Priority priority = Priority::slice;
  bool may_be_late = false;  // The reader has another replica to try. A prefetch always may.
  std::uint64_t client = 0;  // A disk takes turns among clients.
  // Gets each extent exactly once, a few at a time, on its port's thread or else on a store thread. It must
  // not block, and may be copied. The blobs are valid during the call.
  std::function<void(std::span<const Found>)> done;
};

// Reads for one event loop, whose thread starts them and runs their callbacks. Unless threads do the I/O, and
// if the version's index is cached, no other thread is woken. All ports share the disks' queues. Use it and
// destroy it on one thread, before the store. No method blocks, even on a hung disk.
class ReadPort {
 public:
  // Answers the queued reads as late, and waits for those that a disk has. Not from within a callback.
  virtual ~ReadPort() = default;
  // Readable when `complete` should be called, including for the port's timers. Never read from it.
  [[nodiscard]] virtual int descriptor() const = 0;
  // The reads wait here until `submit`, `hurry` or `complete`. Neither of these two calls `done`.
  virtual void add(Reads reads) = 0;
  // Starts all that was added with two system calls, as far as the disks have room.
  virtual void submit() = 0;
  void read(Reads reads) {
    add(std::move(reads));
    submit();
  }
  // As in Store.
  virtual void hurry(VersionId version, std::span<const ExtentId> extents) = 0;
  // The reads of these extents for slices, by any port, are answered as late if no disk has begun them.
  virtual void withdraw(VersionId version, std::span<const ExtentId> extents) = 0;
  // Answers about 64 extents at most. A `done` may call `read`. The disks get no more of this port's queued
  // reads until it is called, so the loop should come round about every millisecond.
  virtual void complete() = 0;
};

struct Blob {
  ExtentId extent = 0;
  ByteView bytes;
};

// Adds blobs to a version. Readers see none until `seal`; destroying it before then removes them.
class Writer {
 public:
  virtual ~Writer() = default;
  // Blocks while the disks' queues are full. Several threads may call it at once.
  virtual Result<> append(std::span<const Blob> blobs) = 0;
  // Blocks until the blobs, their indexes and the directory entries are synced.
  virtual Result<> seal() = 0;
  // After `append` has failed. If that was only for want of a disk with room, it seals the blobs that fitted.
  // Returns how many it sealed.
  virtual std::size_t seal_what_fitted() = 0;
};

struct DiskStatus {
  Path path;
  std::string state;  // ok, slow, full, read-only, failed or foreign
  std::uint64_t used_bytes = 0;
  std::uint64_t free_bytes = 0;  // 0 for a disk that cannot be written.
  std::uint64_t reads = 0;       // These three count from the start of the process.
  std::uint64_t read_bytes = 0;
  double busy_s = 0;
  double service_ms = 0;  // Recent time for one read.
  std::uint32_t queued = 0;
  std::string problem;  // For an operator: the error that put the disk in its state, if there was one.
  std::uint64_t room_bytes = 0;  // The space that is left before it is full.
  bool first_use = false;        // It had no label until this node wrote one, in any run.

  [[nodiscard]] bool writable() const { return state == "ok" || state == "slow"; }
  [[nodiscard]] bool changeable() const { return writable() || state == "full"; }
  [[nodiscard]] bool readable() const { return state != "failed" && state != "foreign"; }
};

using ExtentTest = std::function<bool(ExtentId)>;

// How a version's blobs are to lie on the disks.
struct Arrangement {
  std::size_t nodes = 0;  // That share the version.
  Dealing dealing{};
  // Whether readers ask this node first for the extent. Those copies are kept apart from the others, so that
  // they can be read in long runs. It is called on several threads at once, unless it is empty.
  ExtentTest read_first{};

  [[nodiscard]] bool reads_first(ExtentId extent) const { return !read_first || read_first(extent); }
};

// The extents from `first` up to, and not including, `end`. By default, all.
struct ExtentRange {
  std::uint64_t first = 0;
  std::uint64_t end = std::uint64_t{1} << 32;

  [[nodiscard]] bool contains(ExtentId extent) const { return first <= extent && extent < end; }
  auto operator<=>(const ExtentRange&) const = default;
};

// What a node has of a version, or of a range of it. The lists are in rising order, and have no extent in
// common.
struct Held {
  // Those with a copy that is durable, and whose last read did not fail.
  std::vector<ExtentId> extents;
  // Those that can still be read, but must be written again: their disk has failed a write, or their
  // segment's index is bad.
  std::vector<ExtentId> at_risk;
  std::size_t duplicates = 0;  // The copies that a trim would free because the node has a better one.
  std::uint64_t bytes = 0;     // Of one copy of each extent in the lists.
};

// The node that last had the disk in use and could write to it. None for a blank or foreign folder, and for
// one that only releases up to 0.2 have used. It changes nothing.
std::optional<NodeId> owner_of(const Path& disk, const std::string& cluster_id);

// The stamp of the list of disks in its label, or 0. It changes nothing.
std::int64_t disks_stamp_of(const Path& disk, const std::string& cluster_id);

// Gives the files of a disk of this cluster to a user, whose id may differ on the machine that wrote them.
Result<> give_files(const Path& disk, const std::string& cluster_id, uid_t user, gid_t group);

class Store {
 public:
  static Result<std::unique_ptr<Store>> open(const StoreOptions& options);
  virtual ~Store() = default;  // Finishes or fails every read first.

  virtual Result<std::unique_ptr<ReadPort>> open_port() = 0;
  // For a caller without an event loop. Never blocks, and never calls `done` itself.
  virtual void read(Reads reads) = 0;
  // Gives the queued reads of these extents the priority of a slice.
  virtual void hurry(VersionId version, std::span<const ExtentId> extents) = 0;

  // The methods below may block on the disks.

  virtual Result<std::unique_ptr<Writer>> write(VersionId version, const Arrangement& arrangement) = 0;
  Result<std::unique_ptr<Writer>> write(VersionId version, std::size_t nodes) {
    return write(version, Arrangement{nodes});
  }
  // Does what a writer and its seal would with these blobs. It fails unless the disks are computed.
  virtual Result<> plant(VersionId version, const Arrangement& arrangement,
                         std::span<const ComputedBlob> blobs) = 0;
  virtual std::vector<VersionId> versions() = 0;
  // Those of which `remove` would free something.
  virtual std::vector<VersionId> freeable_versions() = 0;
  // Its time and memory follow what the node has of the range.
  virtual Held held(VersionId version, ExtentRange range) = 0;
  Held held(VersionId version) { return held(version, {}); }
  // While this stays the same, even over a restart, so does `held`. It reads no index. 0 says nothing, and is
  // given if any copy is in doubt.
  virtual std::uint64_t fingerprint(VersionId version) = 0;
  std::vector<ExtentId> extents(VersionId version) { return held(version).extents; }
  // Frees duplicates, and the extents that `keep` rejects, durably and even on full disks. A segment stays if
  // an extent in it that must stay cannot be read or written again, and the call then fails.
  // An extent that is `scarce` in the cluster keeps all of its good copies, since two may be its replicas.
  // After a `stop` it fails as `superseded` within a few reads, and what it has not freed stays.
  virtual Result<> trim(VersionId version, const ExtentTest& keep, const ExtentTest& scarce,
                        const std::stop_token& stop) = 0;
  Result<> trim(
      VersionId version, const ExtentTest& keep, const ExtentTest& scarce = [](ExtentId) { return false; }) {
    return trim(version, keep, scarce, {});
  }
  // Both leave alone the disks that are away or read-only, now and later.
  virtual Result<> remove(VersionId version) = 0;
  // `remove` calls the listener before it returns. A new one, which may be empty, replaces the last.
  virtual void on_removed(std::function<void(VersionId)> listener) = 0;
  // A writer that finds no disk with room calls the listener, which may block to free some, and looks again
  // before it fails. A new listener, which may be empty, replaces the last once no call of that is running.
  virtual void on_full(std::function<void()> listener) = 0;
  // Whether every disk is in use, and its segments, notes and records can all be listed just now. Otherwise
  // what the store does not show may still exist.
  virtual bool all_disks_listed() = 0;
  // Differs from its last value whenever extents may have been lost or found since: a restart, a disk that
  // failed, was emptied or returned or failed a write, a bad checksum or a failed read. While it stays the
  // same, an audit of this node stays true.
  virtual std::uint64_t loss_stamp() = 0;

  // Small named records, each synced on more than one disk where there is one.
  virtual Result<> put_note(const std::string& key, const std::string& value) = 0;
  virtual Result<> remove_note(const std::string& key) = 0;
  // The (key, value) of every intact copy whose key starts so. Copies differ if a disk missed an update.
  virtual std::vector<std::pair<std::string, std::string>> notes_under(std::string_view prefix) = 0;
  std::vector<std::pair<std::string, std::string>> notes() { return notes_under(""); }

  // `remove` leaves a version's record alone.
  virtual Records& records() = 0;

  virtual std::vector<DiskStatus> status() = 0;
  // The scrub speeds up, and rests less, so that its passes start at most this far apart.
  virtual void set_scrub_period(Duration period) = 0;
  virtual Result<> set_throttle(std::size_t disk, const Throttle& throttle) = 0;
};

}  // namespace microtome::store
