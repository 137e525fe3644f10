# The receiver could start before its folder was mounted

**Found by** a model as tester, by reading the units. It was not reproduced, since that takes a boot.

**Cause.** Nothing ordered the services after a late mount on `/var/spool/microtome`, which would hide images that had been confirmed.

**Fix.** Both units have `RequiresMountsFor`.

**Test.** `test_a_service_waits_for_the_mount_of_its_folder` checks only the units' text.

**Cost.** The receiver does not run while that mount has failed.
