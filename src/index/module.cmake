# The portable kernels rely on loop vectorization, and all kernels on inlined square roots.
target_compile_options(driftless_index PRIVATE -O3 -fno-math-errno)
