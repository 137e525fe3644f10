# A hung disk in fstab hung every look at a mount

**Found by** a model as tester, while it checked the fix for [links in fstab](backup-beneath-a-missing-mount.md). `/etc/fstab` listed a FUSE file system on a block device, as NTFS and exFAT disks often are, and its server never answered. `join` then hung for an unrelated disk. Nodes and `backup` make the same call. No release has this fault.

**Cause.** Any mount of a device counted as safe to look at, and `std::filesystem::read_symlink` calls `lstat`, which asks a FUSE server.

**Fix.** No other mount's own point is looked at, since it is no link, and FUSE counts as remote.

**Test.** Two more cases in `Mounts.LinksInFstabAreFollowedUnlessTheyLieOnAnotherRemoteMount`. They were not run on the old code. With a real FUSE mount that never answers, `join` hung before, and `join`, the nodes and `backup` work now.

**Cost.** A link that lies on a FUSE disk is not followed. A line whose point is not mounted and lies within a hung local disk can still block the look.
