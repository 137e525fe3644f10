# Grounds for deleting

## The problem

Deleted versions were once freed for a want of room that nobody had measured. Any caller could end one by passing a job, and nothing showed that it had checked.

## The rule

The controller ends a deleted version or an ingest only when it is given `Grounds`. Two checks can make those: the time is up by the present settings, or a node that holds some of it has just said that it lacks room.
The first is now repeated when the job runs. So a job that waited while the setting was raised, or while its version was brought back and removed again, ends nothing (`Overdue.*`).

## The other places that delete

A model read each of them. A type cannot cross the wire, and where the check and the deletion are in one function it would prove nothing more. So these have none.

| Place | What it rests on |
|---|---|
| `holdings.trim` | The ticket of the node's latest claim, and the controller's survey of the holders |
| `holdings.discard` | An order in the catalog, confirmed just before. For an abandoned ingest, each node must be sure that it has no record of a commit |
| A trim's removal of a segment or of records | The whole index was read, and so was the other copy of each extent that must stay |
| An older record of a version | The newer one was read or has just been synced |
| A disk's drafts, and a segment whose folder was not synced | Nothing was ever told that they are stored |
| Files beneath a mount | Their copies are synced and in place. Their length is compared, but they are not read back |
| An import's sources | Every holder has read its copies, and the file is unchanged under the receiver's lock |
| Drafts of exports and of the receiver, and unpacked archives | They are the process's own, or their lock is free |
| A catalog member's folder | It was deleted even if setting it aside had failed. That was the one bug found, and it is fixed |

A damaged list of freed records was suspected of letting holes count as copies. It does not: such a segment's copies are only at risk, and a hole is no longer offered once it has been read (`Trim.ASegmentWhoseListIsDamagedClaimsNoCopyAndServesWhatItHas`).
