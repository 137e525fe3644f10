# An interleaved series that was sent again stayed half stored

**Found by** a model as tester. Every second slice was stored, and then the whole series was written again. The import refused it as
having other voxels. Release 0.6.0 stored it.

**Cause.** Slices between the old ones were known as growth only by the old files' times, which a resend changes.

**Fix.** The checksum of evenly spaced planes between the scan's end images counts too. Growth that alters the earlier planes, by
closing a resampled gap or bringing another scaling, was [fixed later](import-refused-a-resent-resampled-series.md).

**Test.** `test_an_interleaved_series_grows_though_all_of_it_is_sent_again`, which failed before the fix.

**Cost.** None.
