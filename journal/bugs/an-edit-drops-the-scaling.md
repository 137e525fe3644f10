# Replacing a scan with an array dropped its scaling and geometry

**Found by** a model, as tester, on 0.4.1.

**Cause.** An array's missing facts took their defaults, and nothing compared them with the version that was replaced.

**Fix.** The ingest is refused until the caller keeps, drops or states them. [The design](../replacing-metadata.md) has the options and the one exception.

**Test.** `test_replacing.py`, and `Replacement.NamesOrKeepsExactlyWhatWouldBeLost`, which tries every set of old and new facts.
