# Following renames

A pass over all names is not one moment, so it can miss a version that is renamed from a later name to an earlier. Listings, backups
and discards all drew conclusions from such an absence.

The step of a rename in which the new name takes the version now also appends to a log in the catalog. A reader notes the log's
revision before its pass, and afterwards reads what came since. The log has 256 parts of 32 entries, chosen at random, so that renames
seldom race for a key. A reader that has been overtaken by a whole part fails, and concludes nothing.

These options were weighed, and none was built:

| Option | Why not |
|---|---|
| Read all pages at one revision | etcd keeps only the last 1,000 revisions, and a listing must still finish the renames that it meets |
| List again if a rename came meanwhile | Beside a steady batch of renames it never ends |
| Read every entry that changed since the start, in one request | etcd visits all entries for that, which is too slow for a million scans |
| Ask the controller's mirror | It would serve a discard, but listings must work while a new controller loads |

The log is not rebuilt with the catalog, so a listing whose pages lie on both sides of a rebuild can still miss a rename. A discard
fails in that case, as it did before.
