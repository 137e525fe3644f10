# A new scan kept the old one's view, and lost its notice

**Found by** a model as tester. After `rm` and `ingest` at once, the new scan had the old one's slab, zoom and crosshair. A change of tags then wiped the notice that it was new.

**Cause.** The view was kept unless the page had happened to see the name without a scan. There was one notice, which the latest news replaced.

**Fix.** Nothing in a description tells a replacement from a removal and an ingest, and either may bring another patient. So the view is kept only on evidence: the same grid, with the same voxels, series or frame of reference. Notices have topics, and stand together.

**Test.** The last two tests of `tests/system/test_viewer_currency.py`.

**Cost.** A reader who replaces an array by a reprocessed one has to find the place again.
