# A review of the ported gateway and viewer

**Found by** a model, reading the code of ea8b323. Each test named here fails with the gateway and viewer of 975bab5.

| Fault | Fix | Test |
|---|---|---|
| Under labels, the status bar could give the value of the voxel beside the one that it named. It read the point itself, which the cut rounds in its own way | Each scan is read at its own voxel | `test_under_labels_the_value_is_that_of_the_voxel_named` |
| Labels that were removed and stored again, or were newer than a link's, came with no notice | The view keeps their version | `test_labels_follow_their_scan_and_do_not_outlast_the_image` |
| Another patient's labels were drawn without a word | A caution from the attributes | `test_another_patients_labels_are_called_so` |
| Nothing said that a slab's labels are of one plane, or that a reformat ignores the slab | Captions | `test_a_pane_says_what_its_slab_leaves_out` |
| A name with `=`, a quote or over 16 words could no longer be searched for | Such text is also tried as part of a name | `test_the_search_finds_any_name_and_puts_none_in_a_url` |
| A corrected attribute stayed old, since it makes no new version | Listings update it | `test_a_corrected_attribute_reaches_the_list_and_the_panes` |
| A box could be older than the version just described to its caller, and `link` and `levels` took no version | One floor for all routes | `test_no_route_gives_a_version_older_than_the_caller_was_told_of` |
| Only two routes counted a caller's earlier wait | All do | `test_every_route_tells_of_an_outage_within_the_time_that_is_left` |
| A certificate on a hung disk stopped all new connections | Another thread reads it | `test_a_certificate_on_a_hung_disk_keeps_nobody_out` |

A wrong guess: the first fault was thought to lie in a scan's outer half voxel, and a commit message says so. The test for that passed on the old code. It needs a point within 2⁻²⁵ voxel of a boundary.

## Times

From a key press to its first picture in Chromium, in ms, as medians of nine. The browser and three nodes shared two cores of a busy machine, so this shows only that size makes no cliff.

| Scan | Plain | Turning a reformat | With labels | Both |
|---|---|---|---|---|
| 64³ | 23 | 21 | 28 | 21 |
| 512² × 150 | 21 | 22 | 54 | 56 |
| 512² × 1500 | 30 | 28 | 28 | 49 |
