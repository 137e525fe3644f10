# The journal

Each file records one design decision: the problem, the options tried with their numbers, the choice, and the wrong guesses. A file describes the code as it was when the decision
was made. [The manual](../README.md#documentation) describes it as it is. The folder [bugs](bugs/) has a file for each bug, with its cause, fix and test.

## The whole design

- [What we take from CAP](what-we-take-from-cap.md)
- [A review of the design](design-review.md)
- [One runtime for the data path](one-runtime.md)
- [The next data path](the-next-data-path.md)
- [Stand-ins, and crowds on whole cubes](stand-ins.md)
- [A fixed deal, and crowds that declare themselves](a-fixed-deal.md)
- [Crowds and slow machines](crowds-and-slow-machines.md)
- [The unreleased speed work](the-unreleased-speed-work.md)
- [One event library](one-event-library.md)
- [One last break of the protocol](protocol-3.md)
- [Plain names, and folders by job](plain-names.md), with a key to the words in older entries
- [Typed requests](typed-requests.md)
- [The manual](the-manual.md)
- [Two features that were begun and left out](unfinished-features.md)
- [Features that were not released](unreleased-features.md)
- [What we assume of etcd and the kernel](checking-assumptions.md)
- [The thresholds of the client, the disks and repair](thresholds.md)

## Placement

- [One design of storage for repair, huge scans, edits and frames](storage-design.md)
- [Time points and channels in one version](frames.md)
- [Placing cubes of extents](cubes.md)
- [Keeping each copy of a cube whole](whole-cubes.md)
- [Letting the whole cluster serve a hot scan](hot-scans.md)
- [Crowds on busy hosts](crowds-on-busy-hosts.md)
- [Each version names its own nodes](placement-by-version.md)
- [Sides and partners](partners.md)
- [Placing single extents, or runs of four](unit-of-placement.md)

## Cutting and coding

- [The kernel](kernel.md)
- [Fewer cycles a slice](cycles-a-slice.md)
- [Pieces: cutting, coding and merging by the cube](pieces.md)
- [Asking by the cube](cubes-on-the-wire.md)
- [The ring kernel](ring-kernel.md)
- [Tuning the cut in live nodes](tuning-the-cut.md)
- [Rays on the scan's own grid](rays-on-the-grid.md)
- [Joining the 3-D view to the data path](joining-the-3d-view.md)
- [A smaller sheet](a-smaller-sheet.md)
- [Real scans, and a kernel for aligned planes](real-scans.md)
- [What the cache evicts](cache-replacement.md)
- [Where the rest of a slice's CPU goes](kernel-overheads.md)
- [Bricks of bytes: a smaller extent in memory](bricks.md)
- [The order of voxels in memory](voxel-order.md)
- [Reducing slabs](slab-reduction.md)
- [Coding tiles](tile-coding.md)
- [Coding blobs](blob-coding.md)
- [Blobs of thin scans](thin-blobs.md)
- [Which axes a level halves](level-axes.md)
- [Default pictures](default-pictures.md)
- [Fresh memory is slower than the disks](fresh-memory.md)
- [Curved reformats and overlays](curved-reformats.md)

## Latency under load and faults

- [One watch for long reads](one-watch-for-long-reads.md)
- [Credits at the client, turns at the node](credits-and-turns.md)
- [Pauses are not queues](pauses-are-not-queues.md)
- [Repair beside viewers](repair-beside-viewers.md)
- [A quiet start for a repair, and control work beside serving](control-beside-serving.md)
- [Finding a tile's token](finding-a-tile.md)
- [Asking the preferred holder, or the less busy one](choosing-a-replica.md)
- [Moving reads between replicas](moving-reads.md)
- [Hedging against stragglers](stragglers.md)
- [Sparing a weak node](sparing-a-weak-node.md)
- [What a slow machine is](what-a-slow-machine-is.md)
- [Keeping away from slow nodes](keeping-away-from-slow-nodes.md)
- [Moving asks off slow disks](moving-asks-off-slow-disks.md)
- [Only a lagging disk may turn a read away](who-may-bounce.md)
- [Prefetch depth](prefetch-depth.md)
- [Why 80 viewers collapse](overload.md)
- [Making ingest and repair give way](giving-way-to-viewers.md)
- [Busy or far is not dead](busy-is-not-dead.md)
- [Draining a backlog](backlogs.md)
- [Staying useful past capacity](admission.md)
- [Moving work past capacity](moving-work-past-capacity.md)
- [Taking turns](taking-turns.md)
- [Telling a slow link from a dead node](telling-slow-from-dead.md)
- [Signs of life on a link with a long queue](signs-of-life.md)
- [A rush of new clients](a-rush-of-clients.md)
- [A rush of opens](a-rush-of-opens.md)
- [One deadline for an open](one-deadline-for-an-open.md)
- [Upgrades pass through 0.7.2](upgrades-pass-through-one-release.md)
- [Host names](names-and-dialling.md)
- [A slow catalog is not a lost one](a-slow-catalog.md)

## Disks

- [Segments that need no opening](segments.md)
- [Indexes that are read in pages](paged-indexes.md)
- [Audits, assessments and trims of huge scans](huge-audits.md)
- [One I/O thread on io_uring](disk-io.md)
- [Reading from the event loop](reading-from-the-loop.md)
- [Reading in flat batches, and joining neighbours](flat-and-joined-reads.md)
- [Laying out a scan for long reads](laying-out-for-long-reads.md)
- [Disks that compute their blobs](computed-disks.md)
- [Telling a slow disk from a busy one](disk-scheduler.md)
- [A disk that hangs](hung-disks.md)
- [Whose disk it is, and what a failure proves](whose-disk.md)
- [What many small scans cost a node](many-small-scans.md)
- [Repairing small scans in batches](repairing-in-batches.md)
- [The odds of loss, from the real placement](odds-of-loss.md)
- [Splitting cells without moving copies](splitting-cells.md)
- [Narrow scans, and a small scan's fixed cost](narrow-scans.md)
- [Starting many nodes, and a node with many scans](starting-many.md)
- [Records without an index](records-without-an-index.md)

## The catalog, repair and operations

- [Following renames](following-renames.md)
- [One function judges what a set of nodes can do](one-judge-of-fitness.md)
- [What a backup may forget](what-a-backup-may-forget.md)
- [Repairing a huge scan in parts](repair-in-parts.md)
- [A new controller's load of a million scans](loading-a-million.md)
- [Markers, and a catalog that forgets](markers.md)
- [Doubting the catalog when its witnesses are away](doubting-the-catalog.md)
- [Doing without two nodes, or a rack](quorums-by-racks.md)
- [Planned stops and rolling upgrades](planned-stops.md)
- [Reloading what was hot](reloading-what-was-hot.md)
- [Only a record deletes, and data describes itself](only-a-record-deletes.md)
- [Reading the catalog without going back](reading-the-catalog.md)
- [Only a command creates a catalog](only-a-command-founds.md)
- [Letting a catalog member come back](catalog-members.md)
- [Ids, clones, retired seeds and moving voters](whose-id-is-it.md)
- [A controller that is cheap at rest and harmless when late](the-controller.md)
- [Repairing all that can be repaired](repairing-what-can-be.md)
- [Moving only what must move](moving-only-what-must-move.md)
- [Attributes, and searching 60,000 scans](searching.md)
- [A million scans](a-million-scans.md)
- [Where the key for pseudonyms lives](pseudonyms.md)
- [Who reports the cluster's health](health-metrics.md)
- [Backup and restore](backup.md)
- [Undoing, protecting, renaming and correcting](undoing-and-renaming.md)
- [Grounds for deleting](grounds-for-deleting.md)
- [Scheduling repair by its takers](scheduling-repair-by-takers.md)
- [The order of a repair: viewed scans first, and takers that run ahead](the-order-of-a-repair.md)
- [Rationing a repair](rationing-a-repair.md)
- [Shedding copies for a repair](shedding-for-a-repair.md)
- [Erasing purged attributes from etcd's files](erasing-purged-attributes.md)

## Ingest and files

- [Every read of a source is checked](checked-reads.md)
- [Reading from buckets and web servers](reading-from-buckets.md)
- [Comparing files with a stored scan](comparing-files-with-scans.md)
- [An ingest widens its layout before its commit](widening-before-the-commit.md)
- [Building every level in one pass, in bounded memory](ingest-levels-in-one-pass.md)
- [Keeping nodes busy when neighbours share a node](ingest-into-cubes.md)
- [What held ingest to 1.5 GB/s](ingest-speed.md)
- [Carrying an ingest through a node's failure](ingest-through-failures.md)
- [Drafts and shares](drafts-and-shares.md)
- [Committing small scans on a large cluster](small-scans-at-240.md)
- [Speaking gRPC to etcd, and sharing requests among commits](speaking-grpc.md)
- [What an arriving scan costs 240 nodes](an-arriving-scan-at-240.md)
- [Reading files on all cores within a budget](reading-files-fast.md)
- [Wide planes, N5 and precomputed volumes](wide-planes-and-chunked-formats.md)
- [The encodings of precomputed and Zarr chunks](chunk-encodings.md)
- [Labels with names, and ids of 64 bits](labels.md)
- [Storing marks](marks.md)
- [Marks in the viewer](marks-in-the-viewer.md)
- [Polling for marks](polling-for-marks.md)
- [When an input is refused, and when it gets a doubt](refuse-or-doubt.md)
- [A doubt never excuses a wrong scan](never-a-wrong-scan.md)
- [Ordering slices by their names](slice-names.md)
- [What the digest costs an ingest](digest.md)
- [Storing one sound state of a source](one-state-of-a-source.md)
- [One kind of curve for DICOM's window functions and tables](window-curves.md)
- [Zip files, pictures and odd names](ordinary-files.md)
- [Reading DICOM without GDCM's reader](dicom-parsing.md)
- [Importing an archive](importing.md)
- [The DICOM receiver](dicom-receiver.md)
- [An export is durable, destroys nothing, and is in the right place](exports.md)
- [Planes in millimetres, and slices and parts as files](millimetres-and-files.md)
- [The fields of each format](fields-of-the-formats.md)
- [Inputs that mean two things](inputs-that-mean-two-things.md)

## The gateway, the viewer and Python

- [The viewer's one store of scans](one-store-of-scans.md)
- [One gateway for many users](sharing-a-gateway.md)
- [Following a presenter](following-a-presenter.md)
- [Making the gateway's memory option a bound](gateway-memory.md)
- [What a stalled reader may hold in a gateway](gateway-stalls.md)
- [Versions through gateways that remember nobody](gateway-versions.md)
- [Tiles in the browser](tiles-in-the-browser.md)
- [Reading a CT at home](reading-at-home.md)
- [What a viewer costs a gateway](resting-viewers.md)
- [How the viewer draws](viewer-drawing.md)
- [Two scans side by side](side-by-side.md)
- [Time points and channels in the viewer](frames-in-the-viewer.md)
- [The 3-D pane](3-d-pane.md)
- [SUV, and a PET over its CT](suv-and-fusion.md)
- [Binding Python without NumPy's C interface](python-binding.md)
- [Python through a gateway, and in other processes](python-transports.md)
- [Replacing a scan with bare voxels](replacing-metadata.md)
- [Reading boxes](boxes.md)
- [Statistics next to the disks](statistics.md)
- [OME-Zarr from a gateway, and links](zarr-and-links.md)
- [A link that Neuroglancer shows rightly](neuroglancer-links.md)
- [Downloading a scan through a gateway](downloads.md)

## Security

- [Tokens and joining](tokens-and-joining.md)
- [Several grants, groups, and a role that only adds](grants.md)
- [An audit trail that can be searched, and outlasts the cluster](audit-trail.md)
- [DICOMweb](dicomweb.md)
- [Signing on by OpenID Connect](sign-on.md)
- [Sealing TLS records ourselves](tls-records.md)
- [Ending a reader's access](ending-access.md)
- [What browsers trust](what-browsers-trust.md)

## Testing and measuring

- [The tests that the fixes after 0.6.0 changed](review-of-changed-tests.md)
- [Simulating the control plane](simulating-the-control-plane.md)
- [Random faults whose failures can be judged](chaos.md)
- [A check counts only once it has been seen to fail](checks-that-can-fail.md)
- [An independent check of the promises](independent-check.md)
- [Running the checks side by side](quick-checks.md)
- [The soak](soak.md)
- [What the benchmark counts, and where it does its own work](benchmark-method.md)
- [Traces that are both human and heavy](benchmark-traces.md)
- [Giving TensorStore its best settings](peer-tensorstore.md)
- [What separate machines showed](separate-machines.md)
- [Running at full size](the-full-size.md)
- [Timing the phases of every slice](timing-the-phases.md)
- [Slow machines, on one machine](slow-machines-on-one.md)
- [A gate on counts, and what a failed test leaves](a-gate-on-counts.md)

## Past runs

These keep the full tables, and name the commits that were measured. [Performance](../docs/performance.md) has the current figures.

- [A rack's repair, to its end](runs/a-repair-to-its-end.md)
- [The release on one machine](runs/the-release-on-one-machine.md)
- [A repair and a crowd on sixty machines](runs/a-repair-on-sixty-machines.md)
- [The release at full size](runs/the-release-at-full-size.md)
- [The whole archive, at its true counts](runs/the-whole-archive.md)
- [Crowds, a surge and a 3-D view on sixty machines](runs/crowds-on-sixty-machines.md)
- [Cubes and whole copies on sixty machines](runs/cubes-on-sixty-machines.md)
- [Cubes on one machine, without AVX-512](runs/cubes-on-one-machine.md)
- [The full size, with shared lags](runs/the-full-size-with-shared-lags.md)
- [What the fixes after 0.6.0 cost](runs/what-the-fixes-cost.md)
- [Seeds past those that the tests run](runs/seeds-past-the-tests.md)
- [The features of 0.8.0 beside the old ones](runs/new-features-beside-old-ones.md)
- [Cubes, narrow scans, URLs, labels, DICOMweb and sign-on beside the old features](runs/cubes-urls-and-sign-on-beside-old-features.md)
- [Marks, 3-D views, SUV and presenting beside the old features](runs/marks-and-views-beside-old-features.md)
- [A review of the tests that 0.8.0 changed](runs/a-review-of-changed-tests.md)
- [A check of cubes, and of the tests that changed with them](runs/a-check-of-cubes.md)
- [The browser, presenting, crowds and Python, as a user](runs/the-browser-crowds-and-python-as-a-user.md)
- [A review of marks, presenting, turns and batched repair](runs/a-review-of-marks-and-presenting.md)
- [What 0.8 costs on one machine](runs/what-0-8-costs-on-one-machine.md)
- [The last check of 0.8.0](runs/the-last-check-of-0-8-0.md)
- [The last check of 0.7.2](runs/the-last-check-of-0-7-2.md)
- [Final timings on one machine](runs/final-timings.md)
- [Performance on 24 machines](runs/24-machines.md)
- [Performance on 240 machines](runs/240-machines.md)
- [Performance beside earlier commits](runs/beside-earlier-commits.md)
- [Large clusters, many scans, repair and the soak](runs/control-plane.md)
- [The disk queue](runs/disks.md)
- [Feature performance](runs/features.md)
- [Gateway performance](runs/gateway.md)
- [Kernel performance](runs/kernels.md)
- [Performance on one machine](runs/one-machine.md)
- [Beside TensorStore, and under random faults](runs/peers-and-chaos.md)
- [Performance on a slow link](runs/slow-links.md)
- [The viewer's performance](runs/viewer.md)
- [Earlier comparisons between commits](earlier-comparisons.md)
- [What changed in releases up to 0.4.1](earlier-releases.md)
