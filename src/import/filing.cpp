#include "import/filing.h"

#include "base/json.h"
#include "base/suv.h"
#include "catalog/edits.h"

namespace microtome::import {
namespace {

using Kind = Outcome::Kind;

constexpr int kMostSuffixes = 100;
constexpr std::size_t kRememberedImports = 32;  // By one name. See catalog::kImportId.

std::size_t count_imports(const std::vector<std::uint64_t>& words) {
  std::size_t count = words.size();
  for (std::size_t i = 1; i < words.size(); ++i) {
    if (catalog::describes_import(words[i - 1], words[i]))
      count -= catalog::describes_slice(words[i - 1], words[i]) ? 2 : 1;
  }
  return count;
}

// A source without its attributes, and with one more check before the commit.
class CheckedSource final : public Source {
 public:
  CheckedSource(Source& inner, std::function<Result<>()> check) : inner_(inner), check_(std::move(check)) {}

  [[nodiscard]] const Volume& volume() const override { return inner_.volume(); }
  [[nodiscard]] Access access() const override { return inner_.access(); }
  Result<> read(const Box& box, std::span<std::byte> voxels) override { return inner_.read(box, voxels); }
  Result<> select_frame(FrameIndex frame) override { return inner_.select_frame(frame); }
  Result<> finish() override {
    MT_TRY(inner_.finish());
    return check_();
  }
  [[nodiscard]] std::string fingerprint() const override { return inner_.fingerprint(); }
  [[nodiscard]] std::vector<std::string> doubts_from_reads() const override {
    return inner_.doubts_from_reads();
  }

