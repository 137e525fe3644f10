# `status` failed once the names of damaged scans passed 8 MiB

**Found by** a model as tester. It was a lead from [unreleased work](../unreleased-features.md), and was never run at that size.

**Cause.** All the names went in one message, from the controller and again to the client.

**Fix.** They come in pages of 4 MiB, on both hops. A caller that asks for no pages gets all, so no earlier client takes a page for the whole.

**Test.** `Status.NamesEveryHarmedScanThoughOneReplyHoldsOnlyAFew`, with pages of 8 bytes. It uses a new parameter, so it could not be run on the earlier code.

**Cost.** The controller counts once for each page.
