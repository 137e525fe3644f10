#include "control/members/decisions.h"

namespace microtome::control {
namespace {

// The decision under `key` with a stamp past the given value's, if that value wins only by a doubtful clock.
std::optional<Row<Decision>> restated(const Mirror& mirror, const std::string& key, std::int64_t stamp_ms,
                                      const Provenance& provenance) {
  const auto found = mirror.decisions.find(key);
  if (found == mirror.decisions.end()) return std::nullopt;
  const Decision& own = found->second.value;
  if (stamp_ms <= own.stamp_ms || provenance.follows(own.stamp_ms)) return std::nullopt;
  if (!own.own_clock && !provenance.own_clock) return std::nullopt;
  return Row<Decision>{key, {own.value, stamp_ms + 1, true}, found->second.modified};
}

}  // namespace

Decision decide(const Context& context, std::uint32_t value, std::int64_t last_ms) {
  const AgreedClock& clock = context.view.clock();
  const std::int64_t now_ms = clock.unix_ms(context.runtime);
  // A stamp that follows one from a fast clock is no better than that.
  return {value, std::max(last_ms + 1, now_ms), last_ms >= now_ms || !clock.confirmed(context.runtime)};
}

std::optional<Change> restate_decision(const Mirror& mirror, const ClusterView& view) {
  if (!mirror.sound()) return std::nullopt;
  for (const auto& [name, provenance] : view.settings.provenance) {
    const auto decision =
        restated(mirror, key::decision(name), view.settings.changed_ms.at(name), provenance);
    if (!decision) continue;
    Row<Meta> meta = mirror.meta;
    meta.value.settings.changed_ms[name] = view.settings.changed_ms.at(name);
    meta.value.settings.apply(name, decision->value);
    return Change().put(meta).put(*decision);
  }
  for (const auto& [id, member] : view.members) {
    const auto decision = restated(mirror, key::decision(id), member.duty_stamp_ms, member.duty_provenance);
    if (!decision || !mirror.members.contains(id)) continue;
    Row<Member> row = mirror.members.at(id);
    row.value.catch_up(member);
    row.value.apply(decision->value);
    return Change().put(key::kMembership, id).put(row).put(*decision);
  }
  return std::nullopt;
}

}  // namespace microtome::control
