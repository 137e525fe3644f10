# Whose disk it is, and what a failure proves

## The problem

Each of these was reproduced on real mounts, or found by reading and then pinned by a test.

- A node that started before its disk was mounted wrote to the file system beneath. Mounting the disk then hid an acknowledged scan.
- Two nodes accepted one folder, so both copies were on one disk.
- Taking a folder into use emptied its `drafts/`, whoever had written there.
- A disk that turned read-only stopped serving reads, and one failed read condemned a copy until a restart. A trim skipped
  such a copy and deleted its source.
- A disk without inodes showed `ok`, so repair kept choosing it.

## Unmounted or replaced

Both leave an empty folder at the disk's path, and the manual promises that an empty folder is refilled.

| Option | Outcome |
|---|---|
| Give each disk an id, remember the ids, and adopt a blank folder only on a command | Not built. It is safe, but it breaks the released way of replacing a disk, and a `join` that a boot script repeats would adopt the wrong folder |
| Remember the device number or the file system's id | Not built. A replacement changes it too, and device numbers change at boot |
| Read `/etc/fstab` | Not built. Mount units and volumes are not in it, and images often list mounts that never happen |
| Remember the mount point, and the folder's path within its file system | Chosen |

A replacement keeps both, and an unmounted disk moves the folder to a mount point above. In a container the volume is always a mount point,
but its path within the file system gains the host's prefix. A labelled folder beneath its mount, such as the old fault left, is read and not written.
An absent folder is never made. With that, nothing needed a disk id, and the label keeps its format.

## One folder, one disk

The lock is `flock` on the folder. A lock file was rejected: emptying the folder deletes it, a read-only disk cannot take one, and one that is open
for writing stops `mount -o remount,ro`. The price is that `umount` needs `-l` while the node runs. Where locks do not cross machines, the label's
node decides: a node that finds another's id in a folder that it had labelled gives the folder up. That is tested with a file system in memory, not with NFS.

## Failures

Reading and writing are two abilities. Each is lost at an error and regained by a trial, with one rule for the wait. Any error on the way to a durable
file counts, so there is no list of causes to keep complete. After a write error the label is read again, which tells a dead disk from a read-only one.

A failed read has to count as a loss, or a bad sector would never be mended. So it counts, but only until a read succeeds, and the node repeats the
read by itself. A trim fails if any extent that must stay could not be read.

## Room for notes

A threshold on free space keeps only our own writes out. With a foreign file filling ext4 and tmpfs disks to the last block, `rm` needs real room, so each disk
has a file of 256 KiB, allocated past its end. With four such disks, two `rm`s and `ls` succeeded, and the space was freed.

## What we got wrong

- We first let a note succeed with one copy whenever the other disks had just refused it. The test that cuts power at every step caught that.
- The reserve was made again only when a disk stopped being `full`. On a tiny disk the freed reserve itself ended that state, so it never was.
- Ingests never sent the size of their layout, so the pairing of disks by number had not applied to them. The store's own test passed, since it called the store directly.
- A writer left any disk that looked slow for a moment, so a wait for a processor broke that pairing. With eight test programs on two cores, 11 of 171 runs misplaced blobs. It now
  waits until the disk has been behind for 200 ms, and none of 175 did. Writing 166 MB beside a disk of 4 MB/s took 0.64 to 0.77 s, where it had taken 0.52 to 0.66 s.
