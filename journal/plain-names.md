# Plain names, and folders by job

A review found a newcomer lost in `control` (94 files in one folder) and `cluster` (four jobs in one). Both used private words, and
`View`, `Job` and `Member` each had several meanings. The journal's older entries keep the old words, so here is the key.

| Before | Now |
|---|---|
| Marker; marked; a name's keepers | Commit record; replicated; its metadata replicas |
| `MarkerShelf`, `RecordShelf` | `CommitStore`, `VersionRecords` |
| `Census`, `Stocktake`, `Patient` | `ReplicaAudit`, `OrphanScan`, `DegradedScan` |
| `go_on`, `adrift`, `Verdict` | `etcd_ran_continuously`, `controller_silent`, `Heartbeat` |
| `control::View`, `control::Job`, `Crew`, `Errand` | `ClusterView`, `ControllerJob`, `Pool`, `Transfer` |
| `Keeper`, `Steward`, `cluster::Member`, `cluster::View` | `EtcdSupervisor`, `VoterReconciler`, `LocalMember`, `Membership` |
| `Card`, `meet`, `Mark` | `MemberStatus`, `exchange_status`, `Incarnation` |
| A layout's founders; a founder among hosts | `initial_nodes`; a seed |
| `client::Directory` and the edit requests; `client::Engine`, `Link` | In `catalog`; in `ops`. So `node` and `control` no longer use `client` |
| `bench/reference`; tokens and certificates | `src/reference`, so `formats` no longer uses `bench`; `src/access` |

Stored keys (`marker`, `marked`, `keepers`, `founders`, `mark`), the notes' names, the calls' names and `--discard-unmarked` are unchanged.
Two fields are serialised by their own names, `Seat::mark` and the configuration's `founders`, and so keep them. Writing their JSON by
hand would have cost more than the word does.

The change was made by a script that treats code, comments and strings apart, in one commit, before the redesigns branched off. The tests
that open the releases' stored folders show that no key moved.
