# Positions that end at -1 got no doubt

**Found by** a model as tester. `sec-24` to `sec-1` was stored reversed without a word.

**Cause.** Those are also the names of a count from 1, so nothing can tell them apart.

**Fix.** A dash that is taken for a hyphen gives a doubt that names `--order signed`, unless the numbers start at 0. The order stays a
guess.

**Test.** `HeededFields.DashesThatMayBeMinusSignsGetADoubt`. Seen to fail without the fix.

**Cost.** Ordinary folders from `slice-001` get that doubt too, until `--order rising` is given.
