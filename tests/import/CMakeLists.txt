microtome_tests(import mt_import)
