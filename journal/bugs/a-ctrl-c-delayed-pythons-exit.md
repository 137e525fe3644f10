# A Ctrl-C delayed Python's exit by 5 s

**Found by** a model as tester, before any release had the fault. Of 2,000 signals that ended `slices` through a gateway, three left a request listed as starting. The exit then waited 5 s, and until then the request kept its client's sockets open.

**Cause.** A thread is listed before it starts, so that [the exit can wait for it](python-crashed-at-exit-beside-a-starting-thread.md). A Ctrl-C between the two left it listed for good.

**Fix.** It leaves the list unless the call that starts it was made. Python looks for no signal between noting that and making the call.

**Test.** `test_ctrl_c_is_raised_wherever_it_lands` now also waits for the list to empty, and was seen to fail without the fix. With it, 2,000 real signals left nothing listed.

**Cost.** None.
