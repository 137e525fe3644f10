microtome_module(backup mt_client mt_formats)
