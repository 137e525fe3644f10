# Loading ahead held up its own client's viewer

**Found by** a model as tester. Cached slices waited up to 6 s.

**Cause.** Background jobs filled three bounds that they shared with viewers: the images that may run, the window, and a session's reads.

**Fix.** Only viewers' work counts against a viewer's job in the first and last. A quarter of the window is always open to viewers.

**Test.** `Gather.BackgroundWorkThatWaitsForDisksHoldsUpNoViewer`. It was not run without the fix; the tester's script failed before it and passed after. None of 295 slices was late.

**Cost.** With both kinds of work, a client can hold twice the images, and a session twice the reads.
