# Replacing a scan with bare voxels

## The problem

A model, as tester, read a CT in Python, changed one voxel and stored the array with `replace=True`. The new version had no intercept, geometry or labels
flag, so 40 HU read 1,064. A raw file given to `ingest --replace` did the same, and so would a C++ `Source`.

## Options

| Option | Why not, or why |
|---|---|
| Keep the old metadata silently | A guess. A crop would get the wrong origin, and an array of real values would be scaled twice |
| Let indexing return an array that carries its metadata | `np.where`, SciPy and PyTorch drop a subclass, and slicing would keep an affine that no longer fits |
| Refuse, in Python | It misses raw files and C++, and a rival can commit between the look and the commit |
| Refuse, in the controller at the commit | No race, but the refusal comes after the whole upload. `keep` must be settled before it, since the levels depend on the spacing and the labels flag |
| Refuse, in `Client::ingest`, with a commit that requires the version that was looked at | Chosen. It costs one read of the catalog, about 3 ms |

Each fact is judged by itself, so stating the spacing does not excuse losing the intercept. A `Volume` cannot tell `intercept=0` from silence, so
`IngestOptions::stated` does. C++ sources are guarded by default, since the library cannot know what they read. The file readers opt out.

## Rivals

A plain `only_replace_version` would have broken a documented promise: two ingests that race with `--replace` become two versions. So a commit that fails only
on its condition stays pending. The client applies the rule to the rival's version and commits again, with no second upload. A name with no version
is guarded too, by requiring that it still has none. Both race tests failed while the controller ignored the condition.

## What is not refused

**Attributes, the unit and the window.** Every DICOM scan now has attributes, so refusing for them would break each program that already states the
affine and the scaling. Attributes stay unless the caller drops them, except for those of `import`. A tag that is changed during the upload does not
raise the version, so that change is lost.

**Integers of another type, in another shape and with another affine.** An earlier regression script replaces a `uint16` CT with an `int16` one in HU, on
a wider grid, and states only its affine. It had to keep working. We took the narrowest rule that admits it, and the version gets a doubt that names the
scaling that was not kept. Floats are not exempt, since resampling makes floats of stored values. The price: someone who crops, restates the affine and also
casts `uint16` to `int16` gets a warning and not a refusal. Deleting `has_other_values` closes that.
