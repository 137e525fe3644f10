# Python's `info` kept old tags

**Found by** a model as tester. By reading: an open scan's `info` never showed a later tag.

**Cause.** A description was fetched again only for a higher version.

**Fix.** Slices carry the `layout_epoch` on both transports, and descriptions are ordered by version and epoch.

**Test.** `test_pythons_info_follows_tags`, which was seen to fail before the fix.

**Cost.** Through a gateway, one more request after a tag or a move. If the catalog is out just then, each slice waits for that request and keeps the old tags.
