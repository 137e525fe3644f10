# A doubt never excuses a wrong scan

**Problem.** 0.4.1 accepted any file for which one reading was usual, and kept a doubt. Models working as testers stored half a Zarr, ten slices of
24, a mouse atlas 13 m long and shuffled time points that way. Two known issues were even argued to be impossible, since a sound input has the very same
files. That shows only that the reader cannot know. The user can.

**Choice.** Refuse, and name an option. There are five, the same for all formats: `--series`, `--depth`, `--order`, `--spacing` and
`--absent-is-blank`. One `--force` was rejected without being built: it says "guess", where these say what is true.

**Result.** `tests/formats/never_wrong_test.cpp` draws inputs of each kind, and checks that the named option gives the right scan after each refusal.
"Before" is the same test on the readers of 0.4.1, as they stood after the port. Each row is moved by one change alone.

| Kind | Inputs | Before: right, refused, wrong | After |
|---|---|---|---|
| A dense Zarr that lost chunks | 100 | 0, 0, 100 | 0, 100, 0 |
| A mask that lost half of its chunks | 100 | 0, 0, 100 | 0, 100, 0 |
| A sound mask | 100 | 100, 0, 0 | 99, 1, 0 |
| Close Trigger Times and no clock | 400 | 65, 288, 47 | 33, 367, 0 |
| A DICOM series with a count, whole or short | 200 | 71, 13, 116 | 71, 129, 0 |
| Microns with no unit, or a placeholder sform | 200 | 0, 0, 200 | 33, 167, 0 |
| Depth that is called time or channels | 100 | 0, 100 with no way out, 0 | 0, 100, 0 |
| A Zarr's orientation (dropped counts as wrong) | 100 | 0, 0, 100 | 100, 0, 0 |
| A DICOM palette | 100 | 18, 0, 82 | 100, 0, 0 |

The price is in the third and fourth rows: 33 inputs that were stored rightly now need an option. None of the public samples does.

## Absent chunks

| Test for a loss | Verdict |
|---|---|
| Any absent chunk | Refuses nearly every mask that zarr-python writes |
| Fewer than one chunk in 1,000, as in 0.4.1 | Deleted. It refused a lesion in an organ scan, and passed half a copy |
| A blank chunk is present, so the writer keeps them | A program may write only some regions |
| Any voxel on the face of an absent chunk | Not built. A surface ends on a chunk's last plane once in as many faces as the chunk has planes, and a large mask has hundreds |
| Data on the face that is not twice as wide three planes further in | Chosen. A ball's cap widens at least fourfold there, and a cylinder's twofold. A cut does not |

A next level that is blank in the same place no longer excuses a cut, since a converter that writes slab by slab stops in all levels at once.
Both checks now start from the chunks that exist, so a sparse array costs no more than what it holds. zarr-python's files in `peers.py` showed the cost at once:
a blank corner that ends exactly on a face needs the option.

## Time points

Three guesses about close triggers are deleted: even steps, four or more values, and a start near the heartbeat. One rule replaces them. Instance Number,
Content Time and a close trigger are weak clues, and none overrules another on the order of volumes. A clock, an Image Index, a Frame Reference Time or a wide trigger
still does, so an ordinary gated perfusion series needs no option.

## Short series

We first meant to refuse only when the Instance Numbers agree that files are missing. But an interrupted copy loses the last files, and 1 to 10 of 24 is unbroken.
So the burden is turned round: a shortfall is refused unless the files explain it.

## The other doubts

| Doubt | Now |
|---|---|
| A mosaic's way or spacing was guessed; its slices are numbered in reverse | Refused: the side and the size |
| Slices are further apart than they claim | Refused if their numbers skip too. Some writers state the gap between slices there |
| A single image was left out | Refused if it continues the stack |
| Only Instance Number pairs the slices | Refused if it is jumbled |
| The first of a Zarr's several images was read; its further scale was not applied | Refused |
| Alpha was dropped | Refused if it varies |
| The qform and sform disagree | Refused if in size, or if they swap left and right. Otherwise the standard lets them lead to different spaces |
| Millimetres were assumed | Refused if the size is implausible. Kept otherwise, since nibabel and ITK's NRRD write no unit by default. Voxels of 0.3 microns with no unit are still taken for millimetres |
| Axes have no names; slices have no positions | Kept. No side is claimed |
| There are fewer time points than stated | Kept. Each volume is whole, and many scanners make a series of each |
| Padding, lossy coding, High Bit, a stream's bits or colours, a mapping that was not applied | Kept. The standard says what to do |
| Geometry was left unknown | Kept. Unknown is not wrong |

## Second inputs

A model as tester wrote 376 inputs with other projects' writers before it read the readers. It stored them by the command, from zip files and by `import`,
and those with options from Python too. Each fix below has a test in `settling_test.cpp` that failed first.

| Input | What happened | Fix |
|---|---|---|
| An sform and a qform that swap left and right | The sform was taken, with a doubt | Refused. Handedness is the wrong test: a turn from RAS to LPS keeps it and swaps the sides, and a wrong `qfac` in an axial scan changes it but shows as head for feet |
| Six repeats whose Trigger Times spread over 25 ms | The jitter ordered them | Close steps far from the heartbeat's start are jitter, whatever their spread |
| Every other slice of a CT with no Spacing Between Slices | Stored with no doubt | The thickness stands in, if one slice for each skipped number just fills the gap |
| Half the slices of two echoes (found in the code) | Each echo's planes were counted, which met Philips' count of slices | A plane counts once |
| A pyramid in chunks of 16 that lost an object | A filter's margins left no voxel of the next level to judge | Such a chunk is judged whole if all chunks within reach are absent |
| 512 x 512 voxels of 4 microns with no unit | Stored 2 m wide | No patient is over 1.2 m on two axes |
| Six sound GE maps, subtractions and projections; a series that states the gap between its slices' faces | Refused, though 0.4.1 read them | A map may count a multiple of its images. Any other shortfall of a map is now refused |
| A zipped `.mhd`, `.nhdr` or `.hdr` with its data | Refused | A folder that holds only one header's files is that scan |
| `DoeJane` in a description (found in the code) | Stored | Joined parts are masked |

**Not changed.** Sound masks are refused more often than the balls above suggest: 1 of 24 synthetic ones in cubic chunks, 9 of 16 in chunks of one plane, and a public
hand-drawn label map in 3 of 4 chunkings. That map's last planes have 842, 984 and 536 voxels, just as a cut one's might. Exempting masks would store half of one as whole,
and the option costs less. Files 1 to 12 of a stated 20 are still refused with no second clue, since that is what an interrupted copy leaves.
