# A node that was never asked seemed to be behind a bad path

**Found by** us, while writing the expected failure for an uplink that slows. In simulation, every later long reformat failed too, twelve of twelve. No release had this.

**Cause.** A node whose new connection greets, and falls silent before any answer, counts as behind a path that drops large packets, and its pongs no longer put off the deadline. That assumed that it had been asked for something.
With the window for long orders, its ask may still wait in the client while its pings wait behind another node's upload.

**Fix.** That verdict needs an ask on the new connection.

**Test.** The last line of `KnownIssues.NoNodeIsGivenUpJustAfterAFastUplinkHasSlowed` failed without the fix. The first reformat after the link slows still fails, since the window was learnt on the fast link.

**Cost.** None.

We first suspected that the window stayed wide. A trace showed one upload at a time, and a failure at exactly 1.8 s.
