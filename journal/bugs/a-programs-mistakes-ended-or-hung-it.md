# Small mistakes in a C++ program ended it or hung it

**Found by** a model as tester, with a program written from the headers alone.

- A `place` that threw, as `scan.volume.affine.value()` does for a scan with no affine, aborted the process. The same exception from a source or a sink failed only the call.
- `slice_async` with an empty `done`, as for warming a cache, never ended. After 1,024 such slices every other was `overloaded`, and the client's destructor never returned.
- A sink whose `alignment` was `{}` never returned from the export, and a `make_sink` that gave a null pointer crashed.

**Cause.** Nothing caught an exception on the client's thread. The viewer marks a request as ended by emptying its `done`, so it never removed one that began empty. The export doubled an alignment of 0 until it was large enough.

**Fix.** An exception from `place` or `admit` fails that slice as `internal`. An empty `done` becomes one that does nothing. An export refuses such sinks as `invalid`.

**Test.** `Mistakes.ACallbackThatThrowsFailsOnlyItsSlice`, `Mistakes.ASliceThatNobodyWaitsForEnds` and `Mistakes.ASinkThatCannotBeWrittenIsRefused`. Without the fix they abort, fail as `overloaded` and crash.

**Cost.** One test of a pointer for each slice.

**Left as it is.** An exception from `done` still ends the process, as one from a thread's function does, since nobody is left to tell. A slice that `done` asks for while the client is being destroyed may never get its own `done`: 8 of 4,035 did not. If each were answered, a viewer that asks again after `superseded` would keep the destructor from ever returning. That is open, and `Mistakes.ASliceThatIsAskedForAsTheClientClosesEnds` shows it.
