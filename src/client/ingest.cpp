// An ingest from start to end: begin, stream, seal and check, commit.
#include <cmath>
#include <thread>

#include "base/catching.h"
#include "base/floating_point.h"
#include "base/frame_info.h"
#include "base/label_table.h"
#include "base/sleep.h"
#include "base/threads.h"
#include "catalog/edits.h"
#include "client/blocks.h"
#include "client/ingest_passes.h"
#include "client/ingest_upload.h"
#include "client/parts.h"
#include "client/patience.h"
#include "client/replacement.h"
#include "flow/group.h"
#include "geometry/affine_check.h"
#include "geometry/grid.h"
#include "geometry/pyramid.h"

namespace microtome {
namespace {

constexpr Duration kSettlingTime = 4s;  // For a stop to learn what became of a commit.
constexpr Duration kTidyingTime = 2s;
constexpr int kMostAttempts = 3;
// A client's first ingests are followed at once. Later ones are followed from their first use, since a loader
// would otherwise poll most nodes twice a second about scans that it never reads.
constexpr std::uint64_t kMostFollowed = 8;
constexpr std::size_t kKeyDigits = 32;
constexpr std::size_t kLeastMemoryBytes = 16 * kMiB;

// Requests a stop once its time has passed, or at once if no thread can keep the time.
class TimeLimit {
 public:
  explicit TimeLimit(Duration limit)
      : timer_(try_start_thread([this, limit](const std::stop_token& ended) {
          if (sleep_for(limit, ended)) source_.request_stop();
        })) {
    if (!timer_) source_.request_stop();
  }
  [[nodiscard]] std::stop_token stop() const { return source_.get_token(); }

