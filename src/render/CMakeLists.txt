microtome_module(render mt_geometry)
