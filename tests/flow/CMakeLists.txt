microtome_tests(flow mt_node SHARDS 4)
target_sources(flow_test PRIVATE sim_cluster.cpp)
