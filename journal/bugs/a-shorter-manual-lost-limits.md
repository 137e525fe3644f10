# A shorter manual lost limits, and its pages disagreed

**Found by** a model that compared the manual with its history, and its pages with each other.

**Cause.** 07d3ca56 and 0e18e39b cut the manual to a number of words. Limits that still held went with the diary that stood round them. Elsewhere a rule was stated twice, and only one copy gained its exception.

**Fix.** These are back: two lost racks can need a new founding; a scan that 0.3 removed can return; `restore` counts cut-off holders as damage; the bounds on a node's and an ingest's memory. The odds for three copies are figures, where "The same" had read as the cell to the left. The changelog says that 0.5.0 began to store UIDs and descriptions. Each promise now has its exception beside it: repeated numbers, a new client's older version, the receiver's lack of TLS and tokens, the third synced copy, 400 and 500 ms, and which rack may be spared. The table of roles has the edits and links.

**Test.** None. These are sentences.
