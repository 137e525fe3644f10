microtome_tests(transfer mt_node mt_client mt_flow mt_reference)

add_executable(feature_client ${PROJECT_SOURCE_DIR}/benchmarks/features/client.cpp)
target_link_libraries(feature_client PRIVATE mt_client mt_formats)
