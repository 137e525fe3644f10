microtome_module(store mt_base mt_geometry uring)
