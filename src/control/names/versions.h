// A version's life under its name: it is current, then deleted, and then it expires.
//
// These change an entry that has just been unreplicated, and add to `change` any orders to free extents.
#pragma once

#include "control/context.h"

namespace microtome::control {

// Edited versions expire early to keep a commit record this small. A transaction holds it twice.
inline constexpr std::size_t kMostEditedRecordBytes = 384 * kKiB;

// Call it before a version gets a number. The name may have had it before, under another number.
void note_arrival(CommitRecord& commit, const catalog::ScanRecord& record);

// Gives the version a number above the name's last and the version floor, unless its own is higher still.
void give_number(const Settings& settings, CommitRecord& commit, ScanInfo& info);

// Deletes the current version, if there is one, and makes `next` the current one. See `give_number`.
void succeed(const Context& context, const Settings& settings, ScanEntry& entry,
             std::optional<catalog::ScanRecord> next, Change& change,
             Deleted::Kind kind = Deleted::Kind::removed);

// `record`, in the layout that its extents have moved to by the time of `stored`.
catalog::ScanRecord revived(catalog::ScanRecord record, const catalog::ScanRecord& stored);

// Ends the `count` oldest deleted versions, and as many more as the commit record has no room for. A
// version's extents are freed once no version that is left has it for an ancestor.
void expire(ScanEntry& entry, std::size_t count, Change& change);
// The same for all of them, rivals too.
void purge_deleted(ScanEntry& entry, Change& change);

// Drops the whole family of a version that another name stores, and frees nothing.
void let_go(ScanEntry& entry, VersionId id);

// What CommitRecord::former_imports would list for the record, or 0.
std::uint64_t import_hash(const catalog::ScanRecord& record);

// Fails as `conflict` if the current version is protected.
Result<> check_unprotected(const CommitRecord& commit);

// Fails as `invalid` unless a commit record may hold the description.
Result<> check_description(const ScanInfo& info);

}  // namespace microtome::control
