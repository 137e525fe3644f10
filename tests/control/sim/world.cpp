#include "sim/world.h"

#include <cstdlib>

#include "control/kv/table.h"
#include "control/members/newcomer.h"
#include "geometry/grid.h"

namespace microtome::sim {
namespace {

catalog::Roster first_nodes(NodeId count) {
  catalog::Roster roster;
  for (NodeId node = 0; node < count; ++node) roster.push_back({node, std::to_string(node)});
  return roster;
}

std::vector<std::string> addresses_of(NodeId count) {
  std::vector<std::string> addresses;
  for (const auto& node : first_nodes(count)) addresses.push_back(node.address);
  return addresses;
}

}  // namespace

Client::Client(World& world, wire::Principal who)
    : process(world.scheduler), principal(std::move(who)), rpc(make_rpc(world, process, kAnyNode)) {
  world.principals[&process] = principal;
  directory = catalog::Directory::make(*rpc, addresses_of(world.initial_nodes), process);
}

World::World(Scheduler& clock, NodeId initial_nodes) : scheduler(clock), initial_nodes(initial_nodes) {
  std::string pattern = "/dev/shm/microtome-simulation-XXXXXX";  // Rosters are synced often.
  MT_CHECK(::mkdtemp(pattern.data()) != nullptr);
  dir_ = pattern;
}

World::~World() {
  for (const auto& [node, machine] : machines) kill(node);
  while (unreaped_ > 0) scheduler.sleep(1s);
  std::error_code ignored;
  std::filesystem::remove_all(dir_, ignored);
}

bool World::found() {
  for (const auto& [node, machine] : machines) {
    if (const auto run = machine.running) return !run->agent->founded() && run->agent->found();
  }
  return false;
}

void Machine::set_clock(Duration ahead) {
  if (running) running->process.advance_clock(ahead - clock_ahead);
  clock_ahead = ahead;
}

void World::start(NodeId node, NodeId id) {
  Machine& machine = machines[node];
  if (machine.running) return;
  machine.loss_stamp = scheduler.random();
  if (std::filesystem::create_directory(dir(node)) && id >= initial_nodes)
    MT_CHECK(control::flag_newcomer(dir(node)));
  machine.running = std::make_shared<Incarnation>(scheduler);
  Incarnation& run = *machine.running;
  run.process.advance_clock(machine.clock_ahead);
  principals.erase(&run.process);
  run.rpc = make_rpc(*this, run.process, node);
  run.kv = make_kv(*this, run.process, node);
  run.store = make_store(*this, run.process, node, run);
  auto agent = control::Agent::install(
      run, *run.store, *run.kv, *run.rpc,
      {.id = id,
       .address = std::to_string(id),
       .rack = machine.rack,
       .dir = dir(node),
       .known = first_nodes(initial_nodes),
       .runtime = &run.process,
       .has_catalog = machine.has_catalog,
       .catalog_run = [this, node, start = scheduler.random()] { return catalog_run(node, start); },
       .voters = [this] { return addresses_of(voters); },
       .first_settings = first_settings,
       .catalog_members = [this] { return voters; },
       .part_extents = part_extents,
       .take_viewed = [&machine] { return machine.viewed; },
       .catalog_replaced_at = [this] { return weather.catalog_replaced_at; }});
  MT_CHECK(agent.has_value());
  run.agent = *std::move(agent);
  if (catalog_life == 0 && !catalog.entries.contains(control::key::kMeta)) MT_CHECK(run.agent->found());
  run.agent->start();
}

void World::kill(NodeId node) {
  auto run = std::exchange(machines[node].running, nullptr);
  if (!run) return;
  run->process.dead = true;
  ++unreaped_;
  scheduler.launch(std::make_shared<Time>(), [this, run] {
    while (run->running_handlers > 0) scheduler.sleep(100ms);
    run->agent.reset();
    --unreaped_;
  });
}

void World::replace_disks(NodeId node, Disks disks) {
  kill(node);
  machines[node].disks = std::move(disks);
  std::filesystem::remove_all(dir(node));
}

void World::replace_catalog(Catalog next) {
  stale_catalog = next;
  catalog = std::move(next);
  ++catalog_life;
  ++catalog_term;
  dissenter.reset();
}

void World::replace_dissenter() {
  if (dissenter) ++seats[dissenter->node];
  dissenter.reset();
}

bool World::reaches(NodeId from, NodeId to) const {
  const auto machine = machines.find(to);
  return machine != machines.end() && machine->second.running && !machine->second.running->process.paused() &&
         !weather.cuts.contains({from, to}) && !weather.cuts.contains({to, from});
}

bool World::holds(NodeId node, VersionId id, ExtentId extent) const {
  const auto& versions = machines.at(node).disks.extents;
  const auto version = versions.find(id);
  return version != versions.end() && version->second.contains(extent);
}

std::size_t World::count_keys(const std::string& prefix) const {
  return std::ranges::count_if(catalog.entries,
                               [&](const auto& entry) { return entry.first.starts_with(prefix); });
}

std::optional<control::ScanEntry> World::entry(const std::string& name) const {
  const auto found = catalog.entries.find(control::key::scan(name));
  if (found == catalog.entries.end()) return std::nullopt;
  return Json::parse(found->second.value).get<control::ScanEntry>();
}

bool World::upload(const catalog::PendingIngest& ingest, const ScanInfo& info) {
  catalog::ScanRecord record{info, ingest.nonce, ingest.layout};
  record.info.name = ingest.name;
  for (const auto& member : ingest.layout.members) {
    scheduler.sleep(scheduler.between(1ms, 30ms));
    if (!reaches(kAnyNode, member.node)) return false;
    for (const ExtentId extent : share_of(record, ingest.layout, member.node)) {
      machines[member.node].disks.extents[record.id()].insert(extent);
    }
  }
  return true;
}

ScanInfo small_scan() { return {.volume = {.dims = {90, 90, 90}}}; }

std::vector<ExtentId> share_of(const catalog::ScanRecord& record, const catalog::Layout& layout,
                               NodeId node) {
  const auto placement = record.placement(layout);
  const ExtentId count = geometry::extent_count(record.shape());
  std::vector<ExtentId> share;
  for (ExtentId extent = 0; extent < count; ++extent) {
    if (std::ranges::count(placement->holders(extent), node) > 0) share.push_back(extent);
  }
  return share;
}

}  // namespace microtome::sim
