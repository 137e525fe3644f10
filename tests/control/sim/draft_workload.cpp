#include "sim/draft_workload.h"

namespace microtome::sim {

DraftWorkload::DraftWorkload(World& world, Oracle& oracle, int clients) : world_(world), oracle_(oracle) {
  while (std::ssize(clients_) < clients) {
    Client& client = clients_.emplace_back(world_, wire::Principal{"user", wire::Role::ingest});
    threads_.push_back(client.process.spawn([this, &client] {
      while (!stopping_) {
        run_share(*client.directory);
        world_.scheduler.sleep(world_.scheduler.between(0s, 2s));
      }
    }));
  }
}

// False if the client is killed here. It may sleep instead.
bool DraftWorkload::survives() {
  Scheduler& scheduler = world_.scheduler;
  scheduler.sleep(scheduler.between(0s, scheduler.chance(0.1) ? 12s : 1s));
  return !scheduler.chance(0.15);
}

// Counts the faults after which the catalog may lack what it had acknowledged.
std::uint64_t DraftWorkload::forgettings() const {
  std::uint64_t count = world_.catalog_life;
  for (const auto& [event, times] : world_.counts)
    count += event.starts_with("fault: rot") || event.starts_with("fault: restore") ? times : 0;
  return count;
}

void DraftWorkload::run_share(catalog::Directory& directory) {
  Scheduler& scheduler = world_.scheduler;
  const std::string name = scheduler.chance(0.7) ? "a" : "b";
  const std::uint32_t shares = 1 + scheduler.below(3);
  const catalog::IngestPlan plan{.key = std::to_string(shares), .shares = shares};
  const auto at_begin = oracle_.floor(name);
  const auto ingest = directory.begin_ingest(name, true, plan);
  if (!ingest) return;
  Known& known =
      known_.try_emplace(catalog::version_id(name, ingest->nonce), Known{plan.key, {}}).first->second;
  if (known.key != plan.key) oracle_.violate("draft_has_one_source", name);
  if (ingest->committed) {
    ++world_.counts["share found its commit"];
    return;
  }
  if (shares == 1 && ingest->is_draft) ++world_.counts["resumed"];
  catalog::Draft draft(*ingest, plan.key);
  if (!draft.load(directory) || !world_.upload(*ingest, small_scan()) || !survives()) return;
  if (!end_share(directory, draft, known, scheduler.below(shares)) || !survives()) return;
  if (draft.progress().ended_shares == Ranges(0, shares)) commit(directory, *ingest, at_begin);
}

bool DraftWorkload::end_share(catalog::Directory& directory, catalog::Draft& draft, Known& known,
                              std::uint32_t share) {
  const Known before = known;
  const std::uint64_t at_start = forgettings();
  if (!draft.save(directory,
                  [&](catalog::DraftProgress& progress) { progress.ended_shares.add(share, share + 1); }))
    return false;
  const Ranges& ended = draft.progress().ended_shares;
  if (before.forgettings == forgettings() && !before.ended_shares.without(ended).empty())
    oracle_.violate("saved_share_is_kept", draft.info().name);
  known = {known.key, ended, at_start};
  return true;
}

void DraftWorkload::commit(catalog::Directory& directory, const catalog::PendingIngest& ingest,
                           Oracle::Floor at_begin) {
  // The upload stands for the confirmation of every copy.
  if (!directory.renew_ingest(ingest) || !world_.upload(ingest, small_scan()) || !survives()) return;
  const Oracle::Floor seen = oracle_.floor(ingest.name);
  const auto record = directory.commit_ingest(ingest, small_scan());
  if (!record) {
    if (record.error().code == Code::conflict) ++world_.counts["draft refused"];
    return;
  }
  ++world_.counts["draft committed"];
  // Another client may have committed it, and a rival replaced it, before this one was answered.
  oracle_.saw(*record, at_begin);
  const std::uint64_t seen_state = (2 * seen.version) + (seen.removed ? 1 : 0);
  if (ingest.is_draft && seen_state > ingest.base && record->info.version > seen.version)
    oracle_.violate("draft_commits_on_its_base", ingest.name);
}

}  // namespace microtome::sim
