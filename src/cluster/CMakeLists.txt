find_package(Boost 1.81 CONFIG REQUIRED)
microtome_module(cluster mt_access mt_audit mt_node mt_control mt_client mt_catalog mt_store mt_wire OpenSSL::SSL)
target_link_libraries(mt_cluster PRIVATE Boost::headers)
set_source_files_properties(node.cpp PROPERTIES COMPILE_DEFINITIONS MICROTOME_VERSION="${PROJECT_VERSION}")
