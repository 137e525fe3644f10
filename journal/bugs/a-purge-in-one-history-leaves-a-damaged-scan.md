# A purge in one history leaves a damaged scan in the other

**Found by** a model as tester, in random edits around `rebuild --force`. A second model repeated it on six real nodes, with 6 of 6 names in each of two orders. It is open, and is older than the fixes to lost edits.

- A rename is lost, and the scan is purged under its old name. When the nodes return, the new name is listed.
- A purge is lost, and the scan's spacing is corrected. When the nodes return, it stays listed.

Either scan is damaged, and `status --check` fails and names it. Only voxels that were purged on purpose are missing, but the scan's description stays until it is purged again.

**Cause.** A removal is repeated only on the very version and name that it ended. The other history has given the extents a new name or a higher number, so its record stays. The nodes that heard of the purge have freed their share.

**No fix was tried.** The purge could be repeated on every name that stores the extents. But a commit record lists a purged version just as it does one that has expired. So that rule could also remove a scan that is whole, and that its users have kept in the other history.

**Test.** `KnownIssues.APurgeInOneHistoryLeavesNoDamagedScanInTheOther` has both orders, and is expected to fail.
