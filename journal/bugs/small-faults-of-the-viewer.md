# Small faults of the viewer

**Found by** a model as tester. A dead connection and blurred slices are in [Reading a CT at home](../reading-at-home.md).

| Fault | Cause | Fix | Test |
|---|---|---|---|
| Twenty rulers in tilted planes could be neither seen nor deleted | Delete rightly takes only a ruler in view, and nothing led back to its plane | `J` goes to each, and a button clears them | `test_a_ruler_whose_plane_was_tilted_away_can_be_found_and_removed` |
| A double click moved the crosshair, and a reload forgot the active pane | Its clicks act first; the link lacked the pane | They are undone; it has it | `test_a_double_click_only_enlarges_and_a_reload_keeps_the_active_pane` |
| The list told a reader to run `rebuild --force`, and went on saying so | It showed the cluster's message, which is for administrators | `unavailable` gets plain words, and the list tries again in 2 s | `test_the_list_explains_an_outage_plainly_and_recovers_by_itself` |
| After a mistyped token, new tabs asked for a sign-in | It counted as a second user | A token that was never accepted leaves no mark | `test_a_mistyped_token_is_not_a_second_user` |
