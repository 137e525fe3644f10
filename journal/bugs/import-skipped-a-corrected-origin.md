# A corrected origin was skipped

**Found by** a model as tester. A Zarr whose translation had moved by 50 mm was called stored already.

**Cause.** The hash of the description left out the origin, space and unit.

**Fix.** A second hash covers those, since changing the first would make every older scan look corrected. An older scan is judged by its own
values.

**Test.** `test_a_corrected_origin_is_reported_or_stored_on_request`, which fails on 0.6.0.

**Cost.** None that was measured.
