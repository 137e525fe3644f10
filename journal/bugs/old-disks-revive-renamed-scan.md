# One node with old disks brought back a removed scan

**Found by** a model as tester. A staging name was renamed 35 times. A node was put back from before the first, and that scan,
long removed, was listed as `incoming~ID`.

**Cause.** An old number in the list of ended versions was taken as proof that nothing was forgotten. The list of departed
versions is separate, and had dropped the id.

**Fix.** A version may have departed if its name has had 32 numbers since, and lists no departure as early. It is then reported as
unaccounted, and gets no name. Testing for a full list is not enough, since renaming a scan back shortens it.

**Test.** `Renames.ThatANameHasForgottenBringNoRemovedScanBack`.

**Cost.** A true rival that is 32 numbers behind its own history is reported, and not named.
