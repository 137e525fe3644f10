# A long curve on a slow uplink is called an outage

**Found by** a model as tester. At 2 Mbit/s up, reformats along 2,048 points failed as `unavailable` on 16 healthy nodes, or did not end.

**Cause.** Every ask repeated the 49 kB curve, and pings wait behind those bytes.

**Fix.** It is only partly fixed. A curve now crosses each connection once for each job (`wire/long_orders.h`), and a reformat that was served took 4.7 s and 1.1 MB. But the first upload still takes over 3 s, and nodes are given up meanwhile.

**Test.** `Gather.ALongOrderGoesToEachNodeOnce`, which was not run without the fix. `KnownIssues.ANodeIsNotGivenUpWhileItsAskIsStillUploading` is expected to fail.

**Cost.** A session keeps up to four curves.

Having the node send pongs while an ask arrives was tried and removed: 2 and 5 of 6 reformats still failed. A pong without a number proves no recent life, and sixteen flows probably lose many packets in a short queue. Uploading to a few nodes at a time is the next thing to try.
