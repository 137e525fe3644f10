# Extents with one copy went first only within a part

**Found by** a model that read the journal. With three copies, a scan of over two million extents was repaired part by part. So extents that had two copies in the first part came before those with one in the last.

**Cause.** The order of urgency was applied inside the loop over parts.

**Fix.** The census counts each part's urgent copies. If some copies are urgent and others are not, a first pass over all parts makes only the urgent ones.

**Test.** `HugeScan.ExtentsWithOneCopyGoFirstInAllParts`, which was an expected failure.

**Cost.** A part with both kinds is surveyed twice. With two copies, every copy of a repair is urgent, and there is one pass as before.
