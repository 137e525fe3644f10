# A gateway took a certificate that was out of date

**Found by** a model as tester. A certificate that was not yet valid replaced the gateway's valid one at once, so browsers refused the gateway. An expired one did the same.

**Cause.** The gateway checked only that the certificate and the key could be read and belonged together.

**Fix.** It warns, and keeps the new pair until that is in date or the old one is not.

**Test.** `test_a_gateway_keeps_a_valid_certificate_until_the_next_is_valid`, which failed before.

**Cost.** A gateway whose clock is behind takes a renewal late.
