# wget joined two versions of a scan into one file

**Found by** a model as tester, on 0.7.1. A scan was replaced while `wget` fetched its export. `wget` exited 0, and a quarter of the file was of version 1 and the rest of version 2. The tester had been checking that a short download fails, and wondered why `wget` succeeded where `curl` did not.

**Cause.** The gateway cut the body short, as it should. `wget` then tries again by itself, with `Range`. The gateway ignores that header, and sent the whole of the newest version with status 200. `wget` drops as many bytes of such an answer as it has, and appends the rest.

**Fix.** An export with no `version` refuses a `Range` that starts past the first byte. A scan at version 1 is exempt, since its name has had no other. Status 416 was rejected, since `wget` takes it to mean that its file is whole. A redirect to a URL with the version would have broken callers that follow none.

**Test.** `test_a_download_cannot_go_on_by_range_into_another_version`, which fails with 0.7.1. The case with `wget` itself was run again by hand.

**Cost.** After any break, `wget` now fails on a scan past version 1 unless its URL has `version`, even if the scan has not changed. The gateway cannot know which version the first bytes were of.
