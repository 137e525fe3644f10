# A Scan or a phantom replaced another unguarded

**Found by** a model as tester. In Python, a `Scan` with no spacing replaced one that had a spacing, without a word. So did a phantom.

**Cause.** Both defaulted to `drop`: a `Scan` was taken to state everything, and a phantom to be no edit of anything.

**Fix.** Both exceptions are gone. They count as files: they inherit no attribute, and may lose no scaling, geometry, labels flag or tag
unasked.

**Test.** `test_a_scan_with_no_spacing_does_not_replace_one_with_it_unasked` was an expected failure, and now covers phantoms and tags
too.

**Cost.** Scripts that relied on the loss must give `drop`.
