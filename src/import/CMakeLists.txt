microtome_module(import mt_client mt_formats z)
