// Generated passages and a model fitted on them.
#pragma once

#include <string>
#include <vector>

#include "embedding/model/model_builder.h"
#include "embedding/model/model_contents.h"
#include "embedding/split_mix.h"

namespace driftless {

inline constexpr size_t kTopicCount = 8;

// Returns a text of word_count words from the 40 words of one topic.
inline std::string generate_topic_text(size_t topic, size_t word_count, SplitMix& generator) {
  std::string text;
  for (size_t index = 0; index < word_count; ++index) {
    text += fmt::format("topic{}word{} ", topic, generator.draw_bits() % 40);
  }
  return text;
}

inline constexpr std::array<std::string_view, 5> kTrainingSentences = {
    "Termination for convenience by the Employer.", "A non-compete binds the Employee.",
    "No third-party beneficiary of the lease.", "Change of control, see Section 10.2(b).", "本合同生效。"};

// Text i is of topic i % kTopicCount, and ends with one of kTrainingSentences.
inline const std::vector<std::string_view>& get_training_texts() {
  static const std::vector<std::string> texts = [] {
    SplitMix generator(1);
    std::vector<std::string> generated(601);
    for (size_t index = 0; index < generated.size(); ++index) {
      generated[index] = generate_topic_text(index % kTopicCount, 5 + index % 60, generator);
      generated[index] += kTrainingSentences[index % kTrainingSentences.size()];
    }
    return generated;
  }();
  static const std::vector<std::string_view> views(texts.begin(), texts.end());
  return views;
}

inline const ModelBundlePointer& get_fitted_model() {
  static const ModelBundlePointer model = fit_model(get_training_texts(), {.seed = 1});
  return model;
}

// Returns the first row that word reads.
inline uint32_t find_word_row(const ModelBundlePointer& model, std::string_view word) {
  return extract_features(model->get_contents().parameters.tokenizer, word).front().row;
}

}  // namespace driftless
