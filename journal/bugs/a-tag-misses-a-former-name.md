# A tag missed the versions under a former name

**Found by** a model as tester. A scan was replaced, renamed, and tagged `consent=withdrawn`. An `undelete` of the old name brought back `consent=given`, and a patient's name that had been removed.

**Cause.** A tag reached only the deleted versions in its own commit record, and nothing led from the new name to the old.

**Fix.** A rename notes the old name if deleted versions stay there, with the number at which the scan left. A tag changes those up to that number, by the same rule as for its own name, in the same transaction. So a refused tag changes nothing, and a later scan that reuses the old name is left alone. A token with a prefix reaches only names within it.

**Test.** `Tags.ReachTheVersionsThatStayedUnderFormerNames`, `Tags.ThatAreRefusedReachNoFormerName` and `test_a_tag_reaches_what_stayed_under_a_former_name`. The first fails if former names are passed over, and the last on 0.7.1.
This fix at first [reached too far](a-tag-reached-another-scans-former-name.md).

**Cost.** A tag reads each former name twice. Earlier releases keep no such note, so a rename that they made is not followed.

Taking the deleted versions along would stop `undelete` of the old name, which is how a mistaken replacement is split into two scans. The log of renames has the names too, but it is lost with the catalog and holds only the last few thousand.

The model in `tests/promises/edits.py` still had the old rule, so the next whole run of the checks failed on a tag that had rightly reached a former name. It now has this rule, and the one for a corrected scan's number.
