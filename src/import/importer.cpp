#include "import/importer.h"

#include <set>

#include "base/checksum.h"
#include "base/json.h"
#include "base/sleep.h"
#include "catalog/edits.h"
#include "formats/archive.h"
#include "import/naming.h"
#include "import/origin.h"
#include "import/unjudged.h"

namespace microtome::import {
namespace {

using Kind = Outcome::Kind;

constexpr int kAttempts = 4;
constexpr Duration kFirstPause = 250ms;
constexpr std::size_t kUsualRunning = 8;  // Of the jobs, since memory holds the others back.
constexpr int kMostSuffixes = 100;
constexpr std::size_t kPlanesInFlight = 224;  // What an ingest needs so as to keep its planes in memory.

std::size_t plane_bytes(const Volume& volume) {
  return std::size_t{volume.dims[0]} * volume.dims[1] * voxel_bytes(volume.type);
}

// As ScanInfo::voxels_crc32. It uses the source up.
Result<std::uint32_t> checksum_of(Source& source, const std::stop_token& stop) {
  const Dims dims = source.volume().dims;
  Bytes plane(plane_bytes(source.volume()));
  std::uint32_t crc = 0;
  for (std::uint32_t frame = 0; frame < source.volume().frames(); ++frame) {
    MT_TRY(source.select_frame(source.volume().frame_at(frame)));
    for (std::uint32_t z = 0; z < dims[2]; ++z) {
      if (stop.stop_requested()) return fail(Code::superseded, "interrupted");
      MT_TRY(source.read({{0, 0, z}, {dims[0], dims[1], 1}}, plane.span()));
      crc = crc32(plane.view(), crc);
    }
  }
  MT_TRY(source.finish());
  return crc;
}

bool same_attribute(const Attributes& a, const Attributes& b, const std::string& key) {
  return a.contains(key) == b.contains(key) && (!a.contains(key) || a.at(key) == b.at(key));
}

// A rival may have taken the name, or a commit may have landed unseen. Looking again settles both.
bool worth_repeating(const Error& error) {
  return error.code == Code::conflict || error.code == Code::unavailable || error.code == Code::overloaded;
}

}  // namespace

// A part of the memory budget, which returns itself.
class Importer::Credit {
 public:
  Credit(Importer& owner, std::size_t bytes) : owner_(owner), bytes_(bytes) {
    const std::scoped_lock turn(owner.turn_);
    std::unique_lock lock(owner.mutex_);
    owner.returned_.wait(lock, [&] { return owner.free_bytes_ >= bytes; });
    owner.free_bytes_ -= bytes;
  }
  Credit(const Credit&) = delete;
  Credit& operator=(const Credit&) = delete;
  ~Credit() {
    const std::scoped_lock lock(owner_.mutex_);
    owner_.free_bytes_ += bytes_;
    owner_.returned_.notify_one();
  }

 private:
  Importer& owner_;
  const std::size_t bytes_;
};

// The work on one item, a volume at a time.
class Importer::Job {
 public:
  // `path` is the item's, as the user knows it.
  Job(Importer& importer, std::string path, const Item& item, Manner manner,
      const std::function<void(double)>& progress)
      : importer_(importer),
        settings_(importer.settings_),
        path_(std::move(path)),
        item_(item),
        manner_(manner),
        progress_(progress),
        options_(settings_.open) {
    options_.memory_bytes = settings_.memory_bytes / 4;
    options_.threads = std::max<std::size_t>(options_.threads / std::min(settings_.jobs, kUsualRunning), 2);
    for (const auto& file : item.files) options_.files.emplace_back(file->path);
    options_.unjudged = std::bind_front(&Unjudged::in, item.unjudged);
    // The first file tells the format.
    const auto first = std::ranges::find(item.files, item.kind, &File::kind);
    if (first != item.files.end()) std::swap(options_.files[0], options_.files[first - item.files.begin()]);
  }

