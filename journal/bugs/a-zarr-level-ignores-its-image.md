# A Zarr level ignored its image

**Found by** a model as tester. `a.zarr/1` was stored transposed. Beside a damaged `.zattrs`, a level lost its labels flag.

**Cause.** The parent was read only for that flag, and a failed read counted as an empty one.

**Fix.** The image that lists the level gives its axes, and a damaged one is refused.

**Test.** `HeededFields.AZarrLevelHasTheAxesAndLabelsOfItsImage`. Seen to fail without the fix.

**Cost.** None.

**Nearly wrong.** Watching the parent's files added them to the list by which an import knows a purged scan. They are now watched, and left
out of that list.
