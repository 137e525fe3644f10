# A layout was switched to a read-only disk's copies and away again, for ever

**Found by** a model acting as a tester. On eight nodes, one disk turned read-only, or one bit of an index flipped. The layout then changed about once a second, and
`status --check` failed half the time.

**Cause.** Once the extents had been handed over, the bad copies were spares. `Copies::has` counted a spare that was only readable as held, though it did not count
such a copy in a node's share. So the move back copied nothing, and left the extents short again.

**Fix.** `has` means a sound copy and `serves` a readable one, for shares and spares alike. A switch may lower neither count. The node now takes its share back by copying it
to its sound disks, and the layout rests.

**Test.** `Repair.AMoveCopiesAgainWhatItsTargetHasOnlyOnABadDisk` failed before the fix.

**Cost.** The disk's extents are copied twice, away and back. The move back comes at once and not after ten minutes, since an audit's count of spares does not say which are sound.