  std::vector<Outcome> run() {
    open();
    // Several series of slices in one folder may be projections, or the pieces of one, so the user must
    // choose.
    const bool slices =
        item_.kind == formats::FileKind::tiff_slice || item_.kind == formats::FileKind::picture;
    const std::vector<formats::Series> series =
        slices && opened_.series.size() > 1 ? std::vector<formats::Series>() : opened_.series;
    volumes_ = std::max<std::size_t>(series.size(), 1);
    std::vector<Outcome> outcomes;
    for (; done_ < volumes_; ++done_) {
      if (series.size() > 1) {
        options_.series = series[done_].id;
        open();
      }
      outcomes.push_back(store_volume());
      if (!series.empty()) outcomes.back().series = series[done_].id;
      taken_.insert(outcomes.back().name);
      if (settings_.stop.stop_requested()) break;
    }
    return outcomes;
  }

 private:
  void open() {
    opened_.source = nullptr;
    opened_ = formats::open_volume(item_.path, options_);
    checksum_.reset();
  }

  Outcome store_volume() {
    for (int attempt = 1;; ++attempt) {
      Result<Outcome> outcome = try_volume();
      if (!outcome && worth_repeating(outcome.error()) && attempt < kAttempts &&
          sleep_for(attempt * attempt * kFirstPause, settings_.stop)) {
        open();
        continue;
      }
      if (!outcome) outcome = failure(path_, outcome.error());
      if (outcome->kind == Kind::failed && manner_.waits && outcome->reason.cause == Cause::incomplete_input)
        outcome->kind = Kind::waiting;
      outcome->path = path_;
      outcome->files = std::move(opened_.files);
      return *std::move(outcome);
    }
  }

  [[nodiscard]] Client& client() const { return importer_.cluster_.client; }
  [[nodiscard]] Source& source() const { return **opened_.source; }

  static Outcome held_by(const ScanInfo& scan, Kind kind, bool verified = true) {
    return {.kind = kind,
            .name = scan.name,
            .version = scan.version,
            .verified = verified,
            .doubts = scan.volume.doubts};
  }

  Result<Outcome> try_volume() {
    if (!opened_.source) return std::unexpected(opened_.source.error());
    const Volume volume = source().volume();
    if (!item_.files.empty() && volume.dims[2] == 1 && volume.frames() == 1)
      return Outcome{.kind = Kind::ignored, .reason = {Code::invalid, "it is a single image"}};
    const auto doubt = std::ranges::find_if(volume.doubts, formats::awaits_files);
    if (manner_.waits && doubt != volume.doubts.end())
      return Outcome{.kind = Kind::waiting, .reason = {Code::invalid, *doubt}};

    const Origin origin(path_, item_, opened_, options_);
    const Attributes attributes = MT_TRY(with_tags(source().attributes(), settings_.tags));
    std::vector<ScanInfo> kin = MT_TRY(client().list({.where = {origin.filter(attributes)}})).scans;
    std::set<std::string> live_ids;
    for (const ScanInfo& scan : kin) {
      if (scan.attributes.contains(catalog::kImportId))
        live_ids.insert(scan.attributes.at(catalog::kImportId));
    }
    std::erase_if(kin, [&](const ScanInfo& scan) { return taken_.contains(scan.name); });
    for (const ScanInfo& scan : kin) {
      if (!manner_.verifies && origin.unchanged_since(scan)) return held_by(scan, Kind::skipped, false);
    }
    const Credit credit(importer_, memory_for(volume));
    for (const ScanInfo& scan : kin) {
      if (MT_TRY(is_copy(origin, attributes, scan))) return adopt(scan);
    }
    const std::string other = kin.empty() || !attributes.contains("series_uid") ? "" : kin[0].name;
    std::erase_if(kin, [&](const ScanInfo& scan) { return origin.overlap(scan) == Origin::Overlap::none; });
    ids_ = MT_TRY(lasting_ids(opened_, options_));
    if (kin.size() != 1) {
      if (const std::optional<std::string> name = MT_TRY(former_name(live_ids)))
        return Outcome{.kind = Kind::skipped, .name = *name, .removed = true};
      Outcome outcome = MT_TRY(store_anew(origin, attributes));
      if (!other.empty())
        outcome.doubts.push_back(fmt::format("{} holds other images of this series", dump(other)));
      return outcome;
    }
    if (was_corrected(kin[0])) {
      return formats::refuse(item_.path,
                             "has changed, and a new version of {} would undo its correction; use ingest "
                             "--replace, and correct it again",
                             dump(kin[0].name));
    }
    if (origin.overlap(kin[0]) == Origin::Overlap::all) return ingest(kin[0].name, origin, &kin[0]);
    return formats::refuse(item_.path,
                           "lacks slices that {} version {} has, so it does not replace it; add them, or "
                           "use ingest --replace",
                           dump(kin[0].name), kin[0].version);
  }