 private:
  Source& inner_;
  const std::function<Result<>()> check_;
};

}  // namespace

Filing::Filing(const Cluster& cluster, const Settings& settings, const std::string& path,
               std::string own_path, const Item& item, const formats::OpenOptions& options,
               formats::Opened& opened, const std::set<std::string>& taken, bool strict)
    : cluster_(cluster),
      settings_(settings),
      own_path_(std::move(own_path)),
      item_(item),
      options_(options),
      opened_(opened),
      taken_(taken),
      strict_(strict),
      candidate_(candidate_of(settings.root, path, item, opened, options)) {}

Outcome Filing::held_by(const ScanInfo& scan, Kind kind, bool verified) {
  return {.kind = kind,
          .name = scan.name,
          .version = scan.version,
          .verified = verified,
          .doubts = scan.volume.doubts};
}

Result<std::optional<Outcome>> Filing::find_unchanged() {
  candidate_.attributes = MT_TRY(with_tags(candidate_.attributes, settings_.tags));
  candidate_.tags = settings_.tags;
  MT_TRY(add_kin(candidate_.is_dicom() ? "series_uid=" + candidate_.attributes.at("series_uid")
                                       : fmt::format("import_source={}.*", candidate_.provenance.place)));
  std::ranges::sort(kin_, {}, [&](const Kin& kin) { return is_derived(candidate_, kin.scan); });
  const auto same = std::ranges::find(kin_, Relation::same, &Kin::relation);
  if (same == kin_.end()) return std::nullopt;
  std::ignore = complete_record(same->scan);  // Only a later move or removal needs this to succeed.
  return held_by(same->scan, Kind::skipped, false);
}

Result<std::optional<Outcome>> Filing::find_copy() {
  ids_ = MT_TRY(lasting_ids(item_, opened_, options_, settings_.stop));
  candidate_.signs = ids_.signs;
  ids_.put_signs_in(candidate_.provenance);
  candidate_.id = ids_.own;
  candidate_.provenance.chunks = ids_.chunks;
  candidate_.id_is_of_bytes = !(*opened_.source)->attributes().contains("series_uid");
  for (const std::string& id : {ids_.own, ids_.sampled}) {
    if (!id.empty() && !live_ids_.contains(id)) MT_TRY(add_kin(fmt::format("{}={}", catalog::kImportId, id)));
  }
  if (!candidate_.is_dicom()) {
    candidate_.provenance.named = mark_of(plain_name());
    MT_TRY(drop_twins());
    const Provenance& now = candidate_.provenance;
    if (!now.home.first_name.empty()) MT_TRY(add_kin(fmt::format("import_home={}.*", now.home.file)));
    if (settings_.replace_changed) MT_TRY(add_kin("import_home=*." + now.place));
  }
  for (Kin& kin : kin_) kin.relation = MT_TRY(relation_to(kin.scan));
  std::ranges::sort(kin_, {}, [&](const Kin& kin) {
    return std::tuple(kin.relation, is_derived(candidate_, kin.scan), -kin.scan.created_unix_ms);
  });
  if (kin_.empty() || kin_[0].relation != Relation::same) return std::nullopt;
  return MT_TRY(adopt(kin_[0].scan));
}

Result<Outcome> Filing::store(const TransferOptions& transfer, bool beside_removed) {
  beside_removed_ = beside_removed;
  if (kin_.empty() || kin_[0].relation != Relation::grown) MT_TRY(add_shorter_copy());
  const bool replacing = !kin_.empty() && replaces(kin_[0]);
  if (replacing) MT_TRY(check_sole_heir());
  if (replacing && kin_[0].relation != Relation::grown && drops_options(candidate_, kin_[0].scan))
    MT_TRY(check_no_conflict({kin_[0].scan, Relation::read_otherwise}));
  if (replacing && !candidate_.id_is_of_bytes) {
    MT_TRY(check_revives_nothing(kin_[0].scan));
    return ingest(kin_[0].scan.name, &kin_[0].scan, transfer);
  }
  MT_TRY(choose_id());
  const std::optional<Former> twin = MT_TRY(find_former(candidate_.id_is_of_bytes ? ids_.own : ""));
  std::optional<std::string> former;
  if (!candidate_.id_is_of_bytes) former = MT_TRY(former_name());
  if (twin && (replacing || !twin->maybe_twin)) former = twin->name;
  if (replacing && former.value_or(kin_[0].scan.name) == kin_[0].scan.name) {
    Outcome outcome = MT_TRY(ingest(kin_[0].scan.name, &kin_[0].scan, transfer));
    if (const std::optional<std::string> note = note_on_other_file()) outcome.doubts.push_back(*note);
    return outcome;
  }
  if (replacing && former) {
    return formats::refuse(item_.path,
                           "has changed, and now has the bytes that {} had before it was removed or "
                           "replaced; if they belong in {}, use ingest --replace",
                           dump(*former), dump(kin_[0].scan.name));
  }
  if (former) return skip_removed(*former);
  if (const std::optional<Former> first = MT_TRY(find_former(beside_removed ? "" : ids_.alone));
      first && (!MT_TRY(is_anothers(*first)) || MT_TRY(may_share_images(*first))))
    return skip_as_sibling(*first);
  if (const std::optional<std::string> alike = MT_TRY(former_name(ids_.sampled))) {
    return formats::refuse(item_.path,
                           "may be the scan {} that was removed or replaced, of whose bytes only a sample is "
                           "known; if it is another, store it with ingest",
                           dump(*alike));
  }
  for (const Kin& kin : kin_) MT_TRY(check_no_conflict(kin));
  // These searches are many, so they come last.
  for (const std::string& id : ids_.own == candidate_.id ? std::vector<std::string>() : MT_TRY(plane_ids())) {
    if (const std::optional<std::string> name = MT_TRY(former_name(id)))
      return Outcome{.kind = Kind::skipped, .name = *name, .removed = true};
  }
  Outcome outcome = MT_TRY(store_anew(transfer, twin));
  if (!kin_.empty() && (candidate_.is_dicom() || kin_[0].relation != Relation::other ||
                        Provenance::of(kin_[0].scan).place == candidate_.provenance.place)) {
    outcome.doubts.push_back(fmt::format("{} holds {}", dump(kin_[0].scan.name),
                                         candidate_.is_dicom()
                                             ? "other images of this series"
                                             : "what was at this path before, and was kept"));
  } else if (outcome.kind == Kind::imported) {
    outcome.doubts.insert(outcome.doubts.end(), notes_on_copies_.begin(), notes_on_copies_.end());
  }
  return outcome;
}

Result<std::optional<ScanInfo>> Filing::find_scan(const std::string& name) {
  const ScanPage page = MT_TRY(cluster_.client.list({.prefix = name, .limit = 1}));
  if (page.scans.empty() || page.scans[0].name != name) return std::nullopt;
  return page.scans[0];
}

Result<> Filing::add_kin(const std::string& filter) {
  std::vector<ScanInfo> scans;
  for (ListOptions options{.where = {filter}};
       add_page(scans, MT_TRY(cluster_.client.list(options)), options);) {
  }
  for (const ScanInfo& scan : scans) {
    if (scan.attributes.contains(catalog::kImportId))
      live_ids_.insert(scan.attributes.at(catalog::kImportId));
    const auto is_it = [&](const Kin& kin) { return kin.scan.name == scan.name; };
    if (!taken_.contains(scan.name) && std::ranges::none_of(kin_, is_it))
      kin_.push_back({scan, compare(candidate_, scan, Patient::unknown, strict_)});
  }
  return {};
}

Result<Patient> Filing::patient_of(const ScanInfo& scan) {
  const auto verdict = [](bool same) { return same ? Patient::same : Patient::other; };
  const Attributes& own = candidate_.attributes;
  const std::string pseudonym = scan.attributes.contains("pseudonym") ? scan.attributes.at("pseudonym") : "";
  if (own.contains("pseudonym") && !pseudonym.empty()) return verdict(own.at("pseudonym") == pseudonym);
  const bool named = own.contains("patient_key");
  if (named && catalog::Likeness::is_generated(pseudonym)) {
    const ScanPage page = MT_TRY(cluster_.client.list(
        {.prefix = scan.name, .limit = 1, .where = {"patient_key=" + own.at("patient_key")}}));
    return verdict(!page.scans.empty() && page.scans[0].name == scan.name);
  }
  const std::optional<bool> was_named = Provenance::of(scan).had_patient;
  if (!named && (pseudonym.empty() || was_named == false)) return Patient::same;
  return was_named == !named ? Patient::other : Patient::unknown;
}

Result<Relation> Filing::relation_to(const ScanInfo& scan) {
  if (candidate_.plane_crcs.empty()) {
    const Relation relation = compare(candidate_, scan, Patient::unknown, strict_);
    if (relation != Relation::unread) return relation;
  }
  const Patient patient = MT_TRY(patient_of(scan));
  MT_TRY(read());
  const Relation relation = compare(candidate_, scan, patient, strict_);
  if (relation != Relation::changed && relation != Relation::lacking && relation != Relation::redescribed)
    return relation;
  // New slices may have altered the earlier planes or the attributes, and files that were sent again have
  // lost their stamps.
  const std::optional<std::set<std::string>> earlier = earlier_slices(candidate_, scan);
  if (!earlier) return relation;
  const std::optional<Attributes> stated =
      MT_TRY(slices_give(scan, *earlier, item_, opened_, options_, settings_.stop));
  if (!stated) return relation;
  candidate_.earlier_stamps.insert(Provenance::of(scan).stamp);
  candidate_.restated = !states_the_same(*stated, scan);
  return compare(candidate_, scan, patient, strict_);
}

Result<> Filing::read() {
  return candidate_.plane_crcs.empty() ? read_voxels(candidate_, opened_, options_, settings_.stop)
                                       : Result<>();
}

// A second scan with the UIDs of another is known by one of its planes too, so that each can be removed by
// itself.
Result<> Filing::choose_id() {
  if (candidate_.id_is_of_bytes) return {};
  if (!live_ids_.contains(ids_.own)) {
    const std::optional<Former> former = MT_TRY(find_former(ids_.own));
    if (!former || !MT_TRY(is_anothers(*former))) return {};
  }
  ids_.earlier.push_back(ids_.own);
  ids_.own = MT_TRY(plane_ids()).front();
  return {};
}

// It may have grown since it was given one of these, so any plane may be that one. Those that `beyond` has
// are left out.
Result<std::vector<std::string>> Filing::plane_ids(const ScanInfo* beyond) {
  MT_TRY(read());
  // The search starts in the middle, since the ends are often blank, as those of other scans are.
  std::vector<std::uint32_t> planes = candidate_.plane_crcs;
  if (beyond != nullptr) {
    const std::vector<std::uint32_t> runs = candidate_.crcs_of_runs(planes_in(beyond->volume));
    if (const auto run = std::ranges::find(runs, beyond->voxels_crc32); run != runs.end()) {
      const auto first = planes.begin() + (run - runs.begin());
      planes.erase(first, first + static_cast<std::ptrdiff_t>(planes_in(beyond->volume)));
    }
  }
  std::ranges::rotate(planes, planes.begin() + (std::ssize(planes) / 2));
  std::erase_if(planes, [all = std::multiset(planes.begin(), planes.end())](std::uint32_t crc) {
    return all.count(crc) > 1;
  });
  if (planes.empty()) planes = {candidate_.crc()};
  std::vector<std::string> ids;
  ids.reserve(planes.size());
  for (const std::uint32_t crc : planes) ids.push_back(mark_of(candidate_.id, crc));
  return ids;
}

bool Filing::replaces(const Kin& kin) const {
  if (kin.relation == Relation::grown) return true;
  // Once its bytes have been seen elsewhere, a new file at its path may follow a move to another disk.
  const Provenance was = Provenance::of(kin.scan);
  const Provenance& now = candidate_.provenance;
  return settings_.replace_changed &&
         (kin.relation == Relation::changed || kin.relation == Relation::redescribed) &&
         was.own_place() == now.place && (was.place == now.place || was.is_same_file(now)) &&
         !was_corrected(kin.scan);
}

// If scans with different voxels name the same files as their source, one of them is a user's own work.
// That holds for a removed one too, unless the heir is known to have the voxels that an import stored.
Result<> Filing::check_sole_heir() {
  const ScanInfo& heir = kin_[0].scan;
  for (const Kin& kin : kin_) {
    if (!replaces(kin) || is_derived(candidate_, kin.scan) || kin.scan.voxels_crc32 == heir.voxels_crc32 ||
        Provenance::of(kin.scan).stamp != Provenance::of(heir).stamp)
      continue;
    return formats::refuse(item_.path,
                           "has changed, and both {} and {} name it as their source; clear the one that "
                           "import did not store with set --tag import_source=",
                           dump(heir.name), dump(kin.scan.name));
  }
  const auto id = heir.attributes.find(catalog::kImportId);
  if (candidate_.is_dicom() || kin_[0].relation != Relation::changed || Provenance::of(heir).voxels_crc32 ||
      id == heir.attributes.end())
    return {};
  const std::optional<std::string> removed = MT_TRY(former_name(id->second));
  if (!removed) return {};
  return formats::refuse(item_.path,
                         "has changed, and {0} may have been made from {1}, which was removed; use ingest "
                         "--replace if it is this file's, or else set {0} --tag import_source=",
                         dump(heir.name), dump(*removed));
}

// Each download may take the path of the last. One with neither of a scan's remembered slices is no part of
// it.
bool Filing::is_another_zip(const ScanInfo& scan) const {
  const Provenance was = Provenance::of(scan);
  return !candidate_.is_dicom() && item_.zip_stamp != 0 &&
         std::ranges::none_of(ids_.signs, [&](const std::string& sign) {
           return sign == was.sign || sign == was.second_sign;
         });
}

Result<> Filing::check_no_conflict(const Kin& kin) const {
  const std::string name = dump(kin.scan.name);
  const std::string& path = item_.path;
  switch (kin.relation) {
    case Relation::other_patient:
      return formats::refuse(
          path,
          "has the images of {}, but not its patient; if the files are right, give the scan "
          "their Patient ID with set --tag patient_key=ID",
          name);
    case Relation::read_otherwise:
      return formats::refuse(path,
                             "was stored as {} with another order, spacing, scaling or labels flag; give the "
                             "options of that import, or use ingest --replace",
                             name);
    case Relation::corrected:
      return formats::refuse(path,
                             "has changed, and a new version of {} would undo its correction; use ingest "
                             "--replace, and correct it again",
                             name);
    case Relation::redescribed:
      if (!candidate_.is_dicom() && Provenance::of(kin.scan).own_place() != candidate_.provenance.place)
        return {};  // The scan is of another copy.
      if (!same_size(candidate_.volume, kin.scan.volume)) {
        return formats::refuse(path,
                               "has more slices than {}, and other attributes; correct those with set, or "
                               "give --replace-changed",
                               name);
      }
      return formats::refuse(
          path,
          "has the voxels of {}, with another geometry or other attributes; correct the scan "
          "with set, or give --replace-changed",
          name);
    case Relation::overlapping:
      if (settings_.deletes_files) return {};  // Nobody could add the slices that it has deleted.
      [[fallthrough]];
    case Relation::lacking:
      if (is_another_zip(kin.scan)) return {};
      return formats::refuse(
          path,
          "lacks slices that {} version {} has, so it does not replace it; add them, or use "
          "ingest --replace",
          name, kin.scan.version);
    case Relation::changed:
      if (!candidate_.is_dicom()) return {};
      return formats::refuse(
          path,
          "has the UIDs of {}, and other voxels; store it under a name of its own with ingest, "
          "or give --replace-changed if it is a correction at the same path",
          name);
    default:
      return {};
  }
}

// It never replaces a scan that came from elsewhere. If the name is taken, it adds a suffix. So it does if
// one more removal would make the name forget an earlier one, or if the name remembers another scan with this
// id. A volume that may be a removed `twin` is left to the user, unless it holds nothing that could come
// back.
Result<Outcome> Filing::store_anew(const TransferOptions& transfer, const std::optional<Former>& twin) {
  if (twin) MT_TRY(read());
  const std::string id = ids_.own.substr(0, kIdInName);
  const std::string plain = plain_name();
  for (int suffix = 0; suffix < kMostSuffixes; ++suffix) {
    std::string name = plain;
    if (suffix > 0) name += fmt::format("-{}", id);
    if (suffix > 1) name += fmt::format("-{}", suffix);
    // Most names have never had a version, and their state spares the listing.
    catalog::NameState state = MT_TRY(cluster_.directory.call(catalog::GetNameState(name)));
    const std::optional<ScanInfo> holder = state.version == 0 ? std::nullopt : MT_TRY(find_scan(name));
    if (!holder) {
      // Its scan may have been removed just before the listing.
      if (state.version != 0) state = MT_TRY(cluster_.directory.call(catalog::GetNameState(name)));
      if (state.history.foreign || count_imports(state.former_imports) >= kRememberedImports ||
          (!ids_.chunks.empty() && std::ranges::count(state.former_imports, digest_of(ids_.own)) > 0))
        continue;
      if (!twin || candidate_.is_zero()) return ingest(name, nullptr, transfer);
      // Names that are made from the bytes tell no subjects apart, whatever the project.
      if (plain.contains(id) && twin->name.contains(id)) return skip_removed(twin->name);
      return formats::refuse(
          item_.path,
          "has the bytes of {}, which came from another file and was removed or replaced; if "
          "it is another scan, store it with ingest --name {}",
          dump(twin->name), dump(name));
    } else if (!taken_.contains(name) && MT_TRY(relation_to(*holder)) == Relation::same) {
      return adopt(*holder);
    }
  }
  return formats::refuse(item_.path, "the name {} is taken, with every suffix", dump(plain));
}

Result<Outcome> Filing::ingest(const std::string& name, const ScanInfo* earlier,
                               const TransferOptions& transfer) {
  if (earlier == nullptr || kin_[0].relation != Relation::grown) MT_TRY(check_has_no_former_slices(name));
  if (const std::uint64_t stamp = opened_.stamp; !candidate_.plane_crcs.empty()) {
    opened_.source = nullptr;
    opened_ = formats::open_volume(item_.path, options_);
    if (!opened_.source || opened_.stamp != stamp) return formats::refuse_changed(item_.path);
  }
  IngestOptions options{transfer};
  options.replace = earlier != nullptr;
  options.metadata = Metadata::drop;  // The files describe themselves.
  options.only_replace_version = earlier != nullptr ? earlier->version : 0;
  // Of two values for a key the first stays. A DICOM volume keeps its first id as its series grows.
  options.tags = candidate_.provenance.tags();
  options.tags.merge(end_images());
  if (earlier == nullptr || candidate_.id_is_of_bytes || !earlier->attributes.contains(catalog::kImportId))
    options.tags.emplace(catalog::kImportId, ids_.own);
  if (earlier == nullptr) {
    options.tags.merge(Attributes(candidate_.attributes));
  } else {
    // What users have set or removed stays so, unless the files were corrected and now say something else.
    const bool corrected = kin_[0].relation != Relation::grown;
    const std::string stated = Provenance::of(*earlier).attributes;
    const bool restated = !stated.empty() && stated != candidate_.provenance.attributes;
    for (const auto& [key, value] : (*opened_.source)->attributes()) {
      if (corrected && !settings_.tags.contains(key) &&
          (key.starts_with("patient") ? earlier->attributes.contains(key) : restated))
        options.tags.emplace(key, value);
    }
    for (const auto& attribute : candidate_.attributes) {
      if (is_suv_key(attribute.first)) options.tags.insert(attribute);
    }
    options.tags.merge(without_suv(without_provenance(earlier->attributes)));
    options.tags_from = earlier->attributes;
  }
  options.tags = fitted(std::move(options.tags));
  // An upload may take long enough for another import to store the volume, and for a user to remove that.
  CheckedSource source(**opened_.source, [&]() -> Result<> {
    if (earlier != nullptr || !MT_TRY(former_name(ids_.own))) return {};
    return fail(Code::conflict, "a scan of the same files was removed during the import");
  });
  const ScanInfo scan = MT_TRY(cluster_.client.ingest(name, source, options));
  if (!candidate_.is_dicom()) {  // A scan without this is judged as those of earlier releases are.
    Provenance stored = candidate_.provenance;
    stored.voxels_crc32 = scan.voxels_crc32;
    std::ignore =
        cluster_.client.correct(name, {.tags = fitted(stored.tags(), scan.attributes)}, scan.version);
  }
  return held_by(scan, Kind::imported, true);
}

}  // namespace microtome::import
