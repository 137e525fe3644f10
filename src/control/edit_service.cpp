// Changes to a scan that send no voxels. See client/edits.h.
#include <algorithm>

#include "client/edits.h"
#include "control/corrections.h"
#include "control/names.h"
#include "control/pseudonyms.h"
#include "control/record_shelf.h"
#include "control/scan_service.h"
#include "control/versions.h"

namespace microtome::control {
namespace {

using client::Edit;

constexpr std::size_t kMostEdits = 8;

// Applies one edit to an entry that has been unmarked.
class Editor {
 public:
  Editor(const Context& context, const wire::Principal& who, const Settings& settings, ScanEntry& entry,
         Change& change)
      : context_(context),
        who_(who),
        settings_(settings),
        entry_(entry),
        marker_(entry.marker),
        change_(change) {}

  // Returns the words for the audit log, which are empty if there was nothing to change.
  Result<std::string> apply(const Edit& edit) {
    if (edit.kind == Edit::Kind::purge) return purge();
    if (edit.kind == Edit::Kind::undelete) return undelete(edit.version);
    if (!marker_.record) return no_such_scan(marker_);
    catalog::ScanRecord& record = *marker_.record;
    MT_TRY(check_version(record.info, edit.version));
    if (edit.kind == Edit::Kind::protect) return protect(record, true);
    if (edit.kind == Edit::Kind::unprotect) return protect(record, false);
    if (edit.kind == Edit::Kind::rename) return rename(edit.new_name);
    if (edit.kind == Edit::Kind::correct) return correct(record, edit.changes);
    return fail(Code::invalid, "unknown kind of edit");
  }

 private:
  Result<std::string> purge() {
    if (!marker_.record && marker_.deleted.empty()) return no_such_scan(marker_);
    MT_TRY(check_unprotected(marker_));
    succeed(context_, settings_, entry_, std::nullopt, change_);
    expire(entry_, marker_.deleted.size(), change_);
    return "purged";
  }

  Result<std::string> undelete(std::uint64_t version) {
    auto& deleted = marker_.deleted;
    const auto found = std::find_if(deleted.rbegin(), deleted.rend(), [&](const Deleted& old) {
      return version == 0 || old.record.info.version == version;
    });
    if (found == deleted.rend()) {
      return fail(Code::not_found, "{} has no deleted version{} that is still kept", dump(marker_.name),
                  version == 0 ? "" : fmt::format(" {}", version));
    }
    MT_TRY(check_unprotected(marker_));
    catalog::ScanRecord record = revived(found->record, *marker_.stored(found->record.id()));
    version = record.info.version;
    // Otherwise the next import would take it for an outdated copy of its file, and replace it again.
    if (marker_.record && import_hash(*marker_.record) != 0 && !marker_.is_current(record.id()))
      std::erase_if(record.info.attributes, [](const auto& one) { return one.first.starts_with("import_"); });
    deleted.erase(std::next(found).base());
    succeed(context_, settings_, entry_, std::move(record), change_);
    return fmt::format("brought back version {} as", version);
  }

  Result<std::string> protect(catalog::ScanRecord& record, bool on) const {
    if (!on && who_.role < wire::Role::admin)
      return fail(Code::denied, "only an admin may lift a protection");
    if (std::exchange(record.info.is_protected, on) == on) return "";
    ++record.layout_epoch;
    return on ? "protected" : "lifted the protection of";
  }

  // The rest is done by whoever reads either name next. See rename.h.
  Result<std::string> rename(const std::string& new_name) {
    MT_TRY(check_unprotected(marker_));
    if (who_.role < wire::Role::admin) MT_TRY(check_new_name(new_name));  // As for a restore.
    if (MT_TRY(read_name(context_, MT_TRY(permitted_name(who_, new_name)))).value.marker.record)
      return fail(Code::conflict, "a scan named {} exists", dump(new_name));
    marker_.renaming_to = new_name;
    return fmt::format("gave the name {} to", dump(new_name));
  }

  Result<std::string> correct(catalog::ScanRecord& record, const ScanChanges& changes) {
    catalog::ScanRecord next = MT_TRY(corrected(record, changes));
    MT_TRY(check_description(next.info));
    ++next.layout_epoch;
    if (Json(next.info.volume) != Json(record.info.volume)) {
      MT_TRY(check_unprotected(marker_));
      succeed(context_, settings_, entry_, std::move(next), change_);
      return "corrected";
    }
    if (next.info.attributes == record.info.attributes) return "";
    record = std::move(next);
    return "tagged";
  }

