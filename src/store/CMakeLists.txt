find_package(absl REQUIRED GLOBAL)
microtome_module(store mt_base mt_geometry uring absl::inlined_vector)
