# A backup missed a scan that was renamed while it ran

**Found by** `tests/promises/run.py --seed 9311 --splits --remote --archives --nodes 7`. The backup exited with 0, and its restore reported a name with no copy.

**Cause.** The backup acted on an old listing. It wrote the name's record, found the name gone, and took that for a removal. It did not note the
removal, because the name was in the listing. Its second pass took only new names. So a scan that moved to a name of the first listing, or moved
during the second pass, was in no copy at all, though it existed throughout.

**Fix.** A scan that leaves its name before it is copied is looked for by its voxels in a further listing, until a pass misses none. After five
passes the backup fails. Copying every changed version in each pass would be simpler, but a large scan that is replaced hourly would then keep a backup from ending.

**From the same run.** A restore failed with "a scan named … exists", when the last commit of a killed restore landed after the next one's listing. It now looks at the name again.
And in a split, `token revoke` denied that a new token existed, on the word of one peer. A token may be on just two nodes, so a denial now takes all nodes but one.

**No bug.** In that split, `restore` also mended nine scans whose holders were only cut off. They had been declared lost, and nothing on this side can tell
that from dead. The scans were unreadable, and got the same voxels as a new version, which is what the operator asked for. The manual now says so.
