cmake_minimum_required(VERSION 3.25)
if(NOT DEFINED CMAKE_CXX_COMPILER AND NOT DEFINED ENV{CXX})
  find_program(CMAKE_CXX_COMPILER NAMES clang++-19 clang++ c++)
endif()
project(microtome VERSION 0.8.0 LANGUAGES CXX)

option(MICROTOME_TESTS "Build the tests and micro-benchmarks" ON)
set(MICROTOME_SANITIZE "" CACHE STRING "Value for -fsanitize=, such as address,undefined or thread")

include(cmake/toolchain.cmake)
include(cmake/modules.cmake)

# Each module uses only those before it.
foreach(module base reference geometry render wire flow store catalog ops client node control access audit cluster formats import backup
               signon gateway bench cli receiver)
  add_subdirectory(src/${module})
endforeach()

# A sanitizer's runtime cannot be loaded into an ordinary program, such as Python.
if(NOT MICROTOME_SANITIZE)
  add_subdirectory(python)
  include(cmake/install.cmake)
endif()

if(MICROTOME_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  file(GLOB suites CONFIGURE_DEPENDS tests/*/CMakeLists.txt)
  foreach(suite ${suites})
    cmake_path(GET suite PARENT_PATH folder)
    add_subdirectory(${folder})
  endforeach()
endif()
