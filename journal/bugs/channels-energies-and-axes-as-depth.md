# Channels, energies and named axes became depth

**Found by** models as testers, in 0.7.2. Three readers ignored what the input said of its axes.

| Input | What happened | Now |
|---|---|---|
| NDTiff | Its pages have no description, so 3 time points of 2 channels of 5 slices became 30 slices | `NDTiff.index` places each page, by the offset of its pixels. Without the index it is refused, since a run may go on in further files. Other Micro-Manager files with no description are placed by each page's notes |
| Multi-energy CT in one series | Two energies at one position were sorted as time points by Instance Number, and mixed | keV, kV, X-ray path and material divide the frames before they are sorted |
| An array that names its axes x, y, z | It was stored with x and z swapped | The names decide |

We first made kV a contrast, like an echo. A contrast divides frames only where positions repeat, so two voltages half a slice apart were still
one volume. It would also have changed the ids of other series, which hash the contrast. The cost of always dividing is that a body which was
scanned in two parts at two voltages is two volumes.

**Tests.** `mixing_test.cpp` and `test_array_libraries.py`.
