#include "control/members/rollout.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/names/names.h"
#include "wire/request.h"

namespace microtome::control {
namespace {

constexpr Duration kTick = 500ms;
constexpr Duration kStartTick = 50ms;

struct Adopt {
  Quorums quorums;
  FormatLevels formats;
  MT_REQUEST(Adopt, "node.adopt", Quorums, quorums, formats)
};

// Nodes that are lost count until their commit records are elsewhere, since readers must do without them
// until then. Writers are never asked for more than the nodes that are up can give.
Tolerance wanted_tolerance(const ClusterView& view, const Mirror& mirror) {
  std::map<NodeId, std::uint32_t> racks;
  NodeSet able;
  for (const auto& [id, member] : view.members) {
    const NodeState& node = mirror.node(id);
    if (member.duty != Duty::active || !member.witnesses() || node.vitals.read_only) continue;
    racks[id] = member.rack;
    if (node.up && member.serves() && !node.vitals.newcomer) able.insert(id);
  }
  const Tolerance wanted = tolerance_of(racks);
  return wanted.outlasted_by(able) ? wanted : wanted & view.settings.quorums.write;
}

// A node that is silent may come back with any program, so it holds the level until it is forgotten.
std::uint32_t level_that_all_read(const ClusterView& view, const Mirror& mirror) {
  std::uint32_t level = readable_format_level();
  for (const NodeId node : view.nodes()) level = std::min(level, mirror.node(node).vitals.format_level);
  return level;
}

bool all_records_outlast(const Tolerance& tolerance, const ClusterView& view, const Mirror& mirror) {
  const NodeSet witnesses = view.witnesses();
  return std::ranges::all_of(mirror.scans, [&](const auto& entry) {
    const ScanState& scan = entry.second;
    NodeSet copies;
    std::ranges::copy_if(scan.replicas, std::inserter(copies, copies.end()),
                         [&](NodeId node) { return witnesses.contains(node); });
    return scan.deleted_stamp_ms || (scan.replicated && !scan.commit_lost && tolerance.outlasted_by(copies));
  });
}

}  // namespace

void serve_rollout(wire::Router& router, SharedView& view) {
  wire::serve<Adopt>(router, wire::Role::node, wire::Lane::control,
                     [&view](const wire::Principal&, const Adopt& rules) -> Result<Quorums> {
                       view.adopt(rules.quorums, rules.formats);
                       MT_TRY(view.save());
                       MT_TRY(check_readable(rules.formats));
                       return view.get()->settings.quorums;
                     });
}

Duration Rollout::step() {
  if (!audit_.with([](const Mirror& mirror) { return mirror.proven && mirror.sound(); })) return kStartTick;
  const auto view = context_.view.get();
  const Settings& now = view->settings;
  const auto [wanted, level] = audit_.with([&](const Mirror& mirror) {
    return std::pair(wanted_tolerance(*view, mirror), level_that_all_read(*view, mirror));
  });
  FormatLevels formats{std::max(level, now.formats.required), now.formats.written};
  if (now.quorums.settled_at(wanted) && formats.written == formats.required) return kTick;
  spread(now);
  if (std::ranges::includes(stored_, view->nodes())) formats.written = now.formats.required;
  const Quorums quorums = step_towards(now.quorums, wanted, uptake(*view));
  MT_CHECK((quorums.read | quorums.write) == quorums.write);
  if ((quorums == now.quorums && formats == now.formats) || !announce(now, quorums, formats)) return kTick;
  spread(context_.view.get()->settings);
  return 0s;
}

// A rule is stored as widely as a commit record would be. Only an operator lowers one that the remaining
// nodes cannot meet: by forgetting nodes, or by giving them up, which leaves a version floor.
Uptake Rollout::uptake(const ClusterView& view) {
  const Quorums& quorums = view.settings.quorums;
  NodeSet unaware;
  std::ranges::set_difference(view.witnesses(), stored_, std::inserter(unaware, unaware.end()));
  NodeSet aware = stored_;
  for (const auto& [id, member] : view.members) {
    if (member.duty == Duty::forgotten) aware.insert(id);
  }
  const bool given_up = unaware.empty() && view.settings.version_floor != 0;
  if (!given_up && !(quorums.write.tolerates(unaware) && quorums.write.outlasted_by(aware)))
    return Uptake::announced;
  // Once the mirror has caught up, it shows every change that a writer began under an earlier rule.
  const bool complete =
      quorums.read.tolerates(unaware) && audit_.follow(Freshness::linearizable) &&
      audit_.with([&](const Mirror& mirror) { return all_records_outlast(quorums.write, view, mirror); });
  return complete ? Uptake::complete : Uptake::stored;
}

Result<> Rollout::announce(const Settings& before, Quorums quorums, const FormatLevels& formats) {
  auto meta = MT_TRY(read_sound_meta(context_));
  Settings& settings = meta.value.settings;
  const bool proven = audit_.with([&](Mirror& mirror) {
    mirror.enter(context_.kv.epoch());
    return mirror.proven;
  });
  if (!proven || context_.view.get()->settings.quorums != before.quorums)
    return fail(Code::conflict, "the catalog or the quorums have changed meanwhile");
  if (quorums != before.quorums)
    quorums.stamp_ms = std::max(quorums.stamp_ms + 1, context_.view.clock().unix_ms(context_.runtime));
  settings.adopt(quorums, formats);
  MT_TRY(Change().require(term_guard(term_)).put(meta).commit(context_.kv));
  context_.view.adopt(quorums, formats);
  if (quorums.read != before.quorums.read)
    spdlog::info("the catalog now opens without any {} nodes, or one of {} racks", quorums.read.nodes,
                 quorums.read.racks.size());
  if (formats.written != before.formats.written) spdlog::info("now writing format level {}", formats.written);
  return {};
}

void Rollout::spread(const Settings& settings) {
  const std::pair rules(settings.quorums, settings.formats);
  if (std::exchange(spread_, rules) != rules) stored_.clear();
  NodeSet untold = context_.view.get()->nodes();
  audit_.with([&](const Mirror& mirror) {
    std::erase_if(untold, [&](NodeId node) { return stored_.contains(node) || !mirror.node(node).up; });
  });
  for (const auto& [node, held] :
       context_.ask<Quorums>(untold, Adopt::kMethod, Adopt(rules.first, rules.second), kSilence)) {
    context_.view.adopt(held);
    if (held == rules.first) stored_.insert(node);
  }
}

}  // namespace microtome::control
