# The browser, presenting, crowds and Python, as a user

The tester was a model that wrote none of these features, and worked from the manual. It used real local clusters from 1cf13a40 on, on four cores of a busy machine, with the disks in memory.
The browser was headless Chromium, whose screenshots the model looked at. Most trials ran once, and none says anything of speed.

## Found

| Fault | What was done |
|---|---|
| A hand-set `suv_factor` also went to the patient's deleted versions with other voxels, so an `undelete` gave a wrong SUV | Fixed. It passes only to the same real values. `Inheriting.ATagGivesItsSuvOnlyToDeletedVersionsWithTheSameVoxels` failed before |
| A region on a scan with channels showed a mean without its channel, also while another channel was shown | Fixed. The pane and the list name it |
| After a new version, a presenter was told to open the earlier one, which cannot be done | Fixed. The bar says to present again |
| A new version of a fused PET was announced as one "of the labels" | Fixed. The notice that an overlay was taken off still calls it labels |
| Marks that only given-up nodes had are not erased if they return after their scan's purge | A known issue. The purge never knew of them, and the lineage may live on under another name, so erasing would be a guess |
| Turns hardly begin while the slow disks are on nodes of 0.7.2 | The manual now says so |

Two known issues were fixed too, as [Storing marks](../marks.md) describes. The return of marks was also played on six real nodes, of which four were killed, given up and started again. Both marks were listed.

Three poor refusals of [an earlier run](cubes-urls-and-sign-on-beside-old-features.md) were mended. The first attempt at the gzipped chunk missed zlib inside gzip, because the reader takes either wrapper for the other. Its test showed that.
[Philips' factor](../suv-and-fusion.md#philips-own-factor) is two minutes of decay.

## What held

| Trial | Result |
|---|---|
| Marks and a fused PET in the browser, through a rename, a removal, `undelete`, a purge and a restore, a corrected weight, another patient's voxels, a dead gateway and a loss of grants | Each said what had happened. A text that was being typed never reached the other patient. An outdated region lost its SUV, and a ruler that was drawn with no gateway was saved afterwards |
| A guest's browser and WebSocket beside a presenter with an overlay, a second scan and a marked text | No patient's name, text or other scan's name reached the guest. The pseudonym does, as with any link |
| A follower's shared slices, after revoking the link or its maker, narrowing the maker's group, swapping names, a replacement and a purge | They ended within 1 s, and so did HTTP |
| Ended and revoked links, after a restore, a restart of everything and the loss of the catalog | They stayed ended, and a live one still worked |
| A declared crowd of 40 clients on 12 nodes, of which 0, 4, 8 and 12 ran 0.8 and the rest 0.7.2, and once while a node was killed | Every slice equalled the same plane when it was cut alone, and none failed |
| That crowd with a prefix, while its scan was renamed out of it, three times | No slice came after the command had ended |
| 16 clients with `when_busy` on disks of 12 MB/s, for 12 s | About 1,700 pictures with all nodes on 0.8, of which a sixth to a fifth were exact. With four nodes of 0.7.2 there were 173, beside two heavy slabs, and with eight 163. Each coarse picture lay where the manual says |
| WebSockets with each `when_busy`, a guest's and the browser, in such a surge at ceb3b67e | Only `coarsen` got coarse pictures, and all 57 others were exact. The browser showed "Coarse preview", and ended at full resolution. A gateway of 0.7.2 refuses the field by name, and honours a guest's link and its revocation |
| An open page whose gateway is replaced by the other release, both ways | Its panes were current again, with no failure shown |
| A slab of 235 million samples in those clusters, by both releases' commands | The same bytes |
| Python's marks and 3-D views, through the nodes and a gateway, with about 30 kinds of odd input | Both gave the same answers and pixels. A region's figures equalled NumPy's |
| 194 respellings of label tables, a file of marks, a URL and a tag | None was misread. Spaces at the end of a URL or a tag are kept, and a carriage return there is refused |
| The README's `./run demo`, `./run package`, commands and Python, in a tree that was built already | They worked as written |

## Not tried

Firefox, phones, sign-on, TLS, and `./run test`.
