# Replaced images were deleted though no scan held them

**Found by** a model as tester. Two scanners issued the same UIDs. The first patient's images moved to `.replaced/`, and went with the
second's series.

**Cause.** The whole folder was deleted unread.

**Fix.** A file there goes only if a stored image has its patient, study and values.

**Test.** `test_replaced_images_go_only_on_request_and_if_the_scan_holds_them`, which fails on 0.6.0.

**Cost.** The others stay until an operator looks at them.
