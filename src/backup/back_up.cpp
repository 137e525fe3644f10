#include "backup/copy.h"
#include "backup/marks.h"
#include "backup/origin.h"
#include "backup/tidy.h"

namespace microtome::backup {
namespace {

using Kind = Outcome::Kind;

constexpr int kMostAttempts = 5;  // At a scan that keeps being replaced or renamed.

// A damaged record is made anew only on request, since it may have described the only sound copy.
Result<Record> record_for(const Path& home, const BackupOptions& options, const ScanInfo& scan) {
  if (options.verify) MT_TRY(uncache(record_in(home)));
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

// One backup, in passes over listings of the cluster.
class Run {
 public:
  Run(const Job& job, const BackupOptions& options) : job_(job), options_(options) {
    job_.report = [this, &job](const Outcome& outcome) {
      if (outcome.kind != Kind::failed) known_.saved[outcome.name] = outcome.version;
      job.report(outcome);
    };
  }

  Result<> run() {
    known_.listed = MT_TRY(job_.list(&marked_));
    Result<> origin = save_origin(job_, known_.listed);
    if (options_.prune) {  // The new copies may need the room.
      MT_TRY(survey());
      std::ignore = MT_TRY(tidy(job_.folder, known_, true));
    }
    MT_TRY(save_all());
    for (const Outcome& outcome : MT_TRY(tidy(job_.folder, known_, options_.prune))) {
      if (outcome.kind == Kind::failed) {
        job_.report(outcome);
      } else {
        job_.warn(fmt::format("{}: {}", dump(outcome.name), outcome.reason));
      }
    }
    if (options_.verify) MT_TRY(verify_the_rest());
    // A scan that has been copied since may have made the key, and pruning may have made room.
    origin = origin ? save_key(job_) : save_origin(job_, known_.listed);
    if (!origin)
      job_.report({job_.folder.origin_file().filename(), Kind::failed, 0, origin.error().message,
                   origin.error().code});
    return {};
  }

 private:
  Result<> survey() {
    known_.states = MT_TRY(ask_states(job_, known_.listed));
    known_.listed = MT_TRY(job_.list(&marked_));
    return {};
  }

  // The second pass takes the names that have come during the first. A scan that left its name before it was
  // copied may have another by then, so a further pass looks for its voxels under every name.
  Result<> save_all() {
    Scans wanted = known_.listed;
    for (int pass = 1; pass <= kMostAttempts; ++pass) {
      MT_TRY(save_each(wanted));
      std::set<std::string> missed;
      std::set<std::string> vacated;
      for (const auto& [name, scan] : wanted) {
        if (!known_.saved.contains(name) || is_saved(scan)) continue;
        missed.insert(voxels_of(scan));
        if (known_.saved.at(name) == 0) vacated.insert(known_.listed.extract(name).key());
      }
      if (pass > 1 && missed.empty()) return {};
      const Scans before = known_.listed;
      MT_TRY(survey());
      wanted.clear();
      for (const auto& [name, scan] : known_.listed) {
        if ((pass == 1 && !before.contains(name)) || vacated.contains(name) ||
            (missed.contains(voxels_of(scan)) && !is_saved(scan)))
          wanted.emplace(name, scan);
      }
    }
    return fail(Code::overloaded, "a scan was renamed or replaced faster than it could be copied; try again");
  }

  Result<> save_each(const Scans& scans) {
    if (options_.prune && !scans.empty()) {
      for (const Path& copy : MT_TRY(spare_copies(job_.folder, known_.listed)))
        relied_on_.insert({copy.parent_path().string(), voxels_of_copy(copy)});
    }
    std::vector<Job::Task> tasks;
    for (const auto& [name, scan] : scans) {
      known_.saved.erase(name);
      tasks.push_back({name, bytes_in(scan), std::bind_front(&Run::save_current, this, std::cref(scan))});
    }
    return job_.run(std::move(tasks));
  }

  // The cluster cannot replace the copies of scans that it lacks, so those matter most.
  Result<> verify_the_rest() {
    for (const Path& home : MT_TRY(job_.folder.homes())) {
      MT_TRY(uncache(record_in(home)));
      const Result<Record> record = Folder::read(home);
      if (!record) continue;  // `tidy` has reported it.
      if (record->scan) MT_TRY(verify(*record->scan, !record->removed));
      for (const ScanInfo& scan : record->displaced) MT_TRY(verify(scan, false));
    }
    return {};
  }

  // A copy that is not `in_force` may have been deleted by hand.
  Result<> verify(const ScanInfo& scan, bool in_force) {
    const Path copy = job_.folder.copy_of(scan);
    const auto listed = known_.listed.find(scan.name);
    if (known_.checked.contains(copy) ||
        (listed != known_.listed.end() && job_.folder.copy_of(listed->second) == copy))
      return {};
    if (std::error_code error; !in_force && !exists(copy, error) && !error) return {};
    Result<> sound = check_copy(job_, scan, copy);
    if (sound) sound = check_marks(copy);
    MT_TRY(job_.check_stop());
    if (sound) return {};
    job_.report({scan.name, Kind::failed, 0,
                 fmt::format("{}, and the cluster does not have that version; take it from another backup, "
                             "or delete {} to give it up",
                             sound.error().message, (in_force ? copy.parent_path() : copy).string()),
                 sound.error().code});
    return {};
  }

  Result<Outcome> save_current(ScanInfo scan, const Job& job) {
    for (int attempt = 1;; ++attempt) {
      Result<Outcome> saved = save(job, scan);
      if (saved || attempt == kMostAttempts) return saved;
      const Result<ScanInfo> now = job.client.open(scan.name);
      if (!now && now.error().code == Code::not_found)
        return Outcome{scan.name, Kind::skipped, 0, "it was removed during the backup"};
      if (!now || now->version == scan.version) return saved;
      scan = *now;
    }
  }

  // Brings the record and its copy up to `scan`. An earlier copy stays in force until the new one is checked.
  Result<Outcome> save(const Job& job, const ScanInfo& scan) {
    const Path home = job.folder.home_of(scan.name);
    const Path copy = job.folder.copy_of(scan);
    Record record = MT_TRY(record_for(home, options_, scan));
    record.last_version = std::max(record.last_version, scan.version);
    record.ended.erase(copy.filename());
    const Record next = MT_TRY(succeeded(record, scan));
    record.reused = record.removed;
    MT_TRY(job.folder.write(record));

    const bool in_force = record.scan && job.folder.copy_of(*record.scan) == copy;
    const bool trusted = in_force && !record.suspect && !options_.verify &&
                         !relied_on_.contains(home.string()) && !relied_on_.contains(voxels_of(scan));
    Result<> held = fail(Code::not_found, "");
    if (std::error_code ignored; exists(copy / ".zattrs", ignored))
      held = trusted ? Result<>() : check_copy(job, scan, copy);
    if (!held && held.error().code != Code::not_found && held.error().code != Code::damaged)
      return std::unexpected(held.error());
    if (in_force) record.suspect = !held;
    MT_TRY(job.folder.write(record));

    MT_TRY(delete_copies(home, [&](const Path& other) {
      return !is_finished(other) && (held || !other.native().starts_with(copy.native()));
    }));
    if (!held) MT_TRY(make_copy(job, scan, copy));
    const Path earlier = record.scan ? job.folder.copy_of(*record.scan) : copy;
    if (marked_.contains(scan.name) || has_marks(copy) || has_marks(earlier))
      MT_TRY(save_marks(job, scan, earlier, options_.verify));
    MT_TRY(job.folder.write(next));
    if (const std::scoped_lock lock(mutex_); !held || !trusted) known_.checked.insert(copy);
    if (held) return Outcome{scan.name, Kind::skipped, scan.version};
    return Outcome{scan.name, Kind::copied, scan.version, held.error().message};
  }

  // The record once `scan` is copied.
  [[nodiscard]] Result<Record> succeeded(Record record, const ScanInfo& scan) const {
    const Path copy = job_.folder.copy_of(scan);
    const bool displaces =
        record.scan && !record.removed &&
        (job_.folder.copy_of(*record.scan) != copy || scan_digest(*record.scan) != scan_digest(scan));
    const bool retagged = is_retagged(record, scan);
    const bool known = record.origin_ms != 0;
    if (displaces || retagged || !record.edits.empty() || !known || !record.scan || record.removed ||
        !same_ingest(*record.scan, scan)) {
      const catalog::NameState state = MT_TRY(job_.directory.call(catalog::GetNameState(scan.name)));
      if (retagged) MT_TRY(check_not_behind(record, &scan, state));
      // A new name has no home to list.
      follow_history(record, state, known ? MT_TRY(copies_in(copy.parent_path())) : std::vector<Path>());
      if (displaces) MT_TRY(displace(record, scan, state));
      record.edits = state.history.edits;
      record.version_floor = std::max(record.version_floor, state.history.version_floor);
    }
    record.foreign.erase(copy.filename());
    record.scan = scan;
    record.removed = record.reused = record.suspect = false;
    return record;
  }

  // Keeps the description that `scan` displaces, if that may be needed.
  Result<> displace(Record& record, const ScanInfo& scan, const catalog::NameState& state) const {
    const ScanInfo& old = *record.scan;
    const std::string file = job_.folder.copy_of(old).filename();
    MT_TRY(check_not_behind(record, &scan, state));
    if (!had(state, old.version)) record.foreign.insert(file);
    if (may_be_renamed(state, old.version)) {
      const auto heir =
          std::ranges::find_if(known_.listed, [&](const auto& one) { return same_ingest(one.second, old); });
      if (heir != known_.listed.end() && heir->first != scan.name)
        MT_TRY(check_tags_went_along(record, heir->second, state));
      if (heir == known_.listed.end() || heir->first != scan.name)
        record.renamed[file] = heir == known_.listed.end() ? "" : heir->first;
    }
    if (record.foreign.contains(file) || record.renamed.contains(file)) record.displaced.push_back(old);
    return {};
  }

  [[nodiscard]] std::string voxels_of(const ScanInfo& scan) const {
    return voxels_of_copy(job_.folder.copy_of(scan));
  }
  [[nodiscard]] bool is_saved(const ScanInfo& scan) const { return known_.is_saved(scan); }

  Job job_;
  const BackupOptions& options_;
  Evidence known_;
  std::set<std::string> marked_;     // The names that were listed with marks.
  std::mutex mutex_;                 // Guards `known_.checked`.
  std::set<std::string> relied_on_;  // The homes and the voxels of the copies that may be pruned.
};

}  // namespace

Result<> back_up(const Job& job, const BackupOptions& options) {
  MT_TRY(claim_folder(job, options.adopt));
  if (!job.folder.is_private())
    job.warn(
        "other users may be able to list the scans' names, since the folder's mode cannot be set to 700");
  return Run(job, options).run();
}

}  // namespace microtome::backup
