// Changes to a scan that send no voxels. See catalog/edits.h.
#include <algorithm>

#include "catalog/edits.h"
#include "control/names/corrections.h"
#include "control/names/names.h"
#include "control/names/ownership.h"
#include "control/names/pseudonyms.h"
#include "control/names/purge_log.h"
#include "control/names/rename.h"
#include "control/names/version_records.h"
#include "control/names/versions.h"
#include "control/services/draft_service.h"
#include "control/services/scan_service.h"
#include "control/services/tickets.h"

namespace microtome::control {
namespace {

using catalog::Edit;

// A scan may have had a name more than once.
std::set<std::string> former_names(const CommitRecord& commit) {
  std::set<std::string> names;
  for (const Tenure& tenure : commit.former_names) names.insert(tenure.name);
  names.erase(commit.name);
  return names;
}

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
  // Nodes that were given up may know other tags or another protection of a version from before then. So an
  // edit that changes nothing here is recorded too, or theirs would undo it. See lost_changes.h.
  [[nodiscard]] bool may_differ_elsewhere() const { return commit_.version <= settings_.version_floor; }

  Result<std::string> purge() {
    if (!commit_.record && commit_.deleted.empty()) return no_such_scan(commit_);
    MT_TRY(check_unprotected(commit_));
    succeed(context_, settings_, entry_, std::nullopt, change_);
    expire(entry_, commit_.deleted.size(), change_);
    commit_.former_names.clear();
    log_departure(commit_, change_);
    log_purge(context_, change_);
    return "purged";
  }

  Result<std::string> undelete(std::uint64_t version) {
    auto& deleted = commit_.deleted;
    const auto found = std::find_if(deleted.rbegin(), deleted.rend(), [&](const Deleted& old) {
      return version == 0 || old.number() == version;
    });
    if (found == deleted.rend()) {
      return fail(Code::not_found, "{} has no deleted version{} that is still kept", dump(commit_.name),
                  version == 0 ? "" : fmt::format(" {}", version));
    }
    MT_TRY(check_unprotected(commit_));
    catalog::ScanRecord record = revived(found->record, *commit_.stored(found->record.id()));
    version = found->number();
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
    if (std::exchange(record.info.is_protected, on) == on && !may_differ_elsewhere()) return "";
    ++record.layout_epoch;
    return on ? "protected" : "lifted the protection of";
  }

  // The rest is done by whoever reads either name next. See rename.h.
  Result<std::string> rename(const std::string& new_name) {
    MT_TRY(check_unprotected(commit_));
    if (!who_.has_role(wire::Role::admin, new_name)) MT_TRY(check_new_name(new_name));  // As for a restore.
    const ScanRow to = MT_TRY(read_name(context_, MT_TRY(permitted_name(who_, new_name))));
    MT_TRY(check_rename(context_, settings_, entry_, to.value));
    commit_.renaming_to = new_name;
    return fmt::format("gave the name {} to", dump(new_name));
  }

  Result<std::string> correct(catalog::ScanRecord& record, const ScanChanges& changes) {
    catalog::ScanRecord next = MT_TRY(corrected(record, changes));
    MT_TRY(check_description(next.info));
    ++next.layout_epoch;
    const bool earlier_too = MT_TRY(tag_earlier(record.info, changes.tags));
    if (Json(next.info.volume) != Json(record.info.volume)) {
      MT_TRY(check_unprotected(commit_));
      succeed(context_, settings_, entry_, std::move(next), change_);
      MT_TRY(check_undo_room(commit_));
      return "corrected";
    }
    const bool restated = !changes.tags.empty() && may_differ_elsewhere();
    if (next.info.attributes == record.info.attributes && !earlier_too && !restated) return "";
    if (import_hash(next) != import_hash(record)) note_former_import(commit_, record);
    record = std::move(next);
    drop_outdated_tags(commit_);
    return "tagged";
  }

