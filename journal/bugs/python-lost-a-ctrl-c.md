# Python lost a Ctrl-C

**Found by** a model that ran `test_ctrl_c_ends_requests_that_get_no_answer_and_none_delays_the_exit` on starved cores. It hung in three of 840 runs, and rarely failed with "cannot join thread before it is started".

**Cause.** Six programs on two cores sent themselves 11,349 signals, each within 4 ms of starting `slices`. 98 did not end the call:

| Times | What happened |
|---|---|
| 70 | `KeyboardInterrupt` came only once a second signal woke the main thread. A wait on a lock had no timeout, and only a signal that reaches that thread during the wait ends it |
| 22 | It was raised, and discarded, in the callback of a `WeakSet`. `threading` keeps every `Thread` in one |
| 2 | The same, in `Channel.__del__` |
| 4 | Nothing was reported |

Raising it at each step in turn showed more. It was lost without a word in the finaliser of `HTTPResponse`, and two such runs hung. Inside `Thread.start` or `Future.result` it left a `Condition` unlocked, and became a `RuntimeError`, which we took for a thread that could not start. Our first guess, `Task.__del__`, lost it too, though never in the 11,349. One of the six programs was left with a thread that `threading` listed but had never started, which is what cannot be joined.

**Fix.** The caller's thread runs no finaliser and touches no `Condition` for a request. A task has a plain thread and a plain lock, and wakes ten times a second. It is cancelled when a weak reference with no callback dies. Idle connections are closed by their pool, and a response has no finaliser.

**Test.** `test_ctrl_c_is_raised_wherever_it_lands` raises it at each place where Python looks for signals. The older test now also sends the signal to another thread. All their cases were seen to fail without the fix.

Against a socket that never answers, the six programs lost 55 of 10,868 signals without the fix, and none of 13,042 with it. A first such run with the fix told nothing: it had a relay with a thread for each connection, the load passed 1,000, and signals were sent after their trial had been given up.

**Cost.** `threading.enumerate` no longer lists the package's threads. A request that is cancelled while the gateway is overloaded ends up to a second later, unseen by the caller. Dropping a client, or a `slices` that has not ended, still runs a few lines of Python in which a Ctrl-C would be discarded.
