# What changed in releases up to 0.5.0

These are the full notes of each release, with what its fixes cost. [The changelog](../CHANGELOG.md) has the upgrade steps that still apply.

## 0.5.0

### New

- Past capacity, viewers share the cluster, and slices that would be too late are dropped whole. Scripts still get every slice. Exports, boxes, Zarr reads and repair give way to viewers. `microtome load` shows how busy the nodes are, and with whose work.
- In a cluster of more than eight nodes, any node can cut a scan that a crowd is viewing. There is nothing to configure.
- `settings --copies 3` keeps a third copy of every extent, in a third rack where there is one. `--scrub-period-s` sets how often each node reads all that it stores.
- From six nodes up, a cluster lists, opens and ingests [without any two nodes, or one rack of three](../docs/guarantees.md#what-may-be-missing), also after a power cut. If three of six die together, changes now wait until one returns or is forgotten.
- A node that gets SIGTERM first hands over its viewers and any leadership. `can-stop` says whether a stop is safe, and `maintenance` holds off repair.
- An ingest that was cut short resumes when you run it again. With `--share K/N`, many machines store one scan together. `ls --drafts` and `rm --drafts` manage unfinished ones.
- A scan may be a cube of 24,000 voxels a side, and the catalog takes a million scans.
- `ingest` reads N5 and Neuroglancer's precomputed volumes. TIFF and JPEG 2000 planes of 20,000² pixels fit the default memory.
- The viewer loads a pane's slices while the link is idle, in up to 768 MiB, and shows them as you scroll. It goes coarse only at a pace that the link cannot carry, and goes on through another gateway if one fails. `J` goes to each ruler.
- A gateway takes 10,240 WebSockets, up from 2,048.
- [`import`](../docs/importing.md) stores every scan in an archive or a watched folder, and `microtome-receive` takes images from scanners. A removed scan is not stored again. Neither deletes a file unless you ask.
- Scans have attributes and tags, and `ls --where` searches them. A patient's DICOM scans share a `pseudonym`, and their names and ids are left out.
- `undelete` brings a removed or replaced version back under a higher number. `rename`, `set` and `protect` rename a scan, correct its description, and keep it from changing.
- [`backup` and `restore`](../docs/backup.md) keep checked copies outside the cluster, and fill a new cluster or mend damaged scans from them.
- Nodes report [the cluster's health](../docs/monitoring.md) to Prometheus. The packages have an alert for every problem of `status --check`, and a dashboard.
- A gateway serves scans as OME-Zarr, and serves boxes and exports. `link` makes an expiring link, which can open in Neuroglancer with the scan's place and real values.
- Python reads through a gateway, from a wheel that needs only NumPy, and honours proxy settings. Its scans work in PyTorch's `DataLoader`.
- [Curved reformats](../docs/slice-definition.md#curved-reformats) straighten a scan along a path. The viewer draws them, and lays labels over a scan.
- `ingest` reads MetaImage, zip files, [folders of PNG, BMP, JPEG and JPEG 2000](../docs/file-formats.md#folders-of-slices), OME-TIFF with a companion, stacks in parts, and Zarr in Dask's chunks. `--spacing` overrules any file.
- `export` writes NRRD, and any level. Slices can be saved as NIfTI, NRRD or TIFF, with their place in the patient.
- New scans of thick or few slices get levels that keep those slices apart. Such levels add about a third to a scan's size, in place of a seventh.
- Each version has a [digest](../docs/slice-definition.md#the-digest) that a study can cite.

### Fixed

- A loss, a drain or a new node copies only the extents that must move, and touches only the scans concerned. One loss no longer fills a cluster: repair leaves room for ingests, and `status` warns in time.
- A dead disk is refilled by its whole cell. A node that is mostly away is declared lost. `rebalance` gives a new stripe group its share, so its first run may move scans between groups.
- A node's cache no longer thrashes when viewers' planes overfill it, nor its index when several terabyte scans are in view.
- Ingests past a node's limit wait their turn.
- In the viewer, Enter opens a sole match, a double click leaves the crosshair alone, a mistyped token signs no other tab out, and outages are told in plain words.
- `token revoke` no longer denies that a token exists while the nodes that know it are out of reach.
- A surge of viewers no longer becomes a lasting outage. Clients and gateways start fewer slices while nodes queue, and a rush of new clients is told to wait.
- Requests that queue in a gateway share their opens, so a rush beside a frozen node no longer gets 503.
- Commands and new gateways work over round trips of up to 400 ms, and behind a path that drops large packets.
- No leftover file, old folder or revoked token can found a cluster a second time.
- After a restore of the catalog, a wrong clock no longer undoes a later drain or setting, and a removal that only a full node or 0.3.0 recorded is kept.
- Freeing what a move left stops when a disk fails, so it neither holds up the repair nor takes the old copies.
- A restored node whose own disks are blank finds those that were added beside them.
- Searches ignore case in every script.
- Two long names that differ in the middle no longer get one caption in the viewer.
- An export reports an outage within 2 s though a write to its file hangs. One that is stopped at its very end no longer replaces the old file.
- A gateway takes connections while the disk with its certificate hangs.

## 0.4.1

This release only mends bugs. The README lists those that are still open, and `journal/bugs/` tells the story of each.

### To upgrade

From 0.4.0, upgrade one machine at a time, and then the gateways and clients. Nodes and clients of the two releases work together, but some fixes
take effect only when all are new. From an earlier release, take [the steps for 0.4.0](#040).

1. In scripts that run `up` and then `rebuild --force` or `catalog found`, allow exit status 3 from `up`. It now fails while scans cannot be listed, and leaves the nodes running.
2. In scripts that change an address in a cluster of two, leave out `catalog reset`. The catalog now mends itself, and a reset of a running catalog is refused.
3. To drain a node that was forgotten, run `drain NODE --undo` first.
4. To found the blank, only seed of a cluster by `catalog found` or `rebuild --force`, use the admin token that `init` wrote.

### Scans to ingest again

Earlier releases stored these with wrong planes, or in a wrong order or spacing.

| From | Which |
|---|---|
| TIFF files | tifffile stacks with channels or time points that were written with `description=`. A picture that is followed by a stack. OME-TIFFs with a thumbnail page. ImageJ files whose resolution is per millimetre or micrometre, against their description |
| TIFF folders | Those whose count is followed by a position in whole steps (`sec001_-199um`) or by a clock that passes midnight. Those with negative positions, such as `brain_-1um`, which now open in the opposite order. Those with a stray file such as `sec0_600ms` |
| DICOM | Gated series whose Trigger Times lie within 20 ms, and whose Acquisition Time is coarse or absent. Any to which a file was still being copied |

### Changed

- These are refused, with the cause: a TIFF with a picture and then a stack, or that tifffile wrote in blocks with `description=`, TIFF names with two counts that run in opposite directions and nothing to say which is depth, close Trigger Times
  that look like phases and contradict the Instance Numbers, and a folder in which a half-written slice arrives during the ingest.
- These are now read: an OME-TIFF whose images differ in type, and more forms of time stamp in the names of TIFF slices.
- `status` asks other nodes if the first cannot reach nodes that run, and names those. `status --json` has the key `reporter`. `status --check` fails if one of four voters is silent.
- `drain --forget` warns of only copies each time. While a scan is damaged, it warns for any node that cannot show its disks.
- A voter that has changed its address is replaced at once. A first node's folder from before its first start founds nothing a week after `init`.
- In Python, a bad argument raises a `microtome.Error`. `BadIndexError` is still an `IndexError`, and `OutOfMemoryError` a `MemoryError`. `ingest` takes `affine=None` and `spacing=None`.
- A sector that is slow to fail is tried ever more rarely, so it takes its disk out of use less often.
- A benchmark's scenario can set `open_late`.

### Fixed

| Where | What no longer happens |
|---|---|
| Disks | Scans were unreadable although a good copy was on another node, as on full nodes, after disks were swapped, or after repair behind a rejecting firewall. The repair of a lost node waited for space to be freed, or stalled beside a rotting disk. An ingest went on writing to a replaced disk. Paths of late disks showed as failed until a restart |
| Catalog | One loss during a drain closed every scan. Two forgotten voters behind a cut denied a confirmed scan, or showed an older version. A returning leader voided a catalog that had just been reset. A discarded version came back, with no data, after every disk was replaced. Revoked admin tokens founded a blank lone seed. A fast clock undid a later drain or setting. A lost catalog was not made again after a retirement. Address changes, or two removals in turn, lost the quorum. Blank machines confirmed ids that were taken. An early backup of a node's folder never started |
| Clients | New commands failed early in a split that cut off the seeds. `status` through a bad link reported missing copies. `up` reported success for a cluster that listed nothing, and waited 20 s for one that had shrunk. Python's `slices` dropped results before an error. A command failed because a note could not be written |
| Load | Slices and exports failed behind a path that drops large packets. A blocked export on a busy machine failed many seconds late. One replacement of a scan made the gateway answer 503 |
| Tests | `./run test` would have failed from April 2027, when the tokens of two archived clusters expire |

### What the fixes cost

- [Beside 0.3.0](runs/beside-earlier-commits.md#beside-030), the medians of slices and ingests are within 5%, though one of three runs had a p99 of 33 ms for 22. 0.4.0 was not timed beside this release.
- A request for an extent that is really lost asks every node once, and can fail later than 2 s while other copies are arriving.
- The first request behind a path that drops large packets takes about a second longer, and that connection keeps its small packets.
- `status` takes up to 400 ms longer while a silent node's copies are missing, and some seconds in a split.
- Of 8,000 generated DICOM series, 7 are stored wrongly, for 210 before, but 96 sound ones are newly refused, most of them with no Instance Numbers. Of about 30,000 generated TIFF folders, 496
  became right, 18 sound ones are newly refused, and 2 are newly reversed.

## 0.4.0

This release only mends bugs.

### To upgrade

**The whole cluster stops once.** Do not run nodes of 0.3.0 beside new ones: they can undo a change of settings, and cannot become controller. Everything that
is stored opens whole afterwards. There is no way back, since earlier releases refuse a disk that this one has used. From a release before 0.3.0, also take [its steps](#030).

1. Check that `status --check` passes, and that every disk is mounted. Replace failed disks on any node that has two: it would count as down at its first start.
2. Stop the gateways and all nodes, install the new release on every machine, and start the nodes and then the gateways. A cluster that `rebalance` has filled empties itself.
3. Install it on the clients too, since many fixes are theirs. Those of 0.3.0 keep working meanwhile. Build C++ programs again; their source needs no change. Reload open viewer tabs.
4. Behind nginx, add `proxy_set_header X-Forwarded-For $proxy_add_x_forwarded_for;`. Without it readers can choose the address that the audit log keeps.
5. In programs that read NIfTI exports by hand, take the voxels' place from `vox_offset`. It is often no longer 352.
6. In scripts that set up a new cluster with a copy of `admin.json`, run `microtome catalog found` once. The first admin command with `init`'s own file does that by itself, and so does `up`.
7. In C++ viewers that relied on the newest slice starting first, set `supersede`. Slices now start in order, and `in_order` has no effect.
8. Do not restore a node's folder from before it gained disks until this release has run with all of them.

### Scans to ingest again

Earlier releases stored these with wrong values or positions, or mixed them.

| From | Which |
|---|---|
| Any format | Any ingested with a zero-padded `--time` or `--channel`, which was read as octal; any whose source was written through a memory map meanwhile; `float32` with denormals, from a program that flushes them to zero; any restored from a NIfTI export of 0.3.0, which lacks its polarity and unit |
| DICOM | Any ingested with `--time` from gated CT or MR, gated perfusion or repeats, dynamic PET, a series through midnight, or one that lacked files. RT Dose with a Rescale Slope. Images with both a Modality LUT and a rescaling. Big-endian files of 32 bits. Signed JPEG 2000 under an unsigned header. Two studies with no Series UID, or the same one. Series named by UID whose first or last file was empty, or that were short of their own count. Series with a slight tilt and directions of two or three decimals, or with pixels of a few microns. Images whose rows and columns are not at right angles |
| TIFF | OME-TIFF sets whose files were renamed or replaced. Files whose description was cut short or blank. SCIFIO, and ImageJ files whose resolution is in centimetres under another unit. tifffile's square pages with the axes XY, and its old `shape=(…)`. Folders that mix channels, or whose names have decimals or time stamps. Folders with a stray `brain0.tif` beside `brain-1.tif` and on, or with a falling or negative position after the count, which were reversed |
| NIfTI | A `.hdr.gz` or `.img.gz` beside an uncompressed pair of that name. Big-endian Analyze in a unit other than millimetres. A `.nii.gz` with more voxels than its header counts |
| NRRD | Sheared stacks with steps of a few microns. ASCII files cut in their last number |
| Zarr | Levels listed out of order, or more scales than axes. Axes that the image and its array name differently. Incomplete copies |

Export again any NIfTI backup of a scan that is inverted, has a unit or is `uint32`, and any `.zarr` of a scan with an unusual unit. An atlas with a few huge ids is right, but opens with a better window once ingested again.

### Changed

- `status --check` also fails on stuck jobs, with no controller, with no room to store or repair, and while silent nodes keep scans closed. `status --json` lists those as `awaited_nodes`.
- `drain` keeps waiting while the catalog has no quorum. A node with no working disk can be forgotten without a drain, with a warning if it may hold only copies.
- If the catalog and every data disk are lost, the cluster no longer mends itself, and needs `catalog found`. Folders that are restored with their `catalog/` beside blank disks wait for the other nodes. What an ingest stored stays as unaccounted data if nodes were given up while it was pending.
- `rebuild --discard-unmarked` needs every node and every disk. `rebuild` exits 3 whenever two nodes are silent, and `settings` fails unless two nodes store the change.
- `rebalance`, `drain` and growth wait for room. The copies on a read-only disk are written again elsewhere. `join` and a node refuse a new folder on a disk that is in `/etc/fstab` and not mounted.
- A node keeps its rack through a repeated `join` or a reinstall. `token` commands take `--cluster join.json`, for when no admin token is left. An admin token with a prefix has none of an admin's rights over nodes.
- After `rebuild --force`, or `drain --forget` while two nodes are silent, version numbers jump to 13 digits, unless the catalog is known to have forgotten nothing.
- Until a cluster is founded only its first three nodes serve. The id that `join` gives the others is confirmed, or changed, when they start.
- If a name was ingested anew while all nodes that knew it were away, both scans are kept, and one is named `NAME~ID`. Clients of 0.3.0 cannot read that one.
- A node that starts without two of its disks, or without its only one, counts as silent until they return or the catalog is known to be whole. One whose own folder hangs for 10 s stops being the controller.
- These are refused, with the cause:
  - DICOM: a series that is short of its own count or its `DICOMDIR` (`--resample` stores what is there), time points that two attributes pair differently or whose slices name different phases, two studies in one
    volume, big-endian samples of over 16 bits, negative JPEG 2000 under an unsigned header, and two different scalings.
  - TIFF: a description that is cut short or ends in zeros, tifffile's square pages with the axes XY, a renamed file of an OME-TIFF set, and folders whose names
    seem to tell channels or time points apart, or run from a negative number to 0. Rename the files of a sound one.
  - A NIfTI with a surplus plane, an ASCII NRRD with no last newline, and an OME-Zarr whose other levels show that chunks were lost, or whose axes or scales contradict each other.
- A slight shear is kept if removing it would move a voxel by over a quarter of the spacing. An ImageJ TIFF whose resolution is in centimetres under another unit has no spacing; give `--spacing`.
- `--memory-mb` holds, or the input is refused at once. Folders of over about 120,000 DICOM files need a larger one, as do compressed planes of hundreds of megabytes.
- An export fails if its destination was written meanwhile, or if its own client is shown a newer version. A PNG is black outside the scan under every window.
- No command writes its output over a file of keys, such as `join.json`. A command that loses its output exits 1. One that meets only nodes of another protocol exits 3, not 2. Commands given a stopped local cluster's folder fail as `unavailable`.
- A slice or an export fails as `overloaded` after 20 s with no answer, however often its holders connect again. An open gives up after 1.6 s, not 1.7. In C++, `connect`, `open`, `list` and `remove` take a stop token in `CallOptions`. Python refuses a name given as `bytes`, and the gateway two `Authorization` lines.
- In C++, `Sink::interrupt` tells a sink that its export has failed. Only the `ingest` command lowers its threads' priority; a program asks for that with `IngestOptions::background`.
- A new viewer tab borrows a token only from the tab that opened it, or if the browser has tried just one. Labels have no mean slab in the viewer. A maximum slab whose pixels are further apart than the voxels is called coarse.

### Fixed

| Where | What no longer happens |
|---|---|
| Disks | A rescued disk was erased. An ingest was acknowledged after a failed sync. A trim deleted what it could not copy. Bad sectors were never mended, and the scrub stopped at the first damage. Nodes wrote beneath a mount point. Full nodes never freed what had moved, or third copies. One bad link between two nodes stopped repair, as did one that drops large packets. Repair during a split made readable scans unreadable. A hung or read-only disk held up the rest, and a dead one went unseen while idle. An earlier release deleted a later one's scans |
| Catalog | A discard beside an absent disk destroyed a scan. A restored catalog freed acknowledged scans that it still had as pending, and brought back removed ones. A restored folder overlooked added disks. After a long pause the leader removed healthy voters. A restored backup split the catalog, and a flipped bit gave wrong slices. Blank machines founded a new cluster, and replaced old scans. A forced rebuild gave version numbers again. A reset during a split left two catalogs. Restored members formed no quorum. `ls` failed with the controller when two nodes were down. Old settings, drains and revoked tokens came back. A paused controller closed a healthy catalog. A forgotten node gave out used ids and old addresses. Retrying viewers, or many ingests, starved `status` and repair |
| Clients | Boxes were older than a listing. A split hid replacements and removals, and one that cut off the seeds failed every open. A paused client served old versions. Requests hung behind a path that drops large packets. An export whose terminal closed left a hidden file. An interrupted ingest replaced the scan. `unavailable` came late after a reopening or in a queue. SIGTERM took 40 s. Python crashed at exit, hung or crashed after a fork, or ended when short of descriptors. One cut-off node failed an ingest |
| Load | Legal requests aborted a gateway, silenced nodes or filled their memory. One slow disk got slices refused. The opens of a new version, and requests left for paused nodes, swamped the nodes. Reading ahead lengthened a viewer's backlog. One token, or many idle WebSockets, starved others in a gateway. Slow readers were closed as idle. TLS hung on a key with a passphrase, and crashed where the kernel has AVX off |
| Files | The misreads above. An export, ingested again, was not the same scan. Readers outgrew their memory, or took time out of proportion |
| Viewer | A tab took another user's token, and Back showed the last user's scans. A slab at rest was not exact. Links opened another slice or version. Rulers were wrong after a zoom. A removed or replaced scan was shown as current |

### What the fixes cost

- Slices and ingests take the same time and CPU on a healthy cluster, within the spread of the runs. Crowds and nodes that return with cold caches were not timed, and their stragglers are now hedged later.
- Where a late `unavailable` and a false one compete, the 2 s win. On an overloaded 10 Mbit/s link, 12 of 654 healthy requests were refused, against none of 183 before.
- An open that overlaps another of the same scan can take up to 300 ms longer, and one that must pass over two silent nodes takes one more round trip.
- While there is no controller, changes and `status` take up to 400 ms longer. A slice that has queued for long in a gateway may be cut twice.
- With no quorum and two nodes silent, an open scan's first slice after a rest takes 1.2 s.
- Each catalog member reads the whole catalog twice at its start, before it answers, and `up` waits until the cluster can outlast its controller. 240 local nodes take about a second longer to restart.
- Each disk's label is read every 30 s, so idle disks do not spin down.
- A repair that has room in only one rack keeps the scan's copies in the other, and `status --check` fails until that rack has room.
- After two machines that share extents go silent together, the scans that they damaged keep one readable copy of some other extents until `drain --forget`. So it is with one silent machine and one bad copy.
- A segment with a damaged index, or with the only and rotten copy of an extent, keeps its space until its version is removed.
- A source that stalls costs repair 40 s, and is then passed over for 3 minutes. A restored folder beside a hung disk takes 20 s to start. A removal leaves up to three more small files.
- The viewer's slab at rest can take up to 2³⁰ samples, where most took 2²⁵.

## 0.3.0

### To upgrade

The wire protocol is now 2, so **the whole cluster stops once**. Everything that is stored opens whole afterwards. There is no way back to an earlier release.

1. Check that `status` shows no extent with one copy, and that every disk is mounted. The first start records where each is mounted.
2. Stop the gateways and all nodes, install the new release on every machine, and start the nodes.
3. Install it on the clients too, and build C++ programs again. Their source needs no change. An old client is refused with a message that says this.
4. The packaged gateway now runs as `microtome-gateway`, from `/etc/microtome/gateway.json`, which holds no token. The `.deb` makes that file from `client.json`, which you
   should then delete. With the archive, make that user and run `microtome client-file -o /etc/microtome/gateway.json`. The user must be able to read it and the certificates.
5. If browsers trust the cluster's `ca.pem`, run `microtome certificate` again, have them trust the new `ca.pem`, and remove the old one. Renew the certificate yearly.
6. Give Prometheus a token of `--role metrics`, and revoke its old one.
7. Run `microtome rebalance`, under load if you like. It moves stored scans to cubes, which are faster and have lower odds of loss.
8. If `status` lists unaccounted versions, they are data that an earlier release had lost track of. `microtome rebuild --discard-unmarked` frees them.
9. In scripts, take `--series` from `ingest --dry-run --json`. A DICOM series is now named by its UID, and a TIFF series by its first file. Series Numbers still work while a folder holds one patient.

The catalog's voters may move off nodes 0 to 2, and scans that were stored before their nodes had racks move by themselves. Before you retire the first three machines, run any
command once with each old client file. To have a node that joined by name listen on IPv6 too, or size its cache by its container, repeat `join`.

### Scans to ingest again

Earlier releases stored these with wrong values, positions or levels.

| From | Which |
|---|---|
| Any format | Labels, whose levels drifted, and above all those stored with `--round`; `float32` with NaN or infinities; sparse scans that open flat grey; any whose source changed during its ingest |
| DICOM | Diffusion, parametric maps, SPECT, ultrasound, segmentations, United Imaging, colour JPEG, images with bright padding, and oblique series that `info` calls sheared. CT is right, but shows no "HU" until it is ingested again |
| TIFF | LSM, STK, ScanImage, OME in several files, a predictor under PackBits or LERC, folders with negative or missing first numbers, and deflated files that may have been damaged |
| NRRD | Mixed units, Slicer's segmentations, and gzip files that may have been damaged |
| Zarr | From xarray, or with a translation |
| Python | nibabel proxies and other scaled lazy arrays, and copies made by `ingest(name, scan)` |

Also export again any `.zarr` of a scan whose axes were not LPS.

### Changed defaults

- The default interpolation is `auto`: `nearest` for labels, and otherwise a linear one that does not spread NaN or infinity. Name `linear` for the old bytes.
- A maximum or minimum slab by thickness includes its centre slice and, along an axis, every stored layer. One that needs too many samples is thinned, and the reply says `coarse`.
- `max` and `min` are of real values, so they change places in a scan with a negative slope.
- `--level auto` no longer merges thick slices, or those of a short stack.
- A file that declares itself a label map is one. Wide label ids are stored in the new type `uint32`, or refused.
- The gateway's PNGs are black outside the scan. `fill=0` gives the old picture.
- OME-Zarr exports are reordered to LPS, so that other tools place them rightly. An oblique scan is refused: export it as NIfTI.
- In Python, `scan.levels[n]` has that level's `info` and cuts that level. An array whose values do not fit its declared type, or that has masked voxels, is refused.
- When a client falls behind, its newest asynchronous slice starts first. `SliceOptions::in_order` keeps the order, as blocking calls and Python do.
- `unavailable` comes about 1.5 s after the request, and no longer waits for a slow link. So a command can be refused where a round trip takes over 300 ms.
- In the viewer, a new version opens with its own window and no rulers, and a link says when its scan has been replaced.
- A node no longer makes a disk's folder. To replace a disk whose folder lies below its mount point, make that folder.
- The cluster frees only versions that it has recorded as replaced, removed or abandoned.
- A slice waits up to 2 s for the gateway's memory before it fails as `overloaded`. A gateway takes 2,048 WebSockets and 2,048 requests, and one token gets at most half.
- The gateway compresses bare pixels, NPY and the viewer's files for `Accept-Encoding: gzip`, so `Content-Length` is then the compressed size. `Accept` honours `q`, with 406 if all is refused.
- The gateway's TLS offers only `TLS_AES_128_GCM_SHA256`, and no session tickets.
- Audit lines end with the token's id and the caller's address. `listed`, `viewed`, `copied` and `was refused` are new. Repeated opens share one line, which is written again after a pause of 5 minutes or after an hour.
- The viewer needs a browser with WebAssembly SIMD. Reload open tabs after upgrading.

### Faster

- The viewer receives compressed tiles and merges them itself. It shows a labelled preview while you move, keeps recent slices and fetches ahead.
- A gateway's users share its threads and connections, and get fair turns and memory. Its WebSocket has `tiles`, `cancel`, `background` and `waited_ms`.
- A slice asks about 70 nodes of 256 and not 145, and takes less CPU. A crowd on one plane spreads over more nodes within a slice or two. See performance.
- A small scan keeps to about 15 nodes, so its ingest no longer pays for the whole cluster. A long, narrow one can take longer if those nodes are slow.
- A client keeps up to 4,096 scans open, and its small slices no longer wait behind a large one.
- Building needs clang and its `wasm32` packages, `liblzma-dev`, and on x86-64 `libipsec-mb-dev`. `./run` installs them.

### Safer

- Repair does all that can be done. A full, read-only, failing or slow node, a lost extent or many damaged scans no longer hold up the rest. It finds good copies on any node, and frees one only when both holders confirm theirs.
- `status` separates extents with one copy, out of reach and lost, and names damaged scans. `status --check` and `ls --damaged` are new. The check also fails while one rack holds both copies.
- Each node keeps a record of its versions and of the cluster's members on its data disks. Reinstalled machines no longer take themselves for the whole cluster, and scans come back even if the catalog and its markers are lost.
- Copies, markers and voters spread over racks, and follow a change of rack.
- A disk that is not mounted is `failed`, and nothing is written beneath it. One folder is never two disks, and files that Microtome did not write are never deleted. A disk that cannot be written is `read-only` and still read. A failed read is tried again.
- `drain` waits for ingests, and drains at once cannot leave fewer than two nodes. `join` never gives an id twice, and a reinstalled machine gets its id back from its disks. A clone of a running node exits.
- Clients remember nodes in `~/.cache/microtome`, so they outlast the first three machines. `--seed` and `client-file` are new.
- An ingest is refused if its source changes, or if a compressed stream fails its checksum. It rides out a rolling restart, and up to 40 s without a catalog.
- A confirmed `drain`, `--undo` or `--forget` outlasts the loss of the catalog. A voter that moves stays until its successor is recorded.
- `ls` and `rm` work on full disks. etcd's alarm for space is shown, and ends by itself.
- An export is synced before it takes its name, keeps the mode of what it replaces, and refuses a `.zarr` folder that holds anything else.
- Signing out, revocation and expiry clear the viewer in every tab. The authority that browsers trust can sign only the gateways' names, and a gateway takes a renewed certificate without a restart.

### Fixed

- One legal slab could end every node that it touched.
- Healthy nodes were called unavailable on a lossy link, or behind a firewall that forgets idle connections.
- Slices were wrong on arm64.
- Names with both A and AAAA records formed no cluster, and a silent name server stalled slices. Caches and threads ignored a container's limits.
- Readers now honour value mappings, pixel padding, predictors, units and translations, and refuse by name what they used to misread. File formats lists what they read.
- Slices carry their own version's scaling and geometry in every interface. NIfTI exports keep their space and position.
- The viewer steps on stored slices, names a unit only if the file did, and can be worked by keyboard and touch.
- The gateway's `--memory-mb` now bounds slabs too. `fill=nan` works, and a long bad token gets 401.
- `bench check` fails on a refused or stale slice. `bench` has the scenarios `quarter` and `archive`, the variant `crowd`, `--disk-faults` and `--gateways`.

## 6b7107a, since 0.2.0

This release's `--version` also says 0.2.0.

- `unavailable` comes within 2 s for a lone viewer on a slow link, on a busy client, while other nodes lag, and for a request that waits behind others.
  Holders that answer in fits no longer cause it. Exports and boxes follow the same rules as slices.
- A slice no longer hangs at a round trip of 60 to 90 ms.
- An overloaded client makes fewer repeated reads, and holds fewer unfinished images.
- A client that is out of descriptors fails as `overloaded` and says so. It used to report healthy nodes as down.
- `token revoke` tells every node itself, so nodes that are cut off from the others refuse the token too. It names those that it could not reach.
- A scan that loses its sides, as when a rack is off, takes them back when the nodes return.
- A gateway's certificate no longer passes for a catalog member's.
- `status` no longer shows healthy nodes as down when the node that it asks is short of CPU.
- In an outage, HTTP requests no longer queue for their `unavailable`. The gateway gives up an open after 1.45 s, and its service may have 524,288 descriptors.
- A node that has just restarted in a virtual machine no longer stalls for seconds while it takes its cache's memory.
- On hundreds of nodes, an ingest starts sooner and disturbs viewers less, above all if a node dies during it.

## 0.2.0, since 7c4d9c4

### To upgrade

1. With 64 or more nodes, **upgrade clients and gateways before the last node**. From then on new scans get
   sides. An older client can neither open such a scan nor ingest, and says
   `malformed reply: … key 'nodes' not found`.
2. Restart the nodes one at a time. Stored scans keep their layouts until they are ingested again.
3. Once a scan has sides, do not add a node of an older release, or put one back to it.
4. Build C++ programs again to use the new library, `libmicrotome.so.0.2`. Their source needs no change.

From 0.1.0, also take [the steps below](#to-upgrade-from-010).

### Stricter

- A rolled-back catalog can no longer show an older version while the nodes that stood in for its keepers are silent. In return,
  a restart of up to 16 nodes with two missing closes every name, and a change needs three nodes in reach where four or more serve.
- A node that has reached no other since it started takes only `status`, `catalog`, `catalog reset` and `rebuild` from an admin, and
  undoes the reset if the token turns out to be revoked. `token` commands need a second node.
- So does a node that has reached no other for 30 s, unless it is one of two. It stops serving open scans too. Before, one that was cut off
  served a revoked token for as long as the cut lasted.
- A rolled-back catalog can no longer hide a change that was made while nodes joined. In return, a new node keeps no marker until all
  but one of the others know of it, and every open asks up to 16 nodes.
- A command gives up an open after 1.45 s, so that it ends within 2 s on a crowded machine. `ClientOptions::open_patience` is new.

### Faster or smaller

- A scan with sides takes half as many requests for a slice, and its slices have a shorter tail.
- A moving viewer has the nodes read a scan's new version ahead for 0.4 s, and then switches to it. `open` and `min_version` still
  switch at once.
- An arriving scan no longer makes every node shake hands with one node.
- In a layout of up to 16 nodes, more disks cover for a slow one. This holds for scans that are ingested after the upgrade.
- Many clients in one process, as in the gateway, no longer hold each other up while they take memory for images.
- The memory of nodes and gateways levels off within minutes, and etcd uses less. Idle threads end, and free memory goes back to the kernel within seconds.
- On tmpfs, a scan's first slices are faster, and storing it takes more CPU.

### Fixed

- A slice no longer fails late when hundreds of TLS nodes are down, or while other nodes restart one by one.
- A slice whose holders were dead, and are still silent 1.8 s after it was asked for, fails then.
- An export or a box counts its open towards the 2 s in which it fails as `unavailable`. `ExportOptions::asked_at` is new.
- An ingest in a node's first seconds is no longer refused because its probe of the nodes was slow.
- Past 50 million extents, `status` no longer calls extents unreachable when the nodes that are down share none, as in one rack.
- Slices that each wait for a few slow reads no longer fail as `overloaded` on a small cluster.
- A rush of 400 new clients no longer fails when the catalog's members have two cores. When their handshakes saturate the CPUs,
  they wait and no longer fail as `unavailable`.
- Names open while the controller and other nodes are down together. `rebuild --force` declares the silent nodes lost, so that their names open.
- Dead versions are freed also after nodes are put back to folders from 0.1.0.
- A repair just after nodes join no longer waits for nodes whose addresses it lacks.
- `bench replay` saves its history before it checks it, and `bench merge` finishes a check that was cut short.

## 7c4d9c4, since 0.1.0

This release's `--version` also says 0.1.0. The first release is commit c6fdf5a.

### To upgrade from 0.1.0

1. If the gateway's certificate is in `/var/lib/microtome`, move it to `/etc/microtome`, which the `.deb` makes. The gateway's
   service can no longer read the first.
2. Run `microtome rebuild --discard-unmarked` once, to free any dead versions from before the upgrade.
3. Ingest again any OME-TIFF whose `TiffData` elements put its pages in another order than its `DimensionOrder`. Its planes were
   stored in the wrong order.

### Stricter

- A rolled-back catalog can no longer show an older version or a short list while nodes are down. In return, after a restart of the
  whole cluster with two or more nodes missing, `ls` and the names that those nodes keep fail as `unavailable`. Start all but one of
  them, or run `microtome drain NODE --forget`.
- A node that has reached no other since it started refuses `read` and `ingest` tokens, because it may have missed a revocation.
- Clients refuse a gateway's certificate in a node's place.
- A NRRD header with decimal commas is refused. Before, its geometry was misread or dropped.

### New or changed

- A DICOM Modality LUT is applied, so such a scan holds real values and no longer the file's stored ones.
- A request that nodes leave unanswered for 20 s, while they answer pings, fails as `overloaded` and no longer as `unavailable`.
- Dead versions are freed by themselves after a rebuild or a node's roll-back.
- `join --user NAME` lets root make a node for the service's user.
- An uncompressed TIFF file is sent again if both copies of an extent are lost during its ingest.
- A refusal for lack of a role names the role that is needed.
- `status` calls a disk slow only after 0.2 s of slow work.
- The metric `microtome_heap_bytes` is new.

### Faster or smaller

- Ingest is about twice as fast, with less CPU. Scans thousands of voxels wide are exported about three times as fast.
- A node's cache holds about 1.5 times as much of a CT or MR scan. Slabs, zooms and CPUs without AVX-512 are faster. Slices of
  `float32` scans, and of 16-bit noise, take up to 40% more CPU.
- A slice that waits for a few slow nodes asks their extents' other holders too. A node that cannot keep up is given less to do.
- Ingest and repair slow down while viewers keep a node's machine busy, so that they no longer lengthen the viewers' waits.
- A new client connects to a large cluster in half the time, by resuming one TLS session with every node.
- Nodes use less memory and, with many small scans, less CPU at rest and for each ingest.

### Fixed

- A restored or emptied catalog can no longer bring back a commit whose data has been freed.
- `unavailable` comes within 2 s also while a client's link is crowded, and from `slice` while the catalog is slow.
- An export or a box that needs an extent whose holders are both out of reach fails within 2 s, not when that extent's turn comes.
- A rush of hundreds of new clients no longer swamps the catalog.
- An ingest just after nodes join no longer fails with "has no port".
- `drain` is stored on the nodes before it returns.
