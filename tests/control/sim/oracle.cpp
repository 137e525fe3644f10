#include "sim/oracle.h"

#include <spdlog/spdlog.h>

#include "geometry/grid.h"

namespace microtome::sim {

namespace key = control::key;

void Oracle::violate(const std::string& invariant, const std::string& detail) {
  if (violation) return;
  violation = fmt::format("{}: {}", invariant, detail);
  spdlog::critical("{}", *violation);
}

void Oracle::wrote(const std::string& key, const std::string& value) {
  if (const std::string erased = std::string(key::kChanges) + key::kPending;
      key.starts_with(erased) && value.empty())
    settled_.insert(std::stoull(key.substr(erased.size()), nullptr, 16));
  if (key.starts_with(key::kChanges) || key == key::kPulse) return;
  spdlog::debug("{:.3f} {} = {}", to_ms(world_.scheduler.now().time_since_epoch()) / 1000, key, value);
  if (key == key::kMeta && Json::parse(value).at("behind") == true) ++world_.counts["found behind"];
  if (const auto floor =
          key == key::kMeta ? Json::parse(value).get<control::Meta>().settings.version_floor : 0)
    floors_.insert(floor);
  if (key == key::kController) ++world_.counts["election"];
  if (key.starts_with(key::kGarbage)) condemned_.insert(Json::parse(value).at("id").get<VersionId>());
  if (key.starts_with(key::kMembers)) {
    const control::Member member = Json::parse(value);
    if (member.lost || member.duty == control::Duty::forgotten) given_up.insert(member.id);
  }
  if (!key.starts_with(key::kScans)) return;
  const control::ScanEntry entry = Json::parse(value);
  if (entry.commit.record && !entry.commit.record->stored_as.empty()) violate("only_a_rival_is_renamed", key);
  Name& name = names_[entry.commit.name];
  if (!entry.commit.record) name.tombstones.insert(entry.commit.version);
  if (entry.commit.rank() <= name.replicated.rank()) return;
  for (const auto* record : entry.commit.stored()) {
    const auto* before = name.replicated.stored(record->id());
    if (record->layout_epoch == 0 && entry.commit.is_current(record->id())) check_synced(*record);
    if (before != nullptr && before->layout != record->layout &&
        switches_.emplace(record->id(), record->layout_epoch).second)
      check_switch(*before, *record);
  }
  if (!entry.replicated) return;
  check_replicated(name.replicated, entry.commit);
  const auto but_for_abandonments = [](const control::CommitRecord& commit) {
    Json fields = commit;
    for (const char* field : {"name", "stamp_ms", "serial", "ended", "ended_as"}) fields.erase(field);
    return fields;
  };
  const bool only_reserved = name.changed.version == 0 && entry.commit.skipped(entry.commit.version);
  if (!only_reserved && but_for_abandonments(entry.commit) != but_for_abandonments(name.changed))
    name.changed = entry.commit;
  name.replicated = entry.commit;
}

void Oracle::check_replicated(const control::CommitRecord& before, const control::CommitRecord& after) {
  for (const auto* record : after.stored()) named_.insert(record->id());
  for (const VersionId id : after.ended) named_.erase(id);
  if (before.record && before.record->info.is_protected && (!after.record || after.version != before.version))
    violate("protected_scan_is_kept", fmt::format("{} version {}", before.name, before.version));
}

void Oracle::overwrote(const std::string& before, const std::string& after) {
  const auto was = Json::parse(before).get<control::ScanEntry>().commit.record;
  const auto record = Json::parse(after).get<control::ScanEntry>().commit.record;
  // Rot changes only one of the two.
  if (was && record && was->id() != record->id() && was->info.version != record->info.version)
    replacers_.insert(record->id());
}

void Oracle::check_synced(const catalog::ScanRecord& record) {
  for (const auto& member : record.layout.members) {
    for (const ExtentId extent : share_of(record, record.layout, member.node)) {
      if (world_.holds(member.node, record.id(), extent) || damaged.contains(member.node)) continue;
      violate("committed_layout_is_synced",
              fmt::format("node {} lacks extent {} of {} version {}", member.node, extent, record.info.name,
                          record.info.version));
    }
  }
}

// Its copies may have changed since it was last asked about them.
bool Oracle::excused(NodeId node) const {
  const auto harmed = world_.machines.at(node).harmed;
  return damaged.contains(node) || (harmed && world_.scheduler.now() - *harmed < 1s);
}

// A node that the catalog has given up for lost may be running, cut off from the controller.
void Oracle::check_switch(const catalog::ScanRecord& before, const catalog::ScanRecord& after) {
  const VersionId id = after.id();
  const auto old_placement = before.placement();
  const auto new_placement = after.placement();
  for (ExtentId extent = 0; extent < geometry::extent_count(after.shape()); ++extent) {
    const auto had = [&](NodeId node) {
      return !given_up.contains(node) && !excused(node) && world_.has_good_copy(node, id, extent);
    };
    const auto has = [&](NodeId node) { return world_.holds(node, id, extent) || excused(node); };
    if (std::ranges::count_if(new_placement->holders(extent), has) <
        std::min<std::ptrdiff_t>(std::ranges::count_if(old_placement->holders(extent), had),
                                 after.layout.copies())) {
      violate("good_copy_stays_in_reach", fmt::format("extent {} of {} has fewer copies in layout {}", extent,
                                                      after.info.name, after.layout_epoch));
    }
    std::vector<catalog::Layout::Member> holders = after.layout.members;
    std::erase_if(holders,
                  [&](const auto& member) { return !new_placement->holders(extent).contains(member.node); });
    if (holders.size() != after.layout.copies() ||
        catalog::count_racks(holders, 3) != after.layout.racks_spanned())
      violate("copies_stay_apart", fmt::format("extent {} of {}", extent, dump(after.layout)));
  }
  using Step = catalog::Layout::Step;
  world_.counts["handed over"] += std::ranges::count(after.layout.steps, Step::Kind::hand_over, &Step::kind);
}

// The node is short of room, and two good copies stay, which are not all in one other rack.
bool Oracle::is_third_copy_of_full_node(NodeId node, VersionId id, ExtentId extent) const {
  const Machine& own = world_.machines.at(node);
  if (!own.seen_full || world_.scheduler.now() - *own.seen_full > 5s) return false;
  std::multiset<std::uint32_t> racks;
  for (const auto& [other, machine] : world_.machines) {
    const bool has = world_.holds(other, id, extent) && !machine.ailments.read_only;
    const bool just_lost_it = excused(other) && machine.confirmed.contains({id, extent});
    if (other != node && (has || just_lost_it)) racks.insert(machine.rack);
  }
  return racks.size() >= 2 && (racks.contains(own.rack) || racks.count(*racks.begin()) < racks.size());
}

void Oracle::freed(NodeId node, VersionId id, ExtentId extent) {
  ++world_.counts["freed"];
  for (const auto& [text, name] : names_) {
    const auto* record = name.replicated.stored(id);
    if (record == nullptr) continue;
    if (std::ranges::count(share_of(*record, record->layout, node), extent) > 0) {
      violate("needed_copy_is_never_freed", fmt::format("node {} freed extent {} of {} version {}", node,
                                                        extent, text, record->info.version));
    }
    if (is_third_copy_of_full_node(node, id, extent)) return;
    for (const NodeId holder : record->placement()->holders(extent)) {
      if (world_.holds(holder, id, extent) || excused(holder)) continue;
      if (!world_.has_good_copy(node, id, extent)) continue;
      violate("copy_outlives_its_replacement",
              fmt::format("node {} freed extent {} of {}, which node {} lacks", node, extent, text, holder));
    }
    return;
  }
  if (!condemned_.contains(id))
    violate("freeing_needs_a_record", fmt::format("node {} freed {:x}", node, id));
  if (!settled_.contains(id) && !operator_discards)
    violate("only_an_operator_frees_unknown_data", fmt::format("node {} freed {:x}", node, id));
}

void Oracle::saw(const std::string& text, Floor before, std::optional<std::uint64_t> version) {
  Name& name = names_[text];
  const auto tombstone = name.tombstones.lower_bound(before.version);
  if (!version && before.version > 0 && tombstone == name.tombstones.end()) {
    violate("acknowledged_scan_is_kept", fmt::format("{} version {} is not found", text, before.version));
  }
  if (version && Floor{*version} < before) {
    violate("version_never_goes_back", fmt::format("{} version {} after {}", text, *version, before.version));
  }
  const bool gone = !version && before.version > 0 && tombstone != name.tombstones.end();
  name.floor = std::max(name.floor, gone ? Floor{before.version, true} : Floor{version.value_or(0)});
}

void Oracle::saw(const catalog::ScanRecord& record, Floor before) {
  saw(record.info.name, before, record.info.version);
  const auto content = std::pair(record.id(), scan_digest(record.info));
  const auto [shown, first] = names_[record.info.name].contents.try_emplace(record.info.version, content);
  if (shown->second != content) {
    violate("version_names_one_ingest", fmt::format("{} version {}", record.info.name, record.info.version));
  }
  const auto remembers = [&](const auto& machine) {
    const auto& notes = machine.second.disks.notes;
    return damaged.contains(machine.first) || std::ranges::any_of(notes, [&](const auto& note) {
             if (!note.first.starts_with("marker-")) return false;
             const Json commit = Json::parse(note.second);
             return commit.at("name") == record.info.name && commit.at("version") >= record.info.version;
           });
  };
  if (first && std::ranges::count_if(world_.machines, remembers) < 2) {
    violate("seen_version_is_marked_twice",
            fmt::format("{} version {}", record.info.name, record.info.version));
  }
}

void Oracle::committed(const catalog::ScanRecord& record, Floor before, bool replace) {
  ++world_.counts["committed"];
  const ScanInfo& info = record.info;
  saw(record, {before.version + 1});
  const bool follows_gap = info.version == 1 || floors_.contains(info.version - 1);
  const bool was_free = follows_gap || names_[info.name].tombstones.contains(info.version - 1);
  if (!replace && (!was_free || replacers_.contains(record.id()))) {
    violate("only_replace_replaces", fmt::format("{} version {}", info.name, info.version));
  }
}

void Oracle::removed(const std::string& name, Floor before) {
  ++world_.counts["removed"];
  if (before.version > 0) names_[name].floor = std::max(names_[name].floor, Floor{before.version, true});
}

std::set<Oracle::Gap> Oracle::gaps() const {
  std::set<Gap> gaps;
  for (const auto& [text, name] : names_) {
    const auto& record = name.replicated.record;
    const auto entry = world_.entry(text);
    if (!record || !entry || entry->commit.rank() != name.replicated.rank()) continue;
    const VersionId id = record->id();
    for (const auto& member : record->layout.members) {
      for (const ExtentId extent : share_of(*record, record->layout, member.node)) {
        const bool runs = world_.machines.at(member.node).running != nullptr;
        if (!runs || !world_.holds(member.node, id, extent))
          gaps.emplace(id, record->layout_epoch, member.node, extent, runs);
      }
    }
  }
  return gaps;
}

bool Oracle::lacks_record(const catalog::ScanRecord& record, NodeId node) const {
  const Disks& disks = world_.machines.at(node).disks;
  return disks.extents.contains(record.id()) && std::ranges::none_of(disks.records, [&](const auto& file) {
           return file.first.first == record.id() &&
                  Json::parse(file.second).value("record", Json()) == Json(record);
         });
}

std::optional<std::string> Oracle::unrest(const NodeSet& serving) const {
  for (const char* prefix : {key::kPending, key::kGarbage, key::kChanges}) {
    if (world_.count_keys(prefix) == 0) continue;
    const catalog::Entry& first = world_.catalog.entries.lower_bound(prefix)->second;
    return fmt::format("the catalog still has {} = {}", first.key, first.value);
  }
  std::map<VersionId, int> owners;
  for (const auto& [text, name] : names_) {
    auto entry = world_.entry(text).value_or(control::ScanEntry{.replicated = true});
    if (!entry.replicated || entry.commit.rank() < name.replicated.rank())
      return text + " is unmarked or behind";
    if (entry.commit.renaming()) return text + " is still being renamed";
    for (const auto* record : entry.commit.stored()) {
      const VersionId id = record->id();
      if (*entry.stored(id).target || !entry.stored(id).strays->empty()) return text + " is still moving";
      if (control::nodes_of(record->layout) != serving) return text + " is not on every node";
      for (const NodeId node : serving) {
        const auto held = [&](ExtentId extent) { return world_.holds(node, id, extent); };
        if (!std::ranges::all_of(share_of(*record, record->layout, node), held))
          return text + " lacks a copy";
      }
      ++owners[id];
    }
    const auto lacks = [&](NodeId node) { return lacks_record(*entry.commit.record, node); };
    if (entry.commit.record && std::ranges::any_of(serving, lacks)) return text + " lacks a holder's record";
    const auto keeps = [&](NodeId node) {
      const auto& notes = world_.machines.at(node).disks.notes;
      return std::ranges::any_of(notes, [&](const auto& note) { return note.second == dump(entry.commit); });
    };
    if (!entry.commit.name.empty() &&
        std::ranges::count_if(serving, keeps) < std::min<std::ptrdiff_t>(3, std::ssize(serving))) {
      return text + " has too few commit records";
    }
  }
  for (const VersionId id : named_) {
    if (owners[id] != 1) return fmt::format("{} names store {:x}", owners[id], id);
  }
  if (!gaps().empty()) return "a copy is missing";
  return std::nullopt;
}

std::size_t Oracle::orphans() const {
  std::set<VersionId> held;
  for (const auto& [node, machine] : world_.machines) {
    if (!machine.running) continue;
    for (const auto& [id, extents] : machine.disks.extents) held.insert(id);
  }
  for (const auto& [text, name] : names_) {
    for (const auto* record : name.replicated.stored()) held.erase(record->id());
  }
  return held.size();
}

}  // namespace microtome::sim
