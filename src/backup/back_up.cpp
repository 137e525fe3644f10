#include <set>
#include <utility>

#include "backup/copy.h"

namespace microtome::backup {
namespace {

using Kind = Outcome::Kind;

constexpr int kMostAttempts = 5;  // At a scan that keeps being replaced.

// Brings the record and its copy up to `scan`. An earlier copy stays in force until the new one is checked.
Result<Outcome> save(const Job& job, const BackupOptions& options, const ScanInfo& scan) {
  const Path home = job.folder.home_of(scan.name);
  const Path copy = job.folder.copy_of(scan);
  Record record = Folder::read(home).value_or(Record{scan.name});
  if (record.name != scan.name) return fail(Code::conflict, "{} belongs to another name", home.string());
  record.last_version = std::max(record.last_version, scan.version);
  record.removed = false;
  MT_TRY(job.folder.write(record));

  std::error_code ignored;
  Result<> held = fail(Code::not_found, "");
  if (exists(copy / ".zattrs", ignored)) {
    const bool checked = record.scan && job.folder.copy_of(*record.scan) == copy;
    held = checked && !options.verify ? Result<>() : check_copy(job, scan, copy);
  }
  const bool begun = !held && held.error().code == Code::not_found;
  const auto abandoned = [&](const Path& other) {
    return other.extension() != ".zarr" && !(begun && other.stem() == copy.filename());
  };
  MT_TRY(delete_copies(home, abandoned));
  if (!held) MT_TRY(make_copy(job, scan, copy));
  record.scan = scan;
  MT_TRY(job.folder.write(record));
  if (options.prune) MT_TRY(delete_copies(home, [&](const Path& other) { return other != copy; }));
  if (held) return Outcome{scan.name, Kind::skipped, scan.version};
  return Outcome{scan.name, Kind::copied, scan.version, held.error().message};
}

Result<Outcome> save_current(const Job& job, const BackupOptions& options, ScanInfo scan) {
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

// A name that is merely absent, as from a new cluster or one that the token may not see, is left as it is.
Result<> note_removal(const Job& job, const BackupOptions& options, Record record) {
  const auto hints = job.directory.hints({record.name});
  if (!hints && hints.error().code == Code::denied) return {};
  const client::ScanHint hint = MT_TRY(hints).front();
  if (!hint.removed || hint.version < record.last_version) return {};
  record.removed = true;
  record.last_version = hint.version;
  if (options.prune) record.scan.reset();
  MT_TRY(job.folder.write(record));
  return delete_copies(job.folder.home_of(record.name),
                       [&](const Path& copy) { return options.prune || copy.extension() != ".zarr"; });
}

}  // namespace

Result<> back_up(const Job& job, const BackupOptions& options) {
  // The second pass takes the names that have come, or come back, since the first listing.
  std::set<std::string> present;
  for (int pass = 0; pass < 2; ++pass) {
    const std::set<std::string> tried = std::exchange(present, {});
    for (const auto& [name, scan] : MT_TRY(job.list())) {
      present.insert(name);
      if (tried.contains(name)) continue;
      const Result<Outcome> saved = save_current(job, options, scan);
      if (saved && saved->version == 0) present.erase(name);
      MT_TRY(job.settle(name, saved));
    }
  }
  for (const Path& home : MT_TRY(job.folder.homes())) {
    const Result<Record> record = Folder::read(home);
    if (!record || present.contains(record->name)) continue;
    if (const Result<> noted = note_removal(job, options, *record); !noted)
      MT_TRY(job.settle(record->name, std::unexpected(noted.error())));
  }
  return {};
}

}  // namespace microtome::backup
