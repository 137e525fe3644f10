# A certificate claimed days that its authority lacked

**Found by** a model as tester. On a clock shifted to the authority's last year, `certificate` still said 396 days. Browsers would have refused it sooner, and the alert watches only the certificate's own date.

**Cause.** The date took no account of the authority's.

**Fix.** No certificate outlasts its authority. The command gives the true number of days, and says that a new authority is then needed.

**Test.** `test_a_certificate_states_the_end_of_its_authority`, which fails with 0.7.1.

**Cost.** None.
