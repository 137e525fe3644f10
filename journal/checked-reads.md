# Every read of a source is checked

An ingest stamped its files at the start and compared them at the end. That misses a mount or a link that goes and returns in between, and a
run that is stopped never reaches the end.

Now a look has three answers: there, absent, or cannot tell. `InputFile::open` and `may_exist` report each look to a `Witness`, which
compares the length and times of the opened descriptor with those at the start. The first disagreement fails that read and all later ones,
so a draft holds only what was checked. A write in place needs no such check: it moves the status time for good, and so the draft's key. A
file that is missing at the end fails the ingest with `os_error` set, and the draft stays.

| Option | Why not |
|---|---|
| Check all files before each save | It takes minutes for a million files, and misses a swap that is undone between two saves |
| Look at the metadata file after each ENOENT | It misses a swapped link, and a subfolder that is away |
| Hold the folder open, and use `openat` | It misses swaps below the folder |
| Pass the watch to every reader | About 25 places open files, and the next one could forget |

The price of the last row is one list of witnesses for the whole process, behind one lock that is held for a look-up. A chunked source keeps
12 bytes for each file, outside `--memory-mb`. Two files with the same length and the same times to the nanosecond still pass for each
other. Inode numbers would tell them apart, but some network file systems change those at each mount.
