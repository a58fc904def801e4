# The portable kernels rely on loop vectorization, and all kernels on inlined square roots.
target_compile_options(driftless_index PRIVATE -O3 -fno-math-errno)
# GCC would turn Eigen's zeroed matrices into calloc, for which jemalloc discards pages that then fault twice.
target_compile_options(driftless_index PRIVATE -fno-builtin-malloc)
