find_package(Boost 1.81 CONFIG REQUIRED COMPONENTS url)
find_library(CJOSE cjose REQUIRED)
microtome_module(signon mt_access mt_catalog mt_wire Boost::url CURL::libcurl ${CJOSE})
