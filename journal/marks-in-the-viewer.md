# Marks in the viewer

**The problem.** A ruler lived in the view and its link, and was lost with the tab. [Stored marks](marks.md) had to take its place. But the
token of a local cluster only reads, links of 0.7.2 carry rulers, and a store can fail after the reader has drawn.

## One rule for whatever is not stored

| Option | Why not, or why |
|---|---|
| Keep rulers beside marks | Two tools that look alike, of which one silently keeps nothing |
| Refuse to measure without the role | It takes a tool from every reader of 0.7.2 |
| Show a failed change as made, and retry in the background | The reader believes in a mark that may never exist |
| **A mark that is not stored is an unsaved mark of the view** | Chosen. It covers readers without the role, guests, old links, outages and conflicts |

An unsaved region is measured by the gateway, with the code that measures a stored one. The browser has only resampled pixels, and a second definition would differ at the edges.

## Undo

The cluster's `undo` goes back one state, whoever made it. Sending it with the mark's latest revision would, at the second press, undo another
reader's change. So each step remembers the revision that it left, and the page notes which later revisions have restored which earlier ones.
A step whose state has not been restored is a conflict. The steps share one history with the path and the unsaved marks.

A text conflicts only if the other reader changed the text. Leaving the field saves, except then.

## Ten thousand

`benchmarks/gateway/many_marks.py`, in Chromium without a GPU, on two cores of a machine whose load was about 65.

| Step | Frames with the marks spread over 200 slices |
|---|---|
| At first, with slices and the list moving together | 33 ms at the median, and 17 ms without marks. The list made 30 rows for each frame |
| Only the rows in view, with each motion timed alone | 17 ms for each. Finding a pane's marks took 2.9 ms a frame, the largest part of the script |
| First points kept side by side in one array | 17 ms, with a p99 of 33 to 50 ms in three runs at a load of 170. Before it, one run had 50, so the gain is within the noise |

The second row changed both the page and the measurement, so it does not say what the rows alone gained. No spatial index was built, since an oblique plane can cut any of its cells and the scan of an array is cheap enough.

The page asks for changes every 4 s, and every minute when it is left alone. [Such a poll](polling-for-marks.md) shares one read of the catalog with others.

**Wrong guesses.** Three more buttons wrapped the toolbar at 1366 pixels, so the kinds are in the side bar. A list that grew with its content moved its rows from under the pointer. Labels for 25 marks covered a pane.
