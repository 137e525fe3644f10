# Separate OME images were stacked as depth

**Found by** a model as tester. Six wells became six slices.

**Cause.** Files that were not one image fell back to being stacked by name.

**Fix.** That is refused if the description puts them in separate images, or in another order. XML's escapes in files' names are undone.

**Test.** `HeededFields.SeparateOmeImagesAreNoStack` and `HeededFields.AnOmeSetIsNotStackedAgainstItsDescription`. Seen to fail without the
fix.

**Cost.** None.
