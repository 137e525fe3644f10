#include "backup/origin.h"

#include "catalog/edits.h"

namespace microtome::backup {
namespace {

Result<std::string> ask(const Job& job, const char* method, const Json& fields, const char* answer) {
  return decode<std::string>(MT_TRY(job.directory.call(method, fields))[answer]);
}

// Only an admin may list former names, which can be patients'. Other tokens ask about the backup's own names.
Result<> ask_former_imports(const Job& job, FormerImports& imports) {
  for (const Path& home : MT_TRY(job.folder.homes())) {
    const Result<Record> record = Folder::read(home);
    if (!record || !record->scan || !record->scan->attributes.contains(catalog::kImportId)) continue;
    if (job.transfer.stop.stop_requested()) return fail(Code::superseded, "interrupted");
    const auto state = job.directory.call(catalog::GetNameState(record->name));
    if (!state && state.error().code == Code::denied) continue;
    if (!MT_TRY(state).former_imports.empty()) imports[record->name] = state->former_imports;
  }
  return {};
}

// Names that the token may not see keep what an earlier backup saved.
Result<> update_former_imports(const Job& job, FormerImports& imports) {
  for (std::string after;;) {
    const auto reply = job.directory.call("scan.former_imports", {{"after", after}});
    if (!reply && reply.error().code == Code::denied) return ask_former_imports(job, imports);
    Json page = MT_TRY(reply);
    const FormerImports names = MT_TRY(decode<FormerImports>(page["names"]));
    for (const auto& [name, hashes] : names) imports[name] = hashes;
    if (names.empty() || !page.value("more", false)) return {};
    after = names.rbegin()->first;
  }
}

}  // namespace

Result<> save_origin(const Job& job, bool adopt) {
  const std::string cluster_id = MT_TRY(ask(job, "cluster.identity", Json::object(), "cluster_id"));
  Result<Origin> stored = job.folder.origin();
  if (!stored && (stored.error().code == Code::not_found || (adopt && stored.error().code == Code::damaged)))
    stored = Origin{cluster_id};
  if (!stored && stored.error().code == Code::damaged)
    return fail(Code::damaged, "{}; if this is the backup of this cluster, add --adopt",
                stored.error().message);
  Origin origin = MT_TRY(stored);
  if (std::exchange(origin.cluster_id, cluster_id) != cluster_id && !adopt) {
    return fail(
        Code::conflict,
        "this is the backup of another cluster; name a new folder, or add --adopt if this cluster was "
        "restored from it and takes its place");
  }
  const auto key = ask(job, "cluster.pseudonym_key", Json::object(), "key");
  if (key || key.error().code != Code::denied) {
    if (!MT_TRY(key).empty()) origin.pseudonym_key = *key;
  } else if (origin.pseudonym_key.empty()) {
    job.warn("the backup lacks the key of patients' pseudonyms; run it once with an admin's token");
  }
  MT_TRY(update_former_imports(job, origin.former_imports));
  return job.folder.write(origin);
}

Result<> restore_origin(const Job& job) {
  const std::string key = MT_TRY(job.folder.origin()).pseudonym_key;
  if (key.empty() || MT_TRY(ask(job, "cluster.pseudonym_key", {{"key", key}}, "key")) == key) return {};
  return fail(Code::conflict, "this cluster has already made pseudonyms with a key of its own");
}

Result<> restore_former_imports(const Job& job) {
  const Origin origin = MT_TRY(job.folder.origin());
  for (const auto& [name, hashes] : origin.former_imports)
    MT_TRY(job.directory.call("scan.reserve", {{"name", name}, {"up_to", 0}, {"former_imports", hashes}}));
  return {};
}

}  // namespace microtome::backup
