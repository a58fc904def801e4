# The portable kernels rely on loop vectorization.
target_compile_options(driftless_index PRIVATE -O3)
