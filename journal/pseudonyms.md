# Where the key for pseudonyms lives

A reader needs a patient's earlier scans, and must not learn who the patient is. Patient ids are short, so an unkeyed hash is undone by trying them all. The key must never change, or old and new scans stop matching.

| Where | Why not, or why |
|---|---|
| Derived from the token key | That key should be replaceable, and a restored cluster has another |
| In the files that `init` writes | Clusters that are already set up have none, and each node's file would need editing |
| With the importing client | Every scanner's machine would hold the secret, and two importers could differ |
| **In the settings** | Chosen. They are in the catalog and on every node's disks, and are merged after any loss. The node that commits replaces the id, so no client sees the key |

**When it is made.** At the first commit that needs it. Had the controller made it at the start, a restore could not tell an unused key, which it may replace, from one that has given pseudonyms. A compare-and-swap settles a race. No key is made unless the catalog is known to have forgotten nothing, and none is used before two nodes have stored it.

**Which of two wins.** Other settings take the later. That is right as long as a used key is always found before another is made. But a second founding breaks that, and the later key would then erase the one with nearly all the pseudonyms. So the earlier wins, unless it never reached two nodes or an admin has replaced it.

**The length** is 80 bits. With 64, ten million patients would have a chance of 3 in a million that two share a pseudonym, and a radiologist would then see a stranger's scan as a prior.

Whoever may ingest can learn the pseudonym of an id by storing a scan with it. So such tokens may also search by `patient_key`, and readers may not.
