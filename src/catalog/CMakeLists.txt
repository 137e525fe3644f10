find_package(CURL REQUIRED GLOBAL)
microtome_module(catalog mt_geometry mt_wire mt_flow CURL::libcurl OpenSSL::SSL)
