# The viewer lost rulers, and did not fit small screens

**Found by** models that tried it as radiologists.

| What happened | Fix |
|---|---|
| Rulers vanished on returning to a scan through the list | The page keeps the view in which each version was left, in memory and until sign-out |
| Clearing had no undo, and a ruler's end could not be moved | Whatever changes the rulers or the path between two rests of the pointer is one step of undo, so no action has to know of it |
| The status bar needed 1,510 pixels | Its readings shrink, and its buttons do not |
| Captions overlapped on a phone, and the patient's name was out of sight | Captions shrink with the pane and wrap within their corner. A line above the panes names the patient |
| The overlay's warning lay over the anatomy for good | It is one line, and can be dismissed. A saved picture is drawn again with all of it |
| A zoomed pane lost the crosshair | It centres on a crosshair that has moved out of it. One that was panned away stays put while its own slices scroll |
| Windowing took 17 presses of Shift+Tab, and opening a row lost the keyboard's place | `Q`, `E` and `B`; new rows take over the focus |

**Test.** `tests/system/test_viewer_comfort.py` and `viewer/test/marks.test.js`.

**Cost.** Captions in a phone's four panes are about 8 pixels high.
