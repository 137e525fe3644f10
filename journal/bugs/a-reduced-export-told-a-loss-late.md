# An export of a reduced level told of a loss only when it got there

**Found by** a model, from reading. With running holders that lacked the last extent of level 1 and one that it is made from, a direct export failed after 26 s on slow disks, and not within 2 s. A gateway's did the same once it had learnt to make extents again.

**Cause.** The survey, which asks holders ahead of time what they lack, left out every level that can be made again. A lack there is no reason to fail.

**Fix.** It now covers those levels. For a reduced extent that no holder offers, it asks for the extents that the wanted part is made from, and so on down to level 0. If one of those is not offered either, it fetches each extent of that chain at the same time. The read fails only if all of those fetches do, since a lack is only a hint. Only the part that the read wants counts, or a small box would fail for a source that it does not need.

**Test.** `test_a_reduced_extent_that_cannot_be_made_again_is_reported_in_time`, which was seen to fail without the fix. It also exports a box that needs the lost extent but not its lost source.

**Cost.** An export of a reduced level that lasts over a second asks the holders what they lack, as one of level 0 does.

**What is left.** By reading, a chain is still met late if the holders of one link are running and lack it, and those of another are all silent.
