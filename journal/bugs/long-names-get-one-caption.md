# Two long names get one caption

**Found by** a model as tester. A pane, and so a saved PNG, dropped the middle of a long name. That is often the patient.

**Fix.** A name is wrapped over as many lines as it needs. Dropping the end, or the part shared with other listed names, would only move the fault: a saved picture outlives the list.
Where a pane has no room, as on a phone, the last line is the CRC-32 of the whole name. The first version let the scan's description wrap too, and a screenshot showed it covering a
phone's orientation letter. The description now gives way.

**Test.** `test_viewer_names.py::test_a_long_name_is_shown_whole` and `test_names_differ_in_a_pane_with_no_room_for_them`. Both fail on 975bab5.
