# A renewal could part a gateway's certificate from its key

**Found by** a model as tester. It was a lead from reading the code: a crash between the two files left a pair with which no gateway starts. No crash was staged.

**Cause.** Each renewal made a new key, and wrote it after the certificate.

**Fix.** A renewal keeps the key, so it replaces one file. A first key is written before its certificate. Links into a folder that is swapped would allow new keys, but break in containers' mounts and in `cp -a`.

**Test.** `test_a_renewal_changes_one_file_so_that_no_crash_parts_the_certificate_from_its_key`, which fails on 0.7.0.

**Cost.** A key lasts until its file is deleted.
