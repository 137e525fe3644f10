# SUV, and a PET over its CT

**The problem.** Weight, dose and times were dropped at ingest, so no client could give an SUV. A PET could be laid over a CT, but in blocks, in Bq/ml, and only by a reader who found the right row.

## Where the SUV lives

| Option | Why, or why not |
|---|---|
| Store the voxels in SUV | A wrong weight could not be corrected without the files. An import would also take every PET of 0.7.2 for one with other voxels |
| A field of `Volume` | Nodes of 0.7.2 drop what they do not know, so it needs format level 2, and a way to correct it |
| The raw facts as attributes, and a computation in each client | Three implementations, and the times of day could identify the patient |
| **One factor as an attribute**, with its basis or the reason for having none | Chosen. Old nodes, backups, searches and HTTP carry it unchanged, and a tag corrects it |

Attributes had two traps. An array that replaces a scan inherits them, so a PET that a script had turned into SUV would have been scaled twice. They now never pass to other voxels.
A client of 0.7.2 still passes them on, as it does the unit. And an import compares a digest of the files' attributes, which new keys would have changed for every stored PET. The digest leaves them out,
and the factor is compared by itself, so that a series that is sent again with a corrected weight is a conflict and is not dropped as a copy.

## Which rules

QIBA's pseudo-code trusts the Series Time unless it is after the acquisition. The IBSI's manual (Vácha and others, version 3.1.0) prefers private times, and works on each frame alone.
Neither was taken whole, after reading the headers of the IBSI's 16 real series from The Cancer Imaging Archive.

- In series 13, from GE, every slice has the last bed's Acquisition Time. Frame by frame, two beds get start times 122 s apart, or 1.3%. Their Decay Factors show one start, which is the Series Time. So the Series Time counts if *any* slice bears it out.
- In series 3, 7 and 12 the anonymiser shifted the public dates and left GE's private date 23 or 24 days away. So only a private time of day is used.
- In series 15 an empty slice has a Rescale Slope of 0, and the whole PET was refused. That was a fault of ours, and is mended.
- The IBSI allows two half-lives between the dates. That refuses zirconium-89 on its seventh day, so six are allowed. The same bound refuses an injection at a placeholder's midnight for most of the day.

## Checks

Each series was ingested into a cluster, and read back through Python.

| Input | Result |
|---|---|
| 43 reference objects with published SUVs of 0.2, 1 and 4 | 28 agree, the worst by 0.0003. 10 hold another kind of SUV, and 5 are not corrected for decay and need a factor for each bed. Those 15 say so |
| 15 reference objects that must get no SUV | None gets one |
| 16 real series, against QIBA's plain formula in pydicom | 10 agree in their maximum to five digits. One differs by 0.5%, since its two injection times differ by 51 s and we take the one with a date. 4 lack a weight, a dose or a calibration. One lacks slices, and is not ingested |

On nodes of 0.7.2, a PET that 0.7.2 had imported said that it lacks the facts, was still skipped by a new import, and got its SUV from `ingest --replace`.

### Philips' own factor

Three Philips series state a private factor to SUV. Each was solved for the time to which the scanner had decayed the dose.

| Series | Units | Its factor, against the one from the Series Time | The time that it implies |
|---|---|---|---|
| 9, Guardian | `CNTS` | Equal | The Series Time, which is also the first Acquisition Time |
| 2, GEMINI TF | `BQML` | 1.3% above | 123 s after the Series Time. The first Acquisition Time is 124 s after it |
| 1, GEMINI TF, a late frame of a dynamic scan | `BQML` | 2.5% above, to the factor's three digits | About 237 s after the Series Time, and a minute after the injection. The first frame is not among the files |

So the difference is two minutes of fluorine-18's decay. That scanner seems to decay the dose to the first acquisition, while its Frame Reference Times count from the Series Time.
The files do not show which of the two the voxels were corrected to, since Philips always writes a Decay Factor of 1. QIBA's and the IBSI's rules both lead to the Series Time, and use the private factor only for counts.
We keep to them, so that an SUV equals that of other programs which follow them, and the manual states the difference.

**Not built.** A factor for each slice would serve the 5 uncorrected objects, but would have to reach every reader of voxels, and none of the real series needs it.

## DICOMweb

Viewers compute an SUV from dates and times that we do not keep. Inventing times that give the right answer would put false facts in a file. So the images' rescaling leads to SUV, and their Units say `GML`. OHIF then read 0.2, 1 and 4 from two of the reference objects, one of integers and one of floats.

## The viewer

The overlay already resampled in millimetres. It now follows the switch for interpolation, since a PET's 4.7 mm voxels were blocks over a 1 mm CT. The old colours start at an opaque dark red, which suits a mask.
A PET is nowhere zero, so its default map fades in from clear. An overlay of values on another grid now warns unless a frame of reference vouches for it, where it used to warn only if two of them differed.
