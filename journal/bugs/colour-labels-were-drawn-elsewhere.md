# A colour mask was drawn in the wrong place, or not at all

**Found by** a model as tester, in Chromium. A folder of RGB pictures, ingested with `--labels`, was offered as an overlay. The panes said "Labels: mask v1" and gave no warning, but the red square of the mask was nowhere. The same mask in one channel was drawn in its place.

**Cause.** The viewer took any scan with the labels flag for one number a pixel. Of three channels it read the first third of the bytes as the whole slice.

**Fix.** A colour scan has no Overlay button, and a link that names one gets the amber line with the reason. Statistics and `set --labels` refused such scans already. An ingest still takes the flag, since it keeps the levels from blending the colours, and releases have stored such scans.

**Test.** The case `painted` of `test_viewer_curves.py::test_labels_that_cannot_be_matched_say_why`. It fails on 0.7.1.

**Cost.** None.
