// Changes to a scan that send no voxels. See catalog/edits.h.
#include <algorithm>

#include "catalog/edits.h"
#include "catalog/withheld.h"
#include "control/names/corrections.h"
#include "control/names/families.h"
#include "control/names/names.h"
#include "control/names/pseudonyms.h"
#include "control/names/version_records.h"
#include "control/names/versions.h"
#include "control/names/visibility.h"
#include "control/services/draft_service.h"
#include "control/services/scan_service.h"
#include "wire/audit.h"

namespace microtome::control {
namespace {

using catalog::Edit;

constexpr std::size_t kMostEdits = 8;

// Applies one edit to an entry that has been unreplicated.
class Editor {
 public:
  Editor(const Context& context, const wire::Principal& who, const Settings& settings, ScanEntry& entry,
         Change& change)
      : context_(context),
        who_(who),
        settings_(settings),
        entry_(entry),
        commit_(entry.commit),
        change_(change) {}

  // Returns the words for the audit log, which are empty if there was nothing to change.
  Result<std::string> apply(const Edit& edit) {
    if (edit.kind == Edit::Kind::purge) return purge();
    if (edit.kind == Edit::Kind::undelete) return undelete(edit.version);
    if (!commit_.record) return no_such_scan(commit_);
    catalog::ScanRecord& record = *commit_.record;
    MT_TRY(check_version(record.info, edit.version));
    if (edit.kind == Edit::Kind::protect) return protect(record, true);
    if (edit.kind == Edit::Kind::unprotect) return protect(record, false);
    if (edit.kind == Edit::Kind::rename) return rename(edit.new_name);
    if (edit.kind == Edit::Kind::correct) return correct(record, edit.changes);
    return fail(Code::invalid, "unknown kind of edit");
  }

 private:
  Result<std::string> purge() {
    if (!commit_.record && commit_.deleted.empty()) return no_such_scan(commit_);
    MT_TRY(check_unprotected(commit_));
    succeed(context_, settings_, entry_, std::nullopt, change_);
    purge_deleted(entry_, change_);
    return "purged";
  }

  Result<std::string> undelete(std::uint64_t version) {
    auto& deleted = commit_.deleted;
    const auto found = std::find_if(deleted.rbegin(), deleted.rend(), [&](const Deleted& old) {
      return old.revivable() && (version == 0 || old.record.info.version == version);
    });
    if (found == deleted.rend()) {
      return fail(Code::not_found, "{} has no deleted version{} that is still kept", dump(commit_.name),
                  version == 0 ? "" : fmt::format(" {}", version));
    }
    MT_TRY(check_unprotected(commit_));
    catalog::ScanRecord record = revived(found->record, *commit_.stored(found->record.id()));
    std::ignore = MT_TRY(for_reading(context_, commit_, record));
    version = record.info.version;
    // Otherwise the next import would take it for an outdated copy of its file, and replace it again.
    if (commit_.record && import_hash(*commit_.record) != 0 && !commit_.is_current(record.id()))
      std::erase_if(record.info.attributes, [](const auto& one) { return one.first.starts_with("import_"); });
    deleted.erase(std::next(found).base());
    succeed(context_, settings_, entry_, std::move(record), change_);
    return fmt::format("brought back version {} as", version);
  }

  Result<std::string> protect(catalog::ScanRecord& record, bool on) const {
    if (!on && !who_.has_role(wire::Role::admin, commit_.name))
      return fail(Code::denied, "only an admin may lift a protection");
    if (std::exchange(record.info.is_protected, on) == on) return "";
    ++record.layout_epoch;
    return on ? "protected" : "lifted the protection of";
  }

  // The rest is done by whoever reads either name next. See rename.h.
  Result<std::string> rename(const std::string& new_name) {
    MT_TRY(check_unprotected(commit_));
    // Otherwise a rename would show the caller what is withheld under the present name.
    if (who_.sees_identity(new_name) && !who_.sees_identity(commit_.name))
      return fail(Code::denied,
                  "this token has the grant identity for the new name, and not for the present one");
    if (!who_.has_role(wire::Role::admin, new_name)) MT_TRY(check_new_name(new_name));  // As for a restore.
    if (MT_TRY(read_name(context_, MT_TRY(permitted_name(who_, new_name)))).value.commit.record)
      return fail(Code::conflict, "a scan named {} exists", dump(new_name));
    commit_.renaming_to = new_name;
    return fmt::format("gave the name {} to", dump(new_name));
  }

