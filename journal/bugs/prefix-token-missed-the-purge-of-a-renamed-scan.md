# A backup whose token had a prefix missed the purge of a renamed scan

**Found by** a model as tester. A restore into a new cluster brought the scan back.

**Cause.** Only a listing of every name could show that a renamed scan had no name any more.

**Fix.** For such a token the node finds the version's later names in the log of renames, and reports it as ended if one of them has a record of that.

**Test.** `test_a_token_with_a_prefix_notes_the_purge_of_a_renamed_scan`, whose two endings fail on 0.7.0. Its third case keeps a scan that lives on.

**Cost.** The log is read once for each renamed name in the backup. It holds about the last 8,000 renames, none by 0.6.0, and none from before a rebuild. Without an entry the copy is kept, with a warning, as before.
