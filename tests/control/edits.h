// What stories about deleted versions and edits share.
#pragma once

#include "catalog/edits.h"
#include "replicas.h"

namespace microtome::sim {

using catalog::Edit;

inline constexpr NodeId kNodes = 5;

inline void play_keeping(const std::function<void(Stage&)>& story) {
  play(kNodes, [&](Stage& stage) {
    stage.world.first_settings = {};
    stage.start_all();
    story(stage);
  });
}

inline auto edit(Stage& stage, const std::string& name, const Edit& change) {
  return catalog::edit_scan(stage.directory(), name, change);
}

inline catalog::ScanRecord edited(Stage& stage, const std::string& name, const Edit& change) {
  return edit(stage, name, change).value().value();
}

inline std::vector<std::uint64_t> deleted(Stage& stage, const std::string& name) {
  std::vector<std::uint64_t> versions;
  const ScanPage page = stage.directory().list({.prefix = name, .deleted = true}).value();
  for (const ScanInfo& scan : page.scans) versions.push_back(scan.version);
  return versions;
}

inline void lose_catalog(Stage& stage, bool commits_too) {
  for (NodeId node = 0; node < kNodes; ++node) {
    stage.world.kill(node);
    if (commits_too) stage.world.machines[node].disks.notes.clear();
  }
  stage.world.replace_catalog({});
  stage.start_all();
  stage.clock.sleep(10s);
}

using Versions = std::vector<std::uint64_t>;

inline Edit renaming(const std::string& name) { return {.kind = Edit::Kind::rename, .new_name = name}; }
inline Edit respacing() { return {.changes = {.spacing_mm = Vec3{1, 2, 3}}}; }

inline Result<catalog::ScanRecord> ingest_with(Stage& stage, const std::string& name, const ScanInfo& info) {
  const auto pending = MT_TRY(stage.directory().begin_ingest(name, true));
  EXPECT_TRUE(stage.world.upload(pending, info));
  return stage.directory().commit_ingest(pending, info);
}

inline ScanInfo scan_with(Attributes attributes) {
  ScanInfo info = small_scan();
  info.attributes = std::move(attributes);
  return info;
}

// Everything in the catalog, and every note and record on the disks.
inline std::string all_stored_text(const Stage& stage) {
  std::string text;
  for (const auto& [key, entry] : stage.world.catalog.entries) text += entry.value;
  for (const auto& [node, machine] : stage.world.machines) {
    for (const auto& [key, note] : machine.disks.notes) text += note;
    for (const auto& [name, record] : machine.disks.records) text += record;
  }
  return text;
}

}  // namespace microtome::sim
