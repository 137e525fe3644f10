# Saving an empty slice aborted the program

**Found by** a model as tester. `save_slice` of a `Slice{}` aborted for a PNG, and wrote an empty `.raw` file without a word.

**Cause.** That a slice has its scan and its pixels was an assertion, though a caller can make or change one.

**Fix.** It is an `invalid` error, for every format.

**Test.** `Mistakes.ASliceWithoutItsPixelsIsNotSaved` aborted without the fix.

**Cost.** None that was measured.
