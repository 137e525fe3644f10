# A replacement with the same patient's key dropped the patient's name

**Found by** a model as tester, before any release had it. While a cluster was rolled from 0.6.0, `--replace --metadata keep` lost
`patient_name` whenever an old node made the commit. With an array or a raw file and no `--metadata`, new nodes lost it too.

**Cause.** The fix for [another patient's pseudonym](replacement-keeps-other-pseudonym.md) had the client drop `patient_*` for any
`patient_key`, and the commit put them back for the same patient. An old node puts nothing back. And without `keep`, whatever the client
had dropped counted as a stated removal.

**Fix.** The client first searches for the scan by that key, which old nodes can answer too, and drops the attributes only for another
patient. Leaving it all to the commit was simpler, but an old node would then have kept the wrong patient's name.

**Test.** `test_a_replacement_keeps_the_name_only_of_the_same_patient`, which failed without the fix.

**Cost.** One search, for a replacement that gives a key to a scan with `patient_*` attributes.
