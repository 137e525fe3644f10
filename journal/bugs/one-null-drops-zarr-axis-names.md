# One null dropped all of a Zarr's axis names

**Found by** a model as tester. `[null, "x", "y", "z"]` was stored mirrored.

**Cause.** The list failed to decode as strings, and counted as absent.

**Fix.** A null is an unnamed axis. If the other names are in their usual places, the array is read as before.

**Test.** `HeededFields.AnUnnamedZarrAxisLeavesTheOthersTheirNames`. Seen to fail without the fix.

**Cost.** None.
