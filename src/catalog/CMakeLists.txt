find_package(CURL REQUIRED GLOBAL)
microtome_module(catalog mt_base CURL::libcurl OpenSSL::SSL)
