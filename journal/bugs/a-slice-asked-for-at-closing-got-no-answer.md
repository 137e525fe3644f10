# A slice that was asked for as its client closed got no answer

**Found by** a model as tester. If each `done` asked for the next slice, and the client was destroyed meanwhile, the last slice never got its `done`.

**Cause.** The client's thread drops what is posted after it is told to stop.

**Fix.** The destructor first ends all slices, and then lets the thread run until no more are asked for, or until 16,384 more have been.

**Test.** `Mistakes.ASliceThatIsAskedForAsTheClientClosesEnds`, with a chain of 16,000, failed without the fix.

**Cost.** A destructor passes two more messages to the client's thread. A program that always asks again gets some 16,384 `superseded` answers while it closes.

**Open.** If `done` always asks again, either one `done` is never called or the destructor never returns. We chose the first, since such programs have always been able to close. `Mistakes.SlicesThatAreAskedForWithoutEndAsTheClientClosesAllEnd` is expected to fail. Its chain had no end, so no fix could have passed it. It now has 100,000 slices.

**Tried.** Without the limit, all 100,000 got their `done`. But with an endless chain the destructor had not returned when we ended the test after 30 s, where it takes under 3 s with the limit.
Such a program closes today, so we kept the limit, and `Mistakes.AClientClosesThoughEveryDoneAsksForAnotherSlice` now guards it. A higher limit would pass both tests and only move the line.
