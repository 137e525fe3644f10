#include "backup/origin.h"

#include "backup/history.h"
#include "base/checksum.h"
#include "catalog/edits.h"

namespace microtome::backup {
namespace {

Result<std::string> ask(const Job& job, const char* method, const Json& fields, const char* answer) {
  return decode<std::string>(MT_TRY(job.directory.call(method, fields))[answer]);
}

// The latest come last, since a cluster keeps only so many.
void merge(std::vector<std::uint64_t>& saved, const std::vector<std::uint64_t>& hashes) {
  std::erase_if(saved, [&](std::uint64_t hash) { return std::ranges::count(hashes, hash) > 0; });
  saved.insert(saved.end(), hashes.begin(), hashes.end());
}

// Only an admin may list former names, which can be patients'. Other tokens ask about the backup's own names.
Result<> ask_former_imports(const Job& job, FormerImports& imports) {
  for (const Path& home : MT_TRY(job.folder.homes())) {
    const Result<Record> record = Folder::read(home);
    if (!record || !record->scan || !record->scan->attributes.contains(catalog::kImportId)) continue;
    MT_TRY(job.check_stop());
    const auto state = job.directory.call(catalog::GetNameState(record->name));
    if (!state && state.error().code == Code::denied) continue;
    if (!MT_TRY(state).former_imports.empty()) merge(imports[record->name], state->former_imports);
  }
  return {};
}

// They get the other names as aliases, under which a restore keeps the hashes just as well.
Result<> ask_aliases(const Job& job, FormerImports& imports) {
  std::set<std::uint64_t> saved;
  for (const auto& [name, hashes] : imports) saved.insert(hashes.begin(), hashes.end());
  for (Json request{{"aliases", true}};;) {
    Json page = MT_TRY(job.directory.call("scan.former_imports", request));
    for (const auto& [alias, hashes] : MT_TRY(decode<FormerImports>(page["names"]))) {
      if (std::ranges::any_of(hashes, [&](std::uint64_t hash) { return !saved.contains(hash); }))
        merge(imports[alias], hashes);
    }
    if (!page.contains("place")) return {};
    request["place"] = page["place"];
  }
}

// Names that the token may not see keep what an earlier backup saved.
Result<> update_former_imports(const Job& job, FormerImports& imports) {
  for (std::string after;;) {
    const auto reply = job.directory.call("scan.former_imports", {{"after", after}});
    if (!reply && reply.error().code == Code::denied) {
      MT_TRY(ask_former_imports(job, imports));
      return ask_aliases(job, imports);
    }
    Json page = MT_TRY(reply);
    const FormerImports names = MT_TRY(decode<FormerImports>(page["names"]));
    for (const auto& [name, hashes] : names) merge(imports[name], hashes);
    if (names.empty() || !page.value("more", false)) return {};
    after = names.rbegin()->first;
  }
}

// A cluster that is founded again knows of none, so the saved ones stay.
Result<> update_revocations(const Job& job, Origin& origin) {
  const auto reply = job.directory.call("token.revocations", Json::object());
  origin.revocations.merge(
      MT_TRY(decode<decltype(origin.revocations)>(MT_TRY(reply).value("notices", Json()))));
  for (const auto& [name, group] :
       MT_TRY(decode<decltype(origin.groups)>(reply->value("groups", Json::object()))))
    origin.groups[name] = group;
  origin.session_ends.merge(
      MT_TRY(decode<decltype(origin.session_ends)>(reply->value("session_ends", Json::object()))));
  const auto now_s = reply->value("unix_s", std::int64_t{0});
  std::erase_if(origin.session_ends, [&](const auto& end) { return end.second.first < now_s; });
  return {};
}

// The new cluster's numbers say nothing about the old one's copies, until it is seen to have the same scans.
Result<> mark_all_foreign(const Folder& folder) {
  for (const Path& home : MT_TRY(folder.homes())) {
    Result<Record> record = Folder::read(home);
    if (!record && (record.error().code == Code::not_found || record.error().code == Code::damaged)) continue;
    MT_TRY(record);
    mark_foreign(*record, MT_TRY(copies_in(home)));
    MT_TRY(folder.write(*record));
  }
  return {};
}

// The key in a damaged file may still be legible.
Result<> set_aside(const Path& file) {
  const Result<std::string> text = read_file(file);
  if (!text && text.error().code == Code::not_found) return {};
  const std::string content = MT_TRY(text);
  return write_file_durably(fmt::format("{}.damaged-{:08x}", file.string(), crc32(bytes_of(content))),
                            content);
}

Result<> check_key(const Job& job, const std::string& saved) {
  const std::string hash = MT_TRY(ask(job, "cluster.pseudonym_key_hash", Json::object(), "hash"));
  if (hash.empty() || (!saved.empty() && hash == catalog::keyed_hash(saved, ""))) return {};
  return fail(Code::denied,
              "the backup lacks the key of patients' pseudonyms; run it once with an admin's token");
}

}  // namespace

Result<> claim_folder(const Job& job, bool adopt) {
  const std::string cluster_id = MT_TRY(ask(job, "cluster.identity", Json::object(), "cluster_id"));
  MT_TRY(uncache(job.folder.origin_file()));
  Result<Origin> stored = job.folder.origin();
  if (!stored && stored.error().code == Code::not_found) return job.folder.write(Origin{cluster_id});
  if (!stored && stored.error().code == Code::damaged) {
    if (!adopt)
      return fail(Code::damaged, "{}; if this is the backup of this cluster, add --adopt",
                  stored.error().message);
    MT_TRY(set_aside(job.folder.origin_file()));
    stored = Origin();
  }
  Origin origin = MT_TRY(stored);
  if (std::exchange(origin.cluster_id, cluster_id) == cluster_id) return {};
  if (!adopt) {
    return fail(
        Code::conflict,
        "this is the backup of another cluster; name a new folder, or add --adopt if this cluster was "
        "restored from it and takes its place");
  }
  MT_TRY(mark_all_foreign(job.folder));
  origin.revocations.clear();  // Other keys signed those tokens.
  origin.groups.clear();
  origin.session_ends.clear();
  return job.folder.write(origin);
}

Result<bool> is_of_this_cluster(const Job& job) {
  const Result<Origin> origin = job.folder.origin();
  return origin && origin->cluster_id == MT_TRY(ask(job, "cluster.identity", Json::object(), "cluster_id"));
}

Result<> save_key(const Job& job) {
  Origin origin = MT_TRY(job.folder.origin());
  const auto key = ask(job, "cluster.pseudonym_key", Json::object(), "key");
  if (!key && key.error().code == Code::denied) return check_key(job, origin.pseudonym_key);
  if (MT_TRY(key).empty() || *key == origin.pseudonym_key) return {};
  if (const std::string old = std::exchange(origin.pseudonym_key, *key); !old.empty()) {
    origin.former_pseudonym_keys.insert(old);
    job.warn(
        fmt::format("the cluster has another key for pseudonyms than the backup had, so a patient may get "
                    "two; the earlier key is kept under former_pseudonym_keys in {}",
                    job.folder.origin_file().string()));
  }
  return job.folder.write(origin);
}

Result<> save_origin(const Job& job, const Scans& scans) {
  Origin origin = MT_TRY(job.folder.origin());
  MT_TRY(update_former_imports(job, origin.former_imports));
  MT_TRY(update_revocations(job, origin));
  for (auto& [name, hashes] : origin.former_imports) {  // A scan may have been undeleted.
    const auto scan = scans.find(name);
    if (scan != scans.end() && scan->second.attributes.contains(catalog::kImportId))
      std::erase(hashes, catalog::version_id(scan->second.attributes.at(catalog::kImportId), 0));
  }
  MT_TRY(job.folder.write(origin));
  return save_key(job);
}

Result<> restore_origin(const Job& job) {
  const std::string key = MT_TRY(job.folder.origin()).pseudonym_key;
  if (key.empty() || MT_TRY(ask(job, "cluster.pseudonym_key", {{"key", key}}, "key")) == key) return {};
  return fail(Code::conflict, "this cluster has already made pseudonyms with a key of its own");
}

Result<> restore_revocations(const Job& job) {
  const Origin origin = MT_TRY(job.folder.origin());
  Json notices = Json::array();
  for (const auto& [id, notice] : origin.revocations) notices.push_back(notice);
  for (const auto& [id, end] : origin.session_ends) notices.push_back(end.second);
  if (notices.empty() || !MT_TRY(is_of_this_cluster(job))) return {};
  MT_TRY(job.directory.call("token.notify", {{"notices", notices}}));
  return {};
}

Result<> restore_groups(const Job& job) {
  const auto saved = MT_TRY(job.folder.origin()).groups;
  if (saved.empty()) return {};
  if (!MT_TRY(is_of_this_cluster(job)))
    return fail(Code::conflict, "they are another cluster's; {} lists them",
                job.folder.origin_file().string());
  MT_TRY(job.directory.call("token.notify", {{"notices", Json::array()}, {"groups", saved}}));
  return {};
}

Result<> restore_former_imports(const Job& job) {
  const Origin origin = MT_TRY(job.folder.origin());
  for (const auto& [name, hashes] : origin.former_imports)
    MT_TRY(job.directory.call("scan.reserve", {{"name", name}, {"up_to", 0}, {"former_imports", hashes}}));
  return {};
}

}  // namespace microtome::backup
