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
a confirmed image. So the earlier one is linked into `.replaced`. It stays there until an import is asked to delete its series.

`DcmSCPPool` was not used: in DCMTK 3.6.7 it listens on every address, and one sender's crash would end the others. The receiver accepts by itself, and forks for each
sender, as under inetd.

## What DCMTK does not know

DCMTK 3.6.7 lists no private or newer storage class, so a scanner's whole job could fail on one raw-data object. The receiver now accepts each proposed class that is
not a standard service of another kind. HTJ2K needed more: with its UIDs accepted, DCMTK still refused every message on that context. The receiver only copies bytes, so
after the negotiation it shows DCMTK the UID of JPEG 2000, and puts the true one back while the file's header is written. DCMTK reads that UID from its list of requested
contexts, and not from the accepted ones, as we first assumed.

If the draft could not be made, the connection was dropped, which a scanner takes for a network fault. It now gets "out of resources".

## Mocking a power cut

Killing a process leaves the page cache, so it proves nothing about syncing. The test receives into an ext4 file system on a loop device, and shuts that down with
`EXT4_IOC_SHUTDOWN` and no flush of the journal. All that was not synced is then lost. It mounts the file system again, and looks for every confirmed image.
With `fsync` made to do nothing, 40 images were confirmed and none was left.
This does not model a disk that ignores flushes. And ext4 commits its whole journal on any sync, which would hide a missing sync of a parent folder.

## Speed

One `storescu` sent 512 x 512 images to a shared disk. A series of 300 arrived at 380 to 560 images a second, and one of 3,000 at 280 to 330, while a bare loop of
write, sync, rename and sync varied between 235 and 760. Syncing the parent folder once for each series, and not for each image, made no difference that showed in that noise.

A resend was the worst case, at 240 to 280 a second: it was compared a byte at a time, and then synced again. It is now compared in blocks, and an identical draft is dropped,
which gives 840 to 970. The two changes were not timed apart.
