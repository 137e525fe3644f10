microtome_module(ops mt_flow mt_catalog mt_geometry mt_render)
