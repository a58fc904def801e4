# The exhaustive scan that checks answers relies on loop vectorization.
target_compile_options(driftless_benchmark PRIVATE -O3)
