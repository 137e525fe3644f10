# A long curve on a slow uplink is called an outage

**Found by** a model as tester. At 2 Mbit/s up, reformats along 2,048 points failed as `unavailable` on 16 healthy nodes, or did not end.

**Cause.** Every ask repeated the 49 kB curve, and pings wait behind those bytes.

**Fix.** A curve crosses each connection once for each job (`wire/long_orders.h`). That was not enough, since sixteen uploads at once took over 3 s and lost packets. So uploads now have a window of their own (`flow/upload_window.h`). An ask waits for it in the client, and its node is pinged meanwhile as usual, so frozen holders are still reported within 2 s.

**Test.** `Gather.NoNodeIsGivenUpWhileLongOrdersCrossASlowUplink` failed without the window. It replaces an expected failure that assumed another design. Two more tests guard the 2 s, and the speed on a fast link. In one run of the tester's script, all six reformats were served.

**Cost.** A session keeps up to four curves. A client's first long curve reaches its nodes in several rounds, from 64 KiB in the first. A node that freezes just then holds its part of the window for a second. Below about 400 kbit/s, the longest curve by itself outlasts that second.

Having the node send pongs while an ask arrives was tried and removed: 2 and 5 of 6 reformats still failed. A pong without a number proves no recent life, and sixteen flows probably lose many packets in a short queue. Excusing silence while the socket's own queue drains was weighed too. It would not stop the losses, and a flow that is backing off shows no progress. Freeing the window when a node turns silent, after 300 ms, would start uploads faster than a link of 1 Mbit/s ends them.
