find_package(hwy REQUIRED GLOBAL)
microtome_module(geometry mt_base hwy::hwy)
# Packing three-element scalar code into vectors reloads values that were just stored, which stalls.
target_compile_options(mt_geometry PRIVATE -fno-tree-slp-vectorize)
if(MICROTOME_SANITIZE MATCHES address)
  # The optimiser spends minutes on the inlined kernels once they are instrumented.
  set_source_files_properties(aligned.cpp ring.cpp sample.cpp PROPERTIES COMPILE_OPTIONS -O0)
endif()
