#include "control/services/settings_service.h"

#include "control/members/decisions.h"
#include "control/members/vitals.h"
#include "control/names/names.h"
#include "wire/audit.h"

namespace microtome::control {
namespace {

constexpr Duration kTeachTime = 1s;
constexpr Duration kLongestSave = 5s;
constexpr std::uint32_t kMaxSettingS = 30 * 24 * 3600;
constexpr std::uint32_t kMaxScrubPeriodS = 365 * 24 * 3600;

Result<> check_setting(const Json& known, const std::string& name, const Json& value) {
  if (name == "copies")
    return value.is_number_integer() && (value == 2 || value == 3)
               ? Result<>()
               : fail(Code::invalid, "there can be 2 or 3 copies");
  const int least = name.starts_with("keep_") ? 0 : 1;
  const std::uint32_t most = name == "scrub_period_s" ? kMaxScrubPeriodS : kMaxSettingS;
  if (known.contains(name) && value.is_number_integer() && value >= least && value <= most) return {};
  return fail(Code::invalid, "{} must be a known setting, from {} to {} seconds", dump(name), least, most);
}

// No node can take more than one copy of its group's data, and no rack can if there are three.
Result<> check_room_for_third_copy(const Context& context) {
  const auto view = context.view.get();
  const auto live = context.probe<Vitals>(view->nodes(), "node.ping");
  std::map<NodeId, std::vector<catalog::Layout::Member>> groups;
  std::map<NodeId, std::uint64_t> copy_bytes;  // By group.
  for (const auto& [node, vitals] : live) {
    const Member& member = view->members.at(node);
    copy_bytes[group_of(node)] += vitals.used_bytes / 2;
    if (member.duty <= Duty::active && vitals.readable) groups[group_of(node)].push_back({node, member.rack});
  }
  std::erase_if(groups, [](const auto& group) { return group.second.size() < 3; });  // Their scans move out.
  if (groups.empty()) return fail(Code::invalid, "three copies need three active nodes that are up");
  for (const auto& [group, members] : groups) {
    const bool by_rack = catalog::count_racks(members, 3) == 3;
    std::map<std::pair<std::uint32_t, NodeId>, std::uint64_t> capacities;
    for (const auto& member : members) {
      const Vitals& vitals = live.at(member.node);
      capacities[{member.rack, by_rack && member.rack != 0 ? kAnyNode : member.node}] +=
          vitals.used_bytes + vitals.room_bytes - vitals.room_for_ingests();
    }
    std::uint64_t lacking = 3 * copy_bytes[group];
    for (const auto& [place, bytes] : capacities) lacking -= std::min({lacking, bytes, copy_bytes[group]});
    if (lacking > 0) {
      return fail(
          Code::invalid,
          "there is no room for a third copy: stripe group {} needs {} MB more, spread over its racks", group,
          (lacking / 1'000'000) + 1);
    }
  }
  return {};
}

// Sets the fields that are given, and returns them all.
Result<Json> settings(const Context& context, const wire::Principal& who, Json in) {
  auto after = in.value("after", std::optional<std::int64_t>());
  in.erase("after");
  for (int attempt = 0; attempt < kSwapAttempts; ++attempt) {
    auto meta = MT_TRY(read_settings(context));
    const Settings before = meta.value.settings;
    Json fields = before.shown();
    if (in.empty()) return fields;
    Change change;
    for (const auto& [name, value] : in.items()) {
      MT_TRY(check_setting(fields, name, value));
      if (name == "copies" && value > before.copies) MT_TRY(check_room_for_third_copy(context));
      fields[name] = value;
      const Decision decision = decide(context, value, before.last_change_ms());
      meta.value.settings.apply(name, decision);
      change.put(key::decision(name), decision);
    }
    if (!after) after = before.last_change_ms();
    if (before.last_change_ms() > *after && fields != before.shown()) return overtaken_change();
    if (!MT_TRY(make_change(context, who, fmt::format("set {}", dump(in)), change.put(meta)))) continue;
    context.view.heed_catalog(meta.value.settings, false);
    MT_TRY(teach_nodes(context, {}, context.view.get()->settings));
    return fields;
  }
  return contended(key::kMeta);
}

}  // namespace

Result<Row<Meta>> read_settings(const Context& context) {
  auto meta = MT_TRY(read_sound_meta(context));
  MT_TRY(context.discover_members());
  context.view.heed_catalog(meta.value.settings, false);
  const Json request{{"members", Json::array()}, {"settings", context.view.get()->settings}};
  for (const auto& [node, reply] :
       context.ask(context.view.get()->nodes(), "node.learn", request, kTeachTime))
    context.view.learn_settings(reply);
  meta.value.settings.catch_up(context.view.get()->settings);
  return meta;
}

Result<bool> make_change(const Context& context, const wire::Principal& who, const std::string& deed,
                         const Change& change, bool recovers) {
  if (const Result<> logged = wire::audit_or_refuse(who, deed); !recovers) MT_TRY(logged);
  const bool made = MT_TRY(change.attempt(context.kv));
  if (!made) wire::audit_change(who, "lost a race, so has not yet " + deed);
  return made;
}

Result<> teach_nodes(const Context& context, const std::vector<Member>& members,
                     const std::optional<Settings>& settings) {
  context.view.merge(members, settings);
  const auto view = context.view.get();
  const NodeSet nodes = view->nodes();
  const Json request{{"members", members}, {"settings", settings}, {"save", true}};
  auto calls = context.calls();
  for (const NodeId node : nodes) calls.start(view->peer(node), "node.learn", request, kLongestSave);
  NodeSet stored;
  for (const auto& [node, reply] : Context::gather<Json>(calls, context.runtime.now() + kTeachTime))
    stored.insert(node);
  while (stored != nodes && view->settings.quorums.write.tolerates(stored)) {
    const auto answer = calls.next();
    if (!answer) {
      return fail(Code::unavailable,
                  "the change is made, but too few nodes have stored it; start more and repeat it");
    }
    if (answer->fields) stored.insert(answer->peer.id);
  }
  return {};
}

void serve_settings(wire::Router& router, const Context& context) {
  serve(router, "cluster.settings", wire::Role::admin, wire::Lane::control,
        std::bind_front(settings, std::cref(context)));
}

}  // namespace microtome::control
