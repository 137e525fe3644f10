#include "sim/kv.h"

namespace microtome::sim {
namespace {

using catalog::Entry;
using catalog::Range;
using catalog::Revision;
using catalog::Transaction;

std::vector<Entry> select(const Catalog& catalog, const Range& range) {
  const std::string to = range.to.empty() ? range.from + '\0' : range.to;
  std::vector<Entry> found;
  for (auto next = catalog.entries.lower_bound(range.from); next != catalog.entries.end() && next->first < to;
       ++next) {
    if (range.limit != 0 && found.size() == range.limit) break;
    if (next->second.modified > range.modified_after) found.push_back(next->second);
  }
  return found;
}

Result<Revision> apply(Catalog& catalog, const Transaction& transaction) {
  auto& entries = catalog.entries;
  for (const auto& guard : transaction.guards) {
    const auto found = entries.find(guard.key);
    const Entry entry = found == entries.end() ? Entry{} : found->second;
    if (entry.modified != guard.modified || (!guard.value.empty() && entry.value != guard.value)) {
      return fail(Code::conflict, "{} has changed", guard.key);
    }
  }
  const Revision revision = ++catalog.revision;
  for (const auto& key : transaction.deletes) entries.erase(key);
  for (const auto& [key, value] : transaction.puts) entries[key] = {key, value, revision};
  return revision;
}

bool dissenter_answers(World& world) {
  if (!world.dissenter || !world.dissenter->believed || !world.scheduler.chance(0.5)) return false;
  ++world.counts["answer of a diverged member"];
  return true;
}

// Each member judges the guards on its own state.
Result<Revision> apply(World& world, const Transaction& transaction) {
  MT_CHECK(transaction.guards.size() + transaction.puts.size() + transaction.deletes.size() <= 128);
  std::size_t bytes = 0;
  for (const auto& [key, value] : transaction.puts) bytes += key.size() + value.size();
  MT_CHECK(bytes <= 1500 * kKiB);  // etcd takes 1,536 KiB, with its framing.
  std::set<std::string> written(transaction.deletes.begin(), transaction.deletes.end());
  for (const auto& [key, value] : transaction.puts) MT_CHECK(written.insert(key).second);  // As etcd demands.
  if (world.scheduler.chance(0.1)) world.stale_catalog = world.catalog;
  std::vector<std::pair<std::string, std::string>> overwritten;
  for (const auto& [key, value] : transaction.puts) {
    const auto old = world.catalog.entries.find(key);
    if (key.starts_with(control::key::kScans) && !transaction.deletes.empty() &&
        old != world.catalog.entries.end())
      overwritten.emplace_back(old->second.value, value);
  }
  const auto revision = apply(world.catalog, transaction);
  for (const auto& [before, after] : overwritten) {
    if (revision) world.witness->overwrote(before, after);
  }
  for (const auto& [key, value] : transaction.puts) {
    if (revision) world.witness->wrote(key, value);
  }
  const auto other = world.dissenter ? apply(world.dissenter.value().state, transaction) : revision;
  return dissenter_answers(world) ? other : revision;
}

class Kv final : public catalog::Kv {
 public:
  Kv(World& world, Process& process, NodeId node) : world_(world), process_(process), node_(node) {}

  Result<std::vector<Entry>> read(const Range& range) override {
    for (Duration left = world_.weather.read_delay; left > 0s; left -= kRollCall) {
      world_.scheduler.sleep(std::min(left, kRollCall));
      if (!world_.weather.without_quorum.contains(node_)) quorum_seen_at_ = process_.now();
    }
    MT_TRY(travel("kv.read"));
    auto entries = back(counted(select(answering(), range)));
    if (entries && after_read) after_read(node_, *entries);
    return entries;
  }

  Result<std::vector<Entry>> peek(const Range& range) override {
    const bool stale = !travel("kv.peek") || world_.scheduler.chance(world_.weather.stale_peek);
    if (process_.dead) return no_quorum();
    return back(counted(select(stale ? world_.stale_catalog : answering(), range)));
  }

  Result<Revision> commit(const Transaction& transaction) override {
    MT_TRY(travel("kv.commit"));
    Scheduler& scheduler = world_.scheduler;
    if (scheduler.chance(world_.weather.late_commit)) {
      scheduler.after(scheduler.between(1ms, 10s),
                      [&world = world_, transaction, life = world_.catalog_life] {
                        if (world.catalog_life == life && apply(world, transaction))
                          ++world.counts["late commit"];
                      });
      return back<Revision>(no_quorum());
    }
    auto revision = apply(world_, transaction);
    if (scheduler.chance(world_.weather.lost_commit_reply)) revision = no_quorum();
    return back(std::move(revision));
  }

  [[nodiscard]] std::uint64_t epoch() const override { return epoch_; }
  [[nodiscard]] Time quorum_seen_at() const override {
    return std::max(quorum_seen_at_, world_.weather.tie_seen_at);
  }

 private:
  static constexpr Duration kRollCall = 400ms;

  static std::unexpected<Error> no_quorum() { return fail(Code::unavailable, "the catalog has no quorum"); }

  const Catalog& answering() {
    return dissenter_answers(world_) ? world_.dissenter.value().state : world_.catalog;
  }

  Result<> travel(const char* what) {
    world_.scheduler.sleep(world_.scheduler.between(200us, 4ms));
    if (process_.dead) return no_quorum();
    ++world_.counts[what];
    if (!world_.weather.without_quorum.contains(node_)) {
      epoch_ = world_.catalog_term;
      return {};
    }
    world_.scheduler.sleep(world_.scheduler.between(0s, 2s));
    return no_quorum();
  }

  Result<std::vector<Entry>> counted(std::vector<Entry> entries) {
    world_.counts["kv.rows"] += entries.size();
    return entries;
  }

  template <class T>
  Result<T> back(Result<T> result) {
    world_.scheduler.sleep(world_.scheduler.between(200us, 4ms));
    return result;
  }

  World& world_;
  Process& process_;
  NodeId node_;
  Time quorum_seen_at_;
  std::uint64_t epoch_ = 0;
};

}  // namespace

std::unique_ptr<catalog::Kv> make_kv(World& world, Process& process, NodeId node) {
  return std::make_unique<Kv>(world, process, node);
}

}  // namespace microtome::sim
