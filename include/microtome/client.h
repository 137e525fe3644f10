#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "microtome/error.h"
#include "microtome/scan.h"
#include "microtome/slice.h"
#include "microtome/stream.h"

namespace microtome {

// How to reach a cluster.
struct ClientConfig {
  std::vector<std::string> seeds;  // host:port of some nodes.
  std::string token;
  std::string ca_pem;  // The cluster's certificate authority. Empty only for loopback clusters.
  std::vector<std::string> spare_seeds{};  // More nodes, which are asked if the seeds do not answer.

  // `path` is a local cluster's folder or a client file. If empty, MICROTOME_CLUSTER names it.
  static Result<ClientConfig> load(const std::string& path);
};

struct ClientOptions {
  std::size_t window_bytes = std::size_t{24} << 20;  // The most tile bytes asked for and not yet merged.
  bool shift_replicas = true;                        // Move reads away from slow disks and nodes.
  std::uint32_t prefetch_steps = 2;                  // How far to read ahead along the viewer's motion.
  std::chrono::milliseconds open_patience{1600};     // The deadline of an open.
  // An open that is `overloaded` at its deadline is repeated for this long. With 0 you get that error at
  // once.
  std::chrono::milliseconds busy_patience{30'000};
};

// For a call that only reads or changes the catalog.
struct CallOptions {
  std::stop_token stop{};                                           // Ends the call as `superseded`.
  std::optional<std::chrono::steady_clock::time_point> asked_at{};  // As in SliceOptions.
};

struct SliceOptions {
  // For a person's viewer. Older slices of the same `view` that cannot start in time end as `superseded`, so
  // the rest stay timely on a slow link or an overloaded cluster. It is off because a script needs every
  // slice. journal/admission.md has the measurements.
  bool supersede = false;
  std::uint64_t min_version = 0;  // A version that the caller has seen elsewhere. Raises the floor.
  bool trace = false;
  std::stop_token stop;  // Ends the request as `superseded`.
  // When the user asked, if that was before this call. The 2 s for `unavailable` count from then.
  std::optional<std::chrono::steady_clock::time_point> asked_at;
  // For callers who bound their memory. It is called on the client's thread before each attempt, with the
  // bytes of the image and those needed beside it while merging. It must not block. An error ends the
  // request.
  std::function<Result<>(std::size_t image_bytes, std::size_t working_bytes)> admit{};
  // For a plane that depends on the scan's geometry. It takes the request's place, and is called on the
  // client's thread with the version of each attempt. It must not block. An error ends the request.
  std::function<Result<SliceRequest>(const ScanInfo&)> place{};
  // If not 0, the slice fails as `conflict` unless it is of this version. `slice` asks the catalog first, and
  // `slice_async` goes by the newest version that the client has heard of.
  std::uint64_t expected_version = 0;
  // The pane of a viewer that has several. Panes take turns, and supersede only their own slices.
  std::uint8_t view = 0;
  // For a caller that keeps its newest request to itself until this one has ended. A stop here has the effect
  // of a newer slice with `supersede`.
  std::stop_token replaced{};
  // Nobody is watching, as when loading ahead or training a model. The slice takes what viewers leave.
  bool background = false;
  // How many viewers ask the cluster for about this plane at about this time, as a class that follows a
  // presenter does. Those who share one cut count once. The cluster then need not find the crowd first. It
  // is only a hint: it changes no pixel, and nodes copy nothing for a crowd that they do not see.
  std::uint32_t audience = 1;
  // For a person's viewer, while it moves. A surge then leaves some viewers at full speed and the others with
  // coarse pictures, by turns. It is `wait` because a program may need every pixel. journal/taking-turns.md has
  // the measurements.
  WhenBusy when_busy = WhenBusy::wait;
};

struct ListOptions {
  std::string prefix;
  std::string contains;  // Matched without regard to case, in any script.
  std::string after;     // The last name of the page before.
  std::uint32_t limit = 1000;
  // Conditions on attributes, each KEY=VALUE, which must all hold. Case is ignored. In a value, *
  // stands for any text, and a date may be a range such as 2024-03..2025. An empty value asks that the key is
  // absent. The key * stands for the name or any attribute.
  std::vector<std::string> where{};
  // List the removed and replaced versions that are still kept. `limit` then counts names.
  bool deleted = false;
  std::optional<std::int64_t> mark{};  // That of the page before, so that renames since then are reported.
};

struct ScanPage {
  std::vector<ScanInfo> scans;  // In byte order of their names.
  bool more = false;
  std::optional<std::int64_t> mark{};
  // Names up to `after` that a rename has touched since the page before, each with the rows that it now has.
  std::map<std::string, std::vector<ScanInfo>> revised{};
};

// Adds a page to the rows of those before it, and sets `options` for the next. A scan that is renamed between
// the pages is then listed exactly once. Returns whether there is another page.
bool add_page(std::vector<ScanInfo>& scans, ScanPage page, ListOptions& options);

struct TransferOptions {
  std::size_t memory_bytes = std::size_t{1} << 30;
  std::function<void(std::uint64_t done_bytes, std::uint64_t total_bytes)> progress;
  std::stop_token stop;  // Ends the transfer as `superseded`, changing nothing.
};

// What an ingest does with the scaling, geometry and labels flag of the version that it replaces, where its
// source states none. With `refuse_loss` it fails as `invalid`. Attributes stay, except with `drop`.
enum class Metadata : std::uint8_t { refuse_loss, keep, drop };

// Marks a slope of 1, an intercept of 0 or `labels = false` as meant. Otherwise they count as not stated.
struct StatedDefaults {
  bool slope = false;
  bool intercept = false;
  bool labels = false;
  // The source may be another patient's, so with `refuse_loss` it inherits no attribute, and may lose no tag.
  bool attributes = false;
};

// One of several ingests that store one scan together. Each is given the whole source, and reads its part.
struct IngestShare {
  std::uint32_t index = 0;  // From 0.
  std::uint32_t count = 1;  // At most 1,024.
};

// An ingest that has not been committed.
struct DraftInfo {
  std::string name;
  std::uint64_t total_bytes = 0;  // Of voxels.
  std::uint64_t saved_bytes = 0;  // Those that an ingest which resumes the draft does not read again.
  std::uint32_t shares = 1;
  std::vector<std::uint32_t> missing_shares{};  // Those that have not ended.
  std::int64_t active_unix_ms = 0;              // When a client last worked on it.
  std::int64_t kept_until_unix_ms = 0;          // Unless the cluster needs the room.
};

struct IngestOptions : TransferOptions {
  bool replace = false;
  // Its threads, which also call the source, yield the processor to all others. On a busy machine they may
  // then keep a lock for seconds, so it is only for a program that does nothing else meanwhile.
  bool background = false;
  Attributes tags{};  // Laid over the source's attributes. An empty value removes one.
  // If not 0, the ingest fails as `conflict` unless this is still the current version when it commits.
  std::uint64_t only_replace_version = 0;
  // For restoring a stored scan. The new version gets its levels, and the ingest fails as `damaged`, storing
  // nothing, unless the voxels have its checksums.
  std::optional<ScanInfo> copy_of{};
  Metadata metadata = Metadata::refuse_loss;
  StatedDefaults stated{};
  bool protect = false;  // The commit itself protects the scan, so it is never stored unprotected.
  // The replaced version's attributes, if `tags` were copied from them. Those that the ingest leaves as they
  // were are taken anew at the commit, so that it undoes no tag that is set meanwhile.
  std::optional<Attributes> tags_from{};
  // The share that ends last commits the scan. The others return version 0.
  IngestShare share{};
  // Called when the ingest joins a draft and whenever it has saved its progress, by one thread at a time.
  std::function<void(const DraftInfo&)> on_draft{};
};

struct ExportOptions : TransferOptions {
  std::optional<Box> box;                                           // The whole scan if absent.
  std::optional<std::chrono::steady_clock::time_point> asked_at{};  // As in SliceOptions.
  std::uint32_t level = 0;             // `box` is in its voxels, and the sink gets it as level 0.
  std::uint64_t expected_version = 0;  // As in `open`.
  FramePick frames{};                  // The sink is made for a scan that has only these.
};

struct Statistics;  // These two are in statistics.h.
struct StatisticsOptions;
struct Pick;  // These three are in render.h.
struct Rendering;
struct RenderOptions;

// One viewer: its own connections, credits, thread and version floor. Every method is thread-safe.
// Once any method has shown version N of a scan, none shows an older one.
class Client {
 public:
  static Result<std::unique_ptr<Client>> connect(const ClientConfig& config,
                                                 const ClientOptions& options = {},
                                                 const CallOptions& call = {});
  ~Client();  // Ends unfinished slices as `superseded`.
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  // The newest committed version, and connections to its nodes. Slices open a scan by themselves;
  // an open scan follows new versions within about a second.
  Result<ScanInfo> open(const std::string& name, const CallOptions& call = {});
  // The same, but it fails as `conflict` unless `expected_version` is 0 or the current version.
  Result<ScanInfo> open(const std::string& name, std::uint64_t expected_version,
                        const CallOptions& call = {});
  Result<ScanPage> list(const ListOptions& options = {}, const CallOptions& call = {});

