# A resized OME-TIFF kept its spacing

**Found by** a model that checked the readers against [their specifications](../fields-of-the-formats.md). Pages that were resized under
their old description got its spacing.

**Cause.** `SizeX` and `SizeY` were not compared with the pages.

**Fix.** If they differ, the spacing is unknown, with a doubt.

**Test.** `HeededFields.AResizedOmeTiffDoesNotGetItsFormerSpacing`. Seen to fail without the fix.

**Cost.** A crop under its old description needs `--spacing` too.
