# DICOMweb

**The problem.** Nothing came out as DICOM, so a hospital's own viewers could not show a scan. The cluster keeps volumes and a few attributes, and not the files.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is an instance? | One z plane | One multi-frame object a scan needs functional groups, and viewers support it less well. Not built |
| UIDs | A hash of the digest, the version and the name, as a UUID under 2.25. An image adds its number | Keyed UIDs would have to survive a change of keys. Stored ones would need a migration |
| From a UID to a scan | Search by `study_uid`, and remember the name for each account | An index in the catalog is a new stored format. The cost: a gateway that has not shown a study which has no `study_uid` walks the list to find it |
| Matching | On the attributes as shown to this reader. The catalog only narrows | Matching in the catalog alone would be a second place that decides who may search by a name |
| Files | GDCM's data set writer, with the pixels streamed behind it | DCMTK would load into every node, since node and gateway are one program |
| float32 and uint32 | Sent as they are, in Secondary Capture | Scaling to 16 bits would be valid, and wrong. OHIF 3.12.10 showed both exactly |

## Beside Orthanc

`benchmarks/dicomweb.py` read a 512 × 512 × 600 CT over six connections, three times by turns, on ten otherwise idle cores, with both stores in memory. The CT was a real phantom's planes, repeated with fresh noise. All pixels agreed.

| Seconds | Orthanc 1.10.1, no TLS | Four nodes and a gateway, with TLS |
|---|---|---|
| Metadata | 1.37, 0.87, 0.69 | 0.063, 0.045, 0.034 |
| 600 frames | 1.66, 1.45, 1.36 | 0.61, 0.59, 0.50 |
| The series as files, on one connection | 0.23, 0.24, 0.19 | 0.48, 0.30, 0.32 |

A viewer loads metadata and frames, which took 0.22 to 0.27 of Orthanc's time. An earlier set of runs, beside a stray load, gave up to 0.32. The files take longer than Orthanc's: it copies bytes, and we decode extents and encrypt twice. Debian's Orthanc crashed with its own TLS on.

## What the checks found

- OHIF's `Accept` header has quotes, so browsers ask leave to send it to another site. Every test of ours passed, and OHIF showed no picture, until the gateway allowed that header.
- `dciodvfy` wants Laterality for some body parts and forbids it for others. No side is stored, so images leave both empty, and only searches give the body part.
- We guessed that OHIF's `?token=` would serve its list of studies. It did not, so the test sets the header in the browser.
