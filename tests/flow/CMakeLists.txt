microtome_tests(flow mt_node mt_client SHARDS 4)
target_sources(flow_test PRIVATE sim_cluster.cpp)
