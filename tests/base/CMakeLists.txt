microtome_tests(base mt_base)
