#include "embedding/phrases/required_terms.h"

#include <algorithm>

#include "embedding/model/model_contents.h"
#include "embedding/text/word_rules.h"

namespace driftless {
namespace {

// Further words and terms would hardly narrow the candidates any more.
constexpr size_t kMaxRequiredWordCount = 256;
constexpr size_t kMaxRequiredTermCount = 16;

// The rules of word_rules.h join a single letter, or a run with a digit, to its neighbors, depending on the
// punctuation between them, which a phrase ignores.
bool is_read_alike_in_every_context(std::string_view word) {
  return word.size() > 1 && std::ranges::none_of(word, is_ascii_digit);
}

}  // namespace

std::vector<std::string_view> list_required_words(const ModelBundle& model,
                                                  std::span<const std::string> phrases) {
  std::vector<std::string_view> words;
  // A model that was fitted with other Unicode data may divide a text differently.
  if (model.get_scorer()->find_cell_axes() == nullptr ||
      model.get_contents().parameters.tokenizer.characters->get_checksum() !=
          get_phrase_characters().get_checksum()) {
    return words;
  }
  for (const std::string_view phrase : phrases) {
    for (size_t begin = 1; begin < phrase.size() && words.size() < kMaxRequiredWordCount;) {
      const std::string_view word = phrase.substr(begin, phrase.find(' ', begin) - begin);
      begin += word.size() + 1;
      if (is_read_alike_in_every_context(word)) {
        words.push_back(word);
      }
    }
  }
  return words;
}

Result<std::vector<TermKey>> select_required_terms(const ModelBundle& model,
                                                   std::span<const EncodedVector> word_vectors) {
  std::vector<TermKey> terms;
  CellPassage passage;
  for (const EncodedVector& vector : word_vectors) {
    DRIFTLESS_RETURN_IF_ERROR(decode_cell_passage(vector, *model.get_scorer()->find_cell_axes(), passage));
    terms.insert(terms.end(), passage.terms.begin(), passage.terms.end());
  }
  std::ranges::sort(terms, std::greater());  // Keys ascend with rarity.
  terms.erase(std::unique(terms.begin(), terms.end()), terms.end());
  terms.resize(std::min(terms.size(), kMaxRequiredTermCount));
  return terms;
}

}  // namespace driftless
