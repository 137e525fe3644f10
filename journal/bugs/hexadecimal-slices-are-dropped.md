# Slices that count in hexadecimal were dropped

**Found by** a model as tester, as a lead. Of `s00` to `s19`, the six from `s0a` to `s0f` were skipped with a doubt.

**Cause.** The names without letters are a whole decimal count, so the others looked like previews.

**Fix.** The folder is refused if files with a letter, read as hexadecimal, fill the count to within a tenth. One `s1a` beside a decimal
count does not.

**Test.** `HeededFields.SlicesThatCountInHexadecimalAreRefused`. Seen to fail without the fix.

**Cost.** Such slices must be renamed.
