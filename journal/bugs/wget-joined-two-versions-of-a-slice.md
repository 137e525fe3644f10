# wget joined two versions of a slice

**Found by** a model as tester, on the code before 0.7.2's release. A relay broke the download of a slice halfway, and the scan was replaced. `wget` tried again by itself, and exited 0 with 499,120 pixels of version 1 and 500,880 of version 2. `curl -C -` joined nothing.

**Cause.** The same as for exports: the gateway answers a `Range` with the whole, and `wget` cuts the rest out of that. The first fix was made in the export alone.

**Fix.** One check serves exports and slices. A slice that is `like` another scan also depends on that scan's version, which no URL can name, so it goes on only if that is version 1. Every other path refuses such a `Range` unless it is on a short list, of those whose URL always names a version. So a new path is safe by default.

**Test.** `test_a_slice_or_listing_cannot_go_on_by_range_into_another_answer`, seen to fail without the fix. The case with `wget` itself was run again by a script.

**Cost.** After a break, `wget` fails on a listing, a description, statistics, or a slice that has no `version` and is past version 1, even if nothing has changed.
