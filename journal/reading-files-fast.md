# Reading files on all cores within a budget

**Problem.** Ingest should run at twice the rate at which SimpleITK only reads a DICOM or TIFF series, and no slower
for one gzip stream, in 1 GB whatever the depth. The figures are in `journal/runs/features.md`.

**Choices.** The alternatives here were reasoned about, not built.

- *DICOM and TIFF are read as planes in order, one plane to a thread.* A compressed slice can only be decoded whole, so
  serving arbitrary boxes would decode it once for each box. Ingest asks for at most 40 MB at a time, which is five
  2048² planes and would leave 27 cores idle, so the reader decodes one plane for each thread that the budget allows
  and keeps the surplus for the next call.
- *Zarr depends on its chunks.* Chunks at least 32 deep are served as boxes from a cache of decoded chunks. Thinner
  ones, such as one chunk for each plane, would be decoded again for every box once 32 of them outgrow the cache, so
  they are read as planes.
- *One gzip stream gets ISA-L's inflater on one core*, and overlaps with the rest of ingest. That already beats
  SimpleITK by 1.7 to 2.1 times, so we did not try speculative parallel inflating.
- *Wide types are read twice*: once to find a type that holds every value, and once to store. One pass would have to
  guess the type and start again when wrong. The first pass stops at the first value that `float32` cannot hold.

**A wrong guess.** We expected decoding to be the limit, and SimpleITK to be easy to beat on every series. It reads
uncompressed TIFF at 0.9 to 1.4 GB/s, and our ingest of it came to 1.2 and 0.9 times that: a miss. A benchmark of the
readers alone (`benchmarks/formats/read_bench.cpp` in c6fdf5a) showed that they deliver over 5 GB/s there, 4 to 6 times SimpleITK.
Even a plain NIfTI, whose reader costs nothing, ingests at 1.5 GB/s. We concluded that the limit was what SimpleITK does not do: building
levels, encoding, and storing two copies. That was wrong too, and [a profile](ingest-speed.md) doubled the rate.

**Noise.** With other work on the machine the same TIFF ingest ran at 0.3 GB/s. The first published rows came from a quiet
machine, but from one run each: LZW ingesting faster than plain TIFF, and the gzip NIfTI's reader below its own ingest,
show that differences of a third between rows mean little.
