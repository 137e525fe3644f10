# A client's own edits and ingests left scans closed

**Found by** a model as tester. Without a quorum, a scan that the client had just tagged failed to slice, and so did all but the
first eight that it had ingested.

**Cause.** An edit forgot the open version. Later ingests kept no record, to spare a loader its polls.

**Fix.** An edit of an open scan learns the record in the reply. Every ingest keeps its record, but later ones are polled only
from their first use.

**Test.** `test_ingested_and_edited_scans_slice_without_a_quorum`.

**Cost.** A loader keeps records up to the client's limit of open scans.
