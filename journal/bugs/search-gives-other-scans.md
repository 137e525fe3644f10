# A search gave scans that did not match

**Found by** a model as tester. A search for `arm=placebo` returned a scan with `arm=drug`, while another thread of the client
opened replacements.

**Cause.** A client never shows an older version than before, so it put the newer one in place of a listed row, and did not test
the conditions again.

**Fix.** It lists that name again with the same conditions. Filtering in the client would not do, since only a node can turn
`patient_key` into a pseudonym.

**Test.** `test_a_search_gives_only_scans_that_match_beside_replacements`.

**Cost.** One more call for each row that is overtaken.
