#include "bench/scenario.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

#include "bench/lines.h"
#include "client/ingest_passes.h"

namespace microtome::bench {
namespace {

constexpr std::array<std::string_view, 30> kActions{"ingest",
                                                    "rm",
                                                    "audit",
                                                    "slow_disk",
                                                    "fill_disks",
                                                    "free_disks",
                                                    "fail_reads",
                                                    "mend_reads",
                                                    "kill",
                                                    "stop",
                                                    "restart",
                                                    "pause",
                                                    "resume",
                                                    "steal",
                                                    "cut",
                                                    "heal",
                                                    "flip_bits",
                                                    "rot_blobs",
                                                    "wipe",
                                                    "snapshot",
                                                    "roll_back",
                                                    "kill_all",
                                                    "restart_all",
                                                    "await_repair",
                                                    "check_repaired",
                                                    "check_reachable",
                                                    "stall_viewer",
                                                    "throttle_viewer",
                                                    "bulk_read",
                                                    "mark"};
constexpr std::array<std::string_view, 3> kInterps{"linear", "nearest", "auto"};
constexpr std::array<std::string_view, 4> kSlabs{"none", "max", "min", "mean"};

bool names_scan(Action action) { return action <= Action::audit || action == Action::bulk_read; }
bool names_viewer(Action action) {
  return action == Action::stall_viewer || action == Action::throttle_viewer;
}

Request read_request(const Json& in) {
  Request request{.t_ms = in.at("t_ms"), .viewer = in.at("viewer"), .scan = in.at("scan")};
  request.motion = in.value("motion", "");
  request.view = in.value("view", request.view);
  SliceRequest& plane = request.plane;
  plane = {.origin = in.at("origin"), .u = in.at("u"), .v = in.at("v")};
  plane.width = in.at("size").at(0);
  plane.height = in.at("size").at(1);
  if (in.contains("interp")) plane.interp = enum_named<Interp>(kInterps, in["interp"]);
  if (in.contains("slab")) plane.slab = enum_named<SlabMode>(kSlabs, in["slab"]);
  plane.fill = in.value("fill", 0.0);
  plane.level = in.value("level", 0);
  plane.samples = in.value("samples", 1U);
  plane.w = in.value("w", Vec3{});
  return request;
}

Json write_request(const Request& request) {
  const SliceRequest& plane = request.plane;
  Json out{{"t_ms", request.t_ms},
           {"viewer", request.viewer},
           {"scan", request.scan},
           {"origin", plane.origin},
           {"u", plane.u},
           {"v", plane.v},
           {"size", {plane.width, plane.height}},
           {"interp", kInterps.at(std::to_underlying(plane.interp))}};
  if (!request.motion.empty()) out["motion"] = request.motion;
  if (request.view != 0) out["view"] = request.view;
  if (plane.fill != 0) out["fill"] = plane.fill;
  if (plane.level != 0) out["level"] = plane.level;
  if (plane.slab != SlabMode::none) {
    out.update(
        {{"slab", kSlabs.at(std::to_underlying(plane.slab))}, {"samples", plane.samples}, {"w", plane.w}});
  }
  return out;
}

Result<> check_events(const Scenario& scenario) {
  for (const Event& event : scenario.events) {
    const auto refuse = [&](std::string_view why) {
      return fail(Code::invalid, "the {} event at {} ms {}", action_name(event.action), event.t_ms, why);
    };
    if (names_node(event.action) && event.node >= scenario.nodes) return refuse("names no node");
    if (event.disk >= scenario.disks_per_node) return refuse("names no disk");
    if (event.speed <= 0) return refuse("needs a speed above 0");
    if (event.action == Action::steal && (event.speed >= 1 || event.for_ms == 0))
      return refuse("needs a speed below 1, and for_ms");
    if (event.mb_per_s < 0 || event.for_ms < 0) return refuse("has a negative number");
  }
  return {};
}

}  // namespace

std::string_view action_name(Action action) { return kActions.at(std::to_underlying(action)); }
bool names_node(Action action) { return action >= Action::slow_disk && action <= Action::roll_back; }

void to_json(Json& out, const Event& event) {
  out = {{"t_ms", event.t_ms}, {"do", action_name(event.action)}};
  if (!event.label.empty()) out["label"] = event.label;
  if (names_scan(event.action)) out["scan"] = event.scan.name;
  if (event.action == Action::ingest) out.update({{"dims", event.scan.dims}, {"seed", event.scan.seed}});
  if (event.node != kAnyNode) out["node"] = event.node;
  if (event.action == Action::slow_disk) out.update({{"disk", event.disk}, {"speed", event.speed}});
  if (event.action == Action::steal) out["speed"] = event.speed;
  if (names_viewer(event.action)) out["viewer"] = event.viewer;
  if (event.for_ms > 0) out["for_ms"] = event.for_ms;
  if (std::isfinite(event.mb_per_s)) out["mb_per_s"] = event.mb_per_s;
  if (event.one_way) out["one_way"] = true;
  if (event.hold) out["hold"] = true;
}

void from_json(const Json& in, Event& event) {
  event = {.t_ms = in.at("t_ms"), .action = enum_named<Action>(kActions, in.at("do"))};
  event.label = in.value("label", "");
  if (names_scan(event.action)) event.scan.name = in.at("scan");
  if (event.action == Action::ingest) event.scan = {event.scan.name, in.at("dims"), in.at("seed")};
  if (names_viewer(event.action)) event.viewer = in.at("viewer");
  event.node = in.value("node", kAnyNode);
  event.disk = in.value("disk", 0U);
  event.speed = in.value("speed", 1.0);
  event.for_ms = in.value("for_ms", 0.0);
  event.mb_per_s = in.value("mb_per_s", std::optional<double>()).value_or(kNoLimit);
  event.one_way = in.value("one_way", false);
  event.hold = in.value("hold", false);
}

static void from_json(const Json& in, Scenario& scenario) {
  scenario.nodes = in.at("nodes");
  scenario.disks_per_node = in.value("disks_per_node", scenario.disks_per_node);
  if (const Json disk = in.value("disk", Json()); !disk.is_null()) {
    scenario.disk = {disk.value("mb_per_s", 0.0), disk.value("latency_ms", 0.0), disk.value("serial", false)};
  }
  scenario.cache_mb_per_node = in.value("cache_mb_per_node", scenario.cache_mb_per_node);
  scenario.threads_per_node = in.value("threads_per_node", 0U);
  scenario.settings = in.value("settings", Json::object());
  scenario.warmup_ms = in.value("warmup_ms", 0.0);
  scenario.open_late = in.value("open_late", false);
  scenario.coarsens = in.value("coarsens", false);
  scenario.computed_disks = in.value("computed_disks", false);
  scenario.racks = in.value("racks", 0U);
  scenario.connect_late_from = in.value("connect_late_from", std::optional<std::uint32_t>());
  scenario.network_mbit_per_s = in.value("network_mbit_per_s", 0.0);
  for (const Json& scan : in.value("scans", Json::array())) {
    scenario.scans.push_back({scan.at("name"), scan.at("dims"), scan.at("seed")});
  }
  scenario.events = in.value("events", std::vector<Event>());
}

static Result<Scenario> read_scenario(const Path& file) {
  return decode<Scenario>(MT_TRY(parse_json(MT_TRY(read_file(file)))));
}

bool Scenario::has(Action action) const { return std::ranges::count(events, action, &Event::action) > 0; }

std::vector<Phantom> Scenario::phantoms(const std::string& name) const {
  std::vector<Phantom> found;
  std::ranges::copy_if(scans, std::back_inserter(found),
                       [&](const Phantom& scan) { return scan.name == name; });
  for (const Event& event : events) {
    if (event.action == Action::ingest && event.scan.name == name) found.push_back(event.scan);
  }
  return found;
}

Result<Scenario> load_scenario(const Path& folder) {
  const Result<Scenario> parsed = read_scenario(folder / "scenario.json");
  if (!parsed) return fail(Code::invalid, "scenario.json in {}: {}", folder.string(), parsed.error().message);
  Scenario scenario = *parsed;
  std::ranges::stable_sort(scenario.events, {}, &Event::t_ms);
  MT_TRY(check_events(scenario));

  const auto trace = read_file(folder / "trace.jsonl");
  if (!trace) return fail(Code::invalid, "{}", trace.error().message);
  MT_TRY(for_each_line(*trace, "trace.jsonl",
                       [&](const Json& in) { scenario.trace.push_back(read_request(in)); }));
  if (!std::ranges::is_sorted(scenario.trace, {}, &Request::t_ms)) {
    return fail(Code::invalid, "trace.jsonl is not in time order");
  }
  return scenario;
}

Result<> save_scenario(const Scenario& scenario, const Path& folder) {
  Json out{{"nodes", scenario.nodes},
           {"disks_per_node", scenario.disks_per_node},
           {"disk", {{"mb_per_s", scenario.disk.mb_per_s}, {"latency_ms", scenario.disk.latency_ms}}},
           {"cache_mb_per_node", scenario.cache_mb_per_node},
           {"warmup_ms", scenario.warmup_ms},
           {"scans", Json::array()},
           {"events", scenario.events}};
  if (scenario.open_late) out["open_late"] = true;
  if (scenario.coarsens) out["coarsens"] = true;
  if (scenario.computed_disks) out["computed_disks"] = true;
  if (scenario.racks != 0) out["racks"] = scenario.racks;
  if (scenario.connect_late_from) out["connect_late_from"] = scenario.connect_late_from;
  if (scenario.network_mbit_per_s > 0) out["network_mbit_per_s"] = scenario.network_mbit_per_s;
  if (scenario.threads_per_node != 0) out["threads_per_node"] = scenario.threads_per_node;
  if (!scenario.settings.empty()) out["settings"] = scenario.settings;
  if (scenario.disk.serial) out["disk"]["serial"] = true;
  for (const Phantom& scan : scenario.scans) {
    out["scans"].push_back({{"name", scan.name}, {"dims", scan.dims}, {"seed", scan.seed}});
  }
  std::string trace;
  for (const Request& request : scenario.trace) trace += dump(write_request(request)) + '\n';
  std::filesystem::create_directories(folder);
  MT_TRY(write_file_durably(folder / "trace.jsonl", trace));
  return write_file_durably(folder / "scenario.json", out.dump(1) + '\n');
}

Result<Share> Share::parse(const std::string& text) {
  const auto [index, count] = MT_TRY(client::parse_share(text));
  return Share{.index = index, .count = count};
}

}  // namespace microtome::bench
