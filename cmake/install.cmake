# The client as a shared library with a CMake package: cmake --install build --component library
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

add_library(library SHARED ${PROJECT_SOURCE_DIR}/src/base/scan.cpp ${PROJECT_SOURCE_DIR}/src/base/attributes.cpp
  ${PROJECT_SOURCE_DIR}/src/formats/export.cpp ${PROJECT_SOURCE_DIR}/src/formats/image.cpp ${PROJECT_SOURCE_DIR}/src/formats/plane_spec.cpp)
set_target_properties(library PROPERTIES
  OUTPUT_NAME microtome EXPORT_NAME microtome LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
target_compile_features(library PUBLIC cxx_std_23)
target_include_directories(library INTERFACE $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_link_libraries(library PRIVATE $<LINK_LIBRARY:WHOLE_ARCHIVE,mt_client> mt_formats)
target_link_options(library PRIVATE LINKER:--as-needed,--version-script=${CMAKE_CURRENT_LIST_DIR}/exports.map)

set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/microtome)
write_basic_package_version_file(${PROJECT_BINARY_DIR}/microtome-config-version.cmake COMPATIBILITY SameMinorVersion)
install(TARGETS library EXPORT microtome COMPONENT library)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/microtome TYPE INCLUDE COMPONENT library)
install(EXPORT microtome NAMESPACE microtome:: FILE microtome-config.cmake DESTINATION ${package_folder} COMPONENT library)
install(FILES ${PROJECT_BINARY_DIR}/microtome-config-version.cmake DESTINATION ${package_folder} COMPONENT library)
