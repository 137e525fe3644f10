# Faults in the readers that 0.5.0 adds

**Found by** a model that read the code before its release. Each test below failed first.

| Fault | Fix | Test |
|---|---|---|
| MetaImage took the first of two fields that mean the same, the last of a repeated one, and an unknown unit for millimetres | They must agree, and an unknown unit needs `--spacing` | `Settling.MetaImagesRivalFieldsMustAgree` |
| One lock was held for a whole unpacking, so a child that was forked meanwhile hung. A child also shared its parent's folder, which either could remove | The lock covers only the table, under `SharedStateUse`. A folder belongs to one process | `Settling.AChildThatIsForkedDuringAnUnpackingUnpacksItsOwn` |
| An import lists a series' files itself, and so missed a slice that was too short to name its series | The reader examines the files beside the slices, except those that the import has seen whole | `Settling.AHalfWrittenSliceBesideListedFilesIsFound` |
| Descriptions kept names of under three bytes, and names in another case outside ASCII | Characters are compared after Unicode's case folding. Only scripts that have case need a word's boundary | `AttributesTest.NamesAreMaskedHoweverShortAndInAnyScript` |

Varying the header as Windows saves it led to one more, by reading: a byte order mark hid a MetaImage's first field, which may be its byte order.
