microtome_module(access mt_store mt_wire OpenSSL::SSL)
