microtome_tests(node mt_node mt_client)
