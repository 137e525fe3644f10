# A file replaced a scan without its scaling

**Found by** a model as tester. After `ingest edited.tif --replace`, 40 HU read 1,064, and the spacing and tags were gone. A crop that was
cast in Python did the same, with a doubt.

**Cause.** Every format but raw was trusted to describe itself. Arrays of a new type, shape and place had an exception of their own.

**Fix.** The guard holds for every file and array, and the exception is deleted. Only DICOM's slope of 1, intercept of 0 and lack of labels
count as stated, since other writers give those by default. A file that would lose a user's tag is refused. It does not inherit it, since it
may be another patient's.

**Test.** `test_the_command_refuses_any_file_that_would_lose_something`,
`test_a_dicom_series_states_its_scaling_but_neither_loses_nor_inherits_a_tag` and
`test_a_crop_that_is_cast_to_another_integer_type_does_not_lose_its_intercept`. Seen to fail without the fix.

**Cost.** Such replacements now need `--metadata`.

**What failed.** The first version also refused a DICOM series in place of a mask, which an earlier tester's script does.
