# A search misread dates and accents

**Found by** a model as tester. `study_date=20240101..20251231` dropped all of 2024. `YILMAZ` did not find Yılmaz, nor a short word a `sample_uid`.

**Cause.** Ranges were compared as text. Case folding keeps accents, which capitals often drop. Every key that ends in `_uid` was taken for one of DICOM's. The viewer knew only straight quotes.

**Fix.** `DateRange` reads both the condition and the stored value, and a date that does not start with its year is refused. utf8proc decomposes the text, and the accents of Latin, Greek and Cyrillic are dropped. Its own option to strip marks was not used, since that also drops the vowels of Indic scripts. `fold_case`, which masks names in descriptions, is unchanged.

**Test.** `tests/base/filter_test.cpp`, and new cases of `test_filters`, which were seen to fail on 0.6.0.

**Cost.** A condition no longer tells Müller from Muller. Text that is not ASCII is mapped twice. Until every node is upgraded, a search may follow the old rules.