  Result<std::string> correct(catalog::ScanRecord& record, const ScanChanges& changes) {
    if (changes.label_table) MT_TRY(check_editable(settings_));
    catalog::ScanRecord next = MT_TRY(corrected(record, changes));
    MT_TRY(check_description(next.info));
    ++next.layout_epoch;
    if (Json(next.info.volume) != Json(record.info.volume)) {
      MT_TRY(check_unprotected(commit_));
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
  CommitRecord& commit_;
  Change& change_;
};

Result<Json> begin(const Context& context, const wire::Principal& who, const Json& in) {
  const CommitRecord commit =
      MT_TRY(read_name(context, MT_TRY(permitted_name(who, in.at("name"))))).value.commit;
  return catalog::EditTicket{commit.version, commit.edits.empty() ? 0 : commit.edits.back(),
                             context.runtime.random() | 1};
}

Json reply_with(const Context& context, const wire::Principal& who,
                std::optional<catalog::ScanRecord> record) {
  if (record) record = shown_to(who, *std::move(record));
  if (record) record->add_pass(context.pass_key);
  return catalog::EditReply(std::move(record));
}

// `entry` shows that the edit took effect. `before` is a version whose holders may not have heard.
Result<Json> report(const Context& context, const wire::Principal& who, const Edit& edit,
                    std::optional<catalog::ScanRecord> before, ScanEntry entry) {
  const std::string name = entry.commit.name;
  if (edit.kind == Edit::Kind::rename) {
    const CommitRecord old = std::exchange(entry, MT_TRY(read_name(context, edit.new_name)).value).commit;
    if (entry.commit.record && !old.has_departed(entry.commit.record->id())) entry.commit.record.reset();
    before.reset();
  }
  const bool purged = edit.kind == Edit::Kind::purge;
  if (!purged && !entry.commit.record)
    return fail(Code::conflict, "the change was made, but {} has been removed or renamed since", dump(name));
  tell_holders(context, before, entry);
  return reply_with(context, who, purged ? std::nullopt : entry.commit.record);
}

// Fails unless the commit record, which does not list the ticket's edit, is as the ticket found it.
Result<> check_ticket(const CommitRecord& commit, const catalog::EditTicket& ticket) {
  const auto& edits = commit.edits;
  if (edits.size() >= kMostEdits && std::ranges::count(edits, ticket.last_edit) == 0) {
    return fail(Code::conflict,
                "cannot tell whether the change was made, since {} has changed too often; look at it",
                dump(commit.name));
  }
  if (commit.version != ticket.version) return changed_meanwhile(commit.name);
  if ((edits.empty() ? 0 : edits.back()) != ticket.last_edit)
    return fail(Code::superseded, "another edit came first");
  return {};
}

// It answers only from what it reads back, so a repeat, or a write that timed out, is settled by the ticket.
// `words` are from Editor::apply. The trail has one word for each kind, and has a rename under both names.
void audit_edit(const wire::Principal& who, const Edit& edit, const std::string& words,
                const CommitRecord& commit) {
  wire::Deed deed{words, commit.name, fmt::format("version {}", commit.version)};
  if (edit.kind == Edit::Kind::undelete) deed.action = "undeleted";
  if (edit.kind == Edit::Kind::unprotect) deed.action = "unprotected";
  if (edit.kind == Edit::Kind::rename)
    deed = {"renamed", commit.name, "to " + dump(edit.new_name), deed.text};
  wire::audit_change(who, deed);
  if (edit.kind == Edit::Kind::rename)
    wire::audit_change(who, {"renamed", edit.new_name, "from " + dump(commit.name)});
}

Result<Json> edit(const Context& context, const wire::Principal& who, const Json& fields) {
  auto in = fields.get<catalog::EditScan>();
  const std::string name = MT_TRY(permitted_name(who, in.name));
  if (in.edit.kind == Edit::Kind::rename) MT_TRY(who.may_touch(in.edit.new_name));
  in.edit.changes.tags = MT_TRY(with_pseudonym(context, in.edit.changes.tags));
  in.edit.changes.tags.erase(catalog::kPatientWithheld);
  if (!who.sees_identity(name) && without_patient(in.edit.changes.tags) != in.edit.changes.tags)
    return fail(Code::denied, "changing a patient's name or id needs the grant identity");
  std::optional<catalog::ScanRecord> before;
  for (int attempt = 0; attempt < kSwapAttempts; ++attempt) {
    const auto meta = MT_TRY(read_sound_meta(context));
    ScanRow row = MT_TRY(read_name(context, name));
    CommitRecord& commit = row.value.commit;
    if (std::ranges::count(commit.edits, in.ticket.edit) > 0)
      return report(context, who, in.edit, before, row.value);
    MT_TRY(check_ticket(commit, in.ticket));
    if (in.edit.kind == Edit::Kind::purge) {
      MT_TRY(check_unprotected(commit));
      if (MT_TRY(remove_drafts(context, name)) > 0) {
        audit(who, "removed the drafts of", name, commit.version);
        if (commit.stored().empty()) return reply_with(context, who, std::nullopt);
        continue;  // That has changed the row.
      }
    }
    if (const auto stored = commit.stored(); !stored.empty()) before = *stored.front();
    Change change;
    stamp_change(context, row.value);
    const std::string action =
        MT_TRY(Editor(context, who, meta.value.settings, row.value, change).apply(in.edit));
    if (action.empty()) return reply_with(context, who, commit.record);
    append_recent(commit.edits, in.ticket.edit, kMostEdits);
    audit_edit(who, in.edit, action, commit);  // First, since a write that times out may still take effect.
    if (!MT_TRY(change.require(meta).put(row).attempt(context.kv)))
      audit(who, "lost a race for", name, commit.version);
  }
  return contended(name);
}

}  // namespace

void serve_edits(wire::Router& router, const Context& context) {
  const auto add = [&](const char* name, auto method) {
    serve(router, name, wire::Role::ingest, wire::Lane::control, std::bind_front(method, std::cref(context)));
  };
  add(catalog::BeginEdit::kMethod, begin);
  add(catalog::EditScan::kMethod, edit);
}

}  // namespace microtome::control
