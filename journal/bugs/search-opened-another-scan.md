# The search opened another scan

**Found by** a model as tester. With `rat07 dose=5` stored, and `rat07 ctrl` tagged `dose=5`, pasting the first name listed only the second, and Enter opened it. `"T2*"` listed every T2 scan. `20240303`, `Smith, John` and `modality = CT` found nothing, with no hint.

**Cause.** The text could be read as conditions or as a name, and the first reading that found anything won. Words went into the cluster's patterns as they were, where a star is any text.

**Fix.** The list is the union of all readings, with the scan of exactly that name first, and Enter opens that one. A reading that fails for any cause but its own syntax fails the search. A term that the cluster cannot match exactly, which is a star or a day in its several spellings, sends a wider pattern, and the page drops what does not fit. An empty list says how the search was read.

**Not chosen.** An escape such as `\*` in the cluster's patterns would change what existing conditions mean, since DICOM values hold backslashes, and older nodes would answer it with an empty list. Falling back from a plain star to a wildcard would bring back the cause: a search whose meaning depends on what is stored.

**Test.** `viewer/test/search.test.js`, and `test_enter_opens_the_scan_whose_name_was_pasted`.

**Cost.** A search with quotes or `=` is two listings. One with a star or a day reads pages of 1,000, and asks for another word after 20,000 near misses.
