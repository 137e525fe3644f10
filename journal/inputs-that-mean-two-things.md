# Inputs that mean two things

Each of these inputs is, byte for byte, also a sound input that means something else. A reader sees only the bytes and the options, so it
must treat both alike: store one wrongly, or refuse the other. In each pair the sound one is far more common, so it is stored, with a
doubt.

| Stored wrongly | The sound twin | The doubt | Test |
|---|---|---|---|
| Positions -24 to -1, named `sec{z}.tif` | Sections 1 to 24, named `sec-{n}.tif`, whose pictures come in the other order. Both folders hold `sec-1.tif` to `sec-24.tif` | The dashes were taken for hyphens; it names `--order signed` | `test_positions_that_end_at_minus_one_are_stored_rising` |
| 512 x 512 x 40 voxels of 0.3 x 0.3 x 1 microns, with no unit | A CT of 15 cm with those numbers in millimetres. ITK's NRRD has no unit for either | Millimetres were assumed | `Settling.AFewMicronsWithNoUnitAreNotTakenForMillimetres` |
| A mask of two lesions that has lost the chunk of one | The mask of the other lesion alone, whose writer left out blank chunks. Zarr keeps no list or count of chunks | So many chunks are absent | `Settling.AMaskThatHasLostAWholeObjectIsRefused` |
| An object that has lost the chunk at its tip | The same object, drawn a few voxels shorter | The same | The same |

File times do not help: a copy resets them, and parallel writers shuffle them. Nor does a threshold on the size, since the microscope's
numbers are those of a temporal bone or a wrist.

For the tip we tried a stricter rule in a NumPy model of the check, on 400 ellipsoids in chunks of 16 voxels, each once whole and once
without a random chunk. The present rule refused 17 sound masks and missed 27 losses, none of over 0.3% of the object. Refusing whenever
data touches an absent chunk missed none, but refused 325 sound masks. The rule stays.
