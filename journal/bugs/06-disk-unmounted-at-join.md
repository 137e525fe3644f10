# 6. A disk that was not mounted at `join` hid its data later (partly open)

**Found by** a model as tester. Two machines joined and stored a scan before their disks were mounted. Mounting them lost 133 of 822 extents.

**Cause.** A plain folder is a legal disk, so nothing told it from a mount point that waits.

**Fix.** `join` and the node refuse a new folder under a mount point that `/etc/fstab` lists and that is not mounted. If a mount covers a used folder all the same, the node moves the files onto the new disk. It reaches them through a descriptor that it keeps, or after a restart through `open_tree`.

**Test.** `Mounts.AFolderThatFstabPutsOnAnotherDiskIsRefusedUntilThatIsMounted`, and `test_disk_faults.py::test_what_was_stored_before_a_disk_was_mounted_is_moved_onto_it`, which fails on 683bf72.

**Open.** `open_tree` needs the right to mount, which the packaged service lacks. If the disk is not in fstab and is mounted while such a node is stopped, `status` says so and the manual gives three commands. Nothing is destroyed. `test_a_node_that_may_not_mount_finds_what_a_mount_covered_while_it_was_stopped` is expected to fail.

**Wrong first try.** Labelled folders were refused too. A tester showed that a stale line of fstab then made a working cluster read-only at the upgrade.

**Rejected.** Refusing every folder on the node's own file system would break small installations that follow the manual. A user namespace does not help, since it locks the mounts that it inherits.

**A second look,** on paper only, found nothing that is safe to ship:

| Option | Why not |
|---|---|
| Keep a hard link to every file in the node's own folder | It needs no rights. But a backup of that folder would then hold all of the disk's data, and freeing space would need both names |
| Give the service the right to mount, or a first step as root | That is root for whoever controls the node's files, on every machine, for the sake of one mistake in setting up |
| Have systemd keep the folder's descriptor | It does not outlast a reboot, which is when disks get mounted |
| Have the unit bind the root file system elsewhere, without the mounts on it | The likeliest. But no test runs the units under systemd, and a wrong line would stop every packaged node |

**Tried,** as `nobody` in a user and mount namespace of its own, on Linux 7.3: unmounting the disk, moving its mount, binding the parent folder without it, and an overlay on the parent. The kernel refuses all four. With no mount in the way, the bind and the overlay work and show the file.

**The last row, tried** with the mount that such a unit would make, though not under systemd. As root, a bind without the mounts on it shows the hidden file. As the root of a user namespace, the kernel refuses it, since the mounts that it inherits are locked.
That is how unprivileged containers run, and systemd does not start a service whose bind fails. So the line would stop every packaged node in such a container, to spare three commands after one mistake. It was not shipped.

The node alone can do nothing: without rights or an open descriptor, no path leads beneath a mount. What is left is a step that runs as root before the service and may fail, binds the root file system in a namespace of its own, and moves the files as the node's user. That needs a new command, and a test under systemd.
