microtome_tests(audit mt_audit mt_access)
