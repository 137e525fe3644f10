microtome_module(audit mt_catalog mt_wire zstd)
