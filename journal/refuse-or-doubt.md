# When an input is refused, and when it gets a doubt

**Problem.** A silently wrong value, order or side is the worst outcome, but a reader that refuses everything odd is
useless on real archives. The rule we reached: refuse when another reading is likely and would change the anatomy;
accept with a stored doubt when the file is valid and one reading is usual. Bugs 61 to 68, in `bugs/`, later tightened the rows on absent chunks, counts and rounding.
[A doubt never excuses a wrong scan](never-a-wrong-scan.md) replaced this rule.

| Case | Options | Choice, and why |
|---|---|---|
| Absent Zarr chunks | Refuse; read as blank | A doubt with the count. zarr-python leaves out blank chunks by default, so refusing would reject sound files. Our own exports write every chunk, so there an absent one is refused |
| Uneven DICOM gaps | Compare neighbouring gaps; compare each slice with an even grid | The grid. A 2% change of step halfway passes any neighbour test that allows for rounding to 0.01 mm, yet misplaces slices by a growing amount. One test holds both cases |
| Echo time or image type differs | Always split the series; split only where positions repeat | Only where they repeat. Otherwise a tag that varies within one volume would break it into pieces |
| A slope for each slice | Demand `--round`; store `float32` | `float32` with a doubt. The error is below 6 × 10⁻⁸ of the value, and nearly every PET series would otherwise need an option. Whole-number results still get an exact integer type |
| A mosaic with no Siemens header | Use the normal; refuse | The normal where it points left, back or up, with a doubt. Otherwise refuse: in the usual sagittal orientation the slices run against the normal, and a guess would swap left and right |
| NIfTI with no unit | Unknown; millimetres | Millimetres with a doubt. nibabel writes no unit unless told, and its users mean millimetres. Spacing of all ones with no unit and no transform is "unknown" |
| ImageJ with a unit but no `spacing` | ImageJ's default of 1; unknown | One unit in a stack. We first chose unknown, but ImageJ leaves the key out exactly when it is 1. A single image stays unknown |
| ImageJ with only `channels=N` | Ask for `--channel`; take as depth | Depth, with a doubt, above 7 channels. tifffile labels a plain 3-D array that way |
| Series ids | Count from 1; the Series Number; the UID | The UID. We first chose the number, with `.1` and `.2` where it was shared, and `2.1` moved to another patient as files arrived. A number still works while the folder has one patient |
| A series with fewer images than its files count | Refuse; a doubt | A doubt. The counts survive into derived and split series, and one public sample has 17 as Number of Slices in a file of 20. Only the parts of a concatenation are refused |
| Pixel padding | Keep; always replace; replace if it would show | Replace if it would show. The usual −2000 is already dark, and keeping it leaves the values equal to those of other tools |
| Both a rescaling and a Real World Value Mapping | The mapping; the rescaling | The rescaling, with a doubt if they differ, because windows and other viewers use it |
| Compressed pixels deeper than Bits Stored | Mask; keep | Keep for JPEG 2000, which is made from values. Mask for JPEG and JPEG-LS, which may be made from whole words. A doubt if any pixel is affected, so a source can add doubts after its last read |
| Uneven slices whose image type changes | Split; offer `--resample` | Split only if the parts overlap or have different Stack IDs. Splitting always cut the public CT with uneven gaps into two halves of 14 slices |
| A step just off the normal | Keep it; always remove it; remove what rounding explains | The last. The written decimals bound the error. A real tilt of 0.6° over 33 mm is kept, and the last slice never moves by more than the rounding of two positions |

**What failed.** We expected JSON from Zarr writers. Varying the metadata as other tools write it showed that a bare
`NaN`, which Python's `json` module emits, refused the whole array. Those words are now quoted before parsing. Of 73
variants of a NRRD header and two Zarr files, none was misread: each gave the same scan or a refusal.

A NRRD in text with more numbers than its sizes was read without complaint, which hides a wrong `sizes` line. Surplus
data is now refused for every NRRD encoding, as it is for DICOM pixels and raw files.
