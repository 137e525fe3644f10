# Undoing a replacement brought back a withdrawn consent

**Found by** a model as tester. Ingest with `consent=given`, replace, set `consent=withdrawn`, `undelete`: the consent and a removed name were back.

**Cause.** A tag changed only the current voxels, since earlier ones may be another patient's.

**Fix.** A tag also changes deleted versions with the same pseudonym. Without one, it changes only values that the two shared. It passes nothing to a version whose identity differs, or if the tag itself changes the identity. Doing this at the `undelete` was rejected: `ls --deleted` would show the removed name until then, and a removal cannot be told from a key that was never there.

**Test.** `Tags.OutlastTheUndoingOfAReplacement` and `Tags.DoNotPassToAnotherPatientsVoxels`. The test that they replace asserted the old behaviour.

**Cost.** A remark on the new voxels, such as `quality=bad`, reaches the same patient's old ones too. Versions under a former name are not reached.
