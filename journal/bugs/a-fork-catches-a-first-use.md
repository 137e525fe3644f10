# A child that was forked while its parent made its first client hung

**Found by** a model, which listed the guard variables in the Python module to look for more of bug 41.

**How it showed.** One thread of a new program connected while the main thread forked. In 3 of 30 programs some children never got a slice.

**Cause.** A function's static variable is made under a lock, and a child inherits that lock without the thread that holds it. The process's limits take longest, as they are read from files. We took no trace of
those children, but a unit test of the limits hangs in the same way, and the program passed 120 of 120 runs with the fix.

**Fix.** The limits, the real runtime, the metrics and the logger are reached inside a `SharedStateUse`. The shared resolver is made as the library loads.

**Test.** `SharedStateDeathTest.AChildThatIsForkedAtAFirstUseDoesNotWaitForIt` failed 5 of 5 runs without the fix.

**Cost.** A shared lock for each of those calls. A slice makes none of them.

**What failed.** The program above, as a system test, passed without the fix on a busy machine, so it was not kept.
