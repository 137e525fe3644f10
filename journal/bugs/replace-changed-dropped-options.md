# `--replace-changed` dropped a scan's order, spacing and labels flag

**Found by** a model as tester. A folder was imported with `--order`, `--spacing` and `--labels`. One picture was corrected, and an
import without those options replaced the scan.

**Cause.** Only growth and unchanged files were checked for their options.

**Fix.** A changed file is checked too. `import_facts` now records whether `--spacing` was given. Release 0.6.0 recorded no options, so
for its scans only a lost spacing or labels flag shows.

**Test.** `test_a_correction_needs_the_options_of_the_first_import`, which failed before the fix.

**Cost.** None.
