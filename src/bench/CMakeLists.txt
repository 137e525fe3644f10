file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(mt_bench STATIC ${sources})
target_link_libraries(mt_bench PUBLIC mt_reference mt_geometry mt_client mt_cluster zstd)
# libstdc++ 12's own std::stable_sort calls a function that it has deprecated.
target_compile_options(mt_bench PRIVATE -Wno-deprecated-declarations)
