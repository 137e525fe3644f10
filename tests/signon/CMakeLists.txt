microtome_tests(signon mt_signon)
