#include "import/importer.h"

#include <set>

#include "base/json.h"
#include "base/sleep.h"
#include "formats/archive.h"
#include "import/filing.h"
#include "import/unjudged.h"

namespace microtome::import {
namespace {

using Kind = Outcome::Kind;

constexpr int kAttempts = 4;
constexpr Duration kFirstPause = 250ms;
constexpr std::size_t kUsualRunning = 8;      // Of the jobs, since memory holds the others back.
constexpr std::size_t kPlanesInFlight = 224;  // What an ingest needs so as to keep its planes in memory.

std::size_t plane_bytes(const Volume& volume) {
  return std::size_t{volume.dims[0]} * volume.dims[1] * voxel_bytes(volume.type);
}

// A rival may have taken the name, or a commit may have landed unseen. Looking again settles both.
bool worth_repeating(const Error& error) {
  return error.code == Code::conflict || error.code == Code::unavailable || error.code == Code::overloaded;
}

// Zip files with different images for the same places are no parts of one scan, whatever their UIDs say.
bool has_rival_images(const Error& error) { return error.message.contains("nothing says which comes first"); }

bool is_one_image(const Item& item) {
  return std::ranges::count_if(item.files, [](const auto& file) { return file->series != 0; }) == 1 &&
         !std::ranges::any_of(item.files, &File::several_frames);
}

Result<Contents> survey_zip(const Settings& settings, const formats::Unpacked& unpacked) {
  return with_lone_images_as_series(MT_TRY(settings.archive_at(unpacked.folder()).survey(settings.stop)));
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
    owner_.returned_.notify_all();
  }

 private:
  Importer& owner_;
  const std::size_t bytes_;
};

// The work on one item, a volume at a time.
class Importer::Job {
 public:
  // `path` is the item's, as the user knows it. `parts` are those that it was joined from, if any.
  Job(Importer& importer, std::string path, const Item& item, Manner manner,
      const std::function<void(double)>& progress, std::span<const ZipPart> parts = {})
      : importer_(importer),
        settings_(importer.settings_),
        path_(std::move(path)),
        item_(item),
        parts_(parts),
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
    options_.files.insert(options_.files.end(), item.indexes.begin(), item.indexes.end());
  }

