# Python crashed at its exit while a thread was starting

**Found by** a whole run of the checks. `test_ctrl_c_ends_requests_that_get_no_answer_and_none_delays_the_exit` ended with SIGSEGV once, on a loaded machine. With 24 such programs on eight cores, 54 of 360 did.

**Cause.** A core dump showed a new thread in `_PyThreadState_SetCurrent`, while the main one was in `Py_FinalizeEx`. Python 3.11.2 frees the state of a thread that has yet to run. It takes a daemon thread that starts another just then, as ours do for requests through a gateway. We first suspected our native module, which was not even loaded.

**Fix.** At the exit the package waits for any start that is under way. After that only the main thread starts more, and others do their work themselves.

**Test.** That test, under that load: none of 840 crashed. No test shows it every time.

**Cost.** One lock for each thread that starts.

**Open.** At least three of those 840 hung, and none of 460 before the fix. In the one that we dumped, the third Ctrl-C had been lost, and the main thread waited for its slice. We guess that it arrived inside a `__del__`, and have not ruled out this fix.
