#include "embedding/phrases/required_terms.h"

#include <algorithm>
#include <set>

#include "embedding/model/model_contents.h"
#include "embedding/phrases/text_gaps.h"
#include "embedding/text/normalized_text.h"
#include "embedding/text/word_rules.h"

namespace driftless {
namespace {

// Further words would hardly narrow the candidates any more.
constexpr size_t kMaxRankedWordCount = 256;
constexpr size_t kMaxRequiredWordCount = 4;
// These two bound the number of a word's parts. A word beyond them requires no term.
constexpr size_t kMaxWordBytes = 64;
constexpr size_t kMaxPartOffsetCount = 6;

constexpr TermKey kNoTerm = 0;

// The rules of word_rules.h join a single letter, or a run with a digit, to its neighbors, depending on the
// punctuation between them, which a phrase ignores.
bool is_read_alike_in_every_context(std::string_view word) {
  return word.size() > 1 && std::ranges::none_of(word, is_ascii_digit);
}

std::vector<std::string_view> list_required_words(std::span<const std::string> phrases) {
  std::vector<std::string_view> words;
  for (const std::string_view phrase : phrases) {
    for (size_t begin = 1; begin < phrase.size() && words.size() < kMaxRankedWordCount;) {
      const std::string_view word = phrase.substr(begin, phrase.find(' ', begin) - begin);
      begin += word.size() + 1;
      if (word.size() <= kMaxWordBytes && is_read_alike_in_every_context(word)) {
        words.push_back(word);
      }
    }
  }
  return words;
}

enum class WordEnd { kFront, kBack };

class TermFinder {
 public:
  TermFinder(const ModelBundle& model, PassageEncoder embed_passages)
      : model_(model), embed_passages_(embed_passages) {}

  // Returns for each word the rarest term that every passage with that word has, or kNoTerm.
  Result<std::vector<TermKey>> find_terms(std::span<const std::string_view> words) {
    std::vector<std::string> runs(words.size());
    std::ranges::transform(words, runs.begin(), std::bind_front(&TermFinder::read_first_run, this));
    const auto vectors = embed_passages_(std::vector<std::string_view>(runs.begin(), runs.end()));
    DRIFTLESS_RETURN_IF_ERROR(vectors);
    std::vector<TermKey> terms;
    for (CellPassage passage; const EncodedVector& vector : *vectors) {
      DRIFTLESS_RETURN_IF_ERROR(decode_cell_passage(vector, *model_.get_scorer()->find_cell_axes(), passage));
      const bool has_term = !passage.terms.empty() && is_read_alike_in_every_context(runs[terms.size()]);
      terms.push_back(has_term ? passage.terms.back() : kNoTerm);  // Keys ascend with rarity.
    }
    return terms;
  }

  // Line breaks may divide the word into any parts. Returns the terms of those that can be the nearest to
  // word_end among the parts that have a term. Returns none if it is possible that no part has one.
  Result<std::vector<TermKey>> list_part_terms(std::string_view word, WordEnd word_end) {
    std::vector<TermKey> clause;
    std::set<size_t> offsets{0};  // From word_end. Parts without a term can fill the bytes up to each.
    for (const size_t offset : offsets) {
      if (offset == word.size() || offsets.size() > kMaxPartOffsetCount) {
        return {};
      }
      const std::vector<std::string_view> parts = list_parts(word, word_end, offset);
      const Result<std::vector<TermKey>> terms = find_terms(parts);
      DRIFTLESS_RETURN_IF_ERROR(terms);
      for (size_t index = 0; index < parts.size(); ++index) {
        if ((*terms)[index] == kNoTerm) {
          offsets.insert(offset + parts[index].size());
        } else {
          clause.push_back((*terms)[index]);
        }
      }
    }
    return clause;
  }

 private:
  static std::vector<std::string_view> list_parts(std::string_view word, WordEnd word_end, size_t offset) {
    std::vector<std::string_view> parts;
    for (size_t end = offset + kMinWordPartBytes; end <= word.size(); ++end) {
      const size_t boundary = word_end == WordEnd::kFront ? end : word.size() - end;
      if (end == word.size() || (end + kMinWordPartBytes <= word.size() && (word[boundary] & 0xC0) != 0x80)) {
        parts.push_back(word.substr(word_end == WordEnd::kFront ? offset : boundary, end - offset));
      }
    }
    return parts;
  }

  // Returns the word as the model reads it, without the marks of an unspaced character.
  std::string read_first_run(std::string_view word) {
    normalized_.assign(*model_.get_contents().parameters.tokenizer.characters, /*folds_ascii_case=*/true,
                       word, get_fastest_embedding_kernel());
    const std::span<const uint32_t> boundaries = normalized_.get_run_boundaries();
    return boundaries.empty()
               ? std::string()
               : std::string(normalized_.get_bytes() + boundaries[0], boundaries[1] - boundaries[0]);
  }

  const ModelBundle& model_;
  PassageEncoder embed_passages_;
  NormalizedText normalized_;
};

}  // namespace

Result<TermClauses> select_required_terms(const ModelBundle& model, std::span<const std::string> phrases,
                                          PassageEncoder embed_passages) {
  // A model that was fitted with other Unicode data may divide a text differently.
  if (model.get_scorer()->find_cell_axes() == nullptr ||
      model.get_contents().parameters.tokenizer.characters->get_checksum() !=
          get_model_characters_checksum()) {
    return {};
  }
  TermFinder finder(model, embed_passages);
  const std::vector<std::string_view> words = list_required_words(phrases);
  const Result<std::vector<TermKey>> terms = finder.find_terms(words);
  DRIFTLESS_RETURN_IF_ERROR(terms);
  std::set<std::pair<TermKey, std::string_view>, std::greater<>> ranked_words;
  for (size_t index = 0; index < words.size(); ++index) {
    ranked_words.emplace((*terms)[index], words[index]);
  }
  TermClauses clauses;
  for (size_t word_count = 0; const auto& [term, word] : ranked_words) {
    if (term == kNoTerm || word_count++ == kMaxRequiredWordCount) {
      break;
    }
    for (const WordEnd word_end : {WordEnd::kFront, WordEnd::kBack}) {
      Result<std::vector<TermKey>> clause = finder.list_part_terms(word, word_end);
      DRIFTLESS_RETURN_IF_ERROR(clause);
      if (!clause->empty()) {
        clauses.push_back(std::move(*clause));
      }
    }
  }
  if (!model.is_tokenizer_intact()) {
    return make_error(ErrorCode::kDrifted, "a table of the tokenizer in memory differs from its checksum");
  }
  return clauses;
}

}  // namespace driftless