  // It stores nothing.
  formats::Opened look() { return formats::open_volume(item_.path, options_); }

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
    const auto take = [&](std::size_t index) {
      if (series.size() > 1) {
        options_.series = series[index].id;
        open();
      }
      Outcome outcome = store_volume();
      if (!series.empty()) outcome.series = series[index].id;
      taken_.insert(outcome.name);
      return outcome;
    };
    for (; done_ < volumes_ && (done_ == 0 || !settings_.stop.stop_requested()); ++done_)
      outcomes.push_back(take(done_));
    std::set<std::string> recognised;
    for (const Outcome& outcome : outcomes) {
      if (outcome.resembles_it) recognised.insert(outcome.name);
    }
    beside_removed_ = !recognised.empty();
    for (done_ = 0; beside_removed_ && done_ < outcomes.size(); ++done_) {
      if (outcomes[done_].resembles_it) outcomes[done_].or_a_sibling = false;
      if (outcomes[done_].or_a_sibling && recognised.contains(outcomes[done_].name))
        outcomes[done_] = take(done_);
    }
    std::multiset<std::string> claimed;
    for (const Outcome& outcome : outcomes) {
      if (outcome.or_a_sibling) claimed.insert(outcome.name);
    }
    for (Outcome& outcome : outcomes) {
      if (claimed.count(outcome.name) > 1 || outcome.unlike_it) doubt_removal(outcome);
    }
    return outcomes;
  }

 private:
  // The removed scan may have been another volume of the series, and then this one was never stored.
  static void doubt_removal(Outcome& outcome) {
    if (!outcome.or_a_sibling) return;
    outcome = {
        .path = outcome.path,
        .series = outcome.series,
        .reason = {Code::invalid, fmt::format("one volume of its series was {}, which has been removed; if "
                                              "it was not this one, use ingest --series {}",
                                              dump(outcome.name), outcome.series)}};
  }

  void open() {
    opened_.source = nullptr;
    opened_ = look();
  }

  // The first that has a file of the open volume, or null. Each patient's images may be in other parts.
  [[nodiscard]] const ZipPart* own_part() const {
    const auto own = std::ranges::find_if(parts_, [&](const ZipPart& part) {
      return std::ranges::any_of(opened_.files,
                                 [&](const Path& file) { return part.item.find(file) != nullptr; });
    });
    return own == parts_.end() ? nullptr : &*own;
  }

  [[nodiscard]] std::string own_path() const {
    const ZipPart* own = own_part();
    return own == nullptr ? path_ : own->path();
  }

  // A refusal names the first part. If the reader made it, the volume's own files are not known.
  void name_own_part(std::string& message) const {
    const std::string first = printable(item_.path);
    if (parts_.size() < 2 || volumes_ < 2 || !message.starts_with(first + ": ")) return;
    if (const ZipPart* own = own_part()) {
      message.replace(0, first.size(), printable(own->item.path));
    } else {
      message += fmt::format("; this volume of the series may instead be in {}{}",
                             printable(parts_[1].path()), parts_.size() > 2 ? " or a later file" : "");
    }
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
      if (outcome->kind == Kind::failed && manner_.waits && formats::says_incomplete(outcome->reason.message))
        outcome->kind = Kind::waiting;
      outcome->path = own_path();
      if (outcome->kind == Kind::failed) name_own_part(outcome->reason.message);
      outcome->files = std::move(opened_.files);
      return *std::move(outcome);
    }
  }

  Result<Outcome> try_volume() {
    if (!opened_.source) return find_stored_with_consent(opened_.source.error());
    const Volume volume = (*opened_.source)->volume();
    if (!item_.files.empty() && planes_in(volume) == 1)
      return Outcome{.kind = Kind::ignored, .reason = {Code::invalid, "it is a single image"}};
    const auto doubt = std::ranges::find_if(volume.doubts, formats::says_incomplete);
    if (manner_.waits && doubt != volume.doubts.end())
      return Outcome{.kind = Kind::waiting, .reason = {Code::invalid, *doubt}};

    Filing filing(importer_.cluster_, settings_, path_, own_path(), item_, options_, opened_, taken_,
                  manner_.verifies);
    if (std::optional<Outcome> found = MT_TRY(filing.find_unchanged())) return *std::move(found);
    const Credit credit(importer_, memory_for(volume));
    std::optional<Outcome> copy = MT_TRY(filing.find_copy());
    const std::string displaced = filing.displaced_id();
    {
      const std::scoped_lock lock(importer_.mutex_);
      if (!filing.stray_id().empty()) importer_.stray_ids_.insert(filing.stray_id());
      if (importer_.stray_ids_.contains(displaced)) filing.spare_displaced();
    }
    if (copy) return *std::move(copy);
    if ((manner_.may_be_part && filing.is_apart_from_its_series()) ||
        (manner_.others_pending && !displaced.empty()))
      return Outcome{.kind = Kind::waiting, .put_off = true};
    if (const auto chosen = std::ranges::find_if(opened_.series, &formats::Series::chosen);
        chosen != opened_.series.end() && chosen->has_odd_slice) {
      return formats::refuse(
          item_.path,
          "has an end slice of another size, spacing or tilt; to store the rest, use ingest "
          "--series {}",
          chosen->id);
    }
    TransferOptions transfer{.memory_bytes = memory_for(volume), .stop = settings_.stop};
    transfer.progress = [&](std::uint64_t done, std::uint64_t total) {
      progress_((static_cast<double>(done_) + static_cast<double>(done) / static_cast<double>(total)) /
                static_cast<double>(volumes_));
    };
    return filing.store(transfer, beside_removed_);
  }

  // A user may have stored a volume by giving the option that its refusal asks for.
  Result<Outcome> find_stored_with_consent(const Error& refusal) {
    formats::OpenOptions options = options_;
    bool asked = false;
    for (const auto& [name, flag] :
         {std::pair("--resample", &options.resample), std::pair("--round", &options.round),
          std::pair("--absent-is-blank", &options.absent_is_blank)}) {
      if (refusal.message.contains(name)) asked |= !std::exchange(*flag, true);
    }
    if (!asked) return std::unexpected(refusal);
    formats::Opened opened = formats::open_volume(item_.path, options);
    if (!opened.source) return std::unexpected(refusal);
    // It is never strict, since such a scan does not have the files' own voxels, and they must stay.
    Filing filing(importer_.cluster_, settings_, path_, own_path(), item_, options, opened, taken_, false);
    Result<std::optional<Outcome>> found = filing.find_unchanged();
    if (found && !*found) {
      const Credit credit(importer_, memory_for((*opened.source)->volume()));
      found = filing.find_copy();
    }
    if (std::optional<Outcome> outcome = found.value_or(std::nullopt)) return *std::move(outcome);
    return std::unexpected(refusal);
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
  const std::span<const ZipPart> parts_;
  const Manner manner_;
  const std::function<void(double)>& progress_;
  formats::OpenOptions options_;
  formats::Opened opened_;
  std::size_t volumes_ = 1;
  std::size_t done_ = 0;
  bool beside_removed_ = false;  // See Filing::store.
  std::set<std::string> taken_;  // The scans that hold the item's earlier volumes.
};

