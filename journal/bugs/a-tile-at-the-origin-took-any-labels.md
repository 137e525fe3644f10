# A tile at the origin took the labels of any other tile

**Found by** a model, reading the fix of statistics that ignored origins. Two crops of a scan with only a spacing were exported as Zarr and stored again. The labels of the crop at x = 4 were refused for the one at x = 1, and used without a word for the one at x = 0.

**Cause.** An origin of zero is stored as none, and origins were compared only where both scans had one.

**Fix.** Statistics give a doubt if the grids differ once a missing origin is taken for zero. A Python array is exempt, since it cannot be given an origin. A refusal was rejected, because many tools write a mask with no position. To store the zero would change digests, and would not help the scans that are already stored.

**Test.** `test_a_tile_at_the_origin_and_the_labels_of_another_get_a_warning`, which fails with 0.7.1.

**Cost.** A sound mask from a file with a spacing and no position gets the warning too, if its scan has an origin.

**What held.** The same model compared random requests with formulas of its own, and found no other fault. They covered planes, slabs, curves, levels, `like`, boxes and statistics, on scaled, uneven, turned and sheared scans. They went through the command, both of Python's transports and the WebSocket, and the files and links were read back with nibabel, ITK, tifffile and zarr-python.
