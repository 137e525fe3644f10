# A program of its own, so that nodes and gateways load none of DCMTK.
find_path(DCMTK_INCLUDE_DIR dcmtk/dcmnet/dimse.h REQUIRED)
find_package(CLI11 REQUIRED)
add_executable(microtome-receive association.cpp contexts.cpp image_file.cpp inbox.cpp main.cpp)
target_compile_definitions(microtome-receive PRIVATE MICROTOME_VERSION="${PROJECT_VERSION}")
target_link_libraries(microtome-receive PRIVATE mt_formats CLI11::CLI11 dcmnet dcmdata oflog ofstd)
add_dependencies(microtome microtome-receive)