std::vector<Outcome> Importer::store(const Item& item, Manner manner,
                                     const std::function<void(double)>& progress) {
  if (const std::string key = key_of_series(item.series); zip_parts_.has_unzipped(key)) {
    if (zip_parts_.joins_unzipped(key)) return {{.kind = Kind::waiting, .put_off = true}};
    manner.may_be_part = manner.others_pending;
  }
  if (!item.files.empty() || !formats::enclosing_zip(item.path))
    return Job(*this, item.path, item, manner, progress).run();
  return with_unpacked(
      {item.path}, [&](const Folders& folders) { return store_zip(item, *folders[0], manner, progress); });
}

std::vector<Outcome> Importer::store(const ZipSet& set, Manner manner) {
  return with_unpacked(set.paths, [&](const Folders& folders) { return store_set(set, folders, manner); });
}

std::vector<Outcome> Importer::with_unpacked(
    const std::vector<std::string>& zips,
    const std::function<Result<std::vector<Outcome>>(const Folders&)>& use) {
  Result<Folders> folders = unpack(zips);
  if (!folders) return {failure(zips[0], folders.error())};
  Result<std::vector<Outcome>> outcomes = use(*folders);
  folders->clear();
  const std::scoped_lock lock(mutex_);
  --unpacked_;
  returned_.notify_all();
  return outcomes ? *std::move(outcomes) : std::vector{failure(zips[0], outcomes.error())};
}

// One job unpacks at a time, so that each sees the room that the others have left.
Result<Importer::Folders> Importer::unpack(const std::vector<std::string>& zips) {
  const auto unpack_all = [&]() -> Result<Folders> {
    Folders folders;
    for (const std::string& zip : zips) {
      if (settings_.stop.stop_requested()) return fail(Code::superseded, "interrupted");
      folders.push_back(MT_TRY(formats::unpack(zip, folders.empty())));
    }
    return folders;
  };
  const std::scoped_lock turn(unpacking_);
  std::unique_lock lock(mutex_);
  for (;;) {
    const std::size_t others = unpacked_;
    lock.unlock();
    Result<Folders> folders = unpack_all();
    lock.lock();
    unpacked_ += folders ? 1 : 0;
    if (folders || others == 0 || !folders.error().message.contains("TMPDIR")) return folders;
    returned_.wait(lock, [&] { return unpacked_ < others; });
  }
}

// A zip file is an archive of its own.
Result<std::vector<Outcome>> Importer::store_zip(const Item& zip, const formats::Unpacked& unpacked,
                                                 Manner manner, const std::function<void(double)>& progress) {
  Contents contents = MT_TRY(survey_zip(settings_, unpacked));
  if (contents.items.empty())
    return {{{.kind = Kind::ignored, .path = zip.path, .reason = {Code::invalid, "it holds no scan"}}}};
  std::vector<Outcome> outcomes;
  double done = 0;
  for (auto& [key, item] : contents.items) {
    item.zip_stamp = zip.stamp;
    item.outer_places = zip.places;
    if (item.kind != formats::FileKind::dicom) mark_by_place(item, zip.path, unpacked);
    const std::function<void(double)> advance = [&](double fraction) {
      progress((done + fraction) / static_cast<double>(contents.items.size()));
    };
    const File file = glance_at(zip.path);
    std::vector<Outcome> own = store_member(key, {file, &unpacked, item}, manner, advance);
    // Images that make no volume together may each be a slice of a series that other zip files continue.
    const std::map<std::string, Item> lone = lone_images(item);
    if (!lone.empty() &&
        std::ranges::all_of(own, [](const Outcome& one) { return one.kind == Kind::ignored; })) {
      own.clear();
      for (const auto& [series, image] : lone)
        std::ranges::move(store_member(series, {file, &unpacked, image}, manner, advance),
                          std::back_inserter(own));
    }
    std::ranges::move(own, std::back_inserter(outcomes));
    ++done;
  }
  return outcomes;
}

