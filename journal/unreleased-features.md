# Features that were not released

CI refused a955989e, which added time points and channels, scans side by side, sign-on, grants, an audit trail, DICOMweb, voxel edits, label names and uploads through a gateway. It was to be 0.7.0, and its text says so. That number went to a release of fixes alone.

That commit itself is gone, but its tree was recovered. It is in the history as **a6e62e4a**, merged without its code. `git diff 57828849 a6e62e4a` gives all of it, with its journal entries. Its protocol revision and format levels would need new numbers.

Its notes name these bugs of 0.6.0:

- A replacement kept another patient's pseudonym.
- Only a client's first eight ingests can be sliced without a quorum.
- A starved catalog, or a rush of opens, gives a false `unavailable`.
- A steady delay is taken for a queue.
- `status` waits for a huge scan's first audit.
- A slow link delays other repairs.
- `status` and `ls --damaged` fail once the names of damaged scans exceed 8 MiB.

Those that are still open are in the [known issues](../docs/known-issues.md).

Two of its tests had failed through faults of their own. One drives OHIF, which 0.6.0 does not have. The other is the drafts' simulation, whose twelve seeds no longer reached a rare event after the schedules shifted. That can happen here too, whenever a change adds a call to the control plane.
