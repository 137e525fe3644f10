microtome_module(access mt_catalog mt_store mt_wire OpenSSL::SSL)
