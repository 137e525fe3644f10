# Leaves an importable package in build/python/microtome.
set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The interpreter that the package is built for")
find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 2.10 CONFIG REQUIRED)

set(package ${PROJECT_BINARY_DIR}/python/microtome)
Python_add_library(python_package MODULE WITH_SOABI native/module.cpp)
set_target_properties(python_package PROPERTIES
  OUTPUT_NAME _native LIBRARY_OUTPUT_DIRECTORY ${package} CXX_VISIBILITY_PRESET hidden)
target_link_libraries(python_package PRIVATE pybind11::headers mt_client mt_formats)
target_link_options(python_package PRIVATE LINKER:--exclude-libs,ALL,--as-needed)

file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/microtome microtome/*.py*)
foreach(source ${sources} py.typed)
  configure_file(microtome/${source} ${package}/${source} COPYONLY)
endforeach()
