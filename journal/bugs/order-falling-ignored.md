# `--order falling` was ignored or half applied

**Found by** a model as tester. Three TIFFs of four pages were stored as 8-11, 4-7, 0-3. For one stack the option did nothing.

**Cause.** Only the order of files heeded it.

**Fix.** `ingest` refuses it where it is not applied. `import` gives its options to every input, and so passes over it there. Both refuse it
for numbered files of several pages.

**Test.** `HeededFields.AFallingOrderIsRefusedWhereItCannotBeApplied`. Seen to fail without the fix.

**Cost.** None.
