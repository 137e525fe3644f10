# A gateway without its nodes showed a scan as current

**Found by** a model as tester. The old patient stayed undimmed under a green "Connected".

**Cause.** The page took any answer of the gateway as proof. A gateway answers a pixel outside the scan by itself, and the probe's failures inside the scan were shown only as the value.

**Fix.** The gateway notes when a sure hint or a catalog read last gave each version and epoch, and marks slices `unconfirmed` after 3 s. The page dims its panes then, or after 6 s with no reading at all.

**Test.** `test_a_gateway_without_its_nodes_vouches_for_nothing` in `tests/system/test_viewer_currency.py`, which pauses the nodes. Seen to fail on 0.6.0.

**Cost.** One lock and map look-up for each slice on a WebSocket, not measured. A pane is dimmed in such an outage even if nothing has changed. A 0.6.0 gateway never sends the mark.
