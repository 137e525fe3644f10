# A child that was forked while a thread started aborted in `free`

**Found by** a model, which ran the program of `test_a_child_of_a_busy_program_connects_again` for 26,820 forks to check two other fixes.

**How it showed.** One child ended with "double free or corruption (!prev)". It left no core, so the cause below is inferred.

**Cause.** `pthread_create` reuses the stack of an ended thread. It marks the stack as used, and then frees that thread's storage for loaded modules, with no lock. A child that is forked in between takes the stack
back, and frees the storage again. Python starts its own threads under the GIL, which excludes a fork; we start ours without it, and our module is loaded and has thread-local variables.
A C program of a dozen lines, with none of our code, aborted with that message and its kin in 10 of 5,030 children, and in 72 of 4,895 with two modules (glibc 2.36).

**Fix.** The library starts its threads inside a `SharedStateUse`, by `start_thread`.

**Test.** `SharedStateDeathTest.NoThreadStartsDuringAFork`, which fails without the fix. It shows that the lock is held, and not the abort, which needs a loaded module.

**Cost.** A shared lock for each thread that starts.

**What failed.** Two attempts to make the real module abort more often, by starting only threads and by turning off malloc's cache, gave no abort in 8,000 forks. A host's own threads can still meet glibc's race.

**Afterwards.** The same program made 30,000 forks with all three fixes, and no child hung or aborted. One abort in 26,820 is too rare for that to prove this fix.
