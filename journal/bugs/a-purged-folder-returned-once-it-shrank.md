# A purged folder of pictures returned once it lost a slice

**Found by** a model that looked for other cases of the folder that grew. The next import stored the remaining slices, with exit 0.

**Cause.** The removal was found by its sign, but counted only with a run of planes that had the whole scan's checksum.

**Fix.** A removal keeps the two least digests among the slices that do not repeat. A shorter folder that has one of them among its own two least is reported, with the `ingest` command that stores it. Nothing proves more than that one slice, so it is not skipped.

**Test.** `test_a_purged_folder_of_pictures_stays_out_though_it_loses_a_slice`, which was an expected failure. `test_a_shorter_mask_that_shares_blank_slices_with_a_purged_one_is_stored` guards the other side.

**Cost.** Two more words for each such removal. Someone who purges a scan and then takes slices out on purpose must store the rest with `ingest`.

**What is left.** A folder that has lost a share p of its slices has lost both signs with a chance of about p², and is then stored. So is one whose scan's name is in use again.

**Considered, and not built.** More signs only lower that chance, and each takes two of a name's 32 words from what it remembers of earlier imports. A digest of every slice would have to outlast the purge in the catalog. Remembering the folder's path or inode would refuse the next patient's pictures in an inbox.
