"""A short run of tests/promises with splits, listings before reads, queued requests and interrupts."""

import pytest
from test_chaos import can_cut_the_network
from test_promises import check_promises


@pytest.mark.skipif(not can_cut_the_network(), reason="it needs root, ip and nft")
@pytest.mark.timed
def test_the_promises_hold_in_splits(tmp_path):
    check_promises(tmp_path, "--splits")
