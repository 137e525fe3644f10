# A container's node wrote beneath a late bind mount

**Found by** a model acting as a tester. Two containers started before their hosts had made a bind mount. A scan was acknowledged, and at the next start 43 of its extents lay hidden beneath the mounts.

**Cause.** A node knew a mount by its mount point and its path within the file system. In a container, a bind mount of the same path on another disk changes neither.

**Fix.** A node also remembers whether the disk was on another file system than its own folder, and refuses a blank folder that no longer is. Device numbers are compared only within one
boot. A file system's id would not do, since a replaced disk has a new one too.

**Test.** `Mounts.ABlankFolderThatHasMovedToTheNodesOwnFileSystemIsRefused` failed before the fix.

**Cost.** The node must have seen the mount once with this release. If the bare folder lies on a third file system, it cannot be told from a new disk.
