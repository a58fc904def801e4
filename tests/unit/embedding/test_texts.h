// Generated passages and a model fitted on them.
#pragma once

#include <string>
#include <vector>

#include "embedding/model_builder.h"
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

// Text i is of topic i % kTopicCount.
inline const std::vector<std::string_view>& get_training_texts() {
  static const std::vector<std::string> texts = [] {
    SplitMix generator(1);
    std::vector<std::string> generated(2001);
    for (size_t index = 0; index < generated.size(); ++index) {
      generated[index] = generate_topic_text(index % kTopicCount, 5 + index % 60, generator);
    }
    return generated;
  }();
  static const std::vector<std::string_view> views(texts.begin(), texts.end());
  return views;
}

inline const ModelBundlePointer& get_fitted_model() {
  static const ModelBundlePointer model = fit_model(get_training_texts(), 1);
  return model;
}

}  // namespace driftless