  // The former names change in the same transaction, so that a refusal leaves them alone too.
  Result<bool> tag_earlier(const ScanInfo& now, const Attributes& tags) {
    if (tags.empty()) return false;
    bool changed = MT_TRY(tag_replaced(commit_, {commit_.name, 0, commit_.version}, now, tags));
    for (const std::string& name : former_names(commit_)) {
      if (!who_.has_role(wire::Role::ingest, name)) continue;
      ScanRow row = MT_TRY(read_name(context_, name));
      bool reached = false;
      for (const Tenure& tenure : commit_.former_names) {
        if (tenure.name == name) reached |= MT_TRY(tag_replaced(row.value.commit, tenure, now, tags));
      }
      if (!reached) continue;
      stamp_change(context_, row.value);
      change_.put(row);
      changed = true;
    }
    return changed;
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
  MT_TRY(check_may_change(who, commit));
  catalog::EditTicket ticket = ticket_for(context, commit);
  ticket.format_level = context.view.get()->settings.formats.written;
  // Whoever has a draft's nonce can end it.
  if (who.has_role(wire::Role::ingest, commit.name))
    ticket.drafts = MT_TRY(draft_nonces(context, commit.name));
  return ticket;
}

Json reply_with(const Context& context, std::optional<catalog::ScanRecord> record) {
  if (record) record->add_pass(context.pass_key);
  return catalog::EditReply(std::move(record));
}

// The oldest of the name's records, deleted or current, that passes the test.
std::optional<catalog::ScanRecord> first_record(const CommitRecord& commit, const auto& test) {
  const auto old = std::ranges::find_if(commit.deleted, test, &Deleted::record);
  if (old != commit.deleted.end()) return old->record;
  return commit.record && test(*commit.record) ? commit.record : std::nullopt;
}

// The version that an edit made or changed, for a node that did not see it happen.
std::optional<catalog::ScanRecord> find_made(const catalog::EditScan& in, const CommitRecord& commit) {
  const ScanChanges& changes = in.edit.changes;
  const auto skip = commit.skips.upper_bound(in.ticket.version);
  const std::uint64_t next =
      commit.skipped(in.ticket.version + 1) ? std::prev(skip)->second : in.ticket.version + 1;
  auto renumbered = first_record(commit, [&](const catalog::ScanRecord& record) {
    return record.info.version == next &&
           (record.renames > 0 || std::ranges::count(commit.renumbered, record.id(), &Numbered::id) > 0);
  });
  if (in.edit.kind == Edit::Kind::undelete ||
      (renumbered && (changes.affine || changes.spacing_mm || changes.labels || changes.label_table)))
    return renumbered;
  return first_record(commit, [&](const auto& record) { return record.info.version == in.ticket.version; });
}

// The version as it came to its new name. The descriptions that came with it have an epoch of at most
// `epoch`.
std::optional<catalog::ScanRecord> find_arrival(const CommitRecord& from, std::uint64_t version,
                                                std::optional<std::uint64_t> epoch, const CommitRecord& to) {
  const auto gone = std::ranges::find(from.departed, version, &Numbered::version);
  const catalog::ScanRecord* newest = gone == from.departed.end() ? nullptr : to.stored(gone->id);
  if (newest == nullptr) return std::nullopt;
  if (!epoch) return *newest;
  return first_record(
      to, [&](const auto& record) { return record.id() == gone->id && record.layout_epoch > epoch; });
}

// `entry` shows that the edit took effect. `before` is a version whose holders may not have heard. `made` is
// the record that the edit left, if this node wrote it.
Result<Json> report(const Context& context, const catalog::EditScan& in,
                    std::optional<catalog::ScanRecord> before, std::optional<catalog::ScanRecord> made,
                    ScanEntry entry) {
  const bool purged = in.edit.kind == Edit::Kind::purge;
  if (in.edit.kind == Edit::Kind::rename) {
    const CommitRecord old = std::exchange(entry, MT_TRY(read_name(context, in.edit.new_name)).value).commit;
    const auto epoch = made ? std::optional(made->layout_epoch) : std::nullopt;
    made = find_arrival(old, in.ticket.version, epoch, entry.commit);
    before.reset();
  } else if (!made && !purged) {
    made = find_made(in, entry.commit);
  }
  if (!purged && !made) {
    return fail(Code::conflict, "the change was made, but {} has been removed or renamed since",
                dump(in.name));
  }
  for (const std::string& name : former_names(entry.commit)) {
    if (!in.edit.changes.tags.empty()) MT_TRY(read_name(context, name));  // That replicates its tags.
  }
  tell_holders(context, before, entry);
  return reply_with(context, std::move(made));
}

// All that the role `add` may edit is what `import` notes of a scan's files.
Result<> check_kind(const wire::Principal& who, const std::string& name, const Edit& edit) {
  if (who.has_role(wire::Role::ingest, name)) {
    if (edit.kind != Edit::Kind::rename || who.has_role(wire::Role::ingest, edit.new_name)) return {};
    MT_TRY(who.may_touch(edit.new_name));
  } else if (edit.kind == Edit::Kind::correct &&
             Json(edit.changes) == Json(ScanChanges{.tags = edit.changes.tags}) &&
             std::ranges::all_of(edit.changes.tags,
                                 [](const auto& tag) { return tag.first.starts_with("import_"); })) {
    return {};
  }
  return fail(Code::denied, "this token only adds scans");
}

// It answers only from what it reads back, so a repeat, or a write that timed out, is settled by the ticket.
Result<Json> edit(const Context& context, const wire::Principal& who, const Json& fields) {
  auto in = fields.get<catalog::EditScan>();
  const std::string name = MT_TRY(permitted_name(who, in.name));
  MT_TRY(check_kind(who, name, in.edit));
  in.edit.changes.tags = MT_TRY(with_pseudonym(context, in.edit.changes.tags));
  std::optional<catalog::ScanRecord> before;
  std::optional<catalog::ScanRecord> made;
  for (int attempt = 0; attempt < kSwapAttempts; ++attempt) {
    const auto meta = MT_TRY(read_sound_meta(context));
    ScanRow row = MT_TRY(read_name(context, name));
    CommitRecord& commit = row.value.commit;
    MT_TRY(check_may_change(who, commit));
    if (MT_TRY(was_made(commit, in.ticket))) return report(context, in, before, made, row.value);
    MT_TRY(check_ticket(commit, in.ticket));
    if (in.edit.kind == Edit::Kind::purge) {
      MT_TRY(check_unprotected(commit));
      if (MT_TRY(remove_drafts(context, who, name, in.ticket.drafts)) > 0) {
        if (!commit.stored().empty()) continue;  // That has changed the row.
        Change erasure;
        log_purge(context, erasure);
        MT_TRY(erasure.commit(context.kv));
        return reply_with(context, std::nullopt);
      }
    }
    if (const auto stored = commit.stored(); !stored.empty()) before = *stored.front();
    Change change;
    stamp_change(context, row.value);
    const std::string action =
        MT_TRY(Editor(context, who, meta.value.settings, row.value, change).apply(in.edit));
    // A client of release 0.7 does not repeat the level. It would take a reply that it cannot read for a
    // failure.
    if (commit.record && !fields.at("ticket").contains("format_level"))
      MT_TRY(check_readable_before(*commit.record, Code::invalid));
    if (action.empty()) return reply_with(context, commit.record);
    append_recent(commit.edits, in.ticket.edit, kMostEdits);
    // First, since a write that times out may still take effect.
    MT_TRY(audit(who, action, name, commit.version));
    const bool swapped = MT_TRY(change.require(meta).put(row).attempt(context.kv));
    made = swapped ? commit.record : std::nullopt;
    if (!swapped) std::ignore = audit(who, "lost a race for", name, commit.version);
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
