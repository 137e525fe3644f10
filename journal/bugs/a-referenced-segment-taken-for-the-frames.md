# A referenced segment was taken for the frame's own

**Found by** a model as tester. It listed which attributes occur in several of DICOM's functional groups. A segmentation whose frames refer to a segment of another file had its own segments stacked into one volume. This was shown on a made-up file only.

**Cause.** A frame's groups are merged, and the first Referenced Segment Number wins. Three groups of references hold one, and come before Segment Identification.

**Fix.** Those three groups are skipped.

**Test.** `OtherReaders.ASegmentThatAFrameRefersToIsNotItsOwn`. Seen to fail without the fix.

**Cost.** None that was measured.
