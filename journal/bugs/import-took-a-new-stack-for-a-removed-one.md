# `import` took a new stack for a removed one

**Found by** a model as tester. A series had stacks of one matrix in several directions. After the first was removed, a stack that
arrived later was skipped as removed, with exit 0. The script passes on 0.6.0.

**Cause.** Such stacks share an id. The later ones got ids of their own only while the first one's scan lived.

**Fix.** The removal of a shared id counts for only one of the stacks. If its likeness shows which, the others are stored.
Otherwise they are all reported. At first a single one was still skipped, as when the removed stack's files were gone. It is now reported
too, if it has neither that scan's planes nor one of its end images. It is not stored, since it may be late images of the removed stack.

**Test.** `test_a_new_stack_is_not_taken_for_a_removed_one_of_the_same_size` and `test_a_new_stack_is_reported_if_a_removed_ones_files_are_gone`, which fail on 0.7.0.

**Cost.** Each repeat reads the removed stacks of such a series, and asks the catalog once for each plane. If the removed stack's
files are gone too and an earlier release removed it, a single new stack is still taken for it.
