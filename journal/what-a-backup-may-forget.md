# What a backup may forget

A backup used to know a copy by its name and number alone. A higher number meant a replacement, and absence from a listing meant
that a renamed scan had gone. Both are false after a forced rebuild, an adoption, a racing rename or with a token's prefix.

**The rule.** `backup/tidy.cpp` alone prunes, in two steps.

1. A copy is noted as *ended* when this cluster gave out its number and has moved on, or when its voxels are saved under a listed
   name. If a rename may have taken it, then either its heir is saved, or a listing of every name that follows renames lacks it.
   The note is stored, so that it outlasts the cluster that gave the proof.
2. An ended copy is deleted only once this run has read, from the disk, the name's current copy and every copy of the same voxels.

At an adoption every copy that has not ended becomes *foreign*. The new cluster's numbers prove nothing about it until that
cluster is seen to have the very scan.

| Option | Why not |
|---|---|
| A file with a description beside each copy | Displacing a description would take two writes. In `scan.json` it takes one |
| Hard links under a renamed scan's new name | Some backup disks have none, and a token with a prefix does not know the name |
| Refusing an adoption whenever numbers differ | A scan that is replaced between the restore and the adoption is ordinary use |
| A new format number | 0.6.0 would refuse the folder. It ignores the new fields, and drops them when it writes |

**What it costs.** A scan that is replaced or removed between a restore and the adoption looks just like a namesake, so its copy
stays until someone deletes it. `--prune` names it. Nodes of 0.6.0 tell no history, so beside them only copies whose voxels are
saved elsewhere are pruned.
