# Growth undid `set --tag`

**Found by** a model as tester. A corrected body part and a removed description came back with three more slices.

**Cause.** The files' attributes and the import's `--tag` won over the scan's.

**Fix.** A grown scan keeps its own attributes, as the commit finds them.

**Test.** `test_growth_undoes_no_tag`, which fails on 0.6.0.

**Cost.** A `--tag` or `--keep-patient` that is first given on a repeat no longer reaches a scan that grows.
