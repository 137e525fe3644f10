# A download went on after its token was revoked

**Found by** a model as tester, on 0.7.0, from an earlier lead. A reader of 3 MB/s got 47 MB more of a 63 MB scan, for 17 s after the revocation.

**Cause.** Only the nodes checked the token during a download, and the gateway had read most of the scan ahead. A large slice or box was not checked at all once it was cut.

**Fix.** While any HTTP answer is being sent, its token is checked once a second, and a denial breaks the answer off. The check runs beside the sending, since waiting for it would stall a finished slice in an outage. What the kernel or a proxy has taken by then, a few MB, still arrives.

**Test.** `test_an_answer_that_is_at_hand_ends_with_its_token`. Both cases fail on 0.7.0.

**Cost.** One reading of the clock for each write, and one small call a second for a token with a slow answer.
