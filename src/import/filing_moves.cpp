// Which scans are a volume's own, when its files may have been renamed, moved or copied.
#include <ranges>

#include "base/json.h"
#include "catalog/edits.h"
#include "import/filing.h"
#include "import/naming.h"

namespace microtome::import {
namespace {

std::string import_id(const ScanInfo& scan) {
  const auto id = scan.attributes.find(catalog::kImportId);
  return id == scan.attributes.end() ? "" : id->second;
}

bool is_one_file(const Item& item) { return item.files.empty() && item.zip_stamp == 0; }

}  // namespace

// A scan belongs to its file, wherever that is now. Only if the file has gone does its path stand for it, and
// only if both have gone may equal bytes do so. Subjects share masks and templates, so that needs evidence.
Result<> Filing::drop_twins() {
  const Provenance& now = candidate_.provenance;
  const auto is_this_files = [&](const Kin& kin) { return Provenance::of(kin.scan).has_seen(now); };
  const auto is_from_elsewhere = [&](const Kin& kin) {
    const Provenance was = Provenance::of(kin.scan);
    return was.place != now.place && was.home.place != now.place && !was.has_seen(now);
  };
  const bool shared = std::ranges::count_if(kin_, is_from_elsewhere) > 1;
  const auto has_its_id = [&](const Kin& kin) { return import_id(kin.scan) == ids_.own; };
  if (auto equal = kin_ | std::views::filter(has_its_id);
      std::ranges::distance(equal) == 1 && is_from_elsewhere(equal.front()))
    MT_TRY(note_if_stray(equal.front().scan));
  const bool has_own = std::ranges::any_of(kin_, is_this_files);
  std::erase_if(kin_, [&](const Kin& kin) {
    const Provenance was = Provenance::of(kin.scan);
    if (is_from_elsewhere(kin)) return has_own || is_in_place(was);
    if (is_this_files(kin) || import_id(kin.scan) == ids_.own) return false;
    return has_own || is_in_survey(was);
  });

  const std::string name = plain_name();
  const auto is_doubtful = [&](const Kin& kin) {
    return is_from_elsewhere(kin) && kin.scan.name != name && Provenance::of(kin.scan).named != now.named;
  };
  if (std::ranges::none_of(kin_, is_doubtful)) return {};
  const catalog::NameState state = MT_TRY(cluster_.directory.call(catalog::GetNameState(name)));
  const bool renamed = std::ranges::count(state.former_imports, digest_of(ids_.own)) > 0;
  const std::set<std::string> names = names_below_any_root();
  std::erase_if(kin_, [&](const Kin& kin) {
    return is_doubtful(kin) && !names.contains(kin.scan.name) &&
           (shared || (!renamed && !has_moved(Provenance::of(kin.scan))));
  });
  if (std::ranges::none_of(kin_, is_doubtful)) return {};
  MT_TRY(read());
  if (candidate_.is_blank()) std::erase_if(kin_, is_doubtful);
  return {};
}

// A blank volume is anybody's, and a file whose original is still there has not taken its place.
Result<> Filing::note_if_stray(const ScanInfo& twin) {
  if (!settings_.replace_changed || (is_one_file(item_) && is_in_survey(Provenance::of(twin)))) return {};
  MT_TRY(read());
  if (!candidate_.is_blank()) stray_id_ = ids_.own;
  return {};
}

// The slices of a folder and the members of a zip file can be moved while that stays.
std::string Filing::displaced_id() const {
  if (candidate_.is_dicom() || kin_.empty() || kin_[0].relation != Relation::changed || !replaces(kin_[0]))
    return "";
  return is_one_file(item_) && Provenance::of(kin_[0].scan).is_same_file(candidate_.provenance)
             ? ""
             : import_id(kin_[0].scan);
}

// A correction that is saved as a new file looks just like the next file at the path of one that has left.
std::optional<std::string> Filing::note_on_other_file() const {
  const Provenance was = Provenance::of(kin_[0].scan);
  if (kin_[0].relation != Relation::changed || was.home.file.empty() ||
      was.is_same_file(candidate_.provenance))
    return std::nullopt;
  return fmt::format(
      "version {} came from an earlier file at this path; if this one is no correction of it, "
      "bring it back with undelete",
      kin_[0].scan.version);
}

void Filing::spare_displaced() {
  std::erase_if(kin_, [](const Kin& kin) { return kin.relation == Relation::changed; });
}

// These two are for a scan that has not seen the volume's file. This one goes by paths.
bool Filing::is_in_place(const Provenance& was) const {
  return item_.places->contains(was.own_place(), item_, opened_, options_) ||
         item_.places->contains(was.place, item_, opened_, options_);
}

// This one goes by files, and visits all of them.
bool Filing::is_in_survey(const Provenance& was) const {
  return item_.outer_places->has_file(was.home.file, candidate_) ||
         item_.outer_places->has_file(was.copy, candidate_);
}

// For a scan with the volume's bytes, whose place the survey does not have. One that `ingest` stored has
// none.
bool Filing::has_moved(const Provenance& was) const {
  const Provenance& now = candidate_.provenance;
  return was.place.empty() || was.is_same_file(now) ||
         (!now.home.root.empty() && was.home.root == now.home.root);
}

// Whether a folder with the scan's slices and more is that scan's. Otherwise the scan may be of an excerpt.
bool Filing::may_continue(const ScanInfo& scan) const {
  const Provenance was = Provenance::of(scan);
  return was.has_seen(candidate_.provenance) || (has_moved(was) && !is_in_place(was) && !is_in_survey(was));
}

// Puts a scan first among the kin if it is the only one that the volume may continue.
Result<> Filing::add_shorter_copy() {
  std::vector<Kin> earlier = std::exchange(kin_, {});
  for (const std::string& sign : ids_.signs)
    MT_TRY(add_kin(fmt::format("{}={}.*", catalog::kImportSigns, sign)));
  std::vector<Kin> shorter;
  for (const Kin& kin : std::exchange(kin_, std::move(earlier))) {
    note_if_stranded(kin.scan);
    if (planes_in(kin.scan.volume) >= planes_in(candidate_.volume) || is_derived(candidate_, kin.scan) ||
        !may_continue(kin.scan))
      continue;
    if (const Relation relation = MT_TRY(relation_to(kin.scan)); relation != Relation::other)
      shorter.push_back({kin.scan, relation});
  }
  if (shorter.size() != 1) return {};
  std::erase_if(kin_, [&](const Kin& kin) { return kin.scan.name == shorter[0].scan.name; });
  kin_.insert(kin_.begin(), shorter[0]);
  return {};
}

// For a scan that shares a slice with the volume. One of the two may be an excerpt, or else the scan's folder
// has changed on its way from another disk. Only the user can tell.
void Filing::note_if_stranded(const ScanInfo& scan) {
  constexpr std::size_t kMostNotes = 3;
  const Provenance was = Provenance::of(scan);
  // A scan with one sign may have no slice but blank ones.
  if (notes_on_copies_.size() == kMostNotes || planes_in(scan.volume) == planes_in(candidate_.volume) ||
      was.second_sign.empty() || is_in_place(was) || is_in_survey(was))
    return;
  notes_on_copies_.push_back(fmt::format(
      "it shares a picture with {}, which has {} slices and not {}; if it is a copy of that scan's folder, "
      "remove whichever scan is incomplete",
      dump(scan.name), planes_in(scan.volume), planes_in(candidate_.volume)));
}

std::string Filing::name_below(const Path& root, const ScanInfo* earlier) const {
  const Path within = Path(own_path_).lexically_relative(root);
  std::string text = settings_.name_template;
  if (text.empty())
    text.append(settings_.start_of_names)
        .append((*opened_.source)->attributes().empty() ? kOtherNames : kDicomNames);
  const std::string id = earlier != nullptr ? import_id(*earlier) : ids_.own;
  const Dims& dims = (earlier != nullptr ? earlier->volume : candidate_.volume).dims;
  return fill_template(text, name_fields(candidate_.attributes, within == "." ? root.filename() : within,
                                         id.substr(0, kIdInName), dims));
}

// An archive that is copied may end up deeper in the imported folder, or less deep.
std::set<std::string> Filing::names_below_any_root() const {
  std::set<std::string> names;
  for (Path root = own_path_; root.has_relative_path(); root = root.parent_path())
    names.insert(name_below(root, nullptr));
  return names;
}

// For a scan whose files are unchanged. It adds what an earlier release did not record.
Result<> Filing::complete_record(const ScanInfo& scan) {
  const Provenance& now = candidate_.provenance;
  Provenance was = Provenance::of(scan);
  if (candidate_.is_dicom() || was.place != now.place) return {};
  const Attributes recorded = was.tags();
  if (was.home == Provenance::Home()) was.home = now.home;
  was.copy = was.is_same_file(now) ? "" : now.home.file;
  if (was.named.empty()) was.named = mark_of(plain_name(&scan));
  if (was.sign.empty() && now.slices > 0) {
    const LastingIds ids = MT_TRY(lasting_ids(item_, opened_, options_, settings_.stop));
    ids.put_signs_in(was);
  }
  if (const Attributes tags = fitted(was.tags(), scan.attributes); tags != recorded)
    MT_TRY(cluster_.client.correct(scan.name, {.tags = tags}, scan.version));
  return {};
}

// A scan is given the id that its files have now, so that its removal lasts, also if `ingest` stored it. One
// that is known by its path follows its files when they move. It follows what may be a copy too, but
// remembers its own file.
Result<Outcome> Filing::adopt(const ScanInfo& scan) {
  Attributes tags;
  const Provenance& now = candidate_.provenance;
  Provenance was = Provenance::of(scan);
  const Attributes recorded = was.tags();
  was.chunks = now.chunks;
  if (!candidate_.plane_crcs.empty() && candidate_.crc() == scan.voxels_crc32)
    was.voxels_crc32 = scan.voxels_crc32;
  const auto id = scan.attributes.find(catalog::kImportId);
  if (id == scan.attributes.end()) {
    MT_TRY(choose_id());
    tags = end_images();
    tags[catalog::kImportId] = ids_.own;
  } else if (candidate_.id_is_of_bytes && !was.place.empty() &&
             (was.place == now.place || was.home.place == now.place || was.has_seen(now) ||
              !is_in_place(was))) {
    if (was.home == Provenance::Home() || was.own_place() == now.place || has_moved(was)) {
      was.home = now.home;
    } else {
      was.home.place = was.own_place();
    }
    std::tie(was.place, was.first, was.last, was.stamp) = std::tie(now.place, now.first, now.last, now.stamp);
    ids_.put_signs_in(was);
    was.named = now.named;
    was.copy = was.is_same_file(now) ? "" : now.home.file;
    if (was.tags() != recorded) tags = fitted(was.tags(), scan.attributes);
    if (id->second != ids_.own && id->second != ids_.sampled) tags[catalog::kImportId] = ids_.own;
  }
  if (!tags.empty()) MT_TRY(cluster_.client.correct(scan.name, {.tags = tags}, scan.version));
  return held_by(scan, Outcome::Kind::skipped, strict_);
}

}  // namespace microtome::import
