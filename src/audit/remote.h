// The trail as the commands reach it: in a cluster, or in a backup's folder.
#pragma once

#include "audit/search.h"
#include "catalog/directory.h"

namespace microtome::audit {

struct Keepers {
  catalog::Directory& directory;
  wire::Rpc& rpc;
};

// Needs an admin's token.
Result<Found> search_cluster(const Keepers& keepers, const Query& query);

// A backup has a folder audit/KEY_ID for each cluster that it was of, with a file for each part, as seal.h
// makes it. The file `key` is there once an admin has run a backup. Nothing in it is ever pruned.

// Copies the parts that are new or have grown, and with `verify` those whose files are damaged. It returns
// what the backup still lacks. Fails as `denied` for a token with a prefix.
Result<std::vector<std::string>> save_trail(const Keepers& keepers, const Path& backup, bool verify,
                                            const std::stop_token& stop);
// Gives the cluster the parts that it lacks. It goes on after one that fails, and returns the first error.
Result<> restore_trail(const Keepers& keepers, const Path& backup, const std::stop_token& stop);
Result<Found> search_backup(const Path& backup, const Query& query);

}  // namespace microtome::audit
