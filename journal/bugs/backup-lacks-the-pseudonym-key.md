# A backup lacked the key for pseudonyms

**Found by** a model as tester. The key was made after the admin's first backup. Nightly backups with a read token warned and
exited with 0, and after a restore the patient had two pseudonyms.

**Cause.** A reader could not tell whether there was a key, or which.

**Fix.** `cluster.pseudonym_key_hash` gives readers a hash of it, and the backup fails, after copying the scans, if the folder's
differs. `restore` warns of pseudonyms without a key. Letting the first backup make the key was rejected: a new cluster would then
have its own before the restore.

**Test.** `test_no_key_for_pseudonyms_is_missed_or_lost`, which fails on 0.6.0.

**Cost.** A nightly backup fails until an admin has run one.
