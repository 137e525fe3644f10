# A colour scan's labels flag could not be cleared

**Found by** a model as tester. A colour scan can be ingested with `--labels`. Clearing the flag was refused with "a colour scan cannot hold labels".

**Cause.** The refusal was for any change of the flag.

**Fix.** Only setting it is refused.

**Test.** `Mistakes.AColourScansLabelsFlagCanBeCleared` failed without the fix.

**Cost.** As after any change of the flag, the scan offers only level 0. A controller of an earlier release still refuses.
