# `status` overlooked data of no scan on a read-only disk

**Found by** a model as tester. A disk held a segment of no scan, which `status` named until the disk was mounted read-only.

**Cause.** A node listed only the versions that it could free, so that `status --check` would not fail for something that no discard can end.

**Fix.** `records.list` also gives the versions that are only on read-only disks. The controller reports those of no scan as
`unfreeable_versions`, and `status` names their nodes in a warning. Nothing frees or discards by that list. A node of 0.6.0 lists none.

**Test.** `Status.NamesDataOfNoScanOnAReadOnlyDisk` and `Problems.DataOfNoScanThatCannotBeFreedIsAWarning`. They were not run against
the old code, which lacks the key. The tester's script, on real nodes, failed before the fix and passes with it.

**Cost.** A longer list from a node with a read-only disk, about every ten minutes.

**Still open.** Only the controller knows of such data. Just after a controller's death, one `status` in about fourteen left it out,
though `--check` still failed for the dead voter.
