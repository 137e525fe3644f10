find_package(absl REQUIRED GLOBAL)
microtome_module(node mt_ops mt_store absl::flat_hash_map)
