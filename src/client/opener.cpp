#include "client/opener.h"

#include "catalog/lineage.h"
#include "client/known_nodes.h"

namespace microtome::client {
namespace {
constexpr Duration kRosterLife = 5s;
}  // namespace

// Without a new roster the nodes that are known may still be enough, so only a stop is passed on.
Result<catalog::ScanRecord> Opener::open(catalog::Directory& directory, const std::string& name) {
  catalog::ScanRecord record = MT_TRY(directory.open(name));
  for (const catalog::ScanRecord* stored : catalog::generations(record)) {
    if (!roster_is_due(stored->layout)) continue;
    const auto roster = read_roster(directory, stored->layout);
    if (!roster && roster.error().code == Code::superseded) return std::unexpected(roster.error());
    if (!roster) break;
  }
  return record;
}

std::vector<catalog::ScanHint> Opener::hints(catalog::Directory& directory,
                                             const std::vector<std::string>& names) {
  auto hints = directory.hints(names);
  if (!hints) return {};
  if (roster_is_due()) std::ignore = read_roster(directory);
  return *std::move(hints);
}

Result<catalog::Roster> Opener::read_roster(catalog::Directory& directory, const catalog::Layout& layout) {
  catalog::Roster roster = MT_TRY(directory.roster_for(layout));
  on_roster_(roster);
  std::unique_lock lock(mutex_);
  for (const auto& node : roster) known_nodes_.insert(node.id);
  roster_ = roster;
  roster_at_ = Clock::now();
  const std::vector<std::string> before = std::exchange(remembered_, spread_of(roster));
  const bool changed = before != remembered_;
  lock.unlock();
  if (changed) remember_nodes(ca_pem_, roster);
  return roster;
}

Result<catalog::Roster> Opener::recent_roster(catalog::Directory& directory, const catalog::Layout& layout) {
  if (roster_is_due(layout)) return read_roster(directory, layout);
  const std::scoped_lock lock(mutex_);
  return roster_;
}

bool Opener::roster_is_due(const catalog::Layout& layout) {
  const std::scoped_lock lock(mutex_);
  const auto known = [&](const auto& member) { return known_nodes_.contains(member.node); };
  if (known_nodes_.empty() || !std::ranges::all_of(layout.members, known)) return true;
  if (Clock::now() - roster_at_ < kRosterLife) return false;
  roster_at_ = Clock::now();
  return true;
}

}  // namespace microtome::client
