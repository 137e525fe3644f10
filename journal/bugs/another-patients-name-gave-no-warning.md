# Labels with another patient's name gave no warning

**Found by** a model as tester. An image tagged `patient_name=Ann` and a mask tagged `patient_name=Bea` were overlaid, and measured together, without a word. With `patient_id` in place of the name, both warned.

**Cause.** The viewer and `pairing_doubt` compared only `pseudonym` and `patient_id`.

**Fix.** Where the two scans share neither of those keys, their names are compared. Ids still go first, since a patient may change names. DICOM writes `LEE^ANN^M` where a person types `Ann Lee`, so two names agree if one has all the words of the other, whatever their order, case and accents. Comparing the whole text would have warned of most such pairs.

**Test.** `test_viewer_curves.py::test_another_patients_labels_are_called_so[patient_name]` and the case "Bea Lee" of `test_pairs.py::test_a_stranger_is_served_with_a_warning`, which fail on 0.7.1, and `viewer/test/attributes.test.js`.

**Cost.** A name that is misspelt or transliterated in one of two scans without ids now gets a warning. Nothing is refused. The rule is written twice, since the viewer follows tags in the browser.
