# Import failed for a scan that had 64 attributes

**Found by** a model as tester, in a fix that had not been released. Once the file of such a scan of 0.7.1 moved, every import reported it.

**Cause.** `import_signs` was a 65th attribute.

**Fix.** It is left out where there is no room, and the scan is judged as those of 0.7.1 are.

**Test.** `test_a_scan_with_no_room_for_another_attribute_moves_and_grows`, seen to fail before.

**Cost.** The files of such a folder are read in each repeat. On other scans the attribute takes one of the 64 places until a user clears it.
