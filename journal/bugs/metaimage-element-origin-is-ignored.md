# MetaImage's newer placement was ignored

**Found by** a model that checked the readers against [their specifications](../fields-of-the-formats.md). `ElementOrigin`,
`ElementDirection` and `ImagePosition` were skipped, so a scan could be misplaced or mirrored.

**Cause.** The reader knew only the older fields.

**Fix.** They overrule the older ones as they do in MetaIO: the first two from `FileFormatVersion` 1 on.

**Test.** `HeededFields.MetaImageHasOtherFieldsForThePlaceOfItsVoxels`. Seen to fail without the fix.

**Cost.** None.
