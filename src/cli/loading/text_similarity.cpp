#include "cli/loading/text_similarity.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/hash.h"
#include "common/passages/stored_text.h"

namespace driftless {

WordTrigrams hash_word_trigrams(std::span<const std::string> stored_texts) {
  WordTrigrams trigrams;
  uint64_t word_hash = 0;
  uint64_t bigram_hash = 0;
  for (const std::string& stored_text : stored_texts) {
    const std::vector<std::string> words = absl::StrSplit(std::string(remove_margins(stored_text)),
                                                          absl::ByAnyChar(" \t\n.,;:"), absl::SkipEmpty());
    for (const std::string& word : words) {
      trigrams.push_back(hash_bytes(word, bigram_hash));
      bigram_hash = hash_bytes(word, word_hash);
      word_hash = hash_bytes(word);
    }
  }
  std::ranges::sort(trigrams);
  trigrams.erase(std::ranges::unique(trigrams).begin(), trigrams.end());
  return trigrams;
}

double compute_similarity(const WordTrigrams& left, const WordTrigrams& right) {
  WordTrigrams shared;
  std::ranges::set_intersection(left, right, std::back_inserter(shared));
  return shared.empty() ? 0
                        : static_cast<double>(shared.size()) / (left.size() + right.size() - shared.size());
}

double compute_containment(const WordTrigrams& part, const WordTrigrams& whole) {
  const auto shared_count =
      std::ranges::count_if(part, [&](uint64_t hash) { return std::ranges::binary_search(whole, hash); });
  return part.empty() ? 0 : static_cast<double>(shared_count) / static_cast<double>(part.size());
}

}  // namespace driftless
