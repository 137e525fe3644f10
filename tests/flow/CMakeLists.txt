add_library(sim_site STATIC sim_site.cpp ../../src/bench/motion.cpp ../../src/bench/pose.cpp)
target_include_directories(sim_site PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(sim_site PUBLIC mt_node mt_client)
# libstdc++ 12's own std::stable_sort calls a function that it has deprecated.
target_compile_options(sim_site PRIVATE -Wno-deprecated-declarations)

microtome_tests(flow sim_site mt_reference SHARDS 4)
target_sources(flow_test PRIVATE sim_cluster.cpp)

find_package(CLI11 REQUIRED)
add_executable(crowd_sim ${PROJECT_SOURCE_DIR}/benchmarks/flow/crowd_sim.cpp)
set_target_properties(crowd_sim PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmarks)
target_link_libraries(crowd_sim PRIVATE sim_site CLI11::CLI11)