std::vector<Outcome> Importer::store_member(const std::string& key, const ZipPart& part, Manner manner,
                                            const std::function<void(double)>& progress) {
  manner.may_be_part = part.item.series != 0;
  if (manner.may_be_part && zip_parts_.puts_off(key, part)) return {};
  std::vector<Outcome> outcomes = store_parts(key, {part}, manner, progress);
  if (manner.may_be_part && drop_if_put_off(outcomes)) zip_parts_.put_off(key, part.zip.path);
  return outcomes;
}

Result<std::vector<Outcome>> Importer::store_set(const ZipSet& set, const Folders& folders, Manner manner) {
  std::map<std::string, std::vector<ZipPart>> series;
  for (std::size_t i = 0; i < folders.size(); ++i) {
    const File zip = glance_at(set.paths[i]);
    std::map<std::string, Item> items = series_in(MT_TRY(survey_zip(settings_, *folders[i])));
    for (const auto& [key, put_off] : set.series) {
      if (!items.contains(key)) return formats::refuse_changed(zip.path);
      items.at(key).zip_stamp = zip.stamp;
      series[key].push_back({zip, folders[i].get(), std::move(items.at(key))});
    }
  }
  std::vector<Outcome> outcomes;
  const auto add = [&](std::vector<Outcome> more) { std::ranges::move(more, std::back_inserter(outcomes)); };
  const std::function<void(double)> unshown = [](double) {};
  for (const auto& [key, item] : set.unzipped) {
    ZipPart part{{.path = item.path}, nullptr, item};
    if (belong_together(series.at(key), part)) {
      part.item.zip_stamp = item.stamp;
      series.at(key).push_back(std::move(part));
    } else if (!is_one_image(item)) {  // That has been dealt with among the others in its folder.
      add(store_parts(key, {part}, manner, unshown));
    }
  }
  for (const auto& [key, parts] : series) {
    std::vector<Outcome> together = store_parts(key, parts, manner, unshown);
    const bool apart = parts.size() > 1 && std::ranges::all_of(together, has_rival_images, &Outcome::reason);
    // Apart, single images are no scans, so they are reported if they might have made one.
    const bool reported = std::ranges::count_if(parts, is_one_image, &ZipPart::item) > 1;
    if (!apart || reported) add(std::move(together));
    for (const ZipPart& part : parts) {
      if (apart && !(reported && is_one_image(part.item)) &&
          (part.unpacked == nullptr || set.series.at(key).contains(part.zip.path)))
        add(store_parts(key, {part}, manner, unshown));
    }
  }
  return outcomes;
}

// They do if they share a volume, as those of two patients do not. A stray image must not spoil the rest.
bool Importer::belong_together(const std::vector<ZipPart>& zipped, const ZipPart& unzipped) {
  const auto look_at = [&](const Item& item) { return Job(*this, item.path, item, {}, {}).look(); };
  const auto volumes = [](const formats::Opened& opened) {
    return std::max<std::size_t>(opened.series.size(), 1);
  };
  const ZipPart all_zipped{{}, nullptr, joined(zipped)};
  const formats::Opened together = look_at(joined({all_zipped, unzipped}));
  if (volumes(together) >= volumes(look_at(all_zipped.item)) + volumes(look_at(unzipped.item))) return false;
  if (together.source || volumes(together) > 1) return true;
  return !has_rival_images(together.source.error()) && !is_one_image(all_zipped.item) &&
         !is_one_image(unzipped.item);
}

// `parts` are in the order of their zip files.
std::vector<Outcome> Importer::store_parts(const std::string& key, const std::vector<ZipPart>& parts,
                                           Manner manner, const std::function<void(double)>& progress) {
  const Item item = joined(parts);
  const auto turn = item.series != 0 ? zip_parts_.take_turn(key) : std::unique_lock<std::mutex>();
  std::vector<Outcome> outcomes = Job(*this, parts[0].path(), item, manner, progress, parts).run();
  for (Outcome& outcome : outcomes) {
    outcome.files.clear();
    for (const ZipPart& part : parts) {
      if (part.unpacked != nullptr) outcome.reason = part.unpacked->restate(outcome.reason);
      outcome.files.emplace_back(part.zip.path);
    }
    std::ranges::sort(outcome.files);
    if (item.series != 0) outcome.zipped_series = key;
  }
  return outcomes;
}

bool drop_if_put_off(std::vector<Outcome>& outcomes) {
  if (std::ranges::none_of(outcomes, &Outcome::put_off)) return false;
  std::erase_if(outcomes, [](const Outcome& outcome) { return outcome.kind != Kind::imported; });
  return true;
}

Outcome failure(const std::string& path, const Error& error) {
  return {.kind = Kind::failed, .path = path, .reason = error};
}

}  // namespace microtome::import
