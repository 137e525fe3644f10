// Whether a volume is that of a scan that was removed or replaced, which an import must not bring back.
#include "base/json.h"
#include "catalog/edits.h"
#include "import/filing.h"

namespace microtome::import {
namespace {

bool has_varied_run(const Candidate& candidate, const catalog::Likeness& likeness) {
  const std::vector<std::uint32_t> runs = candidate.crcs_of_runs(likeness.depth());
  for (std::size_t z = 0; z < runs.size(); ++z) {
    if (likeness.has_voxels(runs[z]) && candidate.varies(z, likeness.depth())) return true;
  }
  return false;
}

}  // namespace

// Of a series' volumes that share an id only the first was stored under it, so its removal may be a
// sibling's.
Result<Outcome> Filing::skip_removed(const std::string& name) {
  Outcome outcome{.kind = Outcome::Kind::skipped, .name = name, .removed = true};
  const std::optional<Former> first = MT_TRY(find_former(ids_.shared ? candidate_.id : ""));
  if (!first || first->name != name) return outcome;
  std::vector<std::string> others = MT_TRY(plane_ids());
  others.insert(others.begin(), {ids_.earlier.front(), ids_.alone});
  for (const std::string& id : others) {
    if (const std::optional<std::string> own = MT_TRY(former_name(id))) {
      outcome.name = *own;
      return outcome;
    }
  }
  return skip_as_sibling(*first);
}

Result<Outcome> Filing::skip_as_sibling(const Former& former) {
  const bool alike = MT_TRY(resembles(former));
  const bool unlike = !alike && former.likeness && former.likeness->depth() > 0 &&
                      !(former.ends && MT_TRY(has_an_end_of(former)));
  return Outcome{.kind = Outcome::Kind::skipped,
                 .name = former.name,
                 .removed = true,
                 .or_a_sibling = true,
                 .resembles_it = alike,
                 .unlike_it = unlike};
}

// An import never undoes a removal or a replacement.
Result<std::optional<Filing::Former>> Filing::find_former(const std::string& id) {
  if (id.empty()) return std::nullopt;
  Json request = catalog::FindFormerName(id).to_fields();
  for (const char* key : {"patient_key", "pseudonym"}) {
    if (candidate_.attributes.contains(key)) request["patient"][key] = candidate_.attributes.at(key);
  }
  request.emplace("patient", Json::object());
  request["traces"] = candidate_.id_is_of_bytes && id == ids_.own;
  Json reply = MT_TRY(cluster_.directory.call(catalog::FindFormerName::kMethod, request));
  const std::optional<std::string> name = MT_TRY(decode<catalog::FormerName>(reply)).name;
  if (reply.contains("traces")) return nearest_former(id, reply["traces"]);
  if (!name || !MT_TRY(is_lost(id, *name))) return std::nullopt;
  Former former{*name, std::nullopt, reply["other_patient"] == true};
  if (reply.contains("likeness")) former.likeness.emplace(MT_TRY(decode<std::uint64_t>(reply["likeness"])));
  if (reply.contains("ends")) former.ends.emplace(MT_TRY(decode<std::uint64_t>(reply["ends"])));
  return former;
}

// If a scan still has the id, a name that lists it may only have been that scan's earlier one.
Result<bool> Filing::is_lost(const std::string& id, const std::string& name) {
  if (!live_ids_.contains(id)) return true;
  const catalog::NameState state = MT_TRY(cluster_.directory.call(catalog::GetNameState(name)));
  return state.removed_version != 0 && !state.renamed;
}

// Subjects share masks and templates. So a removal is this file's only if the scan came from this file or
// path, or had the name that it would get, or if nothing is known of where it came from.
Result<std::optional<Filing::Former>> Filing::nearest_former(const std::string& id, const Json& traces) {
  const std::uint64_t hash = digest_of(id);
  const catalog::Trace now(hash, candidate_.provenance.tags());
  const std::string plain = plain_name();
  const auto is_own_name = [&](const std::string& name) {
    return name == plain || name.starts_with(fmt::format("{}-{}", plain, id.substr(0, kIdInName)));
  };
  std::optional<Former> twin;
  for (const auto& [name, word] : MT_TRY(decode<std::map<std::string, std::uint64_t>>(traces))) {
    const catalog::Trace was(word);
    const bool known = was.belongs_to(hash);
    if (known && was.has_other_chunks(now)) continue;
    const bool maybe_twin = known && was.is_from_elsewhere(now) && !is_own_name(name);
    if ((maybe_twin && twin) || !MT_TRY(is_lost(id, name))) continue;
    if (!maybe_twin) return Former{name, std::nullopt};
    twin = Former{.name = name, .likeness = std::nullopt, .maybe_twin = true};
  }
  return twin;
}

Result<bool> Filing::resembles(const Former& former) {
  if (!former.likeness || former.likeness->depth() == 0) return false;
  MT_TRY(read());
  return std::ranges::any_of(candidate_.crcs_of_runs(former.likeness->depth()),
                             std::bind_front(&catalog::Likeness::has_voxels, *former.likeness));
}

// Whether it was another patient's, or a sibling's with the same id. The same images under another Patient ID
// are no other patient's.
Result<bool> Filing::is_anothers(const Former& former) {
  const bool of_sibling = beside_removed_ && ids_.shared && former.likeness;
  return (former.other_patient || of_sibling) && !MT_TRY(resembles(former));
}

// A shorter series may lie between the scan's end images. Any other that overlaps it has one of those.
Result<bool> Filing::may_share_images(const Former& former) {
  if (!former.likeness || former.likeness->depth() == 0 ||
      former.likeness->depth() > planes_in(candidate_.volume))
    return true;
  return has_an_end_of(former);
}

// True also if that cannot be told.
Result<bool> Filing::has_an_end_of(const Former& former) {
  const std::vector<Path> images = single_images(item_, opened_);
  if (!former.ends || images.empty()) return true;
  for (const Path& image : images) {
    if (settings_.stop.stop_requested()) return fail(Code::superseded, "interrupted");
    if (const auto crc = crc_of_image(image); !crc || former.ends->has_end(*crc)) return true;
  }
  return false;
}

// Parts of a series may have been stored apart, and one that was removed must not return inside another.
Result<> Filing::check_revives_nothing(const ScanInfo& heir) {
  const auto refusal = [&](const std::string& name) {
    return formats::refuse(item_.path,
                           "may have images of {}, which was removed, so it does not replace {}; take them "
                           "out, or use ingest --replace",
                           dump(name), dump(heir.name));
  };
  const auto own = heir.attributes.find(catalog::kImportId);
  const auto find_other = [&](const std::string& id) {
    return find_former(own != heir.attributes.end() && own->second == id ? "" : id);
  };
  if (const std::optional<Former> first = MT_TRY(find_other(ids_.own))) {
    const bool known = first->ends ? MT_TRY(has_an_end_of(*first)) : MT_TRY(resembles(*first));
    if (known || (!first->likeness && !ids_.shared)) return refusal(first->name);
  }
  for (const std::string& id : MT_TRY(plane_ids(&heir))) {
    if (const std::optional<Former> part = MT_TRY(find_other(id))) return refusal(part->name);
  }
  return {};
}

// A folder of pictures has another id once it has gained or lost slices, but those of a removed scan must not
// return.
Result<> Filing::check_has_no_former_slices(const std::string& new_name) {
  for (const std::string& sign : ids_.signs) {
    Json request = catalog::FindFormerName(sign).to_fields();
    request["traces"] = true;
    const Json reply = MT_TRY(cluster_.directory.call(catalog::FindFormerName::kMethod, request));
    using Words = std::map<std::string, std::uint64_t>;
    for (const auto& [name, word] : MT_TRY(decode<Words>(reply.value("traces", Json::object())))) {
      const auto lives_on = [&name = name](const Kin& kin) { return kin.scan.name == name; };
      if (!catalog::describes_slice(word, digest_of(sign)) || std::ranges::any_of(kin_, lives_on) ||
          !MT_TRY(has_slices_of(name, catalog::Likeness(word), sign)))
        continue;
      const catalog::NameState state = MT_TRY(cluster_.directory.call(catalog::GetNameState(name)));
      if (state.renamed) continue;
      return formats::refuse(item_.path,
                             "has slices that {} had before it was removed or replaced; take it out, or "
                             "store it with ingest{}",
                             dump(name),
                             kin_.empty() || !replaces(kin_[0]) ? " --name " + dump(new_name) : " --replace");
    }
  }
  return {};
}

// Both have the slice with that sign. Blank slices say nothing of whose they are.
Result<bool> Filing::has_slices_of(const std::string& former, catalog::Likeness likeness,
                                   const std::string& sign) {
  // A likeness has no room for a great depth. Then, and for a part of the scan, the one slice must do.
  const std::size_t depth = likeness.depth() > 0 ? likeness.depth() : catalog::Likeness::most_depth() + 1;
  const std::optional<ScanInfo> heir = MT_TRY(find_scan(former));
  const bool telling = std::ranges::count(ids_.telling, sign) > 0;
  if (planes_in(candidate_.volume) < depth) return !heir && telling;
  if (heir && planes_in(heir->volume) > likeness.depth() &&
      std::ranges::count(ids_.signs, Provenance::of(*heir).sign) > 0)
    return false;  // That scan has only grown.
  if (likeness.depth() == 0) return true;
  if (planes_in(candidate_.volume) == depth) return false;
  MT_TRY(read());
  return has_varied_run(candidate_, likeness);
}

// The tag by which the catalog remembers them once the scan has gone.
Attributes Filing::end_images() const {
  const std::vector<Path> images = single_images(item_, opened_);
  if (!candidate_.is_dicom() || images.empty()) return {};
  const std::optional<std::uint32_t> first = crc_of_image(images.front());
  const std::optional<std::uint32_t> last = crc_of_image(images.back());
  if (!first || !last) return {};
  return {{catalog::kImportEnds, fmt::format("{:08x}{:08x}", *first, *last)}};
}

Result<std::optional<std::string>> Filing::former_name(const std::string& id) {
  const std::optional<Former> former = MT_TRY(find_former(id));
  return former && !former->maybe_twin ? std::optional(former->name) : std::nullopt;
}

Result<std::optional<std::string>> Filing::former_name() {
  if (std::optional<std::string> name = MT_TRY(former_name(ids_.own))) return name;
  for (const std::string& id : ids_.earlier) {
    const std::optional<Former> former = MT_TRY(find_former(id));
    if (!former) continue;
    if (!MT_TRY(is_anothers(*former))) return former->name;
    if (!former->other_patient || !MT_TRY(may_share_images(*former))) continue;
    return formats::refuse(item_.path,
                           "has the UIDs of {}, which was removed, and may have its images under another "
                           "Patient ID; if it is another series, store it with ingest",
                           dump(former->name));
  }
  return std::nullopt;
}

}  // namespace microtome::import
