# A PET was drawn as labels

**Found by** a model as tester. Its random colours hid the lesion.

**Cause.** Any scan of integers was taken for labels, since masks are often ingested without the flag.

**Fix.** Only the flag makes labels. Every other overlay is coloured by its values, with a legend, and zero stays clear. That suits a PET, a dose and a plain mask alike, so nothing is guessed.

**Not chosen.** The first colours ended in white at the top of the scan's window. In a screenshot, a simulated lesion was then as grey as the CT under it. They now end in yellow, at twice that height. Refusing by modality or unit misses a PET from NIfTI, which has neither. Refusing all that lack the flag would take overlays from masks that worked.

**Test.** `test_a_scan_that_is_not_of_labels_lies_over_another_by_its_values`.

**Cost.** An atlas without the flag has similar colours for near ids, until `microtome set --labels` marks it.
