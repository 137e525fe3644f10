#include "control/names/purge_log.h"

#include <algorithm>

#include "control/names/names.h"

namespace microtome::control {
namespace {

constexpr const char* kLastPurge = "purged";
constexpr std::string_view kOutdated = "outdated/";

struct Outdated {
  Rank below;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Outdated, below)

Result<> replace(const Context& context, const std::string& name, const Rank& below, CommitStore& commits,
                 VersionRecords& records) {
  const bool noted = commits.keeps_below(name, below);
  const std::vector<VersionId> recorded = records.ids_below(name, below);
  if (!noted && recorded.empty()) return {};
  const CommitRecord commit = MT_TRY(read_name(context, name)).value.commit;
  if (noted) MT_TRY(commits.offer(commit, false));
  for (const VersionId id : recorded) {
    // Any other record may be all that tells of a rival, or of an ingest that the catalog takes for
    // abandoned.
    const bool committed = commit.stored(id) != nullptr ||
                           (std::ranges::count(commit.ended, id) > 0 && commit.number_of(id) != 0);
    if (committed || id == name_hash(name)) MT_TRY(records.put(id, commit, true));
  }
  return {};
}

}  // namespace

void log_departure(const CommitRecord& commit, Change& change) {
  change.put(std::string(kOutdated) + commit.name, Outdated{commit.rank()});
}

void log_purge(const Context& context, Change& change) {
  change.put(kLastPurge, Purge{context.runtime.random() | 1});
}

Result<Row<Purge>> last_purge(const Context& context) { return read_row<Purge>(context.kv, kLastPurge); }

Result<> replace_outdated(const Context& context, CommitStore& commits, VersionRecords& records) {
  Result<> outcome;  // One name that fails does not hold up the others.
  MT_TRY(scan_range(context.kv, catalog::Range::under(std::string(kOutdated)), Freshness::linearizable,
                    [&](const catalog::Entry& entry) -> Result<bool> {
                      const Rank below = MT_TRY(parse_row<Outdated>(entry)).value.below;
                      auto done =
                          replace(context, entry.key.substr(kOutdated.size()), below, commits, records);
                      if (!done) outcome = std::move(done);
                      return true;
                    }));
  return outcome;
}

}  // namespace microtome::control
