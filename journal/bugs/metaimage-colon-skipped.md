# A MetaImage line with a colon was skipped

**Found by** a model as tester. `ElementByteOrderMSB: True` left the bytes swapped.

**Cause.** Any line without an equals sign was passed over.

**Fix.** A field that bears on the voxels may have a colon, and is refused with neither. Other lines may be free text.

**Test.** `HeededFields.AMetaImageFieldMayHaveAColon`. Seen to fail without the fix.

**Cost.** None.
