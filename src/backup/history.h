// What a cluster's history of a name says about the backup's copies of it. No I/O.
#pragma once

#include "backup/folder.h"
#include "catalog/edits.h"

namespace microtome::backup {

// Whether this cluster gave out the number. After a forced rebuild or a restore it has passed over some.
bool had(const catalog::NameState& state, std::uint64_t version);

// Whether the name has begun anew since the record was made, as it does in a cluster that is founded again.
bool is_another_history(const Record& record, const catalog::NameState& state);

// For a record whose numbers may now mean other versions. `copies` are those of its home.
void mark_foreign(Record& record, const std::vector<Path>& copies);

// Call it before judging the record's copies by `state`.
void follow_history(Record& record, const catalog::NameState& state, const std::vector<Path>& copies);

// Whether the version may live on under another name. A correction may have renumbered it before it left.
bool may_be_renamed(const catalog::NameState& state, std::uint64_t version);

// Whether both come from one ingest, whatever renames and corrections lie between them.
bool same_ingest(const ScanInfo& a, const ScanInfo& b);

// Whether it is the record's very version, with other tags or protection.
bool is_retagged(const Record& record, const ScanInfo& current);

// Fails as `conflict` if the backup has a later version than the cluster, or later tags. `current` is null if
// it has none.
Result<> check_not_behind(const Record& record, const ScanInfo* current, const catalog::NameState& state);

// The same for tags, if the record's scan has left its name and `other` may be that scan.
Result<> check_tags_went_along(const Record& record, const ScanInfo& other, const catalog::NameState& state);

}  // namespace microtome::backup
