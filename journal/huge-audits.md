# Audits, assessments and trims of huge scans

## The problems

[Paged indexes](paged-indexes.md) made slices of a 16 TB scan cheap, but left the control plane working on whole versions.

| Problem | Cause | Now |
|---|---|---|
| A scan with over 50 million absent extents was never assessed. `ls --damaged` and `restore` refused, and forgetting a node did not warn of it | An assessment listed every absent extent at once, so a guard skipped it | It takes 2 million extents at a time, and the mirror keeps its sum and its cursor. Commands that need the list repeat `status` while the remainder falls. Until the end, every unreadable holder counts as needed |
| Past 10,000 degraded scans, extents with one copy of three were counted as having two | The estimate took one rack to hold one copy. With two racks it may hold two | The estimate counts pairs of absent holders, and errs towards the alarm |
| A node counted a huge version again for each caller, and a count that found something missing reached nobody | The count outlasted the call, and only a complete share was remembered | One count runs. Other callers wait until it is 4 s old, and are then refused at once. Its result is kept until a reply in time has carried it |
| A trim loaded the version's whole index, at 24 bytes an extent, and again after each rewrite | It needs all of a segment's entries before it may remove the segment | One pass in pieces notes each segment's ranges. Each segment then gets an index of its own extents, with their other copies. It is left alone unless that has as many entries as its name states |

## Options that were not built

- An assessment by cubes, with no list of extents. It would be far faster, but would repeat the rules of `Copies::condition`, and cannot use the nodes' lists of lacking extents.
- Sharing an audit by request. A batch grows with every ingest, so its huge version would be counted again and again.
- Dropping a kept count when it is first read. A caller that reads one and is refused at the next version of its batch would throw the first away, for ever.
- Trimming by ranges of extents. A segment spans several levels, so no range has all of it.
- Exact shares past 10,000 degraded scans. That needs a placement for each scan, at every `status`.

## Results

`catalog_bench controller 6 10` puts a scan of 20,000³ in a mirror, **with no node and no voxel behind it**, and takes away the holders of its first extent.
In one run at a load of about 10, its 308 million extents were assessed in six tallies and 21 s, and the process peaked at 65 MB.

A **planted** scan of 15,000³ on four local nodes (65 million copies each, caches of 256 MB) was audited 13 s after the start, in one run at a load of 24. `status` took 7.0, 4.2 and then 0.1 s, and nodes peaked at 367 to 385 MB.
We have no figure to set against that: under release 0.5.0 the planted scan did not appear within 30 s, and we did not find out why.

With the old code, the tests counted 602 of 6,766 extents that had one copy, and a trim of 24 segments read their indexes 24 times over. It now reads them under 5 times.

## Open

- `holdings.room` now adds up ranges, but still reads the whole index, and lists a draft's share at once.
- A node that is still counting is taken for absent, so `status` spends its 4 s on an assessment meanwhile.

| Target | State |
|---|---|
| Huge scans are assessed; one copy is not counted as two | Met |
| An audit runs once; a trim and a question of room take bounded memory | Met, but for a draft's room. Their peak memory at 16 TB was not measured |
| A repair takes bounded memory | Met [later](repair-in-parts.md) |
| A new controller loads a million scans quickly | Profiled only. With 150,000 planted entries, `status` answered 11 s after `up` returned. The busiest thread had 18% of the samples, which is half a core, and etcd 28%. JSON and its allocations lead. We suspect that reading one page at a time is the limit. [It was the lesser one](loading-a-million.md) |
| 300 small scans a second; the spool of coarse levels | Missed. See [small scans](small-scans-at-240.md) and [wide planes](wide-planes-and-chunked-formats.md) |
