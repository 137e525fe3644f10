#include "backup/copy.h"
#include "backup/origin.h"
#include "catalog/edits.h"
#include "catalog/withheld.h"

namespace microtome::backup {
namespace {

using Kind = Outcome::Kind;
using Scans = std::map<std::string, ScanInfo>;

constexpr int kMostAttempts = 5;  // At a scan that keeps being replaced or renamed.

// A damaged record is made anew only on request, since it may have described the only sound copy.
Result<Record> record_for(const Path& home, const BackupOptions& options, const ScanInfo& scan) {
  Result<Record> stored = Folder::read(home);
  if (stored && stored->name != scan.name)
    return fail(Code::conflict, "{} belongs to another name", home.string());
  if (stored) return stored;
  Record record{scan.name};
  if (stored.error().code == Code::not_found) return record;
  if (stored.error().code != Code::damaged) return stored;
  if (!options.verify) return fail(Code::damaged, "{}; add --verify to make it anew", stored.error().message);
  for (const Path& copy : MT_TRY(copies_in(home)))
    record.last_version = std::max(record.last_version, version_of_copy(copy));
  return record;
}

// Only a higher number replaces a version. Another copy with this number or more is from another history.
bool replaces(const ScanInfo& scan, const Path& copy) { return version_of_copy(copy) < scan.version; }

// Brings the record and its copy up to `scan`. An earlier copy stays in force until the new one is checked.
Result<Outcome> save(const Job& job, const BackupOptions& options, const ScanInfo& scan) {
  if (scan.attributes.contains(catalog::kPatientWithheld))
    return fail(Code::denied,
                "its copy would lack the patient's name and id; use a token with the grant identity");
  const Path home = job.folder.home_of(scan.name);
  const Path copy = job.folder.copy_of(scan);
  Record record = MT_TRY(record_for(home, options, scan));
  record.last_version = std::max(record.last_version, scan.version);
  record.removed = false;
  MT_TRY(job.folder.write(record));

  const auto pruned = [&](const Path& other) { return options.prune && replaces(scan, other); };
  const bool in_force = record.scan && job.folder.copy_of(*record.scan) == copy;
  const bool trusted =
      in_force && !record.suspect && !options.verify && std::ranges::none_of(MT_TRY(copies_in(home)), pruned);
  Result<> held = fail(Code::not_found, "");
  if (std::error_code ignored; exists(copy / ".zattrs", ignored))
    held = trusted ? Result<>() : check_copy(job, scan, copy);
  const bool absent = !held && held.error().code == Code::not_found;
  if (!held && !absent && held.error().code != Code::damaged) return std::unexpected(held.error());
  if (in_force) record.suspect = !held;
  MT_TRY(job.folder.write(record));

  MT_TRY(delete_copies(home, [&](const Path& other) {
    return other.extension() != ".zarr" && !(absent && other.stem() == copy.filename());
  }));
  if (!held) MT_TRY(make_copy(job, scan, copy));
  record.scan = scan;
  record.suspect = false;
  MT_TRY(job.folder.write(record));
  if (held) return Outcome{scan.name, Kind::skipped, scan.version};
  return Outcome{scan.name, Kind::copied, scan.version, held.error().message};
}

Result<Outcome> save_current(const BackupOptions& options, ScanInfo scan, const Job& job) {
  for (int attempt = 1;; ++attempt) {
    Result<Outcome> saved = save(job, options, scan);
    if (saved || attempt == kMostAttempts) return saved;
    const Result<ScanInfo> now = job.client.open(scan.name);
    if (!now && now.error().code == Code::not_found)
      return Outcome{scan.name, Kind::skipped, 0, "it was removed during the backup"};
    if (!now || now->version == scan.version) return saved;
    scan = *now;
  }
}

Result<bool> save_all(const Job& job, const BackupOptions& options, const Scans& scans) {
  std::vector<Job::Task> tasks;
  for (const auto& [name, scan] : scans)
    tasks.push_back({name, bytes_in(scan), std::bind_front(save_current, options, std::cref(scan))});
  return job.run(std::move(tasks));
}

struct Removal {
  Record record;
  catalog::NameState state;
};

// Only the catalog's record of a removal counts. A name that is merely absent, or that the token may not see,
// is left as it is.
Result<std::vector<Removal>> find_removals(const Job& job, const Scans& present) {
  std::set<Path> in_use;
  for (const auto& [name, scan] : present) in_use.insert(job.folder.home_of(name));
  std::vector<Removal> removals;
  for (const Path& home : MT_TRY(job.folder.homes())) {
    if (in_use.contains(home) || job.transfer.stop.stop_requested()) continue;
    const Result<Record> record = Folder::read(home);
    if (!record && record.error().code != Code::not_found)
      job.report({home.filename(), Kind::failed, 0, record.error().message, record.error().code});
    if (!record) continue;
    const auto state = job.directory.call(catalog::GetNameState(record->name));
    if (!state && state.error().code == Code::denied) continue;
    if (MT_TRY(state).removed_version >= record->last_version) removals.push_back({*record, *state});
  }
  return removals;
}

Result<> note_removal(const Job& job, const BackupOptions& options, Record record, std::uint64_t version) {
  record.removed = true;
  record.last_version = version;
  if (options.prune) record.scan.reset();
  MT_TRY(job.folder.write(record));
  return delete_copies(job.folder.home_of(record.name),
                       [&](const Path& copy) { return options.prune || copy.extension() != ".zarr"; });
}

// One backup, in passes over listings of the cluster.
class Run {
 public:
  Run(const Job& job, const BackupOptions& options) : job_(job), options_(options) {
    job_.report = [this, &job](const Outcome& outcome) {
      if (outcome.kind != Kind::failed) saved_[outcome.name] = outcome.version;
      job.report(outcome);
    };
  }

