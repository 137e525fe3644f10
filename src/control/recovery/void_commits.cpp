#include "control/recovery/void_commits.h"

#include <algorithm>

#include "control/names/commit_store.h"

namespace microtome::control {
namespace {

constexpr Duration kCallTime = 10s;

class Judge {
 public:
  Judge(const Context& context, const Survey& survey, const Voided& voided)
      : survey_(survey), voided_(voided), view_(context.view.get()) {
    NodeSet nodes;
    for (const auto& [node, ranks] : survey) nodes.insert(node);
    for (const auto& [node, fence] : context.ask<Fence>(nodes, "marker.fences", Json::object(), kCallTime)) {
      swept_.insert(fence.swept.begin(), fence.swept.end());
      discarded_.insert(fence.discarded.begin(), fence.discarded.end());
    }
  }

  [[nodiscard]] bool may_be_void(const std::string& name, const Rank& rank, const Rank& catalog) const {
    const bool further_on =
        std::pair(catalog.version, catalog.removed) > std::pair(rank.version, rank.removed);
    return further_on || !discarded_.empty() || !took_effect(name, rank) || is_given_up(name, rank);
  }

  [[nodiscard]] bool is_void(const CommitRecord& commit, const ScanEntry& catalog) const {
    const auto& record = commit.record;
    if (record && discarded_.contains(record->id())) return true;
    if (catalog.replicated && catalog.commit.ends(commit)) return true;
    if (catalog.replicated && floor_between(commit.version, catalog.commit.version)) return true;
    if (is_given_up(commit.name, commit.rank())) return true;
    if (took_effect(commit.name, commit.rank())) return false;
    if (record && swept_.contains(record->id()))
      return true;  // The metadata replicas would never let it be replicated.
    if (catalog.replicated && record && std::ranges::count(catalog.commit.ended, record->id()) > 0)
      return true;
    // A replicated change that this one cannot have followed was made after the catalog had lost this one.
    const auto as_far = [mine = commit.rank()](const Rank& other) { return !mine.may_follow(other); };
    if (catalog.replicated && as_far(catalog.commit.rank())) return true;
    return std::ranges::any_of(survey_, [&](const auto& node) {
      const auto held = node.second.find(commit.name);
      return held != node.second.end() && as_far(held->second) && took_effect(commit.name, held->second);
    });
  }

 private:
  // Whether two nodes have a commit record of the name from after a later rise of the floor.
  [[nodiscard]] bool is_given_up(const std::string& name, const Rank& rank) const {
    return std::ranges::count_if(survey_, [&](const auto& node) {
             const auto held = node.second.find(name);
             return held != node.second.end() && floor_between(rank.version, held->second.version);
           }) > 1;
  }

  // It is on too many nodes for any rebuild to have missed it, or a holder bears two of them out.
  [[nodiscard]] bool took_effect(const std::string& name, const Rank& rank) const {
    NodeSet holders;
    for (const auto& [node, ranks] : survey_) {
      if (const auto held = ranks.find(name); held != ranks.end() && held->second == rank)
        holders.insert(node);
    }
    return !view_->tolerates(holders) ||
           (holders.size() > 1 && voided_.recorded.contains({name_hash(name), rank}));
  }

  const Survey& survey_;
  const Voided& voided_;
  const std::shared_ptr<const ClusterView> view_;
  std::set<VersionId> swept_;
  std::set<VersionId> discarded_;
};

}  // namespace

Result<bool> pass_over_void(const Context& context, const std::map<std::string, ScanRow>& stale,
                            Survey& survey, Voided& voided) {
  if (stale.empty()) return false;
  const Judge judge(context, survey, voided);
  std::map<std::string, Rank> found;
  const auto wanted = [&](const std::string& name, const Rank& rank) {
    return stale.contains(name) && judge.may_be_void(name, rank, stale.at(name).value.commit.rank());
  };
  MT_TRY(visit_newest(context, survey, wanted, [&](const ScanEntry& entry) -> Result<> {
    const CommitRecord& commit = entry.commit;
    if (judge.is_void(commit, stale.at(commit.name).value)) found[commit.name] = commit.rank();
    return {};
  }));
  bool any = false;
  for (const auto& [name, rank] : found) {
    voided.add(name, rank);
    for (auto& [node, ranks] : survey) {
      if (const auto held = ranks.find(name); held == ranks.end() || held->second != rank) continue;
      ranks.erase(name);
      any = true;
    }
  }
  return any;
}

Result<> outrank(const Context& context, const Row<Meta>& meta, const Voided& voided) {
  for (const auto& [name, rank] : voided.ranks) {
    ScanRow row = MT_TRY(read_row<ScanEntry>(context.kv, key::scan(name)));
    if (row.value.commit.rank() > rank) continue;
    row.value.commit.name = name;
    row.value.commit.stamp_ms = rank.stamp_ms;
    stamp_change(context, row.value);
    row.value.follows.reset();  // It is meant to pass over what the nodes hold.
    MT_TRY(Change().require(meta).put(row).commit(context.kv));
  }
  return {};
}

}  // namespace microtome::control
