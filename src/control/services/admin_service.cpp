#include "control/services/admin_service.h"

#include <algorithm>

#include "control/members/decisions.h"
#include "control/names/names.h"
#include "control/names/witnesses.h"
#include "control/recovery/orphan_scan.h"
#include "control/recovery/rebuild.h"
#include "control/repair/groups.h"
#include "control/services/settings_service.h"
#include "wire/audit.h"

namespace microtome::control {
namespace {

constexpr Duration kReportTime = 15s;
constexpr Duration kLoadPoll = 250ms;
constexpr std::size_t kMostDialled = 15;
constexpr std::uint64_t kRetrySpreadMs = 100;

// The names of a report's damaged and unreachable scans may not fit in a message. A caller that gives `names`
// gets those `after` a name, up to so many `bytes`, and `names_after` says where any next page starts.
Json page_of(Json report, const Json& names) {
  if (names.is_null() || !report.contains("tally")) return report;
  const std::string after = names.value("after", "");
  std::vector<std::pair<std::string, const char*>> all;
  Json& tally = report.at("tally");
  report["damaged_count"] = tally.at("damaged_scans").size();
  for (const char* list : {"damaged_scans", "unreachable_scans"}) {
    for (const Json& name : std::exchange(tally.at(list), Json::array())) {
      if (name.get_ref<const std::string&>() > after) all.emplace_back(name.get<std::string>(), list);
    }
  }
  std::ranges::sort(all, {}, [](const auto& one) -> const std::string& { return one.first; });
  const std::size_t most_bytes = names.value("bytes", wire::kMaxMessageBytes / 2);
  for (std::size_t bytes = 0; const auto& [name, list] : all) {
    tally.at(list).push_back(name);
    bytes += dump(name).size() + 1;
    if (bytes < most_bytes || name == all.back().first) continue;
    report["names_after"] = name;
    break;
  }
  return report;
}

// Without a controller this node reads what it can: the catalog, a stale copy of it, or the commit records.
Result<Json> own_report(const Context& context, const LiveNodes& live) {
  const auto meta = read_row<Meta>(context.kv, key::kMeta);
  const bool sound = meta && meta->exists() && !meta->value.behind;
  std::optional<ReplicaAudit> audit(context);
  const bool loaded = sound && audit->load();
  if (!loaded) {
    NodeSet nodes;
    for (const auto& [node, vitals] : live) nodes.insert(node);
    MT_TRY(audit.emplace(context).load_commits(nodes));
  }
  CatalogState closed = meta && !sound ? CatalogState::behind : CatalogState::no_quorum;
  if (meta && !meta->exists() && context.view.get()->settings.stamp_ms == 0)
    closed = CatalogState::not_founded;
  return Json{
      {"catalog", loaded ? Json("ok") : Json(closed)}, {"tally", audit->tally(live)}, {"repair", nullptr}};
}

// A node that is new, forgotten or cut off from the controller has heard no heartbeat lately.
NodeId find_controller(const Context& context) {
  const auto heard = context.view.last_heard();
  if (heard && context.runtime.now() - *heard < kSilence) return context.view.last_heartbeat().controller;
  const auto entries = context.kv.peek({key::kController});
  if (!entries || entries->empty()) return context.view.last_heartbeat().controller;
  return parse_row<NodeId>(entries->front()).value_or(Row<NodeId>{"", kAnyNode}).value;
}

Result<Json> report(const Context& context, const LiveNodes& live, const Json& names) {
  const NodeId controller = find_controller(context);
  Json loaded;
  for (Time advanced = context.runtime.now();
       live.contains(controller) && context.runtime.now() < advanced + kReportTime;) {
    auto replies =
        context.ask({controller}, "controller.report", {{"live", live}, {"names", names}}, kReportTime);
    if (replies.empty()) break;
    Json& reply = replies[controller];
    reply["controller"] = controller;
    if (!reply.contains("loading")) return std::move(reply);
    if (std::exchange(loaded, reply["loading"]) != reply["loading"]) advanced = context.runtime.now();
    context.runtime.sleep(kLoadPoll);
  }
  return page_of(MT_TRY(own_report(context, live)), names);
}

std::string state_of(const Member& member, const Json* reply, bool in_use) {
  if (reply == nullptr) return member.lost ? "lost" : "down";
  if (!reply->at("registered").get<bool>()) return "starting";
  if (member.duty != Duty::draining) return "up";
  return in_use ? "draining" : "drained";
}

Json describe_node(const Member& member, const Json* reply, bool in_use) {
  Json node{{"id", member.id},
            {"state", state_of(member, reply, in_use)},
            {"address", member.address},
            {"rack", member.rack},
            {"group", group_of(member.id)},
            {"duty", member.duty},
            {"awaited", member.awaited},
            {"pid", nullptr},
            {"dir", nullptr},
            {"disks", Json::array()},
            {"disk_status", Json::array()}};
  if (reply == nullptr) return node;
  node.update(reply->at("local"));
  node["format_level"] = reply->at("vitals").get<Vitals>().format_level;
  node["disk_status"] = reply->at("disks");
  if (!reply->value("log_error", "").empty()) node["log_error"] = reply->at("log_error");
  if (reply->value("clock_ahead_s", Json(0)) != 0) node["clock_ahead_s"] = reply->at("clock_ahead_s");
  node["disks"] = Json::array();
  for (const Json& disk : reply->at("disks")) node["disks"].push_back(disk.at("path"));
  return node;
}

std::map<NodeId, Json> ask_statuses(const Context& context, const NodeSet& nodes) {
  return context.probe(nodes, "node.status");
}

// The controller has a connection to every node, so in a large cluster it is asked to call them. This node
// calls only those that it missed.
std::map<NodeId, Json> gather_statuses(const Context& context, NodeSet nodes) {
  std::map<NodeId, Json> statuses;
  const auto heard = context.view.last_heard();
  const NodeId controller = context.view.last_heartbeat().controller;
  if (nodes.size() > kMostDialled && controller != context.self && heard &&
      context.runtime.now() - *heard < kSilence) {
    statuses = context.ask<std::map<NodeId, Json>>({controller}, "controller.statuses", {{"nodes", nodes}},
                                                   Context::kLongestProbe)[controller];
  }
  std::erase_if(nodes, [&](NodeId node) { return statuses.contains(node); });
  statuses.merge(ask_statuses(context, nodes));
  return statuses;
}

// Every node is asked now, so a death or a wipe shows at once. With `brief`, extents are not counted,
// and the answer shows whom this node itself can call.
Result<Json> status(const Context& context, const wire::Principal& who, const Json& in) {
  (void)context.read_members(Freshness::any);
  const auto view = context.view.get();
  const bool brief = in.value("brief", false);
  const auto replies = brief ? ask_statuses(context, view->nodes()) : gather_statuses(context, view->nodes());
  Settings settings = view->settings;  // A blank node must not take them in before it knows the members.
  for (const auto& [node, reply] : replies) settings.catch_up(reply.at("settings"));
  Json out{{"reporter", context.self},        {"controller", nullptr},
           {"unaccounted_versions", nullptr}, {"awaited_nodes", Json::array()},
           {"settings", settings.shown()},    {"nodes", Json::array()}};
  out["quorums"] = settings.quorums;
  out["format_level"] = settings.formats.written;
  const std::int64_t unix_ms = context.view.clock().unix_ms(context.runtime);
  NodeSet in_use = view->nodes();
  std::map<NodeId, std::uint64_t> needed_by;
  if (!brief) {
    LiveNodes live;
    for (const auto& [node, reply] : replies) live[node] = reply.at("vitals");
    out.update(MT_TRY(report(context, live, in.value("names", Json()))));
    out.update(Json(out.at("tally")));
    // The commit records know of no ingest or move in progress.
    if (out.at("catalog") == "ok") out.at("in_use").get_to(in_use);
    out.at("needed_by").get_to(needed_by);
    // The nodes that are awaited may all run, and it is unknown ones that are missing.
    if ((context.view.in_doubt() || settings.stamp_ms == 0) && !out.at("awaited_nodes").empty())
      out.update({{"catalog", CatalogState::not_founded}, {"awaited_nodes", Json::array()}});
    if (settings.stamp_ms == 0 && out.at("catalog") == Json(CatalogState::no_quorum))
      out["catalog"] = CatalogState::not_founded;
    for (const char* inner : {"tally", "in_use", "needed_by"}) out.erase(inner);
    // The token may have been revoked, so it is told no name.
    if (who.doubted()) {
      out["damaged_scans"] = out["unreachable_scans"] = Json::array();
      out.erase("names_after");
    }
  }
  for (const NodeId node : view->nodes()) {
    const auto reply = replies.find(node);
    out["nodes"].push_back(describe_node(
        view->members.at(node), reply == replies.end() ? nullptr : &reply->second, in_use.contains(node)));
    out["nodes"].back()["needed_by"] = needed_by[node];
    if (settings.maintenance.covers(node, unix_ms))
      out["nodes"].back()["maintenance_s"] =
          (settings.maintenance.until_unix_ms.at(node) - unix_ms + 999) / 1000;
  }
  return out;
}

// Call it before giving up silent nodes that may know more than the catalog. A commit takes over a
// millisecond, so the time is above any number that they can have seen. The step covers a clock that is
// behind.
Result<> skip_version_numbers(const Context& context) {
  for (int attempt = 0; attempt < kSwapAttempts; ++attempt) {
    auto meta = MT_TRY(read_row<Meta>(context.kv, key::kMeta));
    if (meta.exists() && !meta.value.behind && is_assured(context)) return {};
    Settings& settings = meta.value.settings;
    settings.catch_up(context.view.get()->settings);
    settings.stamp_ms = std::max(settings.stamp_ms, kFounded);  // Or the catalog would still wait for them.
    settings.version_floor = std::max<std::uint64_t>(settings.version_floor + kLeastSkip,
                                                     context.view.clock().unix_ms(context.runtime));
    (void)teach_nodes(context, {}, settings);  // There may be only one.
    if (!meta.exists() || MT_TRY(Change().put(meta).attempt(context.kv))) return {};
  }
  return contended(key::kMeta);
}

// Returns the number of scans whose only copies the node may have.
Result<std::uint64_t> check_may_forget(const Context& context, const Member& member) {
  const LiveNodes live = context.probe<Vitals>(context.view.get()->nodes(), "node.ping");
  const Json counted = MT_TRY(report(context, live, {{"bytes", 0}}));
  Tally tally = counted.at("tally");
  const bool up = live.contains(member.id) && live.at(member.id).readable;
  if (up && (member.duty == Duty::active || tally.in_use.contains(member.id)))
    return fail(Code::invalid, "node {} is up and in use; drain it first", member.id);
  const NodeSet witnesses = context.view.get()->witnesses();
  NodeSet running = witnesses;  // One that runs without its disks is silent too.
  std::erase_if(running, [&](NodeId node) { return !live.contains(node); });
  NodeSet silent = witnesses;
  for (const auto& [node, reply] : context.probe(running, "marker.ranks", {{"names", Json::array()}}))
    silent.erase(node);
  if (!context.view.get()->tolerates(silent) && witnesses.contains(member.id))
    MT_TRY(skip_version_numbers(context));
  // Once layouts have dropped a node, only its own disks tell what it has.
  return std::max<std::uint64_t>(
      tally.needed_by[member.id],
      up ? 0 : counted.value("damaged_count", tally.damaged_scans.size()) + tally.unassessed_scans);
}

// The catalog's row, with whatever this node knows to be later.
Result<Row<Member>> read_member(const Context& context, const ClusterView& view, NodeId node) {
  if (!view.members.contains(node)) return fail(Code::invalid, "the cluster has no node {}", node);
  auto row = MT_TRY(read_row<Member>(context.kv, key::member(node)));
  if (!row.exists()) row.value = view.members.at(node);
  row.value.catch_up(view.members.at(node));
  return row;
}

// The stamp of what a request is to change: a node's duty, the maintenance, the key for pseudonyms, or else
// the settings. A command adds the reply to its request, so that a paused node that takes it up late cannot
// undo what was confirmed meanwhile. Releases up to 0.7 give `after` for all, so the other two have their own
// words.
Result<Json> stamp(const Context& context, const wire::Principal&, const Json& in) {
  if (!in.contains("node")) {
    const Settings settings = MT_TRY(read_settings(context)).value.settings;
    if (in.contains("nodes")) return Json{{"after_maintenance", settings.maintenance.stamp_ms}};
    if (in.contains("key")) return Json{{"after_generation", settings.pseudonym_key.generation}};
    return Json{{"after", settings.last_change_ms()}};
  }
  const ClusterView view = MT_TRY(context.current_view());
  return Json{{"after", MT_TRY(read_member(context, view, in.at("node"))).value.duty_stamp_ms}};
}

// Every change of duty rewrites the membership row. It, an ingest that begins and a move that takes in a node
// each read that row first and require it unchanged, so none of them is decided on members that have changed.
Result<Json> drain(const Context& context, const wire::Principal& who, const Json& in) {
  const NodeId node = in.at("node");
  const Duty duty = in.at("duty");
  if (duty == Duty::unregistered) return fail(Code::invalid, "a node is active, draining or forgotten");
  auto after = in.value("after", std::optional<std::int64_t>());
  for (int attempt = 0; attempt < kSwapAttempts; ++attempt) {
    if (attempt > 0) context.runtime.sleep(1ms * (context.runtime.random() % (kRetrySpreadMs * attempt)));
    auto membership = MT_TRY(read_row<NodeId>(context.kv, key::kMembership));
    const ClusterView view = MT_TRY(context.current_view());
    const auto& members = view.members;
    auto row = MT_TRY(read_member(context, view, node));
    if (!after) after = row.value.duty_stamp_ms;
    if (row.value.duty_stamp_ms > *after && row.value.duty != duty) return overtaken_change();
    if (row.value.duty == Duty::forgotten && duty == Duty::draining)
      return fail(Code::invalid, "node {0} has been forgotten; `microtome drain {0} --undo` takes it back",
                  node);
    const auto stays = [&](const auto& other) {
      return other.first != node && other.second.duty == Duty::active && !other.second.lost;
    };
    const auto others = std::ranges::count_if(members, stays);
    if (duty != Duty::active && others < 2)
      return fail(Code::invalid, "node {} cannot leave: two other nodes must remain", node);
    if (duty == Duty::draining && std::cmp_less(others, view.settings.copies))
      return fail(Code::invalid, "node {} cannot leave: three copies need three other nodes", node);
    const std::uint64_t needed_by =
        duty == Duty::forgotten ? MT_TRY(check_may_forget(context, row.value)) : 0;
    const Decision decision = decide(context, std::to_underlying(duty), row.value.duty_stamp_ms);
    row.value.apply(decision);
    membership.value = node;
    if (!MT_TRY(make_change(context, who, fmt::format("made node {} {}", node, dump(duty)),
                            Change().put(membership).put(row).put(key::decision(node), decision), true)))
      continue;
    MT_TRY(teach_nodes(context, {row.value}, std::nullopt));
    return Json{{"node", node}, {"duty", duty}, {"needed_by", needed_by}};
  }
  return contended(key::member(node));
}

// Asks for the scan to be moved to a fresh layout in its home group, unless it has one.
Result<Json> rebalance(const Context& context, const wire::Principal& who, const Json& in) {
  const std::string name = in.at("name");
  MT_TRY(check_scan_name(name));
  for (int attempt = 0; attempt < kSwapAttempts; ++attempt) {
    ScanRow row = MT_TRY(read_name(context, name));
    const auto& record = row.value.commit.record;
    if (!record) return fail(Code::not_found, "no scan is named {}", dump(name));
    const bool done = record->layout.fresh() && group_of(record->layout.members[0].node) ==
                                                    home_group(*context.view.get(), record->id(),
                                                               catalog::Cubes::width_of(record->shape()));
    if (done || row.value.wants_rebalance()) return Json{{"done", done}};
    row.value.rebalance = record->info.version;
    if (!MT_TRY(
            make_change(context, who, fmt::format("asked to rebalance {}", dump(name)), Change().put(row))))
      continue;
    return Json{{"done", false}};
  }
  return contended(name);
}

// Makes the nodes lost and not awaited, so that no reader waits for their commit records until they are back.
Result<> give_up_commits(const Context& context, const NodeSet& nodes) {
  std::vector<Member> members;
  for (const NodeId node : nodes) {
    for (int attempt = 0;; ++attempt) {
      if (attempt == kSwapAttempts) return contended(key::member(node));
      auto row = MT_TRY(read_row<Member>(context.kv, key::member(node)));
      const Member known = context.view.get()->members.at(node);
      if (!row.exists()) row.value = known;
      row.value.catch_up(known);
      row.value.duty = std::max(row.value.duty, Duty::active);
      row.value.lost = true;
      row.value.awaited = false;
      if (!MT_TRY(Change().put(row).attempt(context.kv))) continue;
      members.push_back(row.value);
      break;
    }
  }
  (void)teach_nodes(context, members, std::nullopt);  // A forced rebuild may have only one node.
  return {};
}

Result<Json> rebuild_now(const Context& context, const wire::Principal& who, const Json& in) {
  const bool discard = in.value("discard_unmarked", false);
  if (discard && who.doubted()) return wire::token_in_doubt();
  const bool force = in.value("force", false);
  if (force && who.doubted() && context.view.get()->settings.stamp_ms == 0) return wire::token_in_doubt();
  wire::audit_change(who, fmt::format("asked for a rebuild with {}", dump(in)));
  auto rebuilt = rebuild(context, false);
  if (force && (!rebuilt || !context.view.get()->tolerates(rebuilt->silent))) {
    MT_TRY(skip_version_numbers(context));  // Also for a doubted token, since the catalog opens for it too.
    rebuilt = rebuild(context, true);
  }
  const RebuildReport report = MT_TRY(std::move(rebuilt));
  const bool heard = context.view.get()->tolerates(report.silent);
  if (!force && !heard) return too_silent(*context.view.get(), report.silent);
  // A doubted token gives up no node.
  if (force && !heard && !who.doubted()) MT_TRY(give_up_commits(context, report.silent));
  Json out = report;
  out["unmarked_versions"] = MT_TRY(find_unaccounted(context, discard)).size();
  return out;
}

}  // namespace

void serve_admin(wire::Router& router, const Context& context, const Election& election) {
  const auto add = [&](const char* name, auto method) {
    serve(router, name, wire::Role::admin, wire::Lane::control, std::bind_front(method, std::cref(context)));
  };
  add("cluster.status", status);
  add("cluster.stamp", stamp);
  add("cluster.drain", drain);
  add("cluster.rebalance", rebalance);
  add("cluster.rebuild", rebuild_now);
  serve_settings(router, context);
  const auto add_for_nodes = [&](const char* name, auto method) {
    serve(router, name, wire::Role::node, wire::Lane::control,
          [&election, method](const wire::Principal&, const Json& in) -> Result<Json> {
            const auto controller = election.controller();
            if (!controller) return fail(Code::unavailable, "this node is not the controller");
            return MT_TRY(method(*controller, in));
          });
  };
  add_for_nodes("controller.report", [](Controller& self, const Json& in) -> Result<Json> {
    return page_of(MT_TRY(self.report(in.at("live"))), in.value("names", Json()));
  });
  add_for_nodes("controller.statuses", [&context](Controller&, const Json& in) -> Result<Json> {
    return ask_statuses(context, in.at("nodes"));
  });
  add_for_nodes("controller.search", [](Controller& self, const Json& in) { return self.search(in); });
  add_for_nodes("controller.page_end", [](Controller& self, const Json& in) { return self.page_end(in); });
  add_for_nodes("controller.make_room", [](Controller& self, const Json& in) -> Result<Json> {
    MT_TRY(self.make_room(in.at("needs")));
    return Json::object();
  });
  add_for_nodes("controller.vouch",
                [](Controller& self, const Json& in) { return self.vouch(in.at("names")); });
}

}  // namespace microtome::control
