find_package(absl REQUIRED GLOBAL)
microtome_module(store mt_base mt_geometry mt_reference uring absl::inlined_vector)
