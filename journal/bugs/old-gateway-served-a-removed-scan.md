# A gateway of 0.7.2 served a removed scan under a name that another had taken

**Found by** a model as tester, before 0.8.0 was released. A gateway of 0.7.2 had `a` open. Then came `rm a` and `rename b a`, where a client of 0.8 had stored `b`.
The gateway's WebSocket, and HTTP with `min_version`, gave the removed scan's pixels for as long as the trial ran, which was 10 s. So they did after a purge, and after a rename in place of the removal.

**Cause.** That release cannot read whole cubes, and was refused as `invalid`. It drops an open version only after `not_found`. Ingests kept whole cubes from names that had been used, but renames and undos did not.

**Fix.** Whole cubes follow the rule for frames: past version 1 the refusal is `not_found`.
That alone made `ingest --replace` of 0.7.2 try for 93 s, since the name seemed both free and taken. So its commit is refused with the cause.

**Test.** `Layouts.AnEarlierClientIsToldToDropAScanWhoseNameWholeCubesHaveTaken`.

**Cost.** A `backup` of 0.7.2 failed for such a scan before too, but now gives a wrong reason. To tell the names that it could have open from the others would take a further stored field.

## Its edits were made, and reported as failed

`rename`, `set` and `undelete` of 0.7.2 changed such a scan, could not parse the reply, and exited with 1. A repeat of `undelete` would have undone the first. A node now refuses such an edit before it is made.
The test is `Layouts.AnEarlierClientMakesNoEditWhoseReplyItCannotRead`.
