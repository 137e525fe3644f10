# A virtual dataset with a missing source was stored with its fill value

**Found by** a model as tester. It ingested an h5py virtual dataset of which one source file was gone. Half of the scan was zeros, with no doubt.

**Cause.** HDF5 reads a source that it cannot open as the fill value, and reports nothing.

**Fix.** The ingest looks for each source where HDF5 does, and follows sources that are virtual too. It is refused if one is not found and HDF5 also gives nothing but the fill value there. The second condition keeps a mistake in our search from refusing a sound file, unless that part is blank. Parts that have no source at all are blank by design, and are stored.

**Test.** `test_a_virtual_dataset_that_lacks_a_source_is_refused`, which fails without the fix. The other tests of its file hold sound datasets. More kinds were tried on the check alone, with h5py 3.7 and 3.16: unlimited selections, patterns of names, prefixes, links, NaN as the fill value, and five ways to open the file.

**Cost.** Each source is opened once more. It was not timed.

**What failed.** The first idea left the search to HDF5, by reading a copy of each mapping with two fill values. h5py does not give back a source's shape, so the copy was refused. The first search opened the sources read-only with default settings. HDF5 opens them as it opened the dataset's own file, so the search now does too.

**Limits.** A Dask or xarray wrapper is a computation, and is not looked into. Sources that a pattern names have no stated count, so none can be called missing.
