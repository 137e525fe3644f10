# A new subject's mask diverted another subject's correction

**Found by** a model as tester, in a fix that had not been released. Subjects began with one template. If a new one arrived while an editor replaced another's file, `--replace-changed` stored the correction under a suffixed name and left the template in the subject's scan.

**Cause.** Any file with the template's bytes counted as the place to which the replaced file had gone.

**Fix.** It counts only if it is not blank, one scan alone has those bytes, and that scan's file has gone.

**Test.** `test_a_new_subjects_template_diverts_no_correction`, seen to fail before.

**Cost.** With `--replace-changed`, such a file is read once more.
