# The viewer kept a patient who had been corrected

**Found by** a model as tester. After `set --tag`, the side bar of an unlisted scan never changed, a click on a row brought the old tags back, and retagged labels got no warning.

**Cause.** Three parts of the page each kept descriptions and compared only versions, which a tag does not raise. The gateway described a scan once for each version, and repeated its last one-pixel answer while the version stood. The labels' warning was worked out once.

**Fix.** The gateway describes a scan again when its `layout_epoch` rises. The page has [one store](../one-store-of-scans.md), and the warning is derived from it at each draw.

**Test.** The first three tests of `tests/system/test_viewer_currency.py`. Seen to fail on 0.6.0.

**Cost.** A tag or a move sends each open viewer one more description.
