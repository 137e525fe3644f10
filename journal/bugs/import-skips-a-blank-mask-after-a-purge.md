# `import` skipped a blank mask after another subject's was purged

**Found by** a model as tester. A subject's blank mask was purged, and the next subject's, at another path and under
another name, was skipped as removed, with exit 0. So was a template.

**Cause.** A removal kept only a hash of the bytes, and subjects share blank masks and templates.

**Fix.** It now keeps a trace of where the files were. [The design](../comparing-files-with-scans.md#whose-removal-it-is) has the rule.
Another subject's mask of zeros is stored, and a template is reported.

**Test.** `test_a_blank_mask_is_stored_though_another_subjects_was_purged` and `test_a_template_is_reported_if_another_subjects_was_purged`,
which fail on 0.7.0.

**Cost.** One more word for each removal. A purged file that is copied to another path and would get another name is reported, where it was skipped.
Removals by earlier releases have no trace, and still shut out all copies.

**What failed.** My first rule reported a moved archive that was imported into another project, which `test_a_removal_lasts` caught.
Names that hold the id now count as one. So a template that differs only by `--project` is still skipped after a removal.
