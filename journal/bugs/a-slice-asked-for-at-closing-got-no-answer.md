# A slice that was asked for as its client closed got no answer

**Found by** a model as tester. If each `done` asked for the next slice, and the client was destroyed meanwhile, the last slice never got its `done`.

**Cause.** The client's thread drops what is posted after it is told to stop.

**Fix.** The destructor first ends all slices, and then lets the thread run until no more are asked for, or until 16,384 more have been.

**Test.** `Mistakes.ASliceThatIsAskedForAsTheClientClosesEnds`, with a chain of 16,000, failed without the fix.

**Cost.** A destructor passes two more messages to the client's thread. A program that always asks again gets some 16,384 `superseded` answers while it closes.

**Open.** If `done` always asks again, either one `done` is never called or the destructor never returns. We chose the first, since such programs have always been able to close. `Mistakes.SlicesThatAreAskedForWithoutEndAsTheClientClosesAllEnd` is expected to fail.