 private:
  std::stop_source source_;
  Result<std::jthread> timer_;
};

// Two ingests with one key store the same bytes under the same description.
std::string draft_key(const std::string& fingerprint, const Volume& volume, const IngestOptions& options) {
  const ScanInfo stored = options.copy_of.value_or(geometry::with_levels(volume));
  // A file that is not refused is stored as with `drop`, which is what 0.6.0 gave it.
  const bool as_dropped = options.stated.attributes && options.metadata == Metadata::refuse_loss;
  const Metadata metadata = as_dropped ? Metadata::drop : options.metadata;
  const Json facts =
      Json::array({fingerprint, volume, stored_json(stored), options.share.count, options.replace,
                   options.tags, options.only_replace_version, metadata, options.stated.slope,
                   options.stated.intercept, options.stated.labels, options.protect});
  // Unlike JSON's text, this keeps the bytes of a path that is not UTF-8.
  std::string bytes;
  Json::to_cbor(facts, bytes);
  return catalog::keyed_hash("draft 1", bytes).substr(0, kKeyDigits);
}

// A program may leave an affine's last row empty or compute it, and may give a window of no width for none.
Volume tidied(Volume volume) {
  constexpr double kRounding = 1e-6;
  const auto is_zero = [](double number) { return std::abs(number) < kRounding; };
  if (volume.affine) {
    const auto [x, y, z, w] = (*volume.affine)[3];
    if (is_zero(x) && is_zero(y) && is_zero(z) && (w == 0 || is_zero(w - 1)))
      (*volume.affine)[3] = {0, 0, 0, 1};
  }
  if (volume.window && volume.window->width <= 0) volume.window.reset();
  return volume;
}

// Nodes of format level 1 would drop a window's curve and a table of labels without a word.
Result<ScanInfo> within_level(Result<ScanInfo> scan, std::uint32_t format_level) {
  if (!scan || format_level >= 2) return scan;
  Volume& volume = scan->volume;
  if (needs_level_2(volume)) return catalog::needs_upgrade(volume);
  if (!std::exchange(volume.label_table, {}).empty())
    volume.doubts.emplace_back(
        "the labels' names and colours were left out, since some nodes had not run release 0.8");
  if (volume.window && !std::exchange(volume.window->curve, {}).empty())
    volume.doubts.emplace_back("the window's curve was left out, since some nodes had not run release 0.8");
  return scan;
}

bool is_sound(const DisplayWindow& window) {
  const auto usable = [](const auto& point) {
    return std::isfinite(point[0]) && point[1] >= 0 && point[1] <= 1;
  };
  return window.curve.size() <= kMostCurvePoints && std::ranges::all_of(window.curve, usable) &&
         std::ranges::is_sorted(window.curve, {}, [](const auto& point) { return point[0]; });
}

Result<catalog::IngestPlan> plan_for(const ScanInfo& given, const Source& source,
                                     const IngestOptions& options) {
  // A stored scan may have a name or an affine that only an earlier release accepted.
  MT_TRY(options.copy_of ? check_scan_name(given.name) : check_new_name(given.name));
  MT_TRY(geometry::check_shape(geometry::shape_of(given)));
  MT_TRY(client::check_numbers(given.volume));
  if (const auto& space = given.volume.space; given.volume.affine && !options.copy_of)
    MT_TRY(geometry::check_affine(*given.volume.affine, space == "scanner" ? std::nullopt : space));
  MT_TRY(with_tags(given.attributes, options.tags));
  if (options.memory_bytes < kLeastMemoryBytes) {
    return fail(Code::invalid, "the memory budget must be at least {} MiB", kLeastMemoryBytes / kMiB);
  }
  const auto [index, shares] = options.share;
  if (index >= shares || shares > catalog::kMostShares) {
    return fail(Code::invalid, "a share is K/N, with K from 0 to N - 1 and N at most {}, not {}/{}",
                catalog::kMostShares, index, shares);
  }
  const std::string fingerprint = source.fingerprint();
  if (fingerprint.empty() && shares > 1)
    return fail(Code::invalid,
                "a share needs a fingerprint of its source, which shows that all have the same");
  return catalog::IngestPlan{
      given.volume.frames() * client::box_bytes(given.volume.type, {{}, given.volume.dims}),
      options.copy_of.has_value(), fingerprint.empty() ? "" : draft_key(fingerprint, given.volume, options),
      shares};
}

// A commit that has been sent may land whatever its sender does next. So a stop races it with an order to
// abandon the ingest, and then repeats the commit, which only reports who won. A draft may be hours of work,
// so it is not abandoned: its commit either lands, or is left to the next run.
Result<catalog::ScanRecord> commit(catalog::Directory& directory, const catalog::PendingIngest& ingest,
                                   const ScanInfo& info, const std::stop_token& stop) {
  if (stop.stop_requested()) return flow::cancelled();
  auto record = directory.within({stop})->commit_ingest(ingest, info);
  if (record || record.error().code != Code::superseded) return record;
  const TimeLimit limit(kSettlingTime);
  const auto briefly = directory.within({limit.stop()});
  Result<> ready;
  do {
    if (!ingest.is_draft) ready = briefly->abandon_ingest(ingest);
  } while (!ready && sleep_for(100ms, limit.stop()));
  if (ready) record = briefly->commit_ingest(ingest, info);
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
    ingest.stated = replacement.stated_keys(info.attributes);
    auto record = commit(directory, ingest, info, stop);
    if (record || record.error().code != Code::conflict) return record;
    MT_TRY(replacement.follow_rival(record.error(), info));
  }
}

Result<ScanInfo> store_and_commit(client::Upload& upload, catalog::PendingIngest ingest,
                                  client::Replacement& replacement) {
  const std::optional<ScanInfo> stored = MT_TRY(catching([&] { return upload.run(ingest); }));
  if (!stored)
    return ScanInfo{.name = ingest.name, .volume = upload.blank.volume, .levels = upload.blank.levels};
  Client::Parts& parts = upload.parts;
  ingest.is_draft = upload.draft.in_catalog();
  const catalog::ScanRecord record =
      MT_TRY(commit_over_rivals(*parts.directory, ingest, *stored, replacement, upload.options.stop));
  const bool follows = ++parts.ingested <= kMostFollowed;
  const ops::Version version = parts.host->version_of(record);
  parts.engine->loop().run([&] {
    if (follows) {
      std::ignore = parts.viewer->show(version);
    } else {
      parts.viewer->keep(version);
    }
  });
  return record.info;
}

// Whether no holder that answers lacks a copy. With `read` they first read every copy, which finds any rot.
Result<bool> is_sound(const Client::Parts& parts, const ScanInfo& scan, bool read,
                      const std::stop_token& stop) {
  const auto ask = [&](Json request) {
    request.update({{"name", scan.name}, {"version", scan.version}});
    return client::patiently(stop,
                             [&] { return parts.directory->within({stop})->call("scan.copies", request); });
  };
  // The verdict is that of the indexes, in which the reads note damage.
  for (Json request{{"read", true}}; read;) {
    const Json run = MT_TRY(ask(request));
    const std::uint64_t next = run.value("next", std::uint64_t{0});
    // Each run would wait for a hung holder anew, so the silent ones are left out.
    read = next != 0;
    request.update({{"from", next}, {"silent", run.value("silent", Json::array())}});
  }
  return MT_TRY(ask(Json::object())).value("sound", false);
}

// The version that the ingest's shares have committed. Nothing if it has lost a copy or a stated tag since.
// It is `fresh` if this share was at work on its draft when another committed that.
Result<std::optional<ScanInfo>> committed_by_shares(const Client::Parts& parts,
                                                    const catalog::PendingIngest& ingest,
                                                    const IngestOptions& options, bool fresh) {
  const std::stop_token& stop = options.stop;
  const catalog::ScanRecord record =
      MT_TRY(client::patiently(stop, [&] { return parts.open(ingest.name, {stop}); }));
  if (record.id() != catalog::version_id(ingest.name, ingest.nonce))
    return fail(Code::conflict, "{} was committed, and has been replaced since", dump(ingest.name));
  Attributes tagged = MT_TRY(with_tags(record.info.attributes, options.tags));
  tagged.erase("patient_key");  // It is never stored.
  if (options.replace && tagged != record.info.attributes) return std::nullopt;
  return MT_TRY(is_sound(parts, record.info, !fresh, stop)) ? std::optional(record.info) : std::nullopt;
}

// Whether the draft may hold what an ingest with `--metadata drop` could still commit.
bool holds_work(catalog::Directory& directory, const catalog::PendingIngest& ingest,
                const catalog::IngestPlan& plan) {
  catalog::Draft draft(ingest, plan.key);
  return !draft.load(*directory.within({TimeLimit(kTidyingTime).stop()})) ||
         !draft.progress().sealed.empty() || !draft.progress().ended_shares.empty();
}

// This cannot undo a commit that did land. If it fails, the ingest lapses by itself.
void abandon(catalog::Directory& directory, const catalog::PendingIngest& ingest) {
  std::ignore = directory.within({TimeLimit(kTidyingTime).stop()})->abandon_ingest(ingest);
}

Result<ScanInfo> ingest_from(Client::Parts& parts, const std::string& name, Source& source,
                             const IngestOptions& options) {
  const DefaultFloatingPoint exact;
  const ScanInfo given{.name = name,
                       .volume = options.copy_of ? source.volume() : tidied(source.volume()),
                       .attributes = source.attributes()};
  catalog::IngestPlan plan = MT_TRY(plan_for(given, source, options));
  std::optional<Error> conflict;
  for (int attempt = 1;; ++attempt) {
    auto begun = parts.directory->within({options.stop})->begin_ingest(name, options.replace, plan);
    if (!begun && conflict && begun.error().code == Code::conflict) return std::unexpected(*conflict);
    catalog::PendingIngest ingest = MT_TRY(std::move(begun));
    if (ingest.committed) {
      if (const auto scan = MT_TRY(committed_by_shares(parts, ingest, options, conflict.has_value())))
        return *scan;
      plan.spent_receipt = ingest.nonce;
      continue;
    }

    client::Replacement replacement(*parts.directory, given, options);
    const Result<ScanInfo> blank = within_level(replacement.describe(), ingest.format_level);
    if (!blank) {
      if (!ingest.is_draft ||
          (blank.error().code == Code::invalid && !holds_work(*parts.directory, ingest, plan)))
        abandon(*parts.directory, ingest);
      return blank;
    }
    catalog::Draft draft(ingest, plan.key);
    client::Upload upload{parts, source, options, *blank, draft, !plan.key.empty()};
    const Result<ScanInfo> scan = store_and_commit(upload, ingest, replacement);
    if (scan) return scan;
    if (!draft.in_catalog() || upload.spoiled) abandon(*parts.directory, ingest);
    if (upload.spoiled && options.share.count > 1)
      return fail(scan.error().code, "{}. The draft was discarded, with all its shares",
                  scan.error().message);
    if (scan.error().code != Code::conflict || upload.spoiled || !upload.rewinds() ||
        attempt >= kMostAttempts)
      return scan;
    // The client may have slept, or another share may have committed. A second begin tells those from a
    // rival.
    conflict = scan.error();
    plan.base = ingest.base;
    plan.must_join = draft.in_catalog();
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
  if (volume.window && !is_sound(*volume.window)) {
    return fail(Code::invalid,
                "a window's curve has up to {} points, in order, with brightnesses from 0 to 1",
                kMostCurvePoints);
  }
  if (volume.spacing_mm && std::ranges::min(*volume.spacing_mm) <= 0)
    return fail(Code::invalid, "the spacing must be above 0");
  MT_TRY(check_labels_of(volume));
  return check_frame_info(volume);
}

Result<ScanInfo> Client::ingest(const std::string& name, Source& source, const IngestOptions& options) {
  return catching([&] { return ingest_from(*parts_, name, source, options); });
}

Result<std::vector<DraftInfo>> Client::drafts(const std::string& prefix, const CallOptions& call) {
  return MT_TRY(parts_->directory->within(call)->call(catalog::ListDrafts(prefix))).drafts;
}

Result<> Client::remove_drafts(const std::string& name, const CallOptions& call) {
  MT_TRY(check_scan_name(name));
  const auto directory = parts_->directory->within(call);
  const catalog::RemoveDrafts request(name, MT_TRY(directory->call(catalog::BeginEdit(name))).drafts);
  MT_TRY(directory->change(name, catalog::RemoveDrafts::kMethod, request.to_fields()));
  return {};
}

}  // namespace microtome
