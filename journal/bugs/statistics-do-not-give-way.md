# Statistics did not give way to viewers

**Found by** a model as tester. 32 jobs took a viewer's median slice from 2 ms to about 30.

**Cause.** A node summed each blob as its read ended, outside the turns.

**Fix.** Blobs wait for a background turn, and count against its allowance.

**Test.** `TileSession.SumsOnlyAFewExtentsInATurn`. It was not run without the fix.

**Cost.** Each blob is copied once more.
