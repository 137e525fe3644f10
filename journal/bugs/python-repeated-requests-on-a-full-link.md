# Python repeated its requests on a link that was full

**Found by** a model as tester, from a lead. Behind nginx, 16 threads read 32 planes over 2 Mbit/s with a long queue. Python asked again for 28 of them, and moved 6.5 MB in 26 s. With second tries turned off it moved 5.5 MB in 22 s. The traffic did not double, as the lead had it, since a second try is dropped when the first ends.

**Cause.** Any 1.5 s of silence counted as a frozen gateway, though the link's own queue explained it.

**Fix.** The wait grows by the time that the last handshake took, and by the time that recent bodies took to arrive. Both are near zero on a good link.

**Test.** `test_silence_that_the_link_explains_is_no_reason_to_ask_again`. The tester's run then had no second try, and moved 5.5 MB in 22 s.

**Cost.** On a slow link, a POST whose gateway has frozen is repeated that much later. nginx repeats a GET by itself.