  // The version is kept for a day, or as the cluster's settings say, unless the cluster needs the room.
  Result<> remove(const std::string& name, const CallOptions& call = {});
  // Removes the scan, its deleted versions and its drafts for good.
  Result<> purge(const std::string& name, const CallOptions& call = {});
  // Brings a deleted version back under a new number: by default the latest. It replaces the current version.
  Result<ScanInfo> undelete(const std::string& name, std::uint64_t version = 0, const CallOptions& call = {});
  // Only an admin may lift the protection. With `expected_version`, as in `open`.
  Result<ScanInfo> protect(const std::string& name, bool on = true, std::uint64_t expected_version = 0,
                           const CallOptions& call = {});
  // Fails as `conflict` if `new_name` is in use. The scan's deleted versions stay under the old name.
  Result<ScanInfo> rename(const std::string& name, const std::string& new_name, const CallOptions& call = {});
  // A change to anything but the tags makes a new version, which shares the old one's voxels.
  Result<ScanInfo> correct(const std::string& name, const ScanChanges& changes,
                           std::uint64_t expected_version = 0, const CallOptions& call = {});

  // Fails as `denied` once the token has expired or been revoked. It asks one node, and needs no quorum.
  Result<> check_token();

  // Calls `done` exactly once, on the client's thread. It must not block or call a blocking method.
  void slice_async(const std::string& name, const SliceRequest& request, const SliceOptions& options,
                   std::function<void(Result<Slice>)> done);
  Result<Slice> slice(const std::string& name, const SliceRequest& request, const SliceOptions& options = {});

