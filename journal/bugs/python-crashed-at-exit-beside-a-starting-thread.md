# Python crashed at its exit while a thread was starting

**Found by** a whole run of the checks. `test_ctrl_c_ends_requests_that_get_no_answer_and_none_delays_the_exit` ended with SIGSEGV once, on a loaded machine. With 24 such programs on eight cores, 54 of 360 did.

**Cause.** A core dump showed a new thread in `_PyThreadState_SetCurrent`, while the main one was in `Py_FinalizeEx`. Python 3.11.2 frees the state of a thread that has yet to run. It takes a daemon thread that starts another just then, as ours do for requests through a gateway. We first suspected our native module, which was not even loaded.

**Fix.** At the exit the package waits for any start that is under way. After that only the main thread starts more, and others do their work themselves.

At first the exit waited only for starts whose caller was still waiting too. A program that a signal ended just then still crashed. Now each thread is listed until it runs, and the exit waits for that list to empty.

**Test.** With the first fix, none of 840 runs of that test crashed under that load. `test_the_exit_does_not_crash_beside_a_thread_that_is_starting` makes every thread begin late, so that it needs no load. Its case `daemon` ends with SIGSEGV on 0.7.1, `signal` also with the first fix, and `atexit` fails if a handler's start is not waited for.

**Cost.** The exit waits for threads that are starting. At first [a Ctrl-C could make that 5 s](a-ctrl-c-delayed-pythons-exit.md).

At least three of those 840 runs hung, and none of 460 before the fix. We suspected the fix, but [the causes were older](python-lost-a-ctrl-c.md).
