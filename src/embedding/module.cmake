# These files' loops rely on automatic vectorization. -O3 would unroll and jam some of them into scalar code.
set_source_files_properties(
  src/embedding/cells/cell_model.cpp src/embedding/cells/term_extractor.cpp
  src/embedding/fitting/contrastive_training.cpp src/embedding/model/model_checksums.cpp src/embedding/pipeline.cpp
  src/embedding/text/feature_extractor.cpp src/embedding/text/normalized_text.cpp src/embedding/text/plain_words.cpp
  src/embedding/text/token_classifier.cpp src/embedding/text/tokenizer.cpp
  PROPERTIES COMPILE_OPTIONS "-O2;-ftree-vectorize;-fno-math-errno;-fno-trapping-math;-Wno-psabi")
