# A resampled series that was sent again did not grow

**Found by** a model as tester. A gap closed, and the scanner sent the whole series again. `import` reported other voxels. So it did if the new slices brought another scaling. Release 0.6.0 had stored both.

**Cause.** Where new slices alter the earlier planes, growth was proved only by the files' times.

**Fix.** The earlier slices are opened by themselves, and must give the scan's checksum. [The design](../comparing-files-with-scans.md#proof-of-growth) says how they are found.

**Test.** `test_a_resampled_gap_closes_though_all_of_the_series_is_sent_again` and `test_a_series_grows_by_another_scaling_though_all_of_it_is_sent_again`, which fail on 0.7.0. Another test changes or drops an earlier slice, and expects a report.

**Cost.** Such a series is read once more. With `--resample` a scan gets an attribute of about a byte for each plane. A resampled scan of an earlier release lacks it, and still needs `--replace-changed`, as does one with over 4,000 slices.
