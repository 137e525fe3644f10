# Listed Zarr labels were averaged

**Found by** a model that checked the readers against [their specifications](../fields-of-the-formats.md). A label image with no
`image-label` key was stored as intensities.

**Cause.** That key is optional. What the standard demands is an entry in the group `labels`.

**Fix.** An image that this group lists holds labels.

**Test.** `HeededFields.AZarrImageThatItsGroupListsHoldsLabels`. Seen to fail without the fix.

**Cost.** None.
