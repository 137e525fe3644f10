microtome_tests(render mt_render mt_reference mt_catalog SHARDS 2)

add_executable(render_bench ${PROJECT_SOURCE_DIR}/benchmarks/render/render_bench.cpp)
set_target_properties(render_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmarks)
target_link_libraries(render_bench PRIVATE mt_render)
