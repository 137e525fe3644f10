// The rights that depend on a scan's record: who sees the patient's identity, and which scans belong to a
// token with the role `add`. Rights that depend only on the name are in wire::Principal.
#pragma once

#include "control/names/search.h"
#include "microtome/client.h"
#include "wire/rpc.h"

namespace microtome::control {

inline constexpr const char* kAddedBy = "added_by";  // The attribute with the name of such a token.

// Fails as `denied` unless the caller reads that name, or added this version.
Result<> check_describable(const wire::Principal& who, const ScanInfo& scan);

// Every record that goes to a client passes here. Without the grant `identity`, the patient's attributes are
// replaced by catalog::kPatientWithheld.
catalog::ScanRecord shown_to(const wire::Principal& who, catalog::ScanRecord record);

// Fails as `denied` if the caller only adds, and the name holds another's version, even a deleted one.
Result<> check_may_succeed(const wire::Principal& who, const CommitRecord& commit);

// The attributes to store for the name's next version. They say who added it, and regain the patient's
// attributes that were withheld from a caller who copied the others from the current version.
Result<Attributes> attributes_to_commit(const wire::Principal& who, const CommitRecord& commit, ScanInfo next,
                                        bool restores);

// The prefixes under which the caller may find names that start with `asked`: in order, and disjoint.
std::vector<std::string> prefixes_to_search(const wire::Principal& who, const std::string& asked);

// As find_names, over all of the caller's prefixes. Neither the scans nor `more` depend on what is withheld.
Result<ScanPage> list_for(const Context& context, const wire::Principal& who, Search search);

}  // namespace microtome::control
