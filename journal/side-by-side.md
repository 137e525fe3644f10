# Two scans side by side

**The problem.** One scan showed at a time, so a reader could not compare a scan with its prior. A first version, in a6e62e4a, lined the two up by a typed offset. Models that tried it as radiologists rejected that, and asked for the frame of reference or a click on the same point in both.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How are two scans shown? | A second viewer, with its own worker and connection. A move in one is copied to the other | One worker for both would share the link better, but every rule on versions and failures assumes one open scan |
| When are they linked unasked? | Only if they state one frame of reference, and not two patients | The first version linked any two that overlapped, and else matched their centres. Scanners count anew at each visit, so that showed two levels of the body as one |
| How is a point picked? | The reader puts each crosshair on it, with all the usual tools, and chooses Link here | A mode that takes two clicks needs its own way to scroll, zoom and cancel between them |
| How long does a match hold? | For the two versions that the reader saw, in links too | A new version may lie anywhere |
| Who is the same patient? | Three answers: the same id, different, or not known | With two answers, scans that record no patient passed for one person's |
| Where is the patient named? | In a line above each scan, and in every pane while there are two. A picture is drawn again without it to be saved | Saved pictures are promised to name nobody |
| What else follows? | Planes, zoom in millimetres and slab. The window follows only between scans in Hounsfield units | MR values mean nothing from one scan to the next |

Two scans open with one large pane each. At 1280 × 800, eight panes are 255 pixels wide, and a screenshot showed their captions over the anatomy.

**Costs.** The two connections do not know of each other, so on a slow link each takes about half, and each keeps its own 768 MiB of slices. Listing a patient's studies is one search for each kind of id, when the patient changes and then every two minutes. A match is a shift, so it does not correct a head that lay at another angle.
