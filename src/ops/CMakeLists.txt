microtome_module(ops mt_flow mt_catalog mt_geometry)
target_link_libraries(mt_ops PUBLIC zstd)
