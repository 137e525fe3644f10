# The DICOM receiver

## The problem

A scanner may delete an image once it is confirmed. DCMTK's `storescp` confirms without syncing, and writes under the final name, so a resend that breaks off
destroys the confirmed copy.

## The design

It is a program of its own, so that nodes load none of DCMTK and the process that faces the network holds no token. It only fills a folder, so it goes on
receiving while the cluster is down.

An image is streamed to a draft, synced, renamed, and its folder synced, and only then confirmed. DCMTK ignores an error on closing the file, so the size is checked too.
The importer deletes a file under the folder's lock, after checking that it is unchanged, and the receiver renames under that lock. Without it, a resend could be
confirmed between the check and the deletion.

A resend with other bytes may be a correction, or another image with a reused UID. Keeping both in the series would make it unreadable, and overwriting would lose
a confirmed image. So the earlier one is linked into `.replaced`.

`DcmSCPPool` was not used: in DCMTK 3.6.7 it listens on every address, and one sender's crash would end the others. The receiver accepts by itself, and forks for each
sender, as under inetd.

## Mocking a power cut

Killing a process leaves the page cache, so it proves nothing about syncing. The test receives into an ext4 file system on a loop device, and shuts that down with
`EXT4_IOC_SHUTDOWN` and no flush of the journal. All that was not synced is then lost. It mounts the file system again, and looks for every confirmed image.
With `fsync` made to do nothing, 40 images were confirmed and none was left.
This does not model a disk that ignores flushes. And ext4 commits its whole journal on any sync, which would hide a missing sync of a parent folder.
