# A shortage of threads ended nodes, gateways and programs

**Found by** a model as tester. With four tasks to spare and 16 users, a node and a gateway aborted. So did a Python program with none to spare.

**Cause.** `Pool::submit` let the exception of a failed start leave an event loop.

**Fix.** A pool makes do with the threads that it has. With none, `try_submit` refuses, and the request fails as `overloaded`. Work that a server cannot refuse, such as a disk call, waits in `submit` for a thread, since a refusal would count as a failed disk. Parallel loops and `std::async` fall back on their caller. By reading, a failed start in `Writer::seal` also left the writer marked as sealed, so a repeated seal would have succeeded.

**Test.** The `Shortage` tests. It was not run without the fix; the tester's script failed before it and passed after.

**Cost.** A server that waits for a thread can hold up an event loop, and then looks frozen. A C++ ingest or `connect` can still throw `std::system_error` to its caller.
