// An ingest from start to end: begin, stream, seal and check, commit.
#include <cmath>
#include <thread>

#include "base/floating_point.h"
#include "base/shared_state.h"
#include "base/sleep.h"
#include "client/blocks.h"
#include "client/ingest_graph.h"
#include "client/parts.h"
#include "client/replacement.h"
#include "client/uploader.h"
#include "client/voxel_summary.h"
#include "flow/group.h"
#include "geometry/grid.h"

namespace microtome {
namespace {

constexpr Duration kRenewalPeriod = 1s;
constexpr Duration kSettlingTime = 4s;  // For a stop to learn what became of a commit.
constexpr Duration kTidyingTime = 2s;
constexpr int kMostAttempts = 3;
constexpr std::size_t kMostSenders = 4;
constexpr std::size_t kLeastMemoryBytes = 16 * kMiB;

// Requests a stop once its time has passed.
class TimeLimit {
 public:
  explicit TimeLimit(Duration limit)
      : timer_(start_thread([this, limit](const std::stop_token& ended) {
          if (sleep_for(limit, ended)) source_.request_stop();
        })) {}
  [[nodiscard]] std::stop_token stop() const { return source_.get_token(); }

 private:
  std::stop_source source_;
  std::jthread timer_;
};

// Keeps the ingest pending until `done`. If the catalog has abandoned it, stops the work early.
void renew(catalog::Directory& directory, const catalog::PendingIngest& ingest, client::Uploader& uploader,
           flow::Group& work, const std::stop_token& done) {
  while (sleep_for(kRenewalPeriod, done)) {
    uploader.keep_alive();
    const Result<> renewed = directory.renew_ingest(ingest);
    if (!renewed && renewed.error().code == Code::conflict) work.abort(renewed.error());
  }
}

// Afterwards `ingest.layout` names the nodes that hold the scan.
Result<ScanInfo> store(Client::Parts& parts, catalog::PendingIngest& ingest, Source& source,
                       const ScanInfo& blank, IngestOptions options) {
  const catalog::Roster roster =
      MT_TRY(parts.host->opener().read_roster(*parts.directory->within({options.stop}), ingest.layout));
  // One thread cannot write both copies to the sockets as fast as the others encode them.
  std::vector<std::unique_ptr<wire::Rpc>> senders(std::min(ingest.layout.members.size(), kMostSenders));
  for (auto& sender : senders) sender = MT_TRY(wire::Rpc::start(parts.credentials));
  client::Uploader uploader(senders, ingest, blank, roster, options.memory_bytes / 12);
  flow::Group work(options.stop);
  options.stop = work.stop();
  const std::jthread renewer = start_thread([&, ingest](const std::stop_token& done) {
    renew(*parts.directory->within({done}), ingest, uploader, work, done);
  });

  const Result<ScanInfo> stored = [&]() -> Result<ScanInfo> {
    MT_TRY(uploader.open(options.stop));
    ScanInfo info = MT_TRY(
        client::encode_scan(source, blank, std::bind_front(&client::Uploader::send, &uploader), options));
    MT_TRY(source.finish());
    if (options.copy_of && !client::same_voxels(*options.copy_of, info))
      return fail(Code::damaged, "the source is damaged: its voxels do not have the expected checksum");
    for (const std::string& doubt : source.volume().doubts) {
      if (std::ranges::count(blank.volume.doubts, doubt) == 0) info.volume.doubts.push_back(doubt);
    }
    // A scan that was stored without a hash keeps its digest.
    if (options.copy_of) info.voxels_hash = options.copy_of->voxels_hash;
    info.is_protected = options.protect;
    ingest.layout = MT_TRY(uploader.finish(options.stop));
    ingest.surplus = uploader.left_surplus();
    return info;
  }();
  MT_TRY(work.wait());  // Why it was stopped, if it was.
  return stored;
}

// A commit that has been sent may land whatever its sender does next. So a stop races it with an order to
// abandon the ingest, and then repeats the commit, which only reports who won.
Result<catalog::ScanRecord> commit(catalog::Directory& directory, const catalog::PendingIngest& ingest,
                                   const ScanInfo& info, const std::stop_token& stop) {
  if (stop.stop_requested()) return flow::cancelled();
  auto record = directory.within({stop})->commit_ingest(ingest, info);
  if (record || record.error().code != Code::superseded) return record;
  const TimeLimit limit(kSettlingTime);
  const auto briefly = directory.within({limit.stop()});
  Result<> abandoned;
  do {
    abandoned = briefly->abandon_ingest(ingest);
  } while (!abandoned && sleep_for(kRenewalPeriod / 10, limit.stop()));
  if (abandoned) record = briefly->commit_ingest(ingest, info);
  if (record) return record;
  if (record.error().code == Code::conflict) return flow::cancelled();
  return fail(Code::unavailable,
              "cannot tell whether {} was committed: it was stopped during its commit, and the catalog does "
              "not answer",
              dump(ingest.name));
}

// A commit that only a rival's has prevented is tried again, if it may replace the rival's version too.
Result<catalog::ScanRecord> commit_over_rivals(catalog::Directory& directory, catalog::PendingIngest& ingest,
                                               ScanInfo info, client::Replacement& replacement,
                                               const std::stop_token& stop) {
  for (;;) {
    ingest.replaces = replacement.required_version();
    auto record = commit(directory, ingest, info, stop);
    if (record || record.error().code != Code::conflict) return record;
    MT_TRY(replacement.follow_rival(record.error(), info));
  }
}

}  // namespace

Result<> client::check_numbers(const Volume& volume) {
  std::vector<double> numbers{volume.slope, volume.intercept};
  for (const auto& row : volume.affine.value_or(Affine{}))
    numbers.insert(numbers.end(), row.begin(), row.end());
  for (const double spacing : volume.spacing_mm.value_or(Vec3{})) numbers.push_back(spacing);
  for (const double place : volume.origin_mm.value_or(Vec3{})) numbers.push_back(place);
  if (volume.window) numbers.insert(numbers.end(), {volume.window->centre, volume.window->width});
  if (volume.slope == 0 ||
      !std::ranges::all_of(numbers, [](double number) { return std::isfinite(number); })) {
    return fail(Code::invalid, "the scan's scaling, geometry and window must be finite, and its slope not 0");
  }
  if (volume.spacing_mm && std::ranges::min(*volume.spacing_mm) <= 0)
    return fail(Code::invalid, "the spacing must be above 0");
  return {};
}

Result<ScanInfo> Client::ingest(const std::string& name, Source& source, const IngestOptions& options) {
  const DefaultFloatingPoint exact;
  const ScanInfo given{.name = name, .volume = source.volume(), .attributes = source.attributes()};
  // A stored scan may have a name that only an earlier release accepted.
  MT_TRY(options.copy_of ? check_scan_name(name) : check_new_name(name));
  MT_TRY(geometry::check_shape({given.volume.dims, given.volume.type}));
  MT_TRY(client::check_numbers(given.volume));
  MT_TRY(with_tags(given.attributes, options.tags));
  if (options.memory_bytes < kLeastMemoryBytes) {
    return fail(Code::invalid, "the memory budget must be at least {} MiB", kLeastMemoryBytes / kMiB);
  }

  const catalog::IngestPlan plan{client::box_bytes(given.volume.type, {{}, given.volume.dims}),
                                 options.copy_of.has_value()};
  for (int attempt = 1;; ++attempt) {
    catalog::PendingIngest ingest =
        MT_TRY(parts_->directory->within({options.stop})->begin_ingest(name, options.replace, plan));
    client::Replacement replacement(*parts_->directory, given, options);
    const Result<ScanInfo> blank = replacement.describe();
    const Result<ScanInfo> stored = blank ? store(*parts_, ingest, source, *blank, options) : blank;
    const Result<catalog::ScanRecord> record =
        stored ? commit_over_rivals(*parts_->directory, ingest, *stored, replacement, options.stop)
               : std::unexpected(stored.error());
    if (record) {
      const ops::Version version = parts_->host->version_of(*record);
      parts_->engine->loop().run([&] { std::ignore = parts_->viewer->show(version); });
      return record->info;
    }
    // This cannot undo a commit that did land. If it fails, the ingest lapses by itself.
    (void)parts_->directory->within({TimeLimit(kTidyingTime).stop()})->abandon_ingest(ingest);
    // Nodes that fail together take both copies of some extents. Only the source still has those.
    const bool lost = blank && !stored && stored.error().code == Code::unavailable;
    if (!lost || source.access() != Access::any_box || attempt == kMostAttempts)
      return std::unexpected(record.error());
  }
}

}  // namespace microtome
