# `--adopt` overwrote the key for pseudonyms

**Found by** a model as tester. A new cluster made its own key before the restore, and `--adopt` replaced the only copy of the old
one.

**Cause.** The folder had room for one key.

**Fix.** Earlier keys stay in `former_pseudonym_keys`, with a warning. A damaged `cluster.json` is set aside before it is made
anew.

**Test.** `test_no_key_for_pseudonyms_is_missed_or_lost`, which fails on 0.6.0.

**Cost.** None. The `backup` of 0.6.0 drops the new field.
