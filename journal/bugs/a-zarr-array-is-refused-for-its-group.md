# A Zarr array was refused for its group's attributes

**Found by** a model as tester. An array that 0.6.0 read was refused if a group above it had `multiscales` in another form than OME has, or
listed a path outside itself.

**Cause.** The new search for the image of a level required every group to be valid OME-Zarr.

**Fix.** Only an image that lists the level is read as its image. A file of attributes that cannot be parsed is still refused.

**Test.** `HeededFields.AZarrArrayIsReadBelowOtherKindsOfMultiscales`. Such arrays were seen to be refused by the command without the fix.

**Cost.** None.
