# Neuroglancer showed zeros after an outage behind nginx

**Found by** a model as tester, on 0.7.0. With two gateways behind the manual's nginx, all nodes were paused for 9 s. Neuroglancer then showed 0 for voxels of 77, also after the nodes were back.

**Cause.** Since 0.7.0 a gateway that reaches no node answers 502, so nginx marks every gateway as down and sends its own 502. That has no CORS header, so the browser withholds it, and Neuroglancer takes such a chunk for an absent one. A single gateway's restart behind nginx gave the same answer.

**Fix.** The manual's block turns every 502 and 504 into a fixed 503 that any page may read. Neuroglancer retries that. It says nothing of any scan.

**Test.** `test_a_page_can_read_the_error_for_a_chunk_behind_nginx`, which failed with the earlier block. With Neuroglancer itself, the first case then showed 77 throughout.

**It came back** before the release, and a second model as tester found the test failing. The block for several gateways had meanwhile gained a location with an error page of its own, for repeats, and nginx then inherits none. It also gives a request only one error page unless told otherwise, so a repeat that failed got the bare 504. That location now names both pages, and allows a second. The test's new case, `frozen gateways`, failed without the latter.

**Cost.** Operators must take the new block.

**Still open.** With no proxy, or when the reader's own network fails, the browser gets no answer at all, and Neuroglancer shows zeros until the page is reloaded. No server can mend that. `test_a_gateway_that_stops_with_no_proxy_before_it_leaves_no_zeros` is expected to fail.

A model read the source of the Neuroglancer that the tests use, to see whether a link could avoid it. For OME-Zarr it cannot:

1. `fetchOk` turns a request that got no answer into an `HttpError` of status 0, with no retry.
2. `isNotFoundError` is true of status 0, and the HTTP store then returns nothing, unless its caller gave `throwIfMissing`.
3. The Zarr source's `download` reads a chunk with only a signal, and takes nothing for success. No metadata and no part of the link's state reaches those lines.

The gateway does not serve Neuroglancer's code, so it cannot patch it or add a service worker to its site. What is left is a change to Neuroglancer, or a second protocol in the gateway, such as a ZIP or OCDBT view whose index says that each chunk exists. That is a new feature, and we did not try it. Another `fill_value` would show another wrong number, in every type but `float32`.
