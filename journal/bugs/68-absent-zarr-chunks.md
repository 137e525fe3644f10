# 68. Absent Zarr chunks got only a doubt (partly open)

**Found by** a model as tester. It was taken from our own journal.

**Cause.** Writers leave out blank chunks, so absence alone proves nothing.

**Fix.** The other levels are a second statement. The image is refused if the next level has data where a chunk is absent, four voxels in from its edges to allow for a filter, or if the last level is missing, as an interrupted copy leaves it.

**Test.** `agreement_test.cpp`: `TheOtherLevelsTellALostChunkFromABlankOne`, which fails on 683bf72.

**Cost.** A sparse image's second level is read once more.

**Tried or rejected.** **Still open** for an array of one level, and for chunks too small to have such a middle: a sound array can have the very same files, so no reader can tell. Refusing all of them would refuse most label images that zarr-python writes. They keep the doubt, and `ALostChunkOfAnArrayWithOneLevelIsRefused` is marked as expected to fail.

**A regression.** A model as tester found that the fix refused sound sparse images. A spline rings further than four voxels, and a filter may blur along an axis that is not reduced. Now values under a thousandth of those round them do not count, and the margin holds along every axis, as far as the chunk is thick. So the loss of a very faint chunk gets only the doubt. Chunks of a few planes are still refused if the next level was blurred across planes that it keeps; naming the first level stores them. None of ome-zarr's four methods does that. `sound_test.cpp`: `AFilterMaySpreadIntoABlankChunk`.

**Shown to be impossible** for one level. zarr-python wrote a full array, from which one chunk was then deleted, and a second whose data was blank in that chunk. `diff -r` found no difference between the two folders.
A blank chunk that is present does not show that the writer keeps them all, since a program may write only some regions. A copy's temporary file would be a sign, but only a killed copy leaves one.
Microtome's own exports of one level are already refused if a chunk or their `.zattrs` is missing. One that has also lost its `.zgroup` and the ending `.zarr` is a bare array like any other.

**Since 0.5.0** what was left to a doubt here is refused, with an option that settles it. See [A doubt never excuses a wrong scan](../never-a-wrong-scan.md).
