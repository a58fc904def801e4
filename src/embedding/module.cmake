# The loops of these files rely on automatic vectorization.
set_source_files_properties(src/embedding/pipeline.cpp src/embedding/truncated_svd.cpp
                            PROPERTIES COMPILE_OPTIONS "-O3;-fno-math-errno;-fno-trapping-math;-Wno-psabi")
