// The commands `backup` and `restore`.
#include "audit/remote.h"
#include "backup/job.h"
#include "cli/admin.h"
#include "cli/long_job.h"
#include "formats/input.h"
#include "store/file_system.h"
#include "store/mounts.h"

namespace microtome::cli {
namespace {

using backup::Outcome;

struct Arguments {
  std::string dir;
  std::size_t memory_mb = 0;
  backup::BackupOptions backup;
  backup::RestoreOptions restore;
};

// Runs a job, and prints what became of each name. It fails if any name did.
Result<> run(const Arguments& arguments, const Globals& globals, const backup::Folder& folder,
             const std::string& verb, const std::string& done,
             const std::function<Result<>(const backup::Job&, Admin&)>& work) {
  const auto client = MT_TRY(globals.connect());
  Admin admin = MT_TRY(Admin::connect(globals));
  backup::Throttle throttle(admin.rpc(), MT_TRY(admin.directory().roster()));
  std::optional<LongJob> bar(verb);
  const std::array<std::string, 3> words{done, "skipped", "failed"};
  Json lists;
  for (const std::string& word : words) lists[word] = Json::array();
  std::optional<Error> first_failure;
  const auto report = [&](const Outcome& outcome) {
    const std::string& word = words.at(std::to_underlying(outcome.kind));
    lists[word].push_back({{"name", outcome.name}, {"version", outcome.version}, {"reason", outcome.reason}});
    bar->restart();
    if (outcome.kind == Outcome::Kind::failed && !first_failure)
      first_failure = {outcome.code, fmt::format("{}: {}", dump(outcome.name), outcome.reason)};
    if (globals.json || (outcome.kind == Outcome::Kind::skipped && outcome.reason.empty())) return;
    globals.print(
        {}, printable(fmt::format("{} {}{}{}{}", word, outcome.name,
                                  outcome.version > 0 ? fmt::format(" version {}", outcome.version) : "",
                                  outcome.reason.empty() ? "" : ": ", outcome.reason)));
  };
  const auto warn = [](const std::string& text) { remark("warning: {}\n", printable(text)); };
  const Result<> ended = work({*client, admin.directory(), throttle, folder,
                               bar->options(arguments.memory_mb * 1'000'000), report, warn},
                              admin);
  bar.reset();
  MT_TRY(ended);
  for (Json& list : lists) std::sort(list.begin(), list.end());
  globals.print(lists, fmt::format("{} {}, {} skipped, {} failed", lists[done].size(), done,
                                   lists["skipped"].size(), lists["failed"].size()));
  if (!first_failure) return {};
  return fail(first_failure->code, "the {} is incomplete: {}", verb, first_failure->message);
}

// It comes last, so that it has this backup's own events. The scans matter more, so it only warns.
Result<> save_trail(const Arguments& arguments, const backup::Job& job, Admin& admin) {
  const auto lacks = audit::save_trail({admin.directory(), admin.rpc()}, arguments.dir,
                                       arguments.backup.verify, job.transfer.stop);
  // A token with a prefix backs up only its own scans.
  if (!lacks && lacks.error().code != Code::denied)
    job.warn("the audit trail was not saved: " + lacks.error().message);
  for (const std::string& lack : lacks.value_or(std::vector<std::string>()))
    job.warn("the backup's audit trail: " + lack);
  return job.check_stop();
}

Result<> back_up(const Arguments& arguments, const Globals& globals) {
  MT_TRY(globals.config());  // No folder is made for a cluster that is not there.
  // An empty mount point looks like a new backup's folder.
  std::error_code ignored;  // Opening the folder reports it.
  const auto mount = store::FileSystem::real()->mount_of(std::filesystem::absolute(arguments.dir, ignored));
  if (const auto mounted = mount ? store::check_mounted(*mount) : Result<>(); !mounted)
    return fail(Code::invalid, "{}: {}", arguments.dir, mounted.error().message);
  return run(arguments, globals, MT_TRY(backup::Folder::for_writing(arguments.dir)), "backup", "copied",
             [&](const backup::Job& job, Admin& admin) -> Result<> {
               MT_TRY(backup::back_up(job, arguments.backup));
               return save_trail(arguments, job, admin);
             });
}

Result<> restore(Arguments arguments, const Globals& globals) {
  for (const std::string& name : arguments.restore.names) MT_TRY(check_scan_name(name));
  return run(arguments, globals, MT_TRY(backup::Folder::for_reading(arguments.dir)), "restore", "restored",
             [&](const backup::Job& job, Admin& admin) -> Result<> {
               Damage damage = MT_TRY(admin.damage());
               arguments.restore.damaged = std::move(damage.damaged);
               arguments.restore.unreachable = std::move(damage.unknown);
               MT_TRY(backup::restore(job, arguments.restore));
               if (!arguments.restore.names.empty()) return {};
               const Result<> restored =
                   audit::restore_trail({admin.directory(), admin.rpc()}, arguments.dir, job.transfer.stop);
               if (!restored) job.warn("the audit trail was not all restored: " + restored.error().message);
               return job.check_stop();
             });
}

std::shared_ptr<Arguments> declare_both(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  app.add_option("dir", arguments->dir, "The backup's folder")->required();
  add_memory_option(app, arguments->memory_mb);
  return arguments;
}

Action declare_backup(CLI::App& app) {
  const auto arguments = declare_both(app);
  app.add_flag("--verify", arguments->backup.verify,
               "Also read the existing copies, and replace damaged ones");
  app.add_flag("--prune", arguments->backup.prune,
               "Delete the copies of replaced versions and removed scans");
  app.add_flag("--adopt", arguments->backup.adopt,
               "Go on with the backup of the cluster that this one replaces");
  return [arguments](const Globals& globals) { return back_up(*arguments, globals); };
}

Action declare_restore(CLI::App& app) {
  const auto arguments = declare_both(app);
  CLI::Option* names =
      app.add_option("names", arguments->restore.names, "Only these scans, even if they have been removed");
  app.add_flag("--replace", arguments->restore.replace, "Restore them whatever the cluster holds now")
      ->needs(names);
  return [arguments](const Globals& globals) { return restore(*arguments, globals); };
}

const Command kBackup("backup", "Copy new and changed scans to a folder", declare_backup);
const Command kRestore("restore", "Bring back missing and damaged scans from a backup", declare_restore);

}  // namespace
}  // namespace microtome::cli
