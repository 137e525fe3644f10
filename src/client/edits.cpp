#include "catalog/edits.h"

#include "client/parts.h"

namespace microtome {
namespace {

using catalog::Edit;

Result<ScanInfo> apply(Client::Parts& parts, const std::string& name, const Edit& edit,
                       const CallOptions& call) {
  const Time asked_at = call.asked_at.value_or(Clock::now());
  const auto record =
      MT_TRY(catalog::edit_scan(*parts.directory->within({call.stop, asked_at}), name, edit, call.stop));
  const bool stays = record && record->info.name == name;
  const ops::Version next = stays ? parts.host->version_of(*record) : nullptr;
  const bool reopens = parts.engine->loop().run([&] {
    const ops::Version open = parts.viewer->newest(name);
    if (open && next && open->record.layout == next->record.layout) {
      std::ignore = parts.viewer->show(next, asked_at);
      return false;
    }
    parts.viewer->forget(name);
    // Only the floor is raised, since the engine may not know the record's nodes yet.
    if (ScanInfo info = record ? record->info : ScanInfo(); record) parts.viewer->show(info);
    return open && next;
  });
  if (reopens) std::ignore = parts.open(name, {call.stop});  // The edit stands even if this fails.
  return record ? record->info : ScanInfo();
}

}  // namespace

Result<> Client::purge(const std::string& name, const CallOptions& call) {
  MT_TRY(apply(*parts_, name, {Edit::Kind::purge}, call));
  return {};
}

Result<ScanInfo> Client::undelete(const std::string& name, std::uint64_t version, const CallOptions& call) {
  return apply(*parts_, name, {Edit::Kind::undelete, version}, call);
}

Result<ScanInfo> Client::protect(const std::string& name, bool on, std::uint64_t expected_version,
                                 const CallOptions& call) {
  return apply(*parts_, name, {on ? Edit::Kind::protect : Edit::Kind::unprotect, expected_version}, call);
}

Result<ScanInfo> Client::rename(const std::string& name, const std::string& new_name,
                                const CallOptions& call) {
  MT_TRY(check_new_name(new_name));
  return apply(*parts_, name, {.kind = Edit::Kind::rename, .new_name = new_name}, call);
}

Result<ScanInfo> Client::correct(const std::string& name, const ScanChanges& changes,
                                 std::uint64_t expected_version, const CallOptions& call) {
  MT_TRY(client::check_numbers({.affine = changes.affine,
                                .spacing_mm = changes.spacing_mm,
                                .labels = true,
                                .label_table = changes.label_table.value_or(LabelTable())}));
  MT_TRY(with_tags({}, changes.tags));
  return apply(*parts_, name, {.version = expected_version, .changes = changes}, call);
}

}  // namespace microtome
