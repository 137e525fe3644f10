# Builds the viewer in the current binary folder, and lists its files in `viewer_files`.
find_program(ESBUILD esbuild REQUIRED)
find_program(WASM_CXX NAMES clang++-19 clang++ REQUIRED)
find_path(HWY_HEADERS hwy/highway.h REQUIRED)
find_path(FMT_HEADERS fmt/core.h REQUIRED)
set(viewer ${CMAKE_CURRENT_LIST_DIR})
set(built ${CMAKE_CURRENT_BINARY_DIR})

file(GLOB_RECURSE scripts CONFIGURE_DEPENDS ${viewer}/src/*)
add_custom_command(
  OUTPUT ${built}/start.js ${built}/viewer.js ${built}/worker.js ${built}/viewer.css
  COMMAND ${ESBUILD} start=src/start.ts viewer=src/main.ts worker=src/worker/main.ts --bundle --minify --target=es2021
          --log-level=warning --outdir=${built}
  COMMAND ${ESBUILD} src/page.css --bundle --minify --log-level=warning --outfile=${built}/viewer.css
  WORKING_DIRECTORY ${viewer}
  DEPENDS ${scripts} ${viewer}/tsconfig.json
  VERBATIM)

add_custom_command(
  OUTPUT ${built}/index.html
  COMMAND ${CMAKE_COMMAND} -DPAGE=${viewer}/index.html -DBUILT=${built} -P ${viewer}/inline.cmake
  DEPENDS ${viewer}/index.html ${built}/start.js ${built}/viewer.css ${viewer}/inline.cmake
  VERBATIM)

# The module takes two libraries of headers from this system, and must not see the C library beside them.
file(MAKE_DIRECTORY ${built}/wasm/include)
file(CREATE_LINK ${HWY_HEADERS}/hwy ${built}/wasm/include/hwy SYMBOLIC)
file(CREATE_LINK ${FMT_HEADERS}/fmt ${built}/wasm/include/fmt SYMBOLIC)
set(wasm_target --target=wasm32-wasi -msimd128 -mbulk-memory -mnontrapping-fptoint -fno-exceptions)
file(GLOB wasm_sources CONFIGURE_DEPENDS ${viewer}/wasm/*.cpp ${PROJECT_SOURCE_DIR}/src/geometry/*.cpp)
foreach(source ${wasm_sources} ${PROJECT_SOURCE_DIR}/src/base/result.cpp ${PROJECT_SOURCE_DIR}/src/base/type_name.cpp)
  cmake_path(GET source STEM stem)
  set(object ${built}/wasm/${stem}.o)
  list(APPEND wasm_objects ${object})
  add_custom_command(
    OUTPUT ${object}
    COMMAND ${CMAKE_CXX_COMPILER_LAUNCHER} ${WASM_CXX} ${wasm_target} -std=c++23 -O3 -ffp-contract=off -DNDEBUG
            -DFMT_HEADER_ONLY -DFMT_STATIC_THOUSANDS_SEPARATOR=0 # Without it, locales are a quarter of the module.
            -Wall -Wextra -Wno-missing-field-initializers -isystem ${built}/wasm/include
            -I${PROJECT_SOURCE_DIR}/include -I${PROJECT_SOURCE_DIR}/src -MD -MF ${object}.d -c ${source} -o ${object}
    DEPENDS ${source}
    DEPFILE ${object}.d
    VERBATIM)
endforeach()
# The stack comes first, so that overflowing it traps and cannot overwrite pixels.
add_custom_command(
  OUTPUT ${built}/merge.wasm
  COMMAND ${WASM_CXX} ${wasm_target} -mexec-model=reactor -Wl,--strip-all,--stack-first,-z,stack-size=1048576
          ${wasm_objects} -o ${built}/merge.wasm
  DEPENDS ${wasm_objects}
  VERBATIM)

# During an upgrade, an older gateway's page may ask this one for viewer.css.
set(viewer_files ${built}/index.html ${viewer}/icon.svg ${built}/viewer.js ${built}/worker.js ${built}/viewer.css
                 ${built}/merge.wasm)
