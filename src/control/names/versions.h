// A version's life under its name: it is current, then deleted, and then it expires.
//
// These change an entry that has just been unreplicated, and add to `change` any orders to free extents.
#pragma once

#include "control/context.h"

namespace microtome::control {

// Whether one SUV factor holds for both.
bool same_real_values(const ScanInfo& one, const ScanInfo& other);

bool names_patient(const std::string& key);
// Whether some part of the patient's identity is stated by both, and differs. A pseudonym outweighs the rest.
bool other_patients(const Attributes& one, const Attributes& other);

// Gives the version a number above the name's last and the version floor, unless its own is higher still.
void give_number(const Settings& settings, CommitRecord& commit, ScanInfo& info);

// Deletes the current version, if there is one, and makes `next` the current one. See `give_number`.
void succeed(const Context& context, const Settings& settings, ScanEntry& entry,
             std::optional<catalog::ScanRecord> next, Change& change);

// `record`, with the layout and the attributes that its voxels have by the time of `stored`.
catalog::ScanRecord revived(catalog::ScanRecord record, const catalog::ScanRecord& stored);

// Attributes belong to voxels. So those of any of the commit record's descriptions are those of the newest
// description of the same voxels.
Attributes attributes_of(const CommitRecord& commit, const catalog::ScanRecord& record);

// Erases, from earlier descriptions of the current voxels, the values that those no longer have.
void drop_outdated_tags(CommitRecord& commit);

// Passes tags that the version `tagged` is about to get on to the same patient's deleted
// versions up to the end of `tenure`, so that an `undelete` does not undo them. Without a pseudonym, only the
// values that the two share change, and only within the tenure. An SUV passes only to the same voxels.
// Returns whether any did. See `check_undo_room` for its failure.
Result<bool> tag_replaced(CommitRecord& commit, const Tenure& tenure, const ScanInfo& tagged,
                          const Attributes& tags);

// `proposed`, with the attributes of `current` in place of all that are not `stated`. Those of an import are
// never inherited. Nor are the patient's, if a stated `patient_key` is another patient's.
Attributes inherit(const Attributes& current, Attributes proposed, std::set<std::string> stated);

// Ends the `count` oldest deleted versions, and any that are too many.
void expire(ScanEntry& entry, std::size_t count, Change& change);

// Fails as `invalid` if the deleted versions have outgrown their room. Call it after adding a description. A
// removal or an `undelete` adds none, and is never refused.
Result<> check_undo_room(const CommitRecord& commit);

// Ends the oldest deleted versions until the rest have room, for a change that cannot be refused.
void expire_to_fit(ScanEntry& entry, Change& change);

// Drops every record of extents that another name stores, and frees nothing.
void let_go(ScanEntry& entry, VersionId id);

// What CommitRecord::former_imports would list for the record, or 0.
std::uint64_t import_hash(const catalog::ScanRecord& record);

// Adds that hash to the list. Call it before the name loses the record.
void note_former_import(CommitRecord& commit, const catalog::ScanRecord& record);

// Fails as `conflict` if the current version is protected.
Result<> check_unprotected(const CommitRecord& commit);

// Fails as `invalid` unless a commit record may hold the description.
Result<> check_description(const ScanInfo& info);

}  // namespace microtome::control
