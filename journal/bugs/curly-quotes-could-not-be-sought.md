# Text with curly quotes in it could no longer be sought

**Found by** a model as tester, reading the change that let curly quotes join words. The viewer's search `site="Clinique «Les Pins» Nord"` found nothing.

**Cause.** Every curly quote was made a plain one, and so was taken out of the text that was sought.

**Fix.** A search has a list of readings, and the first that finds anything counts: curly quotes that join words, curly quotes as text, and a pasted name.

**Test.** `test_curly_quotes_may_be_part_of_what_is_sought` in `tests/system/test_viewer_currency.py`. Seen to fail without the fix.

**Cost.** One more listing for a search with curly quotes whose first reading finds nothing.
