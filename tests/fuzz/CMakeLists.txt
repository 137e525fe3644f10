# libFuzzer programs, built by the target `fuzzers`. Each compiles its parser again, with coverage.
add_custom_target(fuzzers)
function(microtome_fuzzer name parser)
  add_executable(${name}_fuzzer EXCLUDE_FROM_ALL ${name}_fuzzer.cpp ${PROJECT_SOURCE_DIR}/src/${parser})
  set_target_properties(${name}_fuzzer PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/fuzz)
  target_compile_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_libraries(${name}_fuzzer PRIVATE ${ARGN})
  add_dependencies(fuzzers ${name}_fuzzer)
endfunction()

microtome_fuzzer(segment store/format.cpp mt_base)
target_sources(segment_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/src/store/page_table.cpp)
microtome_fuzzer(piece geometry/patch.cpp mt_geometry)
target_sources(piece_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/src/geometry/cells.cpp)
microtome_fuzzer(wire wire/frames.cpp mt_ops)

# The readers are too many to compile twice, so a sanitized build gives their library the coverage.
if(MICROTOME_SANITIZE MATCHES address)
  target_compile_options(mt_formats PRIVATE -fsanitize=fuzzer-no-link)
endif()
microtome_fuzzer(reader formats/open.cpp mt_formats GTest::gtest gdcmCommon z)
target_include_directories(reader_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_include_directories(reader_fuzzer SYSTEM PRIVATE ${GDCM_INCLUDE_DIR} ${NIFTI_INCLUDE_DIR})
