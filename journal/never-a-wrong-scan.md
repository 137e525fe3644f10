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

## The rules in detail

These are the rules of 0.5.0.

[Zip files, pictures and odd names](ordinary-files.md#the-rules-in-detail) has those for folders of slices.

### DICOM values

| The file has | Result |
|---|---|
| Different slopes in its slices, or a lookup table | Real values are stored. If `float32` must round them it does so without `--round`, with a doubt |
| A Real World Value Mapping | It is the scaling if the file has no other. If it differs from the rescaling, or there are several, a doubt says that it was not applied |
| Dose Grid Scaling | It is the slope. A Rescale Slope may repeat it. Any other rescaling beside it, or beside a lookup table, is refused |
| Pixel padding | Padding that would show as tissue becomes the darkest stored value. Padding that is already dark is kept. A doubt says which |
| Spare bits | They are masked, and then the sign is extended. JPEG 2000 that uses more bits than the header says keeps them, with a doubt |
| YBR colour | It becomes RGB. If a JPEG stream and the header disagree about the colours, the stream is followed, with a doubt |

### Absent Zarr chunks

Writers of Zarr, N5 and precomputed volumes leave out blank chunks, so absent chunks read as the fill value, and a doubt counts them. The input is refused if anything suggests that they were lost:

- Data stops short at the face of an absent chunk. A mask that only grazes a face does not count, and nor do fewer than eight stray voxels. One that was drawn slice by slice often does, especially in chunks of one plane.
- The next level has data in their place or has no chunks, or a level is missing.
- All are absent, the array has over 2³⁰ chunks, or Microtome wrote it.

`--absent-is-blank` stores the array as it is. In an array of one level, the loss of an object that touched no remaining chunk leaves no trace.

### Geometry

| Format | Orientation | Spacing alone |
|---|---|---|
| DICOM | From the slices' positions and orientation. Gantry tilt becomes a shear | Pixel Spacing, with Slice Location, an ultrasound volume's positions or Spacing Between Slices |
| NIfTI | The sform, or else the qform. If they swap left and right, choose one with `--series sform` or `--series qform`. Any other conflict in their placement is a doubt, as is one with a qform that has no rotation or offset. An identity sform that the qform or `pixdim` contradicts is ignored. Its space, such as `mni`, is kept as `space` | `pixdim`, unless it is all ones with no unit |
| NRRD | `space directions` in LPS, RAS or LAS | Other spaces, `spacings`, or `axis mins` and `axis maxs` |
| MetaImage | `TransformMatrix`, in LPS, unless it is the identity and `AnatomicalOrientation` contradicts it. Fields that mean the same, such as `Offset` and `Position`, must agree | `ElementSpacing`, or else `ElementSize` |
| TIFF | Never | That of ImageJ, SCIFIO, OME, LSM, STK or FluoView, if all three axes have it. An ImageJ stack with a unit and no `spacing` has slices one unit apart |
| OME-Zarr | From Microtome's exports, and from axes that run between left and right, anterior and posterior, and inferior and superior (OME's RFC 4) | The scale and translation, if all three axes have a unit of length |

If you edit the scale, units or translation of an exported OME-Zarr,
your edit overrules the attribute `microtome`. So does an edit of an exported NIfTI's header.

Rounded numbers in a DICOM or NRRD header make a slight shear. It is removed if the rounding explains it and no voxel then moves by more than a quarter of
the finest spacing. Otherwise the geometry is stored as the file states it. A NRRD then gets a doubt if the shear is under a degree and may be
rounding, because ITK may refuse its NIfTI export.

### The size of a voxel

NIfTI, NRRD and MetaImage lengths with no unit are millimetres. These inputs are refused until you give `--spacing`:

| Input | Why |
|---|---|
| One with no unit that would be over 2.5 m long or 1.2 m wide, or whose voxels would be 10 mm or more on every side. With a unit, both | Its lengths are probably microns. Smaller numbers cannot be told from millimetres, so give `--spacing` for any microscope's file that names no unit |
| A NIfTI whose sform and `pixdim` differ in size by over 2%, unless `pixdim` is all ones. Beside a qform, an sform that scales may differ twofold | Tools differ in which they follow |
| A MetaImage whose `ElementSpacing` and `ElementSize` differ by more than a slice's thickness explains, or whose unit is unknown | The same |
| A mosaic with no Spacing Between Slices | Its thickness leaves out the gaps |
| An OME-Zarr that is placed by anything but scales and translations | Those are not read |

`--spacing` keeps the directions that the file states. If it changes all three sides by one factor, that is a change of unit, and the origin is scaled too.

### DICOM volumes

Frames are grouped by patient, series (or study, if there is no Series UID), size, orientation, pixel spacing and segment, and sorted along the normal.

- Where positions repeat, echo, image type, b-value, stack, energy window and detector divide the frames into volumes. The remaining
  repeats are time points. Each time point has one diffusion gradient, however the files are numbered.
- Passes that overlap without making one even stack are separate volumes.
- Localisers and single images do not compete with their patient's volume, unless an image of the same series lies where its next slice would.
- A slice that was sent twice counts once. Slices that each have their own Series UID are joined by their Series Number.
- A series with fewer images or slices than its files or a `DICOMDIR` count is refused. So is one whose spacing, or else thickness, and Instance Numbers both show that slices were skipped.
  `--resample` stores what is there. A shortfall is only a doubt if you name a single file, or if the files explain it and their numbers show no loss: a reformat keeps
  the counts of its source, a derived volume such as a diffusion map or a subtraction may count the images of several volumes of its size, and a maker's private count yields to a count of images that is met.
- A mosaic whose Siemens header does not settle which way its tiles run needs `--order rising` (towards the left, back or head) or `--order falling`.
- One truncated, blank or damaged file refuses the whole folder, because a lost first or last slice leaves no gap. An unusable value in a
  header blocks only its own series, if `--series` names another.

A slice may be 2% of the step plus 0.011 mm from its place on an even grid, and never more than 20% of the step. If positions are written
with one decimal, 0.011 mm becomes 0.11 mm.

`--resample` keeps the first and last slices, and steps by about the smallest gap, with at most 8 planes for each slice.
It interpolates linearly, or takes the nearest slice for labels. A segmentation is never resampled: the frames that it leaves out are empty.

### DICOM time points

The frames at each position are first put in order by what names a time point: the temporal position, the cardiac or respiratory phase, the
vectors of nuclear medicine, and the file's own dimensions. A volume whose slices name different time points or phases is refused.
A percentage of the heartbeat or breath may differ, with a doubt, by under half the step between phases and under 10. The heart's may differ by more
if the temporal position or Trigger Time pairs the slices.

Where nothing names them, the clues are Image Index, Frame Reference Time, Acquisition Time, Trigger Time, Instance Number and Content Time. The
best is one whose values in each volume all come before those in the next. If two such clues make different volumes, the series is refused. If a weaker one
disagrees, a doubt names both. A series may run through midnight under one date.

Images are numbered and made in any order, and a Trigger Time that varies by under 20 ms at each position may be jitter. So may one whose steps average under 20 ms and which varies by under a fifth. Such a trigger never decides alone.
If it, Instance Number and Content Time would order the volumes differently, and no better clue settles that, the series is refused. So is one that only jumbled numbers pair.

The refusal lists the values of `--order` that would work: `trigger`, `clock`, and `rising` or `falling` for Instance Numbers.
