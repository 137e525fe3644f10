# One watch for long reads

A read that takes minutes must follow its version from layout to layout, and must fail within 2 s once any extent that it will need has lost both holders. Exports did both. Statistics, written later, had their own way to follow and no look ahead.

**Decision.** `ReadWatch` is the export's logic, moved out of `BoxReader`. A reader plans its passes, marks the blocks that it has read, and calls `look_ahead` from its tick. The host gives one function, which says what the scan is now. It is told whether it may wait: in an outage it may not, because the catalog is then likely to be silent too.

**Options.**

- Making statistics a user of `BoxReader` would have tied them to `Client::Parts`, which a gateway does not have, and to fetching blobs, which they mostly avoid.
- A gateway could have asked nothing at all after a failure. A measurement that outlasts a drain of both holders would then fail needlessly. So it opens the scan once a second in the background, and the watch uses what has come.

A histogram with no range takes two passes. Only the last marks a block as read, so an outage during the first is not hidden by blocks that must be read again.
