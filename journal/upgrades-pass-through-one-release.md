# Upgrades pass through 0.7.2

**The problem.** About 30 places served only peers older than 0.7.2. Several decided whether a backup's copy may be deleted, and no test ran those releases.

**The choice.** Deleting the branches alone would turn an old peer's missing field into a default, such as an empty history. So one check replaces them: a node refuses a hello below revision 6, and a caller gives up a node whose pong is below it. The peer then counts as down, and the error says to upgrade it to 0.7.2. Raising the protocol's version instead would have refused 0.7.2 too.

**Deleted.** The call `scan.renames_logged`, the backup's branches for a name without a history and for three missing calls, four fall-backs of an ingest, and smaller ones in removal, making room, discarding, listings and Python's paging. A `backup` of 0.7.2 takes the missing call for "cannot tell", so it keeps a renamed and purged scan's copy until it is upgraded.

**Kept.** All that reads stored data: old layouts, labels, commit records, imports' attributes, pickles and backups. The deposing of a controller with an old pulse stays, since that pulse is stored. The checks of a node's revision for recalls and loans, and the defaults in `status`, are also still there.

**A bug that this ends.** A node of 0.7.1 drops a scan's former names when it rewrites the scan's record, so a tag that withdraws a consent could miss the deleted versions under those names. Such a node can no longer serve beside this release, so there is nothing left to test but its refusal, in `tests/wire/revision_test.cpp`. Names that it has already dropped stay unknown.
