# A header on a server could have a local file stored

**Found by** a model as tester, before 0.8.0 was released. An NRRD or MetaImage header at a URL gave an absolute path as its data file. `ingest` stored that file of its own machine, for the scan's readers to see.
From a web server, a header that named `a%41.raw` got the voxels of `aA.raw`.

**Cause.** Readers joined the name to the header's folder. An absolute path replaces the folder, and in a web server's URL `%`, `?` and `#` have meanings.

**Fix.** `named_by` refuses the first and escapes the others. A zip file is read from a local folder, so a header in one from a server may name nothing outside it. A first fix checked that where `ingest` opens a zip file, and missed `import`, which unpacks for itself.

**Test.** `test_a_header_on_a_server_reads_no_file_of_this_machine` and `test_a_header_names_its_data_as_on_a_disk`.
