#include "sim/workload.h"

#include "catalog/edits.h"
#include "catalog/lineage.h"

namespace microtome::sim {

Workload::Workload(World& world, Oracle& oracle, bool honest_status, bool edits_voxels)
    : world_(world), oracle_(oracle) {
  const auto repeat = [this](auto operation, Duration longest_pause) {
    Client& client = clients_.emplace_back(world_, wire::Principal{"user", wire::Role::admin});
    threads_.push_back(client.process.spawn([this, operation, longest_pause, &client] {
      while (!stopping_) {
        (this->*operation)(*client.directory,
                           std::string(1, static_cast<char>('a' + world_.scheduler.below(4))));
        world_.scheduler.sleep(world_.scheduler.between(0s, longest_pause));
      }
    }));
  };
  // Busy names race with each other. Quiet ones live long enough to be moved and trimmed.
  const Duration pace = world.scheduler.chance(0.5) ? 2s : 20s;
  repeat(&Workload::ingest, pace);
  repeat(&Workload::ingest, pace);
  repeat(&Workload::remove, 5 * pace);
  if (world.scheduler.chance(0.7)) {
    repeat(&Workload::edit, pace);
    repeat(&Workload::edit, 3 * pace);
    repeat(&Workload::reserve, 5 * pace);
  }
  repeat(&Workload::open, 400ms);
  repeat(&Workload::open, 400ms);
  repeat(&Workload::list, 3s);
  if (honest_status) repeat(&Workload::status, 3s);
  for (int client = 0; edits_voxels && client < 3; ++client) repeat(&Workload::edit_voxels, pace / 4);
}

void Workload::ingest(catalog::Directory& directory, const std::string& name) {
  Scheduler& scheduler = world_.scheduler;
  const auto before = oracle_.floor(name);
  const bool replace = scheduler.chance(0.8);
  const auto pending = directory.begin_ingest(name, replace);
  if (!pending) return;
  const bool uploaded = world_.upload(*pending, small_scan());
  if (scheduler.chance(0.1)) return;  // The client is killed.
  if (!uploaded) {
    std::ignore = directory.abandon_ingest(*pending);
    return;
  }
  scheduler.sleep(scheduler.between(0s, scheduler.chance(0.2) ? 12s : 1s));  // It may wake too late.
  if (scheduler.chance(0.5) && !directory.renew_ingest(*pending)) ++world_.counts["refused renewal"];
  if (const auto record = directory.commit_ingest(*pending, small_scan()))
    oracle_.committed(*record, before, replace);
}

void Workload::remove(catalog::Directory& directory, const std::string& name) {
  const auto before = oracle_.floor(name);
  if (directory.remove(name)) oracle_.removed(name, before);
}

void Workload::edit(catalog::Directory& directory, const std::string& name) {
  using enum catalog::Edit::Kind;
  Scheduler& scheduler = world_.scheduler;
  const std::array kinds{std::pair{purge, "purged"},          std::pair{undelete, "undeleted"},
                         std::pair{undelete, "undeleted"},    std::pair{protect, "protected"},
                         std::pair{unprotect, "unprotected"}, std::pair{unprotect, "unprotected"},
                         std::pair{rename, "renamed"},        std::pair{rename, "renamed"},
                         std::pair{rename, "renamed"},        std::pair{correct, "corrected"}};
  const auto [kind, event] = kinds.at(scheduler.below(kinds.size()));
  catalog::Edit edit{.kind = kind, .new_name = std::string(1, static_cast<char>('a' + scheduler.below(4)))};
  edit.changes.tags["note"] = std::to_string(scheduler.below(1000));
  if (scheduler.chance(0.7))
    edit.changes.spacing_mm = {1, 1, 1.0 + static_cast<double>(scheduler.below(1000))};
  const auto before = oracle_.floor(name);
  const auto at_new_name = oracle_.floor(edit.new_name);
  const auto edited = catalog::edit_scan(directory, name, edit);
  if (!edited) return;
  ++world_.counts[event];
  if (kind == purge || kind == rename) oracle_.removed(name, before);
  if (!*edited) return;
  const auto& floor = kind == rename ? at_new_name : before;
  oracle_.saw(**edited, kind == rename || kind == undelete ? Oracle::Floor{floor.version + 1} : floor);
}

void Workload::edit_voxels(catalog::Directory& directory, const std::string& name) {
  Scheduler& scheduler = world_.scheduler;
  do {
    const auto before = oracle_.floor(name);
    const auto current = directory.open(name);
    if (!current) return;
    auto pending = directory.begin_ingest(name, true);
    if (!pending || !pending->editable) return;
    const ExtentId extents = geometry::extent_count(current->shape());
    const auto first = static_cast<ExtentId>(scheduler.below(extents));
    const Ranges changed(first, std::min<ExtentId>(first + 1 + scheduler.below(8), extents));
    pending->edit = {current->info.version, current->id(), catalog::plan_patch(*current, changed)};
    oracle_.edits(*current, catalog::version_id(name, pending->nonce), changed);
    if (!world_.upload(*pending, small_scan()) || scheduler.chance(0.05)) return;
    scheduler.sleep(scheduler.between(0s, scheduler.chance(0.05) ? 12s : 50ms));
    const auto record = directory.commit_ingest(*pending, current->info);
    if (!record) {
      ++world_.counts["refused edit"];
      std::ignore = directory.abandon_ingest(*pending);
      return;
    }
    const auto& patch = pending->edit->patch;
    ++world_.counts[!patch ? "edited whole" : patch->parent == current->id() ? "edited" : "merged edits"];
    oracle_.committed(*record, before, true);
    if (record->info.version != current->info.version + 1 &&
        !control::floor_between(current->info.version, record->info.version))
      oracle_.violate("edit_follows_its_version", fmt::format("{} version {}", name, record->info.version));
  } while (!stopping_ && scheduler.chance(0.8));
}

void Workload::reserve(catalog::Directory& directory, const std::string& name) {
  const Json request{{"name", name}, {"up_to", oracle_.floor(name).version + world_.scheduler.below(4)}};
  if (directory.call("scan.reserve", request)) ++world_.counts["reserved"];
}

void Workload::open(catalog::Directory& directory, const std::string& name) {
  const auto before = oracle_.floor(name);
  const Time start = world_.scheduler.now();
  const auto record = directory.open(name);
  ++world_.counts[record ? "opened" : "not opened"];
  if (record) oracle_.saw(*record, before);
  if (!record && record.error().code == Code::not_found) oracle_.saw(name, before, std::nullopt);
  if (world_.scheduler.now() - start > 2s) oracle_.violate("open_ends_within_2_s", name);
}

void Workload::list(catalog::Directory& directory, const std::string& name) {
  const auto before = oracle_.floor(name);
  const auto page = directory.list(world_.scheduler.chance(0.5) ? ListOptions{.prefix = name}
                                                                : ListOptions{.where = {"*=" + name}});
  if (page)
    oracle_.saw(name, before,
                page->scans.empty() ? std::nullopt : std::optional(page->scans.front().version));
}

void Workload::status(catalog::Directory& directory, const std::string& /*name*/) {
  // Gaps that last through the whole call, sampled more often than a node can restart.
  auto lasting = oracle_.gaps();
  bool answered = false;
  Process process(world_.scheduler);
  auto sampler = process.spawn([&] {
    while (!lasting.empty()) {
      const bool last = answered;
      std::erase_if(lasting, [now = oracle_.gaps()](const auto& gap) { return !now.contains(gap); });
      if (last) break;
      world_.scheduler.sleep(50ms);
    }
  });
  const auto status = directory.call("cluster.status", Json::object());
  answered = true;
  sampler.reset();
  if (!status || lasting.empty() || status->at("catalog") != "ok") return;
  ++world_.counts["status with gaps"];
  if (status->at("under_replicated") == 0) oracle_.violate("status_is_never_falsely_zero", dump(*status));
}

void check_space(World& world, Oracle& oracle, catalog::Directory& admin) {
  const auto wait_until = [&](const char* invariant, const auto& holds) {
    for (int minute = 0; minute < 12 && !holds(); ++minute) world.scheduler.sleep(1min);
    if (!holds()) oracle.violate(invariant, fmt::format("{} versions stay", oracle.orphans()));
  };
  // The cluster is not at rest while deleted versions still expire.
  wait_until("deleted_versions_expire", [&] {
    const auto page = admin.list({.deleted = true});
    return page && page->scans.empty();
  });
  world.scheduler.sleep(20s);
  if (world.catalog_life > 0 || world.counts.contains("fault: roll back")) {
    wait_until("unaccounted_data_is_listed", [&] {
      const Json status = admin.call("cluster.status", Json::object()).value_or(Json::object());
      return status.value("unaccounted_versions", Json()).size() == oracle.orphans();
    });
    world.counts["unaccounted"] += oracle.orphans();
    Machine& lacking =
        std::ranges::find_if(world.machines, [](const auto& one) { return !!one.second.running; })->second;
    if (oracle.orphans() > 0) {  // The oracle objects if this frees anything.
      ++world.counts["discard beside an absent disk"];
      lacking.ailments.absent_disks = 1;
      std::ignore = admin.call("cluster.rebuild", {{"discard_unmarked", true}});
      lacking.ailments.absent_disks = 0;
    }
    oracle.operator_discards = true;
    std::ignore = admin.call("cluster.rebuild", {{"discard_unmarked", true}});
    world.scheduler.sleep(5s);
  }
  wait_until("space_is_reclaimed", [&] { return oracle.orphans() == 0; });
}

}  // namespace microtome::sim
