microtome_tests(store mt_store SHARDS 4)

add_executable(store_bench ${PROJECT_SOURCE_DIR}/benchmarks/store/store_bench.cpp)
set_target_properties(store_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmarks)
target_link_libraries(store_bench PRIVATE mt_store)

add_executable(index_bench ${PROJECT_SOURCE_DIR}/benchmarks/store/index_bench.cpp)
set_target_properties(index_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmarks)
target_link_libraries(index_bench PRIVATE mt_store mt_catalog)
