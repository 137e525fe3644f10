# A tab that was shown again said that the cluster was not answering

**Found by** a model as tester, reading the change that added "Not confirmed". After over 6 s in another tab, the panes of a healthy cluster were dimmed until the next reading came.

**Cause.** A hidden page sends no probe, and the page took the age of its last reading for the cluster's silence.

**Fix.** The first probe since a reading gets 2 s for its answer. A reading that the gateway marks as unconfirmed still dims the panes at once.

**Test.** `test_a_tab_that_is_shown_again_raises_no_alarm` in `tests/system/test_viewer_currency.py`, which moves the page's clock. Seen to fail without the fix.

**Cost.** If the gateway is silent when a tab is shown again, the warning comes up to 2 s later.
