# A saved picture lacked the warning on its labels

**Found by** a model as tester. A PNG showed another patient's labels with no word of it.

**Cause.** The warning was in the toolbar, and only the canvas is saved.

**Fix.** Each pane draws it among its captions.

**Test.** `test_the_warning_on_labels_follows_tags_and_is_in_the_picture` in `tests/system/test_viewer_currency.py`. On 0.6.0 it fails at an earlier step, the wait for the toolbar's warning.

**Cost.** None that was measured.
