microtome_tests(client mt_cluster mt_client mt_formats mt_reference)
set_tests_properties(client PROPERTIES LABELS timed)
add_dependencies(client_test microtome)
target_compile_definitions(client_test PRIVATE PROGRAM="$<TARGET_FILE:microtome>")
