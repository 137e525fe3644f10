# A refusal advised keeping a scaling that may not apply

**Found by** a model as tester. This was read in the code. A NRRD export holds real values. Replacing its scan with it is now refused, with
the advice to give `--metadata keep` or `drop`, and `keep` can scale the values twice.

**Cause.** Nothing in a file shows whether its values are stored or real ones, and the refusal did not say that the choice depends on that.

**Fix.** The refusal says so. `keep` still does as it is told.

**Test.** `test_the_command_refuses_any_file_that_would_lose_something`. Seen to fail without the fix.

**Cost.** None.
