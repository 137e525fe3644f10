# A slab that was short of memory ended its program

**Found by** a model as tester. Under `ulimit -v`, a mean slab aborted the interpreter.

**Cause.** A slab's partial sums are allocated on the engine's thread, which had no handler.

**Fix.** Planning, merging and completing go through `Run::attempt`, which fails only that job as `overloaded`. The engine's own small allocations are not covered.

**Test.** `Gather.AJobThatRunsOutOfMemoryFailsAlone`. It was not run without the fix; the tester's script failed before it and passed after.

**Cost.** None that was measured.
