microtome_tests(wire mt_wire mt_cluster)
