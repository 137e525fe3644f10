# One kind of curve for DICOM's window functions and tables

**Problem.** A window was a centre and a width, drawn as a straight line. A model as tester compared the default PNG of a SIGMOID series
with pydicom's, and found it up to 65 grey levels out. VOI LUTs were not read. LINEAR was drawn as LINEAR_EXACT, which is 255 / width
levels out at its bright end: 3 for a brain window, and 32 for a width of 8.

The options were judged by reading, and not timed.

| Option | Why not, or why |
|---|---|
| Apply the table to the voxels | It would change the values, which are the data |
| Store the function's name, or the whole table | Three places draw, and each would need three rules. A table has up to 65,536 entries, and every listing carries the description |
| Resample the table to 256 even points | A steep part falls between two points |
| Straight lines through points that are chosen for the error | Chosen. The point that is furthest out is added until none is 0.6 grey levels out. Each place that draws has one rule |

A curve is kept only if a straight line would be over a grey level out, so most CT scans have none. The points are real values, so the
curve holds only for the scan's own window. Keeping its shape under a lung preset would show a picture that no file asked for.
The cost is that the viewer's picture jumps to a straight line when the reader first adjusts it.

LINEAR with a width of 1 is a threshold. Files of fractions, such as a map from 0 to 1, state that width and mean the range, so there it stays a line.

**Upgrades.** A node of 0.7.2 would drop the field when it rewrites a record. The reply to `ingest.begin` now gives the cluster's format level,
and below 2 the client stores a doubt in the curve's place. Refusing would stop every brain CT during an upgrade.

**Checked** against DCMTK's `dcm2pnm` to 2 grey levels in `test_window_curves.py`, and in Chromium for the viewer and Neuroglancer.
