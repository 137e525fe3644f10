# A purged folder of pictures returns once it grows

**Found by** a model as tester. It is open. A folder's scan is purged, more slices arrive, and the next import stores all of them, with exit 0.

**Cause.** The folder's id is a hash of all its files, and a removal can be found only by its id. For the same reason a folder that goes to another
disk and grows at once becomes a second scan.

**Fix.** None was built. Asking for the id of every shorter run would cost two searches for each slice of each new folder. An id made of the end slices
would be shared by all masks with blank ends. A name could keep a second, searchable hash of the path, with the scan's depth and CRC.

**Test.** `test_a_purged_folder_of_pictures_stays_out_though_it_grows`, which is expected to fail.

**Cost.** None.
