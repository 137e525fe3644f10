# A series was stored without its unreadable end

**Found by** a model as tester. With the last of eight slices a dangling link, `import` reported that file and stored seven slices as a
scan. Release 0.6.0 refused the series.

**Cause.** The fix that reports unreadable files also dropped them from the survey, so no reader saw them.

**Fix.** They stay in the list, and the reader refuses as it did before. An unreadable file with no extension, in a folder of several
series, is still only reported.

**Test.** `test_a_series_is_not_stored_without_its_unreadable_end`, which failed before the fix.

**Cost.** The file and its series are each reported.
