# Binding Python without NumPy's C interface

## The problem

The tests must build the package from Debian's packages alone, and users will have NumPy 2. Debian's pybind11 2.10
reads NumPy's structures directly, and under NumPy 2 it returns wrong arrays with no error.

## Options

| Option | Outcome |
|---|---|
| Require pybind11 3 or nanobind | Neither is in Debian 12, so `./run test` would need a package index |
| ctypes over a C interface | A second public interface to keep, and hand-written lifetimes |
| pybind11, with voxels only through the buffer protocol | Chosen. The module never includes `pybind11/numpy.h`, so the trap is out of reach |

A slice exports its pixels as a buffer and Python lays an array over it, so nothing is copied. `scan[...]` makes an
empty array and the client fills it. For ingest the C++ threads call back into Python for a box's bytes, and copy them.
The same path reads dask and Zarr arrays piece by piece. Python was first handed the ingest's own buffer to fill, which saved a
copy of strided boxes, but a traceback then kept a view of freed memory.

The build backend is setuptools with a short CMake call, and not scikit-build-core, again because Debian has it.

## The floor needs a second check

The C++ client checks its version floor when it delivers a slice. The iterator holds delivered slices until their
turn, and the caller may see a newer version meanwhile, by an ingest or an open. So Python keeps the newest version
that it has shown, checks it again at the yield, and cuts the plane again if it is behind. The same check converts a
plane in millimetres again when the geometry has changed. `test_versions_never_go_back_or_mix` replaces a scan
while seven slices wait.

## Which version `scan.info` describes

After a replace, `image * scan.info.slope + scan.info.intercept`, as the docs had it, gave −948 HU for 76.

| Option | Outcome |
|---|---|
| Only add `image.info` | Programs written from the old docs stay wrong, silently |
| Raise `ConflictError` when the scaling or geometry changes | Safe, but it breaks programs that follow a scan as documented |
| `scan.info` is the newest version that the client knows | A listing or an ingest would change it under a slice that the caller still holds |
| **`image.info`, and `scan.info` follows the slices that the scan returns** | Chosen. Both the old line and the new one are right |

## Threads at exit

Python 3.11 ends a daemon thread that takes the GIL during exit with `pthread_exit`. Its unwinding reached a destructor of
pybind11's, and aborted the process. Guarding only that destructor is not enough, since a progress callback or an array's own
`__getitem__` can give up the GIL too. An `atexit` flag leaves a race with threads that already wait for the GIL. So every call
that may take the GIL runs under a guard that sleeps for ever if it is unwound.

## Speed

Slices use `slice_async` and wait on a future, so Ctrl-C needs no extra thread. Other calls block in C++, and run on
a thread of their own while the caller polls for signals. The figures are in `journal/runs/features.md`.

The first comparison had Python 14 to 24% behind C++, a whole millisecond on a peak slice, though the calling
thread spends only 23 µs on a slice. Our guess was that a `for` loop holds the last image, so the next one merges
into a colder buffer. That was wrong: dropping each image first gave −2 to +12%, but the unchanged loop then gave
−4 to +9%. C++ itself moved from 5.5 to 7.5 ms between the runs. The differences between runs are larger than the
binding's cost, and we did not find their cause; where the kernel puts the two clients' threads is the next suspect.

That suspect fits what came next. With new clients for each of 16 pairs of turns, single pairs still differ by a quarter either
way, but the medians are within 10%. One long-lived pair of clients had measured one draw of that lottery.
