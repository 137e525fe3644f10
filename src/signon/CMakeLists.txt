find_package(Boost 1.81 CONFIG REQUIRED COMPONENTS url)
microtome_module(signon mt_access Boost::url CURL::libcurl OpenSSL::Crypto)
