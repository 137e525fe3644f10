# After a forced rebuild, a protected scan took a number that another had had

**Found by** a model as tester, with random edits before and after `rebuild --force` on real nodes. Version 1 was removed and other voxels became version 2, on nodes that were then given up. Version 1 came back in the rebuild and was protected. When the nodes returned, it became "version 2".

**Cause.** A protected scan outlasts a removal that a node remembers, and is numbered above the removal. That one place counted on by itself, and passed over the version floor.

**Fix.** It calls `give_number`, like every other change.

**Test.** `LostEdits.AProtectedScanThatOutlastsALostRemovalGetsNoNumberThatWasGiven`, which failed without the fix. On real nodes, 8 of 8 names had the fault before and none after.

**Cost.** None.