  // Returns once every extent is synced on two nodes and the version is committed. A stop that comes too late
  // to prevent the commit gives the new version, or an `unavailable` that says that it cannot tell.
  Result<ScanInfo> ingest(const std::string& name, Source& source, const IngestOptions& options = {});
  // The ingests that have saved their progress and not committed, by name. Repeating one resumes it.
  Result<std::vector<DraftInfo>> drafts(const std::string& prefix = {}, const CallOptions& call = {});
  // Frees the name's drafts, and leaves its scan alone. Fails as `not_found` if it has none.
  Result<> remove_drafts(const std::string& name, const CallOptions& call = {});

  // Streams one version into the sink that `make_sink` returns for it. Fails as `conflict` if this client has
  // shown a newer version meanwhile.
  using SinkMaker = std::function<Result<std::unique_ptr<Sink>>(const ScanInfo&)>;
  Result<ScanInfo> export_scan(const std::string& name, const SinkMaker& make_sink,
                               const ExportOptions& options = {});

  // Copies a box of `scan`'s version, in the level's own voxels. Fails as `conflict` if this client
  // has since seen a newer version, so that boxes of two versions are never mixed. With a `step`, the
  // `box.size` voxels are that far apart, and only the extents that hold them are read.
  Result<> read_box(const ScanInfo& scan, std::uint32_t level, const Box& box, std::span<std::byte> voxels,
                    const std::stop_token& stop = {}, const Dims& step = {1, 1, 1}, FrameIndex frame = {});

  // Measures real values on the nodes that hold them, as bulk work. Fails as `conflict` if this client has
  // shown a newer version of either scan meanwhile.
  Result<Statistics> statistics(const std::string& name, const StatisticsOptions& options);

  // A 3-D view. The nodes cast its rays as background work, and the calling thread folds their pieces.
  Result<Rendering> render(const std::string& name, const RenderOptions& options);
  // The point that one pixel of that view shows.
  Result<Pick> pick(const std::string& name, const RenderOptions& options, double column, double row);

  // Reads the slice connections no faster than this, as a slow viewer would. 0 stops reading.
  void limit_reading(double bytes_per_s = std::numeric_limits<double>::infinity());

  struct Parts;

 private:
  explicit Client(std::unique_ptr<Parts> parts);
  std::unique_ptr<Parts> parts_;
};

}  // namespace microtome
