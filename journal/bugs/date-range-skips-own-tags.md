# A date range skipped users' own date tags

**Found by** a model as tester. `acq_date=2024..2025` found `2024-03-01_1200` and `2024-Q1` in 0.6.0, and nothing after the fix for DICOM's dates. No release had that.

**Cause.** A value that could not be parsed lay in no range.

**Fix.** One that starts with a year is compared as it is written, as before.

**Test.** `test_a_range_takes_a_tag_that_starts_with_a_date`, which the tester saw fail.

**Cost.** None.

**Left as it is.** A bound of six digits is still refused, since `240101` and `202401` cannot be told apart.
