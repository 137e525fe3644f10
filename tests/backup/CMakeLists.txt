microtome_tests(backup mt_backup)
