# DICOMweb

Nothing came out as DICOM, so a hospital's own viewers could not show a scan. The cluster keeps volumes and a few attributes, and not the files. Most of this was written for a6e62e4a.
This entry has its reasons, and what the port changed.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is an instance? | One z plane | One multi-frame object for each scan needs functional groups, and viewers support it less well. Not built |
| From a UID to a scan | Search by `study_uid`, and remember the name for each token as a hint | An index in the catalog is a new stored format |
| Matching | On the attributes as shown. The catalog only narrows | Matching in the catalog alone would find text that an image has lost to DICOM's limits |
| Files | 60 lines that write flat data sets, checked by `dciodvfy` and pydicom | a6e62e4a used GDCM's writer. Main no longer links it, and every command would load it |
| float32 and uint32 | Sent as they are, in Secondary Capture | Scaling to 16 bits would be valid, and wrong |
| Two patients with one study's UID | A result for each | The first scan's patient for all once showed a scan under another's name |

## UIDs that a report can cite

| A hash of | Outcome |
|---|---|
| The digest, the version and the name (a6e62e4a) | A rename changes it |
| The digest and the time of the ingest | Our first choice. A restore sets that time anew |
| A random UID, stored at ingest | Old scans have none, and an attribute would be inherited by a replacement |
| **The digest, the source's UIDs and the patient** | Chosen. Two copies of a scan become one series. The patient is there so that two people's blank label volumes do not |

A remembered name can now be out of date, so each use of one falls back to a search. a6e62e4a keyed them by a token's id, which a link shares with its maker.

## No grant for identity

a6e62e4a hid `patient` attributes from tokens without a grant `identity`. We left that out. It takes names from every `read` token of 0.7.2, and fails their backups.
DICOMweb builds every answer from the caller's own listing and opens, so it shows what `info` shows. A site that wants readers to see only pseudonyms stores no names, which is the default.
It cannot yet show one scan's name to some readers and not to others.

## What would have merged cleanly and been wrong

- Searches paged through listings without `since`, so a scan that was renamed between two pages was missed, or counted twice.
- A study's metadata came from a listing alone, so the audit trail named none of its scans. Each is now opened.

## The list of studies

A result states its study's counts and modalities, and the other series may lie on any page. a6e62e4a searched once for each study. With 3,000 scans on a busy machine, OHIF's first page of 101 studies took
2.2 to 5.2 s, and a page of 1,000 failed after 28 s. A condition on a UID may now list several, so one search serves 15 or more studies. The two pages then took 0.24 to 0.30 s and 1.1 to 1.2 s.
Reading the whole catalog once would be quick at this size, and hopeless at a million.

## Beside Orthanc

`benchmarks/dicomweb.py` read a 512 × 512 × 500 CT over six connections, six times by turns. The CT was a real phantom's planes, repeated with fresh noise, and all pixels agreed. Both stores were in memory.
The client and the servers shared three cores of a busy machine, and neither server used TLS towards the client.

| Seconds | Orthanc 1.10.1 | Four nodes and a gateway |
|---|---|---|
| Metadata | 0.33 to 0.48 | 0.03 to 0.07 |
| 500 frames | 1.01 to 1.38 | 0.88 to 1.10 |
| The series as files, on one connection | 0.33 to 0.47 | 0.26 to 0.40 |

A viewer loads metadata and frames, which was 1.3 to 1.9 times as fast, and misses the aim of twice. The frames are bound by CPU: the client took 0.63 s in either case, Orthanc 1.8, our nodes 1.2 and the gateway 0.5.
On ten idle cores a6e62e4a measured 3.7 to 4.5 times, with the same path.

A frame takes a piece of 289 extents, each of which holds 31 planes. We tried one read for all 31 frames, with the gateway keeping the last four reads. Three runs each, by turns:

| Seconds for 500 frames | Orthanc | One read for 31 |
|---|---|---|
| In order | 0.78 to 0.88 | 0.35 to 0.36 |
| Shuffled | 0.85 to 1.00 | 3.03 to 3.16 |

With the metadata that is 2.8 to 3.4 times Orthanc's speed in order, and about 0.4 times when shuffled. It stayed out. Such a read is bulk, so it waits behind viewers and is audited as a copy.
The kept planes would also need an expiry and a place in the memory budget. Sharing a read only once a caller has asked for neighbouring planes might keep the gain without the loss. That is not built.

## What the checks found

- OHIF's `Accept` header has quotes, so browsers ask leave to send it to another site. OHIF showed no picture until the gateway allowed that header.
- `dciodvfy` wants Laterality for some body parts and forbids it for others. No side is stored, so images leave both empty, and only searches give the body part.
- For three real CT series, one with a tilted gantry, all 175 images had their source file's real values, position, orientation and spacing.
