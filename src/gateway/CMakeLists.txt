find_package(Boost 1.81 CONFIG REQUIRED COMPONENTS url)
microtome_module(gateway mt_base mt_client mt_formats mt_signon mt_wire Boost::url OpenSSL::SSL)

# The viewer is compiled into the program, so a gateway needs no files beside it.
set(out ${CMAKE_CURRENT_BINARY_DIR})
include(${PROJECT_SOURCE_DIR}/viewer/build.cmake)
set(assets ${viewer_files} ${CMAKE_CURRENT_SOURCE_DIR}/openapi.json)
add_custom_command(
  OUTPUT ${out}/assets.cpp
  COMMAND ${CMAKE_COMMAND} "-DFILES=${assets}" -DOUTPUT=${out}/assets.cpp -P ${CMAKE_CURRENT_SOURCE_DIR}/embed.cmake
  DEPENDS ${assets} embed.cmake
  VERBATIM)
target_sources(mt_gateway PRIVATE ${out}/assets.cpp)
target_compile_options(mt_gateway PRIVATE -Wno-deprecated-declarations) # Beast 1.83 uses std::aligned_storage.
