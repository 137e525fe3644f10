# A later rename of its name brought a purged scan back

**Found by** a model as tester. A scan was purged, and the next scan under its name was renamed. After a backup with a token that has a
prefix, a restore stored the purged scan. Release 0.6.0 did not do this.

**Cause.** A name's history gave only its highest renamed version, so every earlier one counted as perhaps renamed. A token with a prefix
cannot list every name, so it never learned otherwise.

**Fix.** The history also lists the versions that the commit record shows as deleted or ended under that name. None of them counts as renamed.

**Test.** `test_a_later_rename_revives_no_purged_scan_for_a_token_with_a_prefix` failed before the fix.

**Cost.** A few more numbers in the reply to a backup's question about a name.

**Still open.** A commit record keeps only the last number of each of 32 ended ingests. So a scan that was also corrected or undeleted
since the last backup, or renamed and then purged, stays in doubt until a backup runs with a token that has no prefix.
`test_a_token_with_a_prefix_notes_the_purge_of_a_renamed_scan` shows the last case, which was [fixed later](prefix-token-missed-the-purge-of-a-renamed-scan.md).