  const Context& context_;
  const wire::Principal& who_;
  const Settings& settings_;
  ScanEntry& entry_;
  Marker& marker_;
  Change& change_;
};

Result<Json> begin(const Context& context, const wire::Principal& who, const Json& in) {
  const Marker marker = MT_TRY(read_name(context, MT_TRY(permitted_name(who, in.at("name"))))).value.marker;
  return client::EditTicket{marker.version, marker.edits.empty() ? 0 : marker.edits.back(),
                            context.runtime.random() | 1};
}

Json reply_with(const Context& context, std::optional<catalog::ScanRecord> record) {
  if (record) record->add_pass(context.pass_key);
  return client::EditReply(std::move(record));
}

// `entry` shows that the edit took effect. `before` is a version whose holders may not have heard.
Result<Json> report(const Context& context, const Edit& edit, std::optional<catalog::ScanRecord> before,
                    ScanEntry entry) {
  const std::string name = entry.marker.name;
  if (edit.kind == Edit::Kind::rename) {
    const Marker old = std::exchange(entry, MT_TRY(read_name(context, edit.new_name)).value).marker;
    if (entry.marker.record && !old.has_departed(entry.marker.record->id())) entry.marker.record.reset();
    before.reset();
  }
  const bool purged = edit.kind == Edit::Kind::purge;
  if (!purged && !entry.marker.record)
    return fail(Code::conflict, "the change was made, but {} has been removed or renamed since", dump(name));
  tell_holders(context, before, entry);
  return reply_with(context, purged ? std::nullopt : entry.marker.record);
}

// Fails unless the marker, which does not list the ticket's edit, is as the ticket found it.
Result<> check_ticket(const Marker& marker, const client::EditTicket& ticket) {
  const auto& edits = marker.edits;
  if (edits.size() >= kMostEdits && std::ranges::count(edits, ticket.last_edit) == 0) {
    return fail(Code::conflict,
                "cannot tell whether the change was made, since {} has changed too often; look at it",
                dump(marker.name));
  }
  if (marker.version != ticket.version) return changed_meanwhile(marker.name);
  if ((edits.empty() ? 0 : edits.back()) != ticket.last_edit)
    return fail(Code::superseded, "another edit came first");
  return {};
}

// It answers only from what it reads back, so a repeat, or a write that timed out, is settled by the ticket.
Result<Json> edit(const Context& context, const wire::Principal& who, const Json& fields) {
  auto in = fields.get<client::EditScan>();
  const std::string name = MT_TRY(permitted_name(who, in.name));
  if (in.edit.kind == Edit::Kind::rename) MT_TRY(who.may_touch(in.edit.new_name));
  in.edit.changes.tags = MT_TRY(with_pseudonym(context, in.edit.changes.tags));
  std::optional<catalog::ScanRecord> before;
  for (int attempt = 0; attempt < kSwapAttempts; ++attempt) {
    const auto meta = MT_TRY(read_sound_meta(context));
    ScanRow row = MT_TRY(read_name(context, name));
    Marker& marker = row.value.marker;
    if (std::ranges::count(marker.edits, in.ticket.edit) > 0)
      return report(context, in.edit, before, row.value);
    MT_TRY(check_ticket(marker, in.ticket));
    if (const auto stored = marker.stored(); !stored.empty()) before = *stored.front();
    Change change;
    unmark(context, row.value);
    const std::string action =
        MT_TRY(Editor(context, who, meta.value.settings, row.value, change).apply(in.edit));
    if (action.empty()) return reply_with(context, marker.record);
    append_recent(marker.edits, in.ticket.edit, kMostEdits);
    audit(who, action, name, marker.version);  // First, since a write that times out may still take effect.
    if (!MT_TRY(change.require(meta).put(row).attempt(context.kv)))
      audit(who, "lost a race for", name, marker.version);
  }
  return contended(name);
}

}  // namespace

void serve_edits(wire::Router& router, const Context& context) {
  const auto add = [&](const char* name, auto method) {
    serve(router, name, wire::Role::ingest, wire::Lane::control, std::bind_front(method, std::cref(context)));
  };
  add(client::BeginEdit::kMethod, begin);
  add(client::EditScan::kMethod, edit);
}

}  // namespace microtome::control