  // A scan that `ingest` stored is given the volume's id, so that its removal lasts too.
  Result<Outcome> adopt(const ScanInfo& scan) {
    if (!scan.attributes.contains(catalog::kImportId)) {
      const std::string id = MT_TRY(lasting_ids(opened_, options_)).front();
      MT_TRY(client().correct(scan.name, {.tags = {{catalog::kImportId, id}}}, scan.version));
    }
    return held_by(scan, Kind::skipped);
  }

  // The name of a scan that held the volume, and was removed or replaced. That is never undone by an import.
  Result<std::optional<std::string>> former_name(const std::set<std::string>& live_ids) {
    for (const std::string& id : ids_) {
      if (live_ids.contains(id)) continue;
      catalog::FormerName former = MT_TRY(importer_.cluster_.directory.call(catalog::FindFormerName(id)));
      if (former.name) return std::move(former.name);
    }
    return std::nullopt;
  }

  // Whether the scan has the same voxels, as when an archive has been moved or a series is sent again.
  Result<bool> is_copy(const Origin& origin, const Attributes& attributes, const ScanInfo& scan) {
    if (taken_.contains(scan.name) || !origin.described_like(scan)) return false;
    for (const char* key : {"study_uid", "series_uid"}) {
      if (!same_attribute(attributes, scan.attributes, key)) return false;
    }
    if (!checksum_) checksum_ = MT_TRY(checksum_of(source(), settings_.stop));
    return checksum_ == scan.voxels_crc32;
  }

  // It never replaces a scan that came from elsewhere. If the name is taken, it adds a suffix.
  Result<Outcome> store_anew(const Origin& origin, const Attributes& attributes) {
    const Path within = Path(path_).lexically_relative(settings_.root);
    std::string text = settings_.name_template;
    if (text.empty())
      text.append(settings_.start_of_names).append(source().attributes().empty() ? kOtherNames : kDicomNames);
    const std::string id = ids_[0].substr(0, 8);
    const std::string plain =
        fill_template(text, name_fields(attributes, within == "." ? settings_.root.filename() : within, id,
                                        source().volume().dims));
    for (int suffix = 0; suffix < kMostSuffixes; ++suffix) {
      std::string name = plain;
      if (suffix > 0) name += fmt::format("-{}", id);
      if (suffix > 1) name += fmt::format("-{}", suffix);
      const ScanPage page = MT_TRY(client().list({.prefix = name, .limit = 1}));
      if (page.scans.empty() || page.scans[0].name != name) return ingest(name, origin, nullptr);
      if (MT_TRY(is_copy(origin, attributes, page.scans[0]))) return adopt(page.scans[0]);
    }
    return formats::refuse(item_.path, "the name {} is taken, with every suffix", dump(plain));
  }

