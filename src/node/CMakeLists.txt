microtome_module(node mt_ops mt_store absl::flat_hash_map)
