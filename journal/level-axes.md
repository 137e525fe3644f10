# Which axes a level halves

When every level halved all three axes, the automatic level kept thick or few slices apart only by cutting level 0.
An overview of a 2048 × 2048 × 8 stack then read every extent of the scan. The options below were weighed on paper.

| Option | Outcome |
|---|---|
| Halve the axes whose voxels are finest | Not enough alone. It cannot help a stack of unknown spacing, and it merges eight slices of 1 × 1 × 4 voxels at level 3, where the automatic level must stop |
| Never halve a stack | A scan of 3,000 thick slices would keep them all, though the automatic level may merge them |
| The finest axes, but keep 256 slices of a stack | Chosen. It is the automatic level's own test, so that test does not hold an overview back |
| Work the axes out from the record when reading | Stored scans would need a flag anyway, and the rule could never change. The record lists the axes instead |

Only one stack is spared, since levels that halve one axis double a scan's bytes. A scan with no side above 256 is
quick to cut at any level, so it keeps the levels that programs already expect. So does an axis of one voxel.

An axis that is not halved takes its voxel twice in the block of eight. Means, NaN and label ties then need no second
definition, and the same row kernels serve. The cut's kernels do not change, because a plane is in the level's voxels
before they see it.
