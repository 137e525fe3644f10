#include "backup/copy.h"
#include "backup/origin.h"
#include "catalog/edits.h"
#include "client/voxel_summary.h"

namespace microtome::backup {
namespace {

using Kind = Outcome::Kind;

// Stores the voxels of `copy` with the name and description of `described`. Nothing is committed unless they
// pass the checksum, and `replaces` is still the current version.
Result<Outcome> ingest(const Job& job, const Path& copy, const ScanInfo& described, std::uint64_t replaces,
                       std::string reason) {
  const auto source = MT_TRY(open_copy(job, described.volume, copy));
  IngestOptions options{job.transfer};
  options.background = true;
  options.replace = replaces != 0;
  options.only_replace_version = replaces;
  options.copy_of = described;
  options.metadata = Metadata::drop;
  options.tags = described.attributes;
  options.protect = described.is_protected;
  const ScanInfo stored = MT_TRY(job.client.ingest(described.name, *source, options));
  return Outcome{stored.name, Kind::copied, stored.version, std::move(reason)};
}

std::unexpected<Error> no_copy() { return fail(Code::not_found, "the backup holds no copy of it"); }

// A copy of the name's last version keeps its number. Any other gets the next.
Result<Outcome> restore_absent(const Job& job, const Record& record, bool named) {
  const bool last = !record.removed && record.scan && record.scan->version == record.last_version;
  const std::uint64_t before = record.last_version - (last ? 1 : 0);
  const catalog::NameState state = MT_TRY(job.directory.call(catalog::GetNameState(record.name)));
  if (state.version < before)
    MT_TRY(job.directory.call("scan.reserve", {{"name", record.name}, {"up_to", before}}));
  if (!named && record.removed) return Outcome{record.name};
  if (!named && state.removed_version >= record.last_version)
    return Outcome{record.name, Kind::skipped, 0,
                   "it was removed or renamed after the backup; name it to restore it"};
  if (!record.scan) return no_copy();
  const std::string older = fmt::format("these are the voxels of version {}, and the last was {}",
                                        record.scan->version, record.last_version);
  return ingest(job, job.folder.copy_of(*record.scan), *record.scan, 0,
                record.scan->version < record.last_version ? older : "");
}

Result<Outcome> restore_present(const Job& job, const RestoreOptions& options, const Record& record,
                                const ScanInfo& current) {
  if (!options.replace && !options.damaged.contains(current.name)) {
    const bool same = record.scan && client::same_voxels(*record.scan, current);
    return Outcome{current.name, Kind::skipped, current.version,
                   same ? "" : "the cluster has other voxels, and they are not damaged"};
  }
  if (!record.scan) return no_copy();
  if (options.replace)
    return ingest(job, job.folder.copy_of(*record.scan), *record.scan, current.version, "");
  if (client::same_voxels(*record.scan, current))
    return fail(Code::damaged, "the copy {} is missing", job.folder.copy_of(*record.scan).string());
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
  for (const Path& home : MT_TRY(folder.homes())) {
    // An unreadable home fails only its own name.
    for (const Path& copy : copies_in(home).value_or(std::vector<Path>())) {
      if (copy.extension() == ".zarr") copies.emplace(voxels_of_copy(copy), copy);
    }
  }
  return copies;
}

// The scan may have been renamed, undeleted or corrected since the backup. So any copy of its voxels will do,
// and it keeps the cluster's description. Returns nothing if there is no such copy.
std::optional<Result<Outcome>> mend(const Job& job, const Copies& copies, const ScanInfo& current) {
  std::optional<Result<Outcome>> mended;
  for (auto [copy, end] = copies.equal_range(voxels_of_copy(job.folder.copy_of(current))); copy != end;
       ++copy) {
    mended = ingest(job, copy->second, current, current.version, "it was damaged");
    if (*mended || mended->error().code != Code::damaged) break;
  }
  return mended;
}

}  // namespace

Result<> restore(const Job& job, const RestoreOptions& options) {
  // The scans matter more than the key, so a key that cannot be restored stops nothing.
  if (const Result<> keyed = restore_origin(job); !keyed)
    job.warn("patients' new scans may not get the pseudonyms of their restored ones: " +
             keyed.error().message);
  if (const Result<> told = options.names.empty() ? restore_former_imports(job) : Result<>(); !told)
    job.warn("an import may store removed scans again: " + told.error().message);
  const auto present = MT_TRY(job.list());
  // Each home, with its name if that is known without its record.
  std::map<Path, std::string> homes;
  for (const std::string& name : options.names.empty() ? options.damaged : options.names)
    homes[job.folder.home_of(name)] = name;
  if (options.names.empty()) {
    for (const Path& home : MT_TRY(job.folder.homes())) homes.try_emplace(home, home.filename());
  }
  const Copies copies = options.damaged.empty() ? Copies() : MT_TRY(find_copies(job.folder));
  std::vector<Job::Task> tasks;
  for (const auto& [home, known_name] : homes) {
    const Result<Record> record = Folder::read(home);
    const std::string& name = record ? record->name : known_name;
    const ScanInfo* current = present.contains(name) ? &present.at(name) : nullptr;
    const bool mends = current != nullptr && !options.replace && options.damaged.contains(name);
    const auto run = [record, current, mends, &copies, &options](const Job& share) -> Result<Outcome> {
      if (auto mended = mends ? mend(share, copies, *current) : std::nullopt) return *std::move(mended);
      if (!record)
        return record.error().code == Code::not_found ? no_copy() : std::unexpected(record.error());
      if (current != nullptr) return restore_present(share, options, *record, *current);
      Result<Outcome> restored = restore_absent(share, *record, !options.names.empty());
      if (restored || restored.error().code != Code::conflict) return restored;
      // The name may have been taken since the listing, as by the last commit of a restore that was killed.
      const Result<ScanInfo> now = share.client.open(record->name);
      return now ? restore_present(share, options, *record, *now) : restored;
    };
    const std::uint64_t copied_bytes = record && record->scan ? bytes_in(*record->scan) : 0;
    tasks.push_back({name, mends ? bytes_in(*current) : copied_bytes, run});
  }
  (void)MT_TRY(job.run(std::move(tasks)));
  return {};
}

}  // namespace microtome::backup
