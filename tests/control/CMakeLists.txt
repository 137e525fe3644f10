file(GLOB simulation CONFIGURE_DEPENDS sim/*.cpp)
add_library(mt_simulation STATIC ${simulation})
target_include_directories(mt_simulation PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(mt_simulation PUBLIC mt_control mt_client)
microtome_tests(control mt_simulation SHARDS 10)

add_executable(catalog_bench ${PROJECT_SOURCE_DIR}/benchmarks/control/catalog_bench.cpp)
set_target_properties(catalog_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmarks)
target_link_libraries(catalog_bench PRIVATE mt_cluster mt_formats)

add_executable(cubes_balance ${PROJECT_SOURCE_DIR}/benchmarks/control/cubes_balance.cpp)
set_target_properties(cubes_balance PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmarks)
target_link_libraries(cubes_balance PRIVATE mt_catalog)

find_package(CLI11 REQUIRED)
add_executable(repair_at_scale ${PROJECT_SOURCE_DIR}/benchmarks/control/repair_at_scale.cpp)
set_target_properties(repair_at_scale PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmarks)
target_link_libraries(repair_at_scale PRIVATE mt_simulation CLI11::CLI11)

add_executable(odds_of_loss ${PROJECT_SOURCE_DIR}/benchmarks/control/odds_of_loss.cpp)
set_target_properties(odds_of_loss PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmarks)
target_link_libraries(odds_of_loss PRIVATE mt_catalog mt_store CLI11::CLI11)