  // The second pass takes the names that have come during the first. A scan that left its name before it was
  // copied may have another by then, so a further pass looks for its voxels under every name.
  Result<> save() {
    Scans wanted = listed_ = MT_TRY(job_.list());
    for (int pass = 1; pass <= kMostAttempts; ++pass) {
      for (const auto& [name, scan] : wanted) saved_.erase(name);
      all_saved_ &= MT_TRY(save_all(job_, options_, wanted));
      std::set<std::string> missed;
      std::set<std::string> vacated;
      for (const auto& [name, scan] : wanted) {
        if (!saved_.contains(name) || is_saved(scan)) continue;
        missed.insert(voxels_of(scan));
        if (saved_.at(name) == 0) vacated.insert(listed_.extract(name).key());
      }
      if (pass > 1 && missed.empty()) return {};
      // The listing comes after the removals, so that it has the new name of each that was a rename.
      removals_ = MT_TRY(find_removals(job_, listed_));
      const Scans before = std::exchange(listed_, MT_TRY(job_.list()));
      wanted.clear();
      for (const auto& [name, scan] : listed_) {
        if ((pass == 1 && !before.contains(name)) || vacated.contains(name) ||
            (missed.contains(voxels_of(scan)) && !is_saved(scan)))
          wanted.emplace(name, scan);
      }
    }
    return fail(Code::overloaded, "a scan was renamed or replaced faster than it could be copied; try again");
  }

  // A scan that could not be saved may have its only copy under an earlier name or number.
  [[nodiscard]] Result<> tidy() const {
    std::set<std::string> needed;
    for (const auto& [name, scan] : listed_) {
      if (!is_saved(scan)) needed.insert(voxels_of(scan));
    }
    const auto is_needed = [&](const Path& copy) { return needed.contains(voxels_of_copy(copy)); };
    for (const auto& [name, scan] : listed_) {
      if (!options_.prune || !is_saved(scan)) continue;
      MT_TRY(delete_copies(job_.folder.home_of(name),
                           [&](const Path& copy) { return replaces(scan, copy) && !is_needed(copy); }));
    }
    for (const auto& [record, state] : removals_) {
      if (listed_.contains(record.name) || (state.renamed && !all_saved_)) continue;
      if (std::ranges::none_of(MT_TRY(copies_in(job_.folder.home_of(record.name))), is_needed))
        MT_TRY(note_removal(job_, options_, record, state.removed_version));
    }
    return {};
  }

 private:
  [[nodiscard]] std::string voxels_of(const ScanInfo& scan) const {
    return voxels_of_copy(job_.folder.copy_of(scan));
  }
  [[nodiscard]] bool is_saved(const ScanInfo& scan) const {
    return saved_.contains(scan.name) && saved_.at(scan.name) == scan.version;
  }

  Job job_;
  const BackupOptions& options_;
  std::map<std::string, std::uint64_t> saved_;  // Each name's version that has a sound copy, or 0 if it went.
  bool all_saved_ = true;
  Scans listed_;
  std::vector<Removal> removals_;
};

}  // namespace

Result<> back_up(const Job& job, const BackupOptions& options) {
  MT_TRY(save_origin(job, options.adopt));
  Run run(job, options);
  MT_TRY(run.save());
  return run.tidy();
}

}  // namespace microtome::backup
