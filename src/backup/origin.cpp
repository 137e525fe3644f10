#include "backup/origin.h"

namespace microtome::backup {
namespace {

Result<std::string> ask(const Job& job, const char* method, const Json& fields, const char* answer) {
  return decode<std::string>(MT_TRY(job.directory.call(method, fields))[answer]);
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
  return job.folder.write(origin);
}

Result<> restore_origin(const Job& job) {
  const std::string key = MT_TRY(job.folder.origin()).pseudonym_key;
  if (key.empty() || MT_TRY(ask(job, "cluster.pseudonym_key", {{"key", key}}, "key")) == key) return {};
  return fail(Code::conflict, "this cluster has already made pseudonyms with a key of its own");
}

}  // namespace microtome::backup
