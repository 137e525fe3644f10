# A replacement or a restore undid a confirmed tag

**Found by** a model as tester. `set --tag consent=withdrawn --tag patient_name=` succeeded during an upload, and the next version
had the consent and the name again.

**Cause.** The client read the attributes before its upload and committed them after it. The commit was guarded by the version,
which a tag does not raise.

**Fix.** A commit lists the keys that it states, and `inherit` takes all others from the current record in the same swap. A mend
takes the protection from there too. The client still sends the merged attributes, for nodes of 0.6.0. Guarding by the epoch was
rejected, since every repair would then send the client round again.

**Test.** `Inheriting.TakesWhatIsNotStatedAtTheCommit`, `Inheriting.AMendBringsBackNoLiftedProtection` and
`test_a_replacement_keeps_a_tag_that_is_set_during_its_upload`.

**Cost.** One field in `ingest.commit`.
