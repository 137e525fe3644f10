# Small mistakes in a C++ program ended it or hung it

**Found by** a model as tester, with a program written from the headers alone.

- A `place` that threw, as `scan.volume.affine.value()` does for a scan with no affine, aborted the process. The same exception from a source or a sink failed only the call.
- `slice_async` with an empty `done`, as for warming a cache, never ended. After 1,024 such slices every other was `overloaded`, and the client's destructor never returned.
- A sink whose `alignment` was `{}` never returned from the export, and a `make_sink` that gave a null pointer crashed.

**Cause.** Nothing caught an exception on the client's thread. The viewer marks a request as ended by emptying its `done`, so it never removed one that began empty. The export doubled an alignment of 0 until it was large enough.

**Fix.** An exception from `place` or `admit` fails that slice as `internal`. An empty `done` becomes one that does nothing. An export refuses such sinks as `invalid`.

**Test.** `Mistakes.ACallbackThatThrowsFailsOnlyItsSlice`, `Mistakes.ASliceThatNobodyWaitsForEnds` and `Mistakes.ASinkThatCannotBeWrittenIsRefused`. Without the fix they abort, fail as `overloaded` and crash.

**Cost.** One test of a pointer for each slice.

**Later.** We first left [an exception from `done`](exceptions-that-still-ended-a-program.md) and [slices that are asked for during the client's destruction](a-slice-asked-for-at-closing-got-no-answer.md) alone. Each has its own entry.
