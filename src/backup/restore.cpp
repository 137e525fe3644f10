#include "backup/copy.h"
#include "backup/history.h"
#include "backup/marks.h"
#include "backup/origin.h"
#include "client/voxel_summary.h"

namespace microtome::backup {
namespace {

using Kind = Outcome::Kind;

// Stores the voxels of `copy` with the name and description of `described`. Nothing is committed unless they
// pass the checksum, and `replaces` is still the current version.
Result<Outcome> ingest(const Job& job, const Path& copy, const ScanInfo& described, std::uint64_t replaces,
                       std::string reason, bool mends = false) {
  const auto source = MT_TRY(open_copy(job, described.volume, copy));
  IngestOptions options{job.transfer};
  options.background = true;
  options.replace = replaces != 0;
  options.only_replace_version = replaces;
  options.copy_of = described;
  options.metadata = Metadata::drop;
  options.tags = described.attributes;
  // What is tagged or protected while a scan is mended must stay so.
  if (mends) options.tags_from = described.attributes;
  options.protect = described.is_protected;
  const ScanInfo stored = MT_TRY(job.client.ingest(described.name, *source, options));
  return Outcome{stored.name, Kind::copied, stored.version, std::move(reason)};
}

std::unexpected<Error> no_copy() { return fail(Code::not_found, "the backup holds no copy of it"); }

// A copy of the name's last version keeps its number. Any other gets the next.
Result<Outcome> restore_absent(const Job& job, const Record& record, const Path& copy, bool named) {
  const bool last = !record.removed && record.scan && record.scan->version == record.last_version;
  const std::uint64_t before = record.last_version - (last ? 1 : 0);
  const catalog::NameState state = MT_TRY(job.directory.call(catalog::GetNameState(record.name)));
  if (state.version < before)
    MT_TRY(job.directory.call("scan.reserve", {{"name", record.name}, {"up_to", before}}));
  if (!named && record.removed && !record.reused) return Outcome{record.name};
  if (!named) MT_TRY(check_not_behind(record, nullptr, state));
  if (!named &&
      state.removed_version >= (record.scan && !record.removed ? record.scan->version : record.last_version))
    return Outcome{record.name, Kind::skipped, 0,
                   "it was removed or renamed after the backup; name it to restore it"};
  if (!record.scan) return no_copy();
  if (!named && record.removed) {
    return fail(Code::not_found,
                "the backup holds no copy of version {}, and version {} was removed; name it to restore that",
                record.last_version, record.scan->version);
  }
  const std::string older = fmt::format("these are the voxels of version {}, and the last was {}",
                                        record.scan->version, record.last_version);
  return ingest(job, copy, *record.scan, 0, record.scan->version < record.last_version ? older : "");
}

Result<Outcome> restore_present(const Job& job, const RestoreOptions& options, const Record& record,
                                const Path& copy, const ScanInfo& current) {
  if (!options.replace && !options.damaged.contains(current.name)) {
    const bool differs = record.scan && !client::same_voxels(*record.scan, current);
    return Outcome{current.name, Kind::skipped, current.version,
                   differs ? "the cluster has other voxels, and they are not damaged" : ""};
  }
  if (!record.scan) return no_copy();
  if (options.replace) return ingest(job, copy, *record.scan, current.version, "");
  if (client::same_voxels(*record.scan, current))
    return fail(Code::damaged, "the copy {} is missing", copy.string());
  return fail(
      Code::conflict,
      "version {} is damaged, and the backup has the other voxels of version {}; to go back to those, "
      "name it and add --replace",
      current.version, record.scan->version);
}

// The finished copies, by voxels_of_copy.
using Copies = std::multimap<std::string, Path>;

Result<Copies> find_copies(const Folder& folder) {
  Copies copies;
  for (const Path& copy : MT_TRY(folder.copies())) copies.emplace(voxels_of_copy(copy), copy);
  return copies;
}

// The scan may have been renamed, undeleted or corrected since the backup. So any copy of its voxels will do,
// and it keeps the cluster's description. Returns nothing if there is no such copy.
std::optional<Result<Outcome>> mend(const Job& job, const Copies& copies, const ScanInfo& current) {
  std::optional<Result<Outcome>> mended;
  for (auto [copy, end] = copies.equal_range(voxels_of_copy(job.folder.copy_of(current))); copy != end;
       ++copy) {
    mended = ingest(job, copy->second, current, current.version, "it was damaged", true);
    if (*mended || mended->error().code != Code::damaged) break;
  }
  return mended;
}

// What the folder has for one name.
struct Saved {
  std::string name;  // That of its home, if only a record that cannot be read has it.
  Result<Record> record;
  Path copy{};
};

Saved read_saved(const Folder& folder, const Path& home, std::string name) {
  Saved saved{std::move(name), Folder::read(home)};
  if (saved.record) saved.name = saved.record->name;
  if (saved.record && saved.record->scan) saved.copy = folder.copy_of(*saved.record->scan);
  return saved;
}

bool is_vacant(const Saved& saved) {
  return saved.record ? !saved.record->scan || saved.record->removed
                      : saved.record.error().code == Code::not_found;
}

// Whether this cluster had the scan and saw it leave its name, and so either has it still or has ended it.
// Its history stops showing a rename once the scan has come back.
Result<bool> saw_it_leave(const Job& job, const Record& record, const ScanInfo& scan,
                          const catalog::NameState& state) {
  if (!had(state, scan.version) || is_another_history(record, state)) return false;
  if (may_be_renamed(state, scan.version)) return true;
  // An earlier release wrote the record, so the cluster may have been founded again since.
  if (record.origin_ms == 0 && state.history.origin_ms != 0) return false;
  return had(state, record.last_version) && !record.foreign.contains(job.folder.copy_of(scan).filename()) &&
         MT_TRY(is_of_this_cluster(job));
}

// A scan whose old name has gone to another scan, and that no backup has saved under its new name, is
// restored under that. If it is unknown or taken, the scan's old name and number make one.
Result<> add_renamed(const Job& job, std::map<Path, Saved>& homes, bool named) {
  std::vector<std::tuple<ScanInfo, std::string, Record>> strays;
  for (const auto& [home, saved] : homes) {
    if (!saved.record) continue;
    for (const ScanInfo& scan : saved.record->displaced) {
      const auto found = saved.record->renamed.find(job.folder.copy_of(scan).filename());
      if (found != saved.record->renamed.end()) strays.emplace_back(scan, found->second, *saved.record);
    }
  }
  for (auto& [scan, name, record] : strays) {
    const auto has_it = [&](const auto& one) {
      return one.second.record && one.second.record->scan && same_ingest(*one.second.record->scan, scan);
    };
    if (std::ranges::any_of(homes, has_it)) continue;
    const auto state = job.directory.call(catalog::GetNameState(scan.name));
    if (!state && state.error().code == Code::denied) continue;
    if (!named && MT_TRY(saw_it_leave(job, record, scan, MT_TRY(state)))) continue;
    const Path copy = job.folder.copy_of(scan);
    const auto taken = homes.find(job.folder.home_of(name));
    if (name.empty() || (taken != homes.end() && !is_vacant(taken->second))) {
      name = fmt::format("{}.v{}", scan.name, scan.version);
      if (!check_scan_name(name))
        name = fmt::format("{}.v{}", copy.parent_path().filename().string(), scan.version);
    }
    scan.name = name;
    Saved& saved = homes.try_emplace(job.folder.home_of(name), name, Record{name}).first->second;
    if (!is_vacant(saved))
      return fail(Code::conflict, "the renamed scan in {} has no free name", copy.string());
    const std::uint64_t last = std::max(scan.version, saved.record ? saved.record->last_version : 0);
    saved = {name, Record{name, last, false, scan}, copy};
  }
  return {};
}

// By their homes, the names that a restore is for.
Result<std::map<Path, Saved>> find_saved(const Job& job, const RestoreOptions& options) {
  std::map<Path, Saved> homes;
  const bool named = !options.names.empty();
  for (const std::string& name : named ? options.names : options.damaged)
    homes.emplace(job.folder.home_of(name), read_saved(job.folder, job.folder.home_of(name), name));
  if (named && std::ranges::none_of(homes, [](const auto& one) { return one.second.copy.empty(); }))
    return homes;
  for (const Path& home : MT_TRY(job.folder.homes())) {
    if (!homes.contains(home)) homes.emplace(home, read_saved(job.folder, home, home.filename()));
  }
  MT_TRY(add_renamed(job, homes, named));
  if (named) std::erase_if(homes, [&](const auto& one) { return !options.names.contains(one.second.name); });
  return homes;
}

Result<Outcome> restore_voxels(const RestoreOptions& options, const Copies& copies, const Saved& saved,
                               const ScanInfo* current, const Job& job) {
  const Result<Record>& record = saved.record;
  if (current != nullptr && !options.replace) {
    if (record && record->scan &&
        (scan_digest(*record->scan) != scan_digest(*current) || is_retagged(*record, *current)))
      MT_TRY(
          check_not_behind(*record, current, MT_TRY(job.directory.call(catalog::GetNameState(saved.name)))));
    if (options.unreachable.contains(saved.name)) {
      return fail(Code::unavailable,
                  "parts of it are out of reach, and may be damaged; start or forget the nodes that "
                  "`microtome status` names");
    }
    if (auto mended = options.damaged.contains(saved.name) ? mend(job, copies, *current) : std::nullopt)
      return *std::move(mended);
  }
  if (!record) return record.error().code == Code::not_found ? no_copy() : std::unexpected(record.error());
  if (current != nullptr) return restore_present(job, options, *record, saved.copy, *current);
  Result<Outcome> restored = restore_absent(job, *record, saved.copy, !options.names.empty());
  if (restored || restored.error().code != Code::conflict) return restored;
  // The name may have been taken since the listing, as by the last commit of a restore that was killed.
  const Result<ScanInfo> now = job.client.open(record->name);
  return now ? restore_present(job, options, *record, saved.copy, *now) : restored;
}

Result<Outcome> restore_name(const RestoreOptions& options, const Copies& copies, const Saved& saved,
                             const ScanInfo* current, const Job& job) {
  Outcome outcome = MT_TRY(restore_voxels(options, copies, saved, current, job));
  if (outcome.version == 0 || saved.copy.empty()) return outcome;
  if (saved.record->removed && options.names.empty() && outcome.kind != Kind::copied) return outcome;
  const bool stored = outcome.kind == Kind::copied && (current == nullptr || options.replace);
  const auto marks = restore_marks(job, saved.record->scan.value(), saved.copy, saved.name, stored);
  if (!marks) return fail(marks.error().code, "its marks were not restored: {}", marks.error().message);
  if (*marks == 0 || outcome.kind == Kind::copied) return outcome;
  return Outcome{saved.name, Kind::copied, outcome.version, fmt::format("it lacked {} of its marks", *marks)};
}

}  // namespace

Result<> restore(const Job& job, const RestoreOptions& options) {
  if (const Result<> told = restore_revocations(job); !told)
    job.warn("if the cluster was founded again, revoked tokens may work: " + told.error().message);
  if (const Result<> told = options.names.empty() ? restore_groups(job) : Result<>(); !told)
    job.warn("the groups were not restored: " + told.error().message);
  // The scans matter more than the key, so a key that cannot be restored stops nothing.
  if (const Result<> keyed = restore_origin(job); !keyed)
    job.warn("patients' new scans may not get the pseudonyms of their restored ones: " +
             keyed.error().message);
  if (const Result<> told = options.names.empty() ? restore_former_imports(job) : Result<>(); !told)
    job.warn("an import may store removed scans again: " + told.error().message);
  const Scans present = MT_TRY(job.list());
  const std::map<Path, Saved> homes = MT_TRY(find_saved(job, options));
  const Copies copies = options.damaged.empty() ? Copies() : MT_TRY(find_copies(job.folder));
  std::vector<Job::Task> tasks;
  bool pseudonyms = false;
  for (const auto& [home, saved] : homes) {
    const ScanInfo* current = present.contains(saved.name) ? &present.at(saved.name) : nullptr;
    const ScanInfo* moved = saved.copy.empty() ? nullptr : &*saved.record->scan;
    pseudonyms |= moved != nullptr && moved->attributes.contains("pseudonym");
    if (current != nullptr && !options.replace && options.damaged.contains(saved.name)) moved = current;
    tasks.push_back(
        {saved.name, moved == nullptr ? 0 : bytes_in(*moved),
         std::bind_front(restore_name, std::cref(options), std::cref(copies), std::cref(saved), current)});
  }
  if (const auto origin = job.folder.origin(); pseudonyms && origin && origin->pseudonym_key.empty())
    job.warn("the backup lacks the key of patients' pseudonyms, so their new scans may get other ones");
  return job.run(std::move(tasks));
}

}  // namespace microtome::backup