  Result<Outcome> ingest(const std::string& name, const Origin& origin, const ScanInfo* earlier) {
    if (const std::uint64_t stamp = opened_.stamp; checksum_) {
      open();
      if (!opened_.source || opened_.stamp != stamp) return formats::refuse_changed(item_.path);
    }
    IngestOptions options{{.memory_bytes = memory_for(source().volume()), .stop = settings_.stop}};
    options.replace = earlier != nullptr;
    options.metadata = Metadata::drop;  // The files describe themselves.
    options.only_replace_version = earlier != nullptr ? earlier->version : 0;
    options.tags = origin.tags();
    options.progress = [&](std::uint64_t done, std::uint64_t total) {
      progress_((static_cast<double>(done_) + static_cast<double>(done) / static_cast<double>(total)) /
                static_cast<double>(volumes_));
    };
    // Of two values for a key the first stays. So a new version keeps the tags that users gave the last.
    options.tags.merge(Attributes(settings_.tags));
    options.tags.merge(source().attributes());
    // A DICOM volume keeps its first id as its series grows.
    if (!options.tags.contains("series_uid")) options.tags.emplace(catalog::kImportId, ids_[0]);
    if (earlier != nullptr) options.tags.merge(Attributes(earlier->attributes));
    options.tags.emplace(catalog::kImportId, ids_[0]);
    return held_by(MT_TRY(client().ingest(name, source(), options)), Kind::imported);
  }

  // A reader of slices holds a few of them. Any other may fill its quarter of the budget with a cache.
  [[nodiscard]] std::size_t memory_for(const Volume& volume) const {
    const std::size_t plane = plane_bytes(volume);
    const std::size_t cache =
        item_.files.empty() ? std::min(plane * volume.dims[2], options_.memory_bytes) : 0;
    const std::size_t wanted =
        std::max(std::min<std::size_t>(kPlanesInFlight, 4 * std::size_t{volume.dims[2]}) * plane + cache,
                 kLeastJobBytes);
    return std::clamp(wanted, settings_.memory_bytes / settings_.jobs, settings_.memory_bytes);
  }

  static constexpr std::size_t kLeastJobBytes = 32 * kMiB;

  Importer& importer_;
  const Settings& settings_;
  const std::string path_;
  const Item& item_;
  const Manner manner_;
  const std::function<void(double)>& progress_;
  formats::OpenOptions options_;
  formats::Opened opened_;
  std::optional<std::uint32_t> checksum_;  // Of the source, which is then used up.
  std::vector<std::string> ids_;           // As lasting_ids gives them.
  std::size_t volumes_ = 1;
  std::size_t done_ = 0;
  std::set<std::string> taken_;  // The scans that hold the item's earlier volumes.
};

std::vector<Outcome> Importer::store(const Item& item, Manner manner,
                                     const std::function<void(double)>& progress) {
  if (!item.files.empty() || !formats::enclosing_zip(item.path))
    return Job(*this, item.path, item, manner, progress).run();
  Result<std::vector<Outcome>> outcomes = store_zip(item, manner, progress);
  return outcomes ? *std::move(outcomes) : std::vector{failure(item.path, outcomes.error())};
}

// A zip file is an archive of its own.
Result<std::vector<Outcome>> Importer::store_zip(const Item& zip, Manner manner,
                                                 const std::function<void(double)>& progress) {
  const std::shared_ptr<const formats::Unpacked> unpacked = MT_TRY(formats::unpack(zip.path));
  const Contents contents = MT_TRY(settings_.archive_at(unpacked->folder()).survey(settings_.stop));
  std::vector<Outcome> outcomes;
  double done = 0;
  for (const auto& [key, item] : contents.items) {
    const std::string path = zip.path + item.path.substr(unpacked->folder().native().size());
    const std::function<void(double)> advance = [&](double fraction) {
      progress((done + fraction) / static_cast<double>(contents.items.size()));
    };
    for (Outcome& outcome : Job(*this, path, item, manner, advance).run()) {
      outcome.reason = unpacked->restate(outcome.reason);
      outcomes.push_back(std::move(outcome));
    }
    ++done;
  }
  if (outcomes.empty())
    outcomes.push_back(
        {.kind = Kind::ignored, .path = zip.path, .reason = {Code::invalid, "it holds no scan"}});
  return outcomes;
}

Outcome failure(const std::string& path, const Error& error) {
  return {.kind = Kind::failed, .path = path, .reason = error};
}

}  // namespace microtome::import
