# Another patient's series kept the first one's pseudonym

**Found by** a model as tester. After `ingest --replace --metadata keep`, a search for one patient's scans returned another's.

**Cause.** The client inherited `pseudonym`, and a node derives one from `patient_key` only if there is none.

**Fix.** A source with a `patient_key` inherits no `pseudonym` or `patient_*`. The node puts them back if the key proves to be the
same patient's.

**Test.** `Inheriting.PassesAPatientsIdentityOnlyToTheSamePatient` and
`test_a_replacement_by_another_patient_inherits_no_identity`.

**Cost.** A pseudonym that was set by hand must be stated again with such a source.
